"""Looking back at a finished run: its frames in plain words, and a page that sums it up."""
