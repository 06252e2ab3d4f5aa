"""Where the base meets the mesh: its radio."""
