"""Decides what each node does. Pure computation: no clock, no store, no radio."""
