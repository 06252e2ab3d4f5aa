"""Marks on bad readings: making and undoing them, and naming their sources in reports."""
