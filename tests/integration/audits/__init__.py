"""Checks of docs/guarantees.md against what real clients record under faults."""
