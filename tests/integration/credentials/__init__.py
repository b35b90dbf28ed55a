"""Certificates, keys and tokens: issuance, reload and theft."""
