"""When each node's line of the status last changed, so that whoever polls can be given only what is new."""

from typing import Any


class NodeChanges:
    def __init__(self) -> None:
        self._stamp = 0
        self._before: dict[int, tuple[dict[str, Any], dict[str, Any]]] = {}  # by node: its line, and stamped

    def stamp(self, now_ms: int, nodes: list[dict[str, Any]]) -> tuple[int, list[dict[str, Any]]]:
        """Returns a stamp that is later than any before, and the lines, each with that of its last change.
        One that has not changed is the very same object as before."""
        self._stamp = stamp = max(now_ms, self._stamp + 1)
        before, self._before = self._before, {}
        for line in nodes:
            was = before.get(node := line["node"])
            is_same = was and (was[0] is line or was[0] == line)
            self._before[node] = was if was and is_same else (line, line | {"changed": stamp})
        return stamp, [stamped for _, stamped in self._before.values()]
