"""Switches for the trials of journal/decisions/congestion.md."""
import os

X = set(os.environ.get("X", "").split("+"))
