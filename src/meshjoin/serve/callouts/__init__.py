"""Tells people and other systems of alarms. See docs/alarms.md."""
