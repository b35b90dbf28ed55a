"""Checks docs/regions.md from outside the product, with the parties of promise_audit."""
