"""Copies a base's folder into one file while it runs, and makes the folder again from that file."""
