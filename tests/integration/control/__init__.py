"""Membership and restarts, with and without etcd."""
