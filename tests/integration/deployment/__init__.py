"""Packages, systemd, containers and the limits of a host."""
