"""The driver for real processes: one for each node, joined to the medium by UDP."""
