"""What the injected faults excuse: who may have been cut off, and whose log may have a hole.

The verifier's oracle works that out, but from this check's own evidence. Only what the saboteur noted
counts: the run's own `outages.csv` is not read. A client knows a fault's edges only roughly, so the oracle
is given each fault at its widest, and adds no slack. A finding is then never an artefact of timing.
"""

import math
import tomllib
from functools import cache
from typing import NamedTuple

from meshjoin.scenario.model import FAULT_KINDS, Fault, Scenario
from meshjoin.verify import outages as oracle
from tests.outside.record import Record

BASE = 0
SLACK_MS = 2_000


class Outage(NamedTuple):
    kind: str
    nodes: frozenset[int]
    earliest_ms: int
    latest_ms: int
    surely_from_ms: int
    surely_until_ms: int
    back_ms: int

    def touches(self, start_ms: float, end_ms: float) -> bool:
        return self.earliest_ms <= end_ms and start_ms <= self.latest_ms

    @property
    def lost_from_ms(self) -> float:
        """Readings from then until the end of the outage may be gone from the flash."""
        return {"wipe": 0, "rollback": self.earliest_ms - self.back_ms}.get(self.kind, math.inf)

    def at_its_widest(self) -> Fault:
        end_ms = None if self.latest_ms == math.inf else self.latest_ms
        return Fault(self.earliest_ms, end_ms, self.kind, tuple(self.nodes), self.back_ms)


class Outages:
    def __init__(self, record: Record, scenario: Scenario, as_of_ms: float = math.inf) -> None:
        self.settings = tomllib.loads((record.scenario / "scenario.toml").read_text())
        self.deadline_ms = self.settings["deadline_s"] * 1000
        self.all = [
            Outage(e["kind"], frozenset(e["nodes"]), e["start_ms"][0] - SLACK_MS, e["end_ms"][1] + SLACK_MS,
                   e["start_ms"][1] + SLACK_MS, e["end_ms"][0] - SLACK_MS, e.get("back_ms", 0))
            for e in record.events["outage"]
        ]  # fmt: skip
        self.store_losses = [o for o in self.all if BASE in o.nodes and o.kind in oracle.LOSES_LOG]
        faults = [
            (_as_a_crash(outage, as_of_ms) if outage in self.store_losses else outage).at_its_widest()
            for outage in self.all
            if outage.kind in FAULT_KINDS  # a stop that the clock waits for excuses nothing
        ]
        self._oracle = oracle.Outages(scenario, faults, slack_ms=0)
        self._stations = scenario.deployment.stations
        self.cut_off = cache(self._cut_off)

    def due_ms(self, window_end_ms: int) -> int:
        """The deadline runs from the window's end, or from the return of a base that was down."""
        return self._oracle.base_has_had_ms(window_end_ms, self.deadline_ms)

    def holed(self, nodes: set[int], start_ms: int, end_ms: int, as_of_ms: int) -> set[int]:
        """Those of the nodes whose log may not cover this window."""
        return {node for node in nodes if self._oracle.has_hole(node, start_ms, end_ms, as_of_ms)}

    def in_doubt(self, node: int, start_ms: int, end_ms: int) -> bool:
        """Whether this window touches a gap in the node's log that ends in a reboot."""
        return self._oracle.log_in_doubt(node, start_ms, end_ms, by_ms=oracle.FOREVER_MS)

    def _cut_off(self, start_ms: int, end_ms: int) -> set[int]:
        return {self._stations[at].node for at in self._oracle.maybe_cut_off(start_ms, end_ms).nonzero()[0]}


def _as_a_crash(store_loss: Outage, as_of_ms: float) -> Outage:
    """Clients saw the reports that the store went on to lose, so the loss is no excuse for those.
    Once a rollback has happened, it counts as an outage of all that it forgot."""
    has_forgotten = store_loss.kind == "rollback" and store_loss.surely_from_ms <= as_of_ms
    forgotten_ms = store_loss.back_ms if has_forgotten else 0
    return store_loss._replace(kind="crash", earliest_ms=store_loss.earliest_ms - forgotten_ms)
