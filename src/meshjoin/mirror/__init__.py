"""Keeps a copy of readings and results as plain rows, in a database of its own, for tools that speak SQL."""
