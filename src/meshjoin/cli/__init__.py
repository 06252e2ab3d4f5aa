"""The `meshjoin` command. Each group of commands has its own module."""
