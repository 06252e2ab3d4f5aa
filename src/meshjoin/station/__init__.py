"""The running base station: its folder, its clock, its gateway, and the loop that drives its program."""
