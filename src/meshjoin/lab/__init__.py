"""Experiments on the whole system: generated scenarios, simulated and verified in bulk."""
