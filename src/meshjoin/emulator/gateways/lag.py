"""Records how far an emulator is behind the wall clock, so that its lateness is never blamed on the base."""

import csv
import logging
import time
from contextlib import suppress
from pathlib import Path

from meshjoin.wire.frame import CLOCK_SKEW_MS

LAG_NAME = "lag.csv"
ROW_MS = 1_000  # of mesh time
_HEADER = b"mesh_ms,behind_ms,medium_s,workers_s,idle_s\n"

log = logging.getLogger(__name__)


class Lag:
    """Each row has the most lag until its time, and how the real time since the last row was spent."""

    def __init__(self, path: Path) -> None:
        self._path, self.most_ms = path, 0
        self._row_ms = self._behind_ms = 0
        self._clocks_s = time.monotonic(), 0.0, 0.0
        self._is_late = False
        if not path.exists():
            self._write(_HEADER)

    def note(self, now_ms: int, behind_ms: int, workers_s: float, idle_s: float) -> None:
        """The last two are all the time for which it has waited, for the workers and for the clock."""
        self._behind_ms, self.most_ms = max(self._behind_ms, behind_ms), max(self.most_ms, behind_ms)
        if now_ms < self._row_ms:
            return
        before_s, self._clocks_s = self._clocks_s, (time.monotonic(), workers_s, idle_s)
        real_s, workers_s, idle_s = (
            now_s - then_s for now_s, then_s in zip(self._clocks_s, before_s, strict=True)
        )
        self._write(
            b"%d,%d,%.3f,%.3f,%.3f\n"
            % (now_ms, self._behind_ms, real_s - workers_s - idle_s, workers_s, idle_s)
        )
        if (is_late := self._behind_ms > CLOCK_SKEW_MS) != self._is_late:
            log.warning(
                "The emulator %s the wall clock.", "has fallen behind" if is_late else "has caught up with"
            )
        self._row_ms, self._behind_ms, self._is_late = now_ms - now_ms % ROW_MS + ROW_MS, 0, is_late

    def _write(self, line: bytes) -> None:
        with suppress(OSError), self._path.open("ab") as file:  # a full disk must not stop the mesh
            file.write(line)


def lags_in(path: Path) -> dict[int, int]:
    """The most lag until each time."""
    with path.open() as file:
        return {int(row["mesh_ms"]): int(row["behind_ms"]) for row in csv.DictReader(file)}
