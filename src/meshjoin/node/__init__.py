"""The program that every battery node runs."""
