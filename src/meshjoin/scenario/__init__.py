"""Scenario folders: reading and checking them, writing them, generating them, importing real data."""
