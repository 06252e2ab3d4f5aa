"""Who may use the API, and the record of what they changed. docs/access.md describes both."""
