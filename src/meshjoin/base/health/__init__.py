"""What the base believes of the nodes and their links. It steers effort and naming, never an answer."""
