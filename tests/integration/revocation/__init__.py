"""Revocation of phones."""
