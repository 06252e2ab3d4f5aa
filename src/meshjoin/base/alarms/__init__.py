"""Feeds the alarms with the base's reports, its knowledge of the mesh, and what operators ask."""
