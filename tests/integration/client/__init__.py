"""The agent and the client libraries, on every kind of network."""
