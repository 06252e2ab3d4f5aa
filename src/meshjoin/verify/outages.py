"""What the faults did to each node, and so what the engine may be excused.

Nobody can time a fault exactly, so every question has a benefit of the doubt built in: "may have
been" stretches each fault by the slack at both ends, and "surely was" shrinks it.

A run folder holds what the base's store held at the end. So where the store was wiped or rolled back,
the base counts as having been down for all the time that it forgot, although its radio was on.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from copy import copy
from typing import NamedTuple, Self

import numpy as np
from scipy.sparse import csr_array

from meshjoin.deployment import BASE, Deployment, Table
from meshjoin.scenario.model import Fault, Scenario
from meshjoin.scenario.topology import delivery_ratios, reaches_base, working_links
from meshjoin.verify.question import SETTLING_MS
from meshjoin.verify.record import Integers, Mask

FOREVER_MS = 1 << 50
SLACK_MS = 2000
NEAR_MS = 60_000  # beyond a gap in a log and its node's period, that a summary may leave out

NOT_SAMPLING = frozenset({"crash", "wipe", "rollback", "pause"})
CUTS_POWER = NOT_SAMPLING - {"pause"}
LOSES_LOG = frozenset({"wipe", "rollback"})


NodeSpan = tuple[int, int, int]


class Outage(NamedTuple):
    start_ms: int
    end_ms: int
    kind: str
    gap_from_ms: int
    """Where the gap begins that it leaves in a log, or in the base's store."""

    def covers(self, time_ms: int) -> bool:
        return self.start_ms <= time_ms < self.end_ms


