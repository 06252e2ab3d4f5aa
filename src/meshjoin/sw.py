import os

SW = os.environ.get("SW", "")
