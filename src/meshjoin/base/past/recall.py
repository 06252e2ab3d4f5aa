"""The evidence for one past span and some sources, held apart from the live windows'.

So a question about last week does not bring a week of readings into memory, and nothing that it learns or
forgets can change a live window. It starts with all that the store holds of the span. What it is then told is
saved apart from the live readings, so no published report changes, and neither a restart nor a later question
has to ask for it again.
"""

from collections.abc import Callable, Iterator

import numpy as np

from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.evidence.intake import Intake
from meshjoin.deployment import Deployment
from meshjoin.store.store import Store
from meshjoin.wire.messages import Bounded, Hole, Logged

IntakeFor = Callable[[Evidence], Intake]


class Saved:
    """The store as the evidence is to see it. It ends with the span, whatever is asked for."""

    def __init__(self, store: Store, end_ms: int, sources: np.ndarray) -> None:
        self._store, self._end_ms, self._sources = store, end_ms, sources
        self.floor = store.floor

    def readings_since(self, since_ms: int, width: int, until_ms: int) -> Iterator[np.ndarray]:
        if self._sources.any():
            for rows in self._store.readings_between(since_ms, self._end_ms, width):
                yield rows[self._sources[rows[:, 0]] & (since_ms <= rows[:, 1]) & (rows[:, 1] < self._end_ms)]

    def evidence_since(self, since_ms: int, until_ms: int) -> Iterator[bytes]:
        return self._store.evidence_since(since_ms, self._end_ms)

    def recalled_evidence(self, start_ms: int, end_ms: int) -> Iterator[bytes]:
        return self._store.recalled_evidence(start_ms, self._end_ms)


class Recall:
    def __init__(
        self,
        deployment: Deployment,
        store: Store,
        span: tuple[int, int],
        sources: np.ndarray,
        intake_for: IntakeFor,
    ) -> None:
        """`sources` is a mask of the stations."""
        self._store, self._span, self._sources = store, span, sources
        self.evidence = Evidence(deployment, Saved(store, span[1], sources), span[0])
        self._intake = intake_for(self.evidence)

    def take(self, index: int, fact: Logged | Bounded | Hole) -> bool:
        """Returns whether the fact bears on it. Raises Malformed."""
        start_ms, end_ms = self._span
        if bears := bool(self._sources[index]) and fact.start_ms < end_ms and start_ms < fact.end_ms:
            self._intake.take_fact(index, fact)
        return bears

    def save(self) -> None:
        """Raises StoreError, and then saves the same again next time."""
        evidence = self.evidence.unsaved()
        for last_ms, record in evidence.records:
            self._store.add_recalled(self._span[0], last_ms, np.column_stack(evidence.readings), record)
        self.evidence.mark_saved()
