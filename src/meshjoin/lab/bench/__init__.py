"""`meshjoin bench`: suites of generated scenarios, each run verified, shown as tables and plots."""
