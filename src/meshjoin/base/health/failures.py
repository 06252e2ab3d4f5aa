"""The links that have lately failed: how often, and when last."""

import numpy as np

FAILURES_KEPT_MS = 100_000


class Failures:
    """Arrays have an entry for each such link, in the order of their first failures."""

    def __init__(self) -> None:
        self.rounds = 0
        """Within one, entries are only added."""
        self._table, self._column_of = np.zeros((4, 0), int), dict[tuple[int, ...], int]()

    def __bool__(self) -> bool:
        return bool(self._column_of)

    @property
    def table(self) -> np.ndarray:
        """The station that gave its neighbour up, that neighbour, how often, and when last."""
        return self._table[:, : len(self._column_of)]

    def note(self, now_ms: int, index: int, neighbour: int) -> None:
        at = self._column_of.setdefault((index, neighbour), len(self._column_of))
        if at == self._table.shape[1]:
            self._table = np.pad(self._table, ((0, 0), (0, at + 1)))
        self._table[:, at] = index, neighbour, self._table[2, at] + 1, now_ms

    def begin_round(self, now_ms: int) -> bool:
        """Old ones are forgotten, and the others count once. Returns whether that changes any."""
        before = self.table
        kept = before[:, now_ms - before[3] < FAILURES_KEPT_MS]
        kept[2] = 1
        self._keep(kept)
        self.rounds += 1
        return not np.array_equal(before, kept)

    def _keep(self, table: np.ndarray) -> None:
        self._table = table
        self._column_of = {link: at for at, link in enumerate(zip(*table[:2].tolist(), strict=True))}
