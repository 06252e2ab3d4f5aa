"""Continuous SQL joins inside a mesh of battery-powered sensor nodes."""

__version__ = "0.2.0"
