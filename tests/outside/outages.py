"""What the injected faults excuse: who may have been cut off, and whose log may have a hole.

Every doubt about a fault's edges is settled in the system's favour, so a finding is never an artefact
of timing. Only what the saboteur noted counts: the run's own `outages.csv` is not read.
"""

import csv
import math
import tomllib
from functools import cache
from itertools import pairwise
from typing import NamedTuple

from tests.outside.record import Record

BASE = 0
SLACK_MS = 2_000
INSTALL_MS = 120_000
NOT_SAMPLING = ("crash", "pause", "wipe", "rollback")
LOSES_LOG = ("wipe", "rollback")
NOT_HEARD = (*NOT_SAMPLING, "sleep")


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


class Outages:
    def __init__(self, record: Record, as_of_ms: float = math.inf) -> None:
        """A rollback of the base counts as an outage of all that it forgot, once it has happened."""
        self.settings = tomllib.loads((record.scenario / "scenario.toml").read_text())
        self.deadline_ms = self.settings["deadline_s"] * 1000
        self.all = [
            Outage(e["kind"], frozenset(e["nodes"]), e["start_ms"][0] - SLACK_MS, e["end_ms"][1] + SLACK_MS,
                   e["start_ms"][1] + SLACK_MS, e["end_ms"][0] - SLACK_MS, e.get("back_ms", 0))
            for e in record.events["outage"]
        ]  # fmt: skip
        self.store_losses = [o for o in self.all if BASE in o.nodes and o.kind in LOSES_LOG]
        self.all += [
            o._replace(kind="crash", earliest_ms=o.earliest_ms - o.back_ms)
            for o in self.store_losses
            if o.kind == "rollback" and o.surely_from_ms <= as_of_ms
        ]
        with (record.scenario / "nodes.csv").open() as file:
            places = {int(row["node"]): (int(row["x"]), int(row["y"])) for row in csv.DictReader(file)}
        range_m = self.settings["radio"]["range_m"]
        self._near = {a: [b for b in places if math.dist(places[a], places[b]) <= range_m] for a in places}
        self._period_ms = 1000 * max(table["period_s"] for table in self.settings["tables"].values())
        edges_ms = sorted({0, *(ms for o in self.all for ms in (o.earliest_ms, o.latest_ms))})
        self._spells = [(start, end, self._stranded((start + end) / 2)) for start, end in pairwise(edges_ms)]
        self.cut_off = cache(self._cut_off)

    def due_ms(self, window_end_ms: int) -> int:
        """The deadline runs from the window's end, or from the return of a base that was down. A wiped one
        first has the time that any submission has."""
        due_ms = window_end_ms + self.deadline_ms
        for outage in sorted(self.all, key=lambda outage: outage.earliest_ms):
            away = outage._replace(latest_ms=outage.latest_ms + INSTALL_MS * (outage.kind == "wipe"))
            if BASE in away.nodes and away.kind in NOT_SAMPLING and away.touches(window_end_ms, due_ms):
                due_ms = max(due_ms, away.latest_ms + self.deadline_ms)
        return due_ms

    def last_wipe(self, by_ms: float) -> Outage | None:
        """Of the base, before a moment at which it was running."""
        wipes = [o for o in self.store_losses if o.kind == "wipe" and o.earliest_ms + o.latest_ms < 2 * by_ms]
        return max(wipes, key=lambda wipe: wipe.latest_ms, default=None)

    def holed(self, start_ms: int, end_ms: int, as_of_ms: int) -> set[int]:
        """Those whose log may not cover this window."""
        from_ms, until_ms = start_ms - self._period_ms, end_ms + self._period_ms
        return {
            node
            for o in self.all
            if (o.kind in NOT_SAMPLING and o.touches(from_ms, until_ms))
            or (o.lost_from_ms <= until_ms and o.touches(from_ms, as_of_ms))
            for node in o.nodes
        }

    def in_doubt(self, node: int, start_ms: int, end_ms: int) -> bool:
        """Whether this window touches a gap in the node's log that ends in a reboot."""
        stops = [o for o in self.all if node in o.nodes and o.kind in NOT_SAMPLING]
        gaps = [(min(o.earliest_ms, o.lost_from_ms), o.latest_ms) for o in stops]
        for cut in (o for o in stops if o.kind != "pause"):
            from_ms, until_ms = min(cut.earliest_ms, cut.lost_from_ms), cut.latest_ms
            for other in sorted(stops, key=lambda o: o.earliest_ms):  # one may hold back the reboot
                if other.earliest_ms <= until_ms:
                    until_ms = max(until_ms, other.latest_ms)
            for gap_from_ms, gap_until_ms in sorted(gaps, key=lambda gap: -gap[1]):
                if gap_until_ms + self._period_ms >= from_ms:  # nothing need have been logged in between
                    from_ms = min(from_ms, gap_from_ms)
            if start_ms - self._period_ms <= until_ms and from_ms <= end_ms + self._period_ms:
                return True
        return False

    def _cut_off(self, start_ms: int, end_ms: int) -> set[int]:
        return {n for start, end, nodes in self._spells if start <= end_ms and start_ms <= end for n in nodes}

    def _stranded(self, at_ms: float) -> set[int]:
        in_force = [outage for outage in self.all if outage.touches(at_ms, at_ms)]
        barred = {node for o in in_force if o.kind in NOT_HEARD for node in o.nodes}
        for partition in (o.nodes for o in in_force if o.kind == "partition"):
            barred |= self._near.keys() - partition if BASE in partition else partition
        reached = frontier = {BASE} - barred
        while frontier:
            frontier = {b for a in frontier for b in self._near[a]} - reached - barred
            reached |= frontier
        return self._near.keys() - reached
