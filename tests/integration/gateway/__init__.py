"""The gateway's connections to the core, and its life cycle."""
