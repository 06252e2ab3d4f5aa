"""Whether a node may date the lives that never learnt the time: see `node/undated`.

It may, if the base has no word of it in their span. If it has any, the node had the time there after all, and
its flash has been rolled back since. Those readings may be here under other stamps, and would count twice.

The word is sought in the store, which outlasts a restart and has what questions have fetched.
"""

from collections.abc import Iterator
from contextlib import suppress

from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.evidence.records import unpacked
from meshjoin.store.store import Store, StoreError
from meshjoin.wire.messages import Undated, Verdict

READ_AT_ONCE_BYTES = 32_768  # of records, since hours of a large mesh's would hold up the loop


class Verdicts:
    def __init__(self, store: Store, evidence: Evidence) -> None:
        self._store, self._evidence = store, evidence
        self._asked: dict[int, Undated] = {}  # by index, until their search begins
        self._sought: dict[int, Undated] = {}
        self._search: Iterator[dict[int, Verdict]] = iter(())

    def ask(self, index: int, fact: Undated) -> None:
        if self._sought.get(index) != fact:
            self._asked[index] = fact

    def step(self) -> dict[int, Verdict]:
        """Those that have been reached, by index. One that an error cuts short is asked for again."""
        if self._asked and not self._sought:
            self._sought, self._asked = self._asked, {}
            self._search = self._searching()
        if self._sought:
            with suppress(StoreError):
                if not (reached := next(self._search)):
                    return {}
                self._sought = {}
                return reached
            self._sought = {}
        return {}

    def _searching(self) -> Iterator[dict[int, Verdict]]:
        store, sought, read_bytes = self._store, self._sought, 0
        span = min(each.start_ms for each in sought.values()), max(each.end_ms for each in sought.values())
        unheard = {index: each for index, each in sought.items() if each.start_ms >= store.floor.evidence_ms}
        unsaved = (record for _, record in self._evidence.unsaved().records)
        for record in [*store.recalled_evidence(*span), *store.evidence_since(*span), *unsaved]:
            for index in {*_heard(record, unheard)}:
                del unheard[index]
            if (read_bytes := read_bytes + len(record)) > READ_AT_ONCE_BYTES:
                read_bytes = 0
                yield {}
        yield {index: Verdict(each.end_ms, index in unheard) for index, each in sought.items()}


def _heard(record: bytes, sought: dict[int, Undated]) -> Iterator[int]:
    """Those of whose spans it says anything. A batch may begin before the boot, and speak of later times."""
    spans, batches = unpacked(record)
    said = [(index, span.start_ms, span.end_ms) for index, span in spans]
    for batch in batches:
        said += ((each.node_index, each.start_ms, each.end_ms) for each in batch.stretches)
        said += ((index, batch.end_ms - 1, batch.end_ms) for index in sought.keys() & batch.covered)
    for index, start_ms, end_ms in said:
        if (fact := sought.get(index)) and start_ms < fact.end_ms and fact.start_ms < end_ms:
            yield index
