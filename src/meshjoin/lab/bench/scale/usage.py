"""What running processes have used, as Linux counts it."""

import os
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple


class Usage(NamedTuple):
    name: str  # the module that it runs, or else its program
    processor_s: float
    resident_bytes: int


def family_of(pid: int) -> list[int]:
    """It, and all its descendants."""
    children, family = defaultdict(list), [pid]
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):  # it has just ended
            children[int(_figures(path)[1])].append(int(path.name))
    for member in family:
        family += children[member]
    return family


def usage_of(pid: int) -> Usage | None:
    """None if it has ended."""
    with suppress(OSError):
        figures = _figures(path := Path(f"/proc/{pid}"))
        words = (path / "cmdline").read_text().split("\0")
        name = words[words.index("-m") + 1] if "-m" in words else Path(words[0]).name
        processor_s = (int(figures[11]) + int(figures[12])) / os.sysconf("SC_CLK_TCK")
        return Usage(name, processor_s, int(figures[21]) * os.sysconf("SC_PAGE_SIZE"))
    return None


def _figures(process: Path) -> list[bytes]:
    return (process / "stat").read_bytes().rpartition(b")")[2].split()
