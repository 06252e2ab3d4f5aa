"""What processes cost in memory."""

import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path


def proportional_bytes(pids: Iterable[int]) -> int:
    """The sum of their proportional set sizes, in which a shared page counts once."""
    total_kib = 0
    for pid in pids:
        with suppress(OSError):  # it has just ended
            rollup = Path(f"/proc/{pid}/smaps_rollup").read_text()
            total_kib += sum(map(int, re.findall(r"^Pss: +(\d+)", rollup, re.MULTILINE)))
    return total_kib * 1024
