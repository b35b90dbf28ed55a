"""A recorder and a checker of docs/guarantees.md that share no code with sigedge-load."""
