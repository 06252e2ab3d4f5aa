"""Reaching down into the mesh: requests for what the rounds did not bring, orders, and pings."""
