"""When each node's line of the status last changed, so that whoever polls can be given only what is new."""

from typing import Any


class NodeChanges:
    def __init__(self) -> None:
        self._stamp = 0
        self._before: dict[int, tuple[dict[str, Any], int]] = {}  # by node: its line, and since when

    def stamp(self, now_ms: int, nodes: list[dict[str, Any]]) -> tuple[int, list[dict[str, Any]]]:
        """Returns a stamp that is later than any before, and the lines, each with that of its last change."""
        self._stamp = stamp = max(now_ms, self._stamp + 1)
        before, self._before = self._before, {}
        for line in nodes:
            was = before.get(line["node"])
            self._before[line["node"]] = was if was and was[0] == line else (line, stamp)
        return stamp, [line | {"changed": since} for line, since in self._before.values()]
