"""Getting data out: a station's readings, exports over any span of time, and a mirror for SQL tools."""
