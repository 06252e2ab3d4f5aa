"""Questions about the past: one SELECT over one span of time, answered from the store and the nodes' logs."""
