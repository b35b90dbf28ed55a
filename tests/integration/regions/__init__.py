"""Deployments of several cells."""
