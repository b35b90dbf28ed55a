"""Scenarios of sigedge-load, and seeds of the simulator."""
