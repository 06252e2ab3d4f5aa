"""Outages for the checker's own tests."""

from tests.outside.outages import Outage

WIPE = Outage("wipe", frozenset({0}), 398_000, 422_000, 402_000, 418_000, 0)