class Outages:
    """Time is cut into intervals at every fault's edges. Nothing changes within one."""

    def __init__(
        self,
        scenario: Scenario,
        faults: Iterable[Fault],
        slack_ms: int,
        unwritable_ms: Iterable[tuple[int, int]] = (),
        base_alone_ms: Collection[int] = (),
        is_base_apart: bool = False,
    ) -> None:
        """While the base's store is `unwritable` it is given more time, and is excused nothing else.

        A fault of node 0 stops both the base and its gateway, unless it is one of those that began at
        `base_alone_ms`. If the base is apart, as in a deployment, it stops only the gateway."""
        self.slack_ms, self.skew_ms = slack_ms, 0
        self._undated: dict[int, list[Outage]] = defaultdict(list)
        self._dated_later: dict[int, list[Outage]] = defaultdict(list)
        deployment = scenario.deployment
        # A log covers a window only from the sample before it to the sample after it.
        self._margin_ms = max(table.period_ms for table in deployment.settings.tables.values()) + slack_ms
        periods_ms = {name: table.period_ms for name, table in deployment.settings.tables.items()}
        self._period_ms = {station.node: periods_ms.get(station.kind, 0) for station in deployment.stations}
        self._outages: dict[int, list[Outage]] = defaultdict(list)
        self._sampled_ms = {node: trace.ts for node, trace in scenario.readings.items()}
        self._overwritten_ms: dict[int, int] = {}
        self._partitions: list[tuple[Outage, Mask]] = []
        self._cuts: list[tuple[Outage, list[int]]] = []  # of these gateways' wires
        for fault in sorted(faults, key=lambda fault: fault.start_ms):
            outage = _outage_of(fault)
            if fault.kind == "partition":
                self._partitions.append((outage, np.isin([s.node for s in deployment.stations], fault.nodes)))
            elif fault.kind == "backhaul":
                self._cuts.append((outage, deployment.registry.indexes_of(fault.nodes)))
            else:
                for node in fault.nodes:
                    self._outages[node].append(outage)
        stops = [
            outage for outage in self._outages[BASE] if outage.kind in NOT_SAMPLING and not is_base_apart
        ]
        self._base_stops = stops
        self._outages[BASE] = [
            outage for outage in self._outages[BASE] if outage.start_ms not in base_alone_ms
        ]
        self._base_absences = sorted(
            _as_remembered(outage, deployment.settings.finish_ms) for outage in stops
        )
        unwritable = (Outage(from_ms, until_ms, "pause", from_ms) for from_ms, until_ms in unwritable_ms)
        self._base_delays = sorted([*self._base_absences, *unwritable])
        outages = [outage for outage, _ in (*self._partitions, *self._cuts)] + self._base_absences
        outages += [outage for mine in self._outages.values() for outage in mine]
        self._intervals_ms = np.unique([-FOREVER_MS, *(edge for outage in outages for edge in outage[:2])])
        self._radio_off = np.zeros((len(self._intervals_ms), len(deployment.stations)), dtype=bool)
        for node, mine in self._outages.items():
            for outage in mine:
                during = (outage.start_ms <= self._intervals_ms) & (self._intervals_ms < outage.end_ms)
                self._radio_off[during, deployment.index_of[node]] = True
        self._intervals_on = np.cumsum(~self._radio_off, axis=0, dtype=np.int32)
        self._cut_off = self._find_cut_off(scenario)

    def _find_cut_off(self, scenario: Scenario) -> Mask:
        links = working_links(delivery_ratios(scenario))
        (one, other), cut_off = links.nonzero(), []
        for start_ms, radio_off in zip(self._intervals_ms, self._radio_off, strict=True):
            wired = set(scenario.deployment.gateways)
            wired.difference_update(*(cut for outage, cut in self._cuts if outage.covers(start_ms)))
            if any(outage.covers(start_ms) for outage in self._base_absences):
                wired.clear()
            works = np.ones(len(one), dtype=bool)
            for outage, side in self._partitions:
                if outage.covers(start_ms):
                    works &= side[one] == side[other]
            left = csr_array((works[works], (one[works], other[works])), shape=links.shape)
            cut_off.append(~reaches_base(left, ~radio_off, sorted(wired)))
        return np.array(cut_off)

    def _interval(self, time_ms: Integers) -> Integers:
        return np.searchsorted(self._intervals_ms, time_ms, side="right") - 1

    def radio_off(self, index: Integers, time_ms: Integers) -> Mask:
        """Whether each radio was off at its time, as scheduled, with no slack."""
        return self._radio_off[self._interval(time_ms), index]

    def radio_surely_off(self, index: Integers, time_ms: Integers) -> Mask:
        """Whether each radio was off without a break, from the slack before its time until the slack
        after."""
        first, last = (self._interval(time_ms + sign * self.slack_ms) for sign in (-1, 1))
        return self._radio_off[first, index] & (
            self._intervals_on[first, index] == self._intervals_on[last, index]
        )

    def surely_apart(self, one: Integers, other: Integers, time_ms: Integers) -> Mask:
        return self._apart(one, other, time_ms, -self.slack_ms)

    def maybe_apart(self, one: Integers, other: Integers, time_ms: Integers) -> Mask:
        return self._apart(one, other, time_ms, self.slack_ms)

    def _apart(self, one: Integers, other: Integers, time_ms: Integers, stretch_ms: int) -> Mask:
        apart = np.zeros(len(time_ms), dtype=bool)
        for outage, side in self._partitions:
            during = np.flatnonzero(_within(time_ms, outage, stretch_ms))
            apart[during] |= side[one[during]] != side[other[during]]
        return apart

    @property
    def wires_surely_cut(self) -> list[tuple[int, int, int]]:
        """(the gateway's index, from_ms, until_ms)"""
        slack_ms = self.slack_ms
        return [(each, s.start_ms + slack_ms, s.end_ms - slack_ms) for s, cut in self._cuts for each in cut]

    def not_sampling(self, node: int, ts: Integers, stretch_ms: int) -> Mask:
        stopped = np.zeros(len(ts), dtype=bool)
        for outage in self._outages.get(node, ()):
            if outage.kind in NOT_SAMPLING:
                stopped |= _within(ts, outage, stretch_ms)
        return stopped

    def maybe_cut_off(self, from_ms: int, to_ms: int) -> Mask:
        """For each station, whether it may have been cut off at some moment of the span."""
        first, last = self._interval(np.array([from_ms - self.slack_ms, to_ms + self.slack_ms]))
        return np.logical_or.reduce(self._cut_off[first : last + 1])

    def changes_ms(self, from_ms: int, to_ms: int) -> list[int]:
        """The last moments, within the span, before a fault may start or end."""
        moments = self._intervals_ms - self.slack_ms - 1
        return moments[(moments >= from_ms) & (moments < to_ms)].tolist()

    def first_asked_at(self, asked_ms: int, deployment: Deployment) -> Self:
        """With a gap for what each log may have overwritten by then. A total of several days can reach back
        to that, if it begins at once or the base has lost its panes."""
        settings, later = deployment.settings, copy(self)
        later._overwritten_ms = {
            station.node: _logged_from_ms(
                table,
                settings.hardware.flash_bytes,
                self._sampled_ms.get(station.node, np.zeros(0, np.int64)),
                asked_ms,
                len(self._gaps(station.node, asked_ms)),
            )
            for station in deployment.stations
            if (table := settings.tables.get(station.kind))
        }
        return later

    def by_stamps(
        self, skew_ms: int, undated_lives: Iterable[NodeSpan], dated_later: Iterable[NodeSpan] = ()
    ) -> Self:
        """For times that are stamps, and so may be out. A life that dated nothing is a gap in its log.
        Where a later life dated it, there may be gaps anywhere, but its readings are owed."""
        later = copy(self)
        later.skew_ms, later._margin_ms = skew_ms, self._margin_ms + skew_ms
        later._undated, later._dated_later = _as_crashes(undated_lives), _as_crashes(dated_later)
        return later

    def rollbacks_ms(self, node: int) -> list[int]:
        return [each.start_ms for each in self._outages.get(node, ()) if each.kind == "rollback"]

    def unlogged(self, node: int, before_ms: int = FOREVER_MS) -> list[Outage]:
        """The spans of which its log had nothing by then, and that end in a boot. A wipe is just a crash."""
        joined, spans = list[Outage](), []
        for cut in reversed(self._outages.get(node, ())):
            if cut.kind in CUTS_POWER and cut.start_ms < before_ms:
                from_ms = cut.start_ms if cut.kind == "wipe" else cut.gap_from_ms
                spans.append((from_ms, self._return_ms(node, cut)))
                before_ms = from_ms + 1  # a rollback undoes the faults since, other rollbacks too
        for from_ms, until_ms in sorted(spans):
            if joined and from_ms <= joined[-1].end_ms:
                from_ms, until_ms = joined[-1].start_ms, max(until_ms, joined.pop().end_ms)
            joined.append(Outage(from_ms, until_ms, "crash", from_ms))
        return joined

    def paused_ms(self, node: int, from_ms: int, until_ms: int) -> int:
        """In all the pauses that touch that span."""
        pauses = (each for each in self._outages.get(node, ()) if each.kind == "pause")
        return sum(s.end_ms - s.start_ms for s in pauses if s.start_ms <= until_ms and from_ms <= s.end_ms)

    def life_around(self, node: int, at_ms: int) -> tuple[int, int]:
        """From the node's boot before that moment, until its next loss of power."""
        cuts = [outage for outage in self._outages.get(node, ()) if outage.kind in CUTS_POWER]
        boot_ms = max([0, *(outage.end_ms for outage in cuts if outage.end_ms <= at_ms)])
        return boot_ms, min([FOREVER_MS, *(outage.start_ms for outage in cuts if outage.end_ms > at_ms)])

    def has_hole(self, node: int, window_start_ms: int, window_end_ms: int, by_ms: int) -> bool:
        """Whether, as of `by_ms`, the window touches any gap in the node's log."""
        return window_start_ms < self._overwritten_ms.get(node, -FOREVER_MS) or any(
            self._touches(outage.gap_from_ms, outage.end_ms, window_start_ms, window_end_ms)
            for outage in self._gaps(node, max(by_ms + self.slack_ms, window_end_ms + self._margin_ms))
        )

    def log_in_doubt(self, node: int, window_start_ms: int, window_end_ms: int, by_ms: int) -> bool:
        """Whether, as of `by_ms`, the window touches a gap in the node's log that ends in a reboot."""
        return any(self._touches(*gap, window_start_ms, window_end_ms) for gap in self._doubts(node, by_ms))

    def near_doubt(self, node: int, ts: Integers, by_ms: int) -> Mask:
        """Which of these moments lie within a minute and the node's period of such a gap."""
        near, reach_ms = np.zeros(len(ts), dtype=bool), NEAR_MS + self._period_ms[node] + self.slack_ms
        reach_ms += self.skew_ms
        for from_ms, boot_ms in self._doubts(node, by_ms):
            near |= (from_ms - reach_ms <= ts) & (ts <= boot_ms + reach_ms)
        return near

    def _doubts(self, node: int, by_ms: int) -> Iterator[tuple[int, int]]:
        """The gaps in the node's log so far that end in a reboot.

        Such a gap may have held readings that a rollback took, and nobody can tell. Faults leave one gap
        between them unless the node had the time to log something in between.
        """
        from_ms = until_ms = -FOREVER_MS
        if node in self._overwritten_ms:
            yield from_ms, self._overwritten_ms[node]
        for outage in self._gaps(node, by_ms + self.slack_ms):
            if outage.gap_from_ms > until_ms + self._period_ms[node] + self.slack_ms:
                from_ms = outage.gap_from_ms
            until_ms = max(until_ms, outage.end_ms)
            if outage.kind != "pause":
                yield from_ms, self._return_ms(node, outage)

    def _gaps(self, node: int, by_ms: int) -> list[Outage]:
        """The faults so far that have left a gap in the node's log, in the order of those gaps."""
        outages = *self._outages.get(node, ()), *self._undated.get(node, ()), *self._dated_later.get(node, ())
        struck = (s for s in outages if s.kind in NOT_SAMPLING and s.start_ms <= by_ms)
        return sorted(struck, key=lambda outage: outage.gap_from_ms)

    def _touches(self, from_ms: int, until_ms: int, window_start_ms: int, window_end_ms: int) -> bool:
        return window_start_ms - self._margin_ms <= until_ms and from_ms <= window_end_ms + self._margin_ms

    def _return_ms(self, node: int, outage: Outage) -> int:
        """When the node first runs after the outage. Another fault may hold it past the end."""
        at_ms = outage.end_ms
        for other in self._outages[node]:  # in the order of their starts
            if other.kind in NOT_SAMPLING and other.start_ms <= at_ms:
                at_ms = max(at_ms, other.end_ms)
        return at_ms

    def log_losses(self) -> Iterator[tuple[int, int, int, int]]:
        """(node, from_ms, to_ms, lost_ms): from `lost_ms` on, the node may lack the readings of that span."""
        margin_ms = self.slack_ms + self.skew_ms
        for node, lives in self._undated.items():
            yield from ((node, life.start_ms, life.end_ms, life.start_ms) for life in lives)
        for node, mine in self._outages.items():
            for outage in mine:
                if outage.kind in LOSES_LOG:
                    span_ms = outage.gap_from_ms - margin_ms, outage.start_ms + margin_ms
                    yield node, *span_ms, outage.start_ms - self.slack_ms

    def base_has_had_ms(self, from_ms: int, needed_ms: int) -> int:
        """When the base has first been up for `needed_ms` on end, counting from `from_ms`."""
        return self._has_had_ms(self._base_delays, from_ms, needed_ms)

    @property
    def fresh_starts_ms(self) -> list[int]:
        """When the base came back from a loss of its store, or from a stop of the whole mesh."""
        return [
            self._return_ms(BASE, outage)
            for outage in self._base_stops
            if outage.kind in LOSES_LOG or self._radio_off[self._interval(np.array(outage.start_ms))].all()
        ]

    def base_surely_absent(self, at_ms: int) -> bool:
        """Whether the base was down then, or has since forgotten that moment."""
        return any(s.start_ms + self.slack_ms < at_ms < s.end_ms - self.slack_ms for s in self._base_absences)

    @property
    def base_remembers_from_ms(self) -> int:
        """When the base last came back with an empty store."""
        return max((outage.end_ms for outage in self._base_absences if outage.kind == "wipe"), default=0)

    @property
    def base_lost_store_ms(self) -> int:
        """When a wipe or a rollback last struck it, or 0."""
        return max((outage.start_ms for outage in self._base_stops if outage.kind in LOSES_LOG), default=0)

    def deadline_from_ms(self, end_ms: int) -> int:
        """For a window that ends then. A wiped base first has the time that any submission has."""
        wiped_ms = self.base_remembers_from_ms
        return max(end_ms, wiped_ms and wiped_ms + SETTLING_MS)

    def surely_unreported_at_wipe(self, end_ms: int) -> bool:
        """Whether the base never ran between the end of a window and the end of its last wipe."""
        at_ms = end_ms - self.slack_ms
        for outage in self._base_stops:  # in the order of their starts
            if outage.start_ms <= at_ms:
                at_ms = max(at_ms, outage.end_ms)
        return at_ms >= self.base_remembers_from_ms

    def maybe_unreported_at_wipe(self, end_ms: int, deadline_ms: int) -> bool:
        """Whether the window had not fallen due when the base was last wiped, or a rollback had undone it."""
        absences = [
            outage._replace(end_ms=outage.end_ms + SETTLING_MS)
            if outage.kind == "wipe"
            else outage._replace(start_ms=outage.gap_from_ms)
            for outage in self._base_stops
        ]
        return self._has_had_ms(sorted(absences), end_ms, deadline_ms) >= self.base_remembers_from_ms

    def _has_had_ms(self, absences: Iterable[Outage], from_ms: int, needed_ms: int) -> int:
        for outage in absences:
            if outage.start_ms - self.slack_ms <= from_ms + needed_ms:
                from_ms = max(from_ms, outage.end_ms + self.slack_ms)
        return from_ms + needed_ms


