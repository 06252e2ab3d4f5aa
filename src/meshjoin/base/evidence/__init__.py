"""What has arrived, and what it proves. Nothing here looks at what was planned."""
