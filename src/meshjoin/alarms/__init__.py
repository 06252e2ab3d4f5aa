"""Alarms: what is wrong where, since when, and who has seen it. See docs/alarms.md."""
