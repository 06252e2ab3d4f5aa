"""What only a deployment's emulator knows, kept so that `meshjoin verify` can judge the base's store by it.

It is one log, with entries as in a run's. One is added before a gateway says anything to the base, and once
in each second, so no report rests on anything that it lacks. Each start of the emulator begins a *leg*.
Outside those, every node is without power. Nothing is synced, as nothing but a verdict needs it.
"""

import os
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from itertools import pairwise
from pathlib import Path
from typing import Any

from meshjoin import disk
from meshjoin.emulator.log_entries import Entry, encode_plainly, entries, whole_bytes
from meshjoin.scenario.model import Fault

RECORDS_NAME = "records.log"
LONG = "frames", "spans", "saved", "measured"  # each entry adds to these. Of the rest, it has the changes


class Recorder:
    def __init__(self, path: Path, first: Entry) -> None:
        path.touch()
        os.truncate(path, whole_bytes(path, may_be_empty=True))
        self._spool, self._written = disk.Spool(path), dict[str, Any]()
        self._spool.add(encode_plainly(first))

    def add(self, news: Entry) -> None:
        if entry := {k: v for k, v in news.items() if (v if k in LONG else v != self._written.get(k))}:
            self._spool.add(encode_plainly(entry))
            self._written |= entry

    def flush(self) -> None:
        self._spool.flush()


@dataclass
class Leg:
    start_ms: int
    state: Entry = field(default_factory=dict)
    wired: list[tuple[int, tuple[int, ...]]] = field(default_factory=list)
    """From each time on, the gateways that had a session."""

    @property
    def end_ms(self) -> int:
        return self.state.get("now_ms", self.start_ms)


def legs_in(path: Path) -> list[Leg]:
    legs: list[Leg] = []
    for entry in entries(path) if path.exists() else ():
        legs += [Leg(entry["leg"])] if "leg" in entry else []
        (leg := legs[-1]).state |= {key: value for key, value in entry.items() if key not in LONG}
        leg.wired += [(leg.end_ms, entry["wired"])] if "wired" in entry else []
    return legs


def outages_of(legs: list[Leg], nodes: tuple[int, ...], ended_ms: int) -> Iterator[Fault]:
    for from_ms, until_ms in zip(
        [0, *(leg.end_ms for leg in legs)], [*(leg.start_ms for leg in legs), ended_ms], strict=True
    ):
        if from_ms < until_ms:
            yield Fault(from_ms, until_ms, "crash", nodes)
    for leg in legs:
        for fault in (Fault(*fields) for fields in leg.state.get("outages", ())):
            if fault.start_ms < leg.end_ms:
                yield replace(fault, end_ms=min(fault.end_ms or leg.end_ms, leg.end_ms))


def unwired_ms(legs: list[Leg], gateways: set[int], ended_ms: int) -> list[tuple[int, int]]:
    """The spans in which none of these had a session."""
    changes = [(0, ()), *(each for leg in legs for each in (*leg.wired, (leg.end_ms, ()))), (ended_ms, ())]
    return [
        (ms, until_ms)
        for (ms, wired), (until_ms, _) in pairwise(changes)
        if gateways.isdisjoint(wired) and ms < until_ms
    ]
