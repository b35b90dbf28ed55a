"""The operator's commands, metrics and procedures."""
