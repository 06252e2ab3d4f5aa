"""When a sensor's sampling timer fires, and what it measures then.

It fires for each reading of the trace. Where the trace leaves more than a period empty, it fires
with nothing, so that a running node's ticks are never more than a period apart. That is how a node
tells a skipped sample from time that it spent down.
"""

from collections.abc import Mapping

from meshjoin.deployment import Values
from meshjoin.net.ports import NEVER
from meshjoin.scenario.model import Trace


class Sensor:
    due_ms: int

    def __init__(self, trace: Trace, period_ms: int) -> None:
        self.trace = trace
        self._period_ms = period_ms
        self._index = 0
        self._plan_after(0)

    def __reduce__(self) -> tuple:
        """Pickles it as it was at the start. A compiled class cannot be pickled by its attributes."""
        return Sensor, (self.trace, self._period_ms)

    def peek(self) -> Values | None:
        """What the tick at `due_ms` will measure."""
        return tuple(self.trace.values[self._index].tolist()) if self._measures else None

    def take(self) -> Values | None:
        values = self.peek()
        self._index += self._measures
        self._plan_after(self.due_ms)
        return values

    def skip_past(self, time_ms: int) -> None:
        self._index = int(self.trace.ts.searchsorted(time_ms, "right"))
        self._plan_after(time_ms)

    def override(self, until_ms: int, values_by_column: Mapping[int, int]) -> None:
        """Change the readings that are still to be taken before `until_ms`."""
        values = self.trace.values.copy()
        for column, value in values_by_column.items():
            values[self._index : self.trace.ts.searchsorted(until_ms), column] = value
        self.trace = Trace(self.trace.ts, values)

    def _plan_after(self, previous_ms: int) -> None:
        ts = self.trace.ts
        reading_ms = ts.item(self._index) if self._index < len(ts) else NEVER
        self._measures = reading_ms <= previous_ms + self._period_ms
        self.due_ms = reading_ms if self._measures else previous_ms + self._period_ms
