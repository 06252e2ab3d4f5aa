"""Alarms: which places need attention, since when, and who has been told. See docs/alarms.md."""
