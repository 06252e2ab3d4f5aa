"""Cuts a status down to the nodes that have changed since a client's last.

A *mark* names one status: the life of the base, the version of the fleet, and a stamp that rises.
This runs in each API process, on the answer that all its clients share, and so costs the base nothing.
"""

import re
from bisect import bisect_right
from functools import lru_cache
from typing import Any

from pydantic_core import from_json, to_json

_MARK = re.compile(r"([0-9-]{1,40})-([0-9]{1,20})")


def changes_since(whole: bytes, mark: str) -> bytes:
    """The whole, unless the mark is of the same life and fleet."""
    if not (given := _MARK.fullmatch(mark)):
        return whole
    rest, stamps, lines = _parted(whole)
    series, _, stamp = rest["mark"].rpartition("-")
    if series != given[1]:
        return whole
    # A client that has had a newer status from another process keeps its own mark.
    head = to_json(rest | {"mark": f"{series}-{max(int(stamp), int(given[2]))}", "only_changes": True})
    return b'%b,"nodes":[%b]}' % (head[:-1], b",".join(lines[bisect_right(stamps, int(given[2])) :]))


@lru_cache(2)  # a status for each role
def _parted(whole: bytes) -> tuple[dict[str, Any], list[int], list[bytes]]:
    """All but the nodes; and the nodes' stamps and lines, from the one that changed longest ago."""
    rest = from_json(whole)
    nodes = sorted(rest.pop("nodes"), key=lambda node: node["changed"])
    return rest, [node["changed"] for node in nodes], [to_json(node) for node in nodes]