def _logged_from_ms(table: Table, flash_bytes: int, ts: Integers, by_ms: int, faults: int) -> int:
    """A log has three quarters of the flash at least. It takes a record for each sample, one for each period
    that passes without any, and up to two for a fault."""
    record_bytes = 10 + sum(column.bits for column in table.columns) // 8
    room = flash_bytes * 3 // 4 // record_bytes - 2 * faults
    back_ms = np.array([by_ms, *ts[ts < by_ms][::-1].tolist(), -FOREVER_MS])
    records = np.append(0, np.cumsum(-(np.diff(back_ms) // table.period_ms)))
    at = max(int(records.searchsorted(room)) - 1, 0)
    return int(max(back_ms[at] - (room - records[at]) * table.period_ms, back_ms[at + 1]))


def _as_crashes(spans: Iterable[NodeSpan]) -> dict[int, list[Outage]]:
    crashes = defaultdict(list)
    for node, from_ms, until_ms in spans:
        crashes[node].append(Outage(from_ms, until_ms, "crash", from_ms))
    return crashes


def _outage_of(fault: Fault) -> Outage:
    end_ms = FOREVER_MS if fault.end_ms is None else fault.end_ms
    lost_from_ms = {"wipe": -FOREVER_MS, "rollback": fault.start_ms - fault.back_ms}
    return Outage(fault.start_ms, end_ms, fault.kind, lost_from_ms.get(fault.kind, fault.start_ms))


def _as_remembered(outage: Outage, finish_ms: int) -> Outage:
    """A stop of the base, stretched back over all that it forgets. It forgets only if it returns."""
    if outage.kind not in LOSES_LOG:
        return outage
    if outage.end_ms > finish_ms:
        return outage._replace(kind="crash")
    return outage._replace(start_ms=outage.gap_from_ms)


def _within(time_ms: Integers, outage: Outage, stretch_ms: int) -> Mask:
    return (time_ms >= outage.start_ms - stretch_ms) & (time_ms < outage.end_ms + stretch_ms)
