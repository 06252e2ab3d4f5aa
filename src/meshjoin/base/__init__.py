"""The program that the base station runs, and its durable store."""
