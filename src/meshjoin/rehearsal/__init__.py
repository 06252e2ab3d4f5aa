"""Tries a query or an alarm's rule on readings that are on disk, with no radio. See docs/rehearsal.md."""
