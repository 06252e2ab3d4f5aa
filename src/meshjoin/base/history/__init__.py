"""What the base knows of each sensor over any span of time: its readings, and bounds on the others."""
