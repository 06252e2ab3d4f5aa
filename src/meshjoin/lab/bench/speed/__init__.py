"""How long the base takes over its own work, on a small mesh and a large one. Every answer is checked."""
