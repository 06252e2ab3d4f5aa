"""When each node's line of the status last changed, so that whoever polls can be given only what is new."""

from typing import Any

from meshjoin.memo import Mapped

Line = dict[str, Any]


class NodeChanges:
    def __init__(self) -> None:
        self._stamp = 0
        self._stamped = Mapped[Line, Line]()

    def stamp(self, now_ms: int, nodes: list[Line]) -> tuple[int, list[Line]]:
        """Returns a stamp that is later than any before, and the lines, each with that of its last change.
        One that has not changed is the very same object as before."""
        self._stamp = stamp = max(now_ms, self._stamp + 1)

        def stamped(line: Line, was: Line | None) -> Line:
            return was if was and line.items() <= was.items() else line | {"changed": stamp}

        return stamp, self._stamped.of(nodes, stamped)
