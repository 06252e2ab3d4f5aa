"""What the base keeps on disk, and the only code that writes it."""
