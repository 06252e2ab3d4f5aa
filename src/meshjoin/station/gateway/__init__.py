"""The way to the mesh: the protocol of docs/gateway.md, and the base's end of it."""
