"""Passes on only the nodes whose lines of the status have changed: from the base to each API process, and
from there to each client.

A *mark* names one status: the life of the base, the version of the fleet, and a stamp that rises.
"""

import re
from bisect import bisect_right
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

from pydantic_core import from_json, to_json

_MARK = re.compile(r"([0-9-]{1,40})-([0-9]{1,20})")


def cut_at(own: str, given: str) -> tuple[int, dict[str, Any]]:
    """For a client with the mark `given`: the last stamp whose lines it has, and the fields that say so.

    It has none, unless both marks are of the same life and fleet. One that has had a newer status from
    another process keeps its own mark."""
    series, _, stamp = own.rpartition("-")
    if not (found := _MARK.fullmatch(given)) or found[1] != series:
        return -1, {"mark": own, "only_changes": False}
    return int(found[2]), {"mark": f"{series}-{max(int(stamp), int(found[2]))}", "only_changes": True}


@dataclass(frozen=True)
class StatusCopy:
    """An API process's, with each node's line ready to be sent."""

    rest: dict[str, Any] = field(default_factory=lambda: {"mark": ""})  # all but the nodes
    lines: dict[int, bytes] = field(default_factory=dict)  # by node, in the fleet's order
    stamps: dict[int, int] = field(default_factory=dict)  # by node, from the one that changed longest ago

    @property
    def mark(self) -> str:
        return self.rest["mark"]

    def updated(self, answer: bytes) -> "StatusCopy":
        """With the answer to a request that gave this copy's mark."""
        rest = from_json(answer)
        nodes, before = rest.pop("nodes"), self if rest["only_changes"] else StatusCopy()
        stamps = dict(before.stamps)
        for node in sorted(nodes, key=lambda node: node["changed"]):
            stamps.pop(node["node"], None)
            stamps[node["node"]] = node["changed"]
        return StatusCopy(rest, before.lines | {node["node"]: to_json(node) for node in nodes}, stamps)

    def since(self, mark: str) -> bytes:
        """The answer to a client that gives this mark."""
        had, fields = cut_at(self.mark, mark)
        lines = self._changed_after(had) if fields["only_changes"] else self.lines.values()
        return b'%b,"nodes":[%b]}' % (to_json(self.rest | fields)[:-1], b",".join(lines))

    def _changed_after(self, stamp: int) -> list[bytes]:
        stamps, lines = self._by_age
        return lines[bisect_right(stamps, stamp) :]

    @cached_property
    def _by_age(self) -> tuple[list[int], list[bytes]]:
        return list(self.stamps.values()), list(map(self.lines.__getitem__, self.stamps))
