"""`meshjoin bench`: generated scenarios, each run verified, shown as Markdown tables."""
