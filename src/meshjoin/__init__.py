"""Continuous SQL joins inside a mesh of battery-powered sensor nodes."""
