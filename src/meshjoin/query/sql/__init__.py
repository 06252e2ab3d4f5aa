"""From a statement's text to names that are resolved and conditions that are integer expressions."""
