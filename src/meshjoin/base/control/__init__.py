"""Running the planner, and bringing the mesh to its plan."""
