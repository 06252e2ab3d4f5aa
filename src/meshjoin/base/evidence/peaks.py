"""The readings of a batch that came without their times: all that a source took in each pane, or its peak.

Each stands at the start of its pane. They are kept in arrays, as a base may hold an hour of them.
"""

from collections.abc import Iterator, Mapping

import numpy as np

from meshjoin.wire.model import Readings

STATION, COLUMNS, TIME, VALUES = range(4)


class Peaks(Mapping[int, Readings]):
    """By index."""

    def __init__(self, rows: np.ndarray | None = None) -> None:
        """A row has the fields above, and is padded with zeros. They are in the order of their stations."""
        self.rows = np.zeros((0, VALUES), np.int64) if rows is None else rows

    @classmethod
    def of(cls, peaks: Mapping[int, Readings]) -> "Peaks":
        if isinstance(peaks, Peaks):
            return peaks
        width = max((len(kept[0][1]) for kept in peaks.values() if kept), default=0)
        rows = [
            (index, len(values), ts, *values, *(0,) * (width - len(values)))
            for index in sorted(peaks)
            for ts, values in peaks[index]
        ]
        return cls(np.array(rows, np.int64).reshape(-1, VALUES + width))

    def padded(self, width: int) -> np.ndarray:
        """Its rows, with so many values each."""
        more = VALUES + width - self.rows.shape[1]
        return np.pad(self.rows, ((0, 0), (0, more))) if more else self.rows

    def __or__(self, other: Mapping[int, Readings]) -> "Peaks":
        """Of a station that is in both, the other's."""
        if not (len((other := Peaks.of(other)).rows) and len(self.rows)):
            return self if len(self.rows) else other
        width = max(each.rows.shape[1] for each in (self, other)) - VALUES
        is_kept = ~np.isin(self.rows[:, STATION], other.rows[:, STATION])
        rows = np.concatenate([self.padded(width)[is_kept], other.padded(width)])
        return Peaks(rows[rows[:, STATION].argsort(kind="stable")])

    def __getitem__(self, index: int) -> Readings:
        first, last = self.rows[:, STATION].searchsorted([index, index + 1]).tolist()
        if first == last:
            raise KeyError(index)
        rows = self.rows[first:last].tolist()
        return tuple((row[TIME], tuple(row[VALUES : VALUES + row[COLUMNS]])) for row in rows)

    def __iter__(self) -> Iterator[int]:
        return iter(np.unique(self.rows[:, STATION]).tolist())

    def __bool__(self) -> bool:
        return bool(len(self.rows))

    def __len__(self) -> int:
        return int(np.count_nonzero(np.diff(self.rows[:, STATION], prepend=-1)))
