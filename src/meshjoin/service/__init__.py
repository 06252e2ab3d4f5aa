"""A base that runs for ever: its folder, its clock and its loop."""
