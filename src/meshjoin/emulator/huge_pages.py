"""Asks Linux to back this process's heap with huge pages.

Each event of a large mesh wakes another node, whose objects lie all over the heap, so with small pages
much of the time goes on translating addresses. Elsewhere, and before Linux 6.1, this does nothing.
"""

import ctypes
from contextlib import suppress
from pathlib import Path

_MADV_COLLAPSE = 25


def gather_heap() -> None:
    """It is quick for what has been gathered before. Regions marked MADV_NOHUGEPAGE are left as they are."""
    with suppress(OSError):
        for region in Path("/proc/self/maps").read_bytes().splitlines():
            addresses, access, _, _, _, *name = region.split()
            if access == b"rw-p" and name in ([], [b"[heap]"]):
                start, end = (int(address, 16) for address in addresses.split(b"-"))
                ctypes.CDLL(None).madvise(
                    ctypes.c_void_p(start), ctypes.c_size_t(end - start), _MADV_COLLAPSE
                )
