"""Publishing the reports on windows, and reading back what has been published."""
