"""Tells one program from another, for what only the very same one may take up."""

from functools import cache
from hashlib import sha256
from pathlib import Path

import numpy as np


@cache
def program_mark() -> bytes:
    """Call it as the process starts, before an upgrade can change the files."""
    files = sorted(Path(__file__).parents[1].rglob("*.py"))
    return sha256(b"".join([np.__version__.encode(), *(file.read_bytes() for file in files)])).digest()
