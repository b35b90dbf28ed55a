"""Nodes, phones and stored data of earlier releases."""
