"""Runs sigedge clusters and their peers as real processes for the integration tests."""
