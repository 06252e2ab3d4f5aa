"""Where clocks drift: is each stamp as near the truth as was said, and was every reading dated that could be?

Queries go by stamps, so the other checks are given the run *as stamped*. A reading that was never dated is in
no window. But it was taken, so a report may not pass over it in silence: it stays in the truth, at its true
time, as one that its node's log has lost.

A life that lost power before it had the time is *dated later*. Its stamps may also be out by as much as the
outages around it, and no more.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from meshjoin.scenario.model import Scenario, ScenarioError, Trace
from meshjoin.scenario.rows import read_rows
from meshjoin.verify.naming import CATCH_UP_MS
from meshjoin.verify.outages import FOREVER_MS, NodeSpan, Outages
from meshjoin.verify.record import Doubt, Integers, Mask, Record, integers
from meshjoin.verify.violation import Promise, Violation, seconds

SURE_MS = 1_000
LATER_MS = 4_000  # the least doubt of a reading that a later life has dated
LEARNING_MS = 60_000  # in reach, by when a node has the time
WORST_DRIFTS = 2.5  # two crystals, each at the end of its range and of its wander, in opposite directions


class _Stamped(NamedTuple):
    """One node's saved readings, in the order in which they were taken."""

    ts: Integers
    stamp: Integers
    is_dated: Mask


def _by_node(doubts: Iterable[Doubt]) -> dict[int, list[Doubt]]:
    found = defaultdict(list)
    for doubt in doubts:
        found[doubt.node].append(doubt)
    return found


class StampCheck:
    def __init__(self, scenario: Scenario, record: Record, outages: Outages) -> None:
        if "stamp" not in record.saved.column_names:
            raise ScenarioError.at(record.folder / "saved.parquet", None, "needs a stamp, as clocks drift")
        self._scenario, self._record, self._outages = scenario, record, outages
        saved = record.saved.sort_by([("node", "ascending"), ("ts", "ascending")])
        nodes, ts, stamp = (integers(saved[name].fill_null(-1)) for name in ("node", "ts", "stamp"))
        own = {node: slice(*nodes.searchsorted([node, node + 1])) for node in scenario.readings}
        self._by_node = {node: _Stamped(ts[at], stamp[at], stamp[at] >= 0) for node, at in own.items()}
        names = "node", "start", "end", "bound_ms"
        rows = read_rows(record.folder / "doubtful_time.csv", list(names))
        self.doubts = [Doubt(*(row.integer(name) for name in names)) for row in rows]
        settings = scenario.deployment.settings
        length_ms = settings.finish_ms - settings.first_switched_on_ms
        self._worst_ms = SURE_MS + int(WORST_DRIFTS * settings.drift_ppm * length_ms / 1e6) + 1
        self.skew_ms = min(SURE_MS + max((each.bound_ms for each in self.doubts), default=0), self._worst_ms)
        """By which any stamp may be out."""
        self.undated_lives = sorted(
            {
                (node, *outages.life_around(node, ts))
                for node, own in self._by_node.items()
                for ts in own.ts[~own.is_dated].tolist()
            }
        )
        """A node, its boot and its next loss of power."""
        self._slack_ms = {node: np.zeros(len(own.ts), np.int64) for node, own in self._by_node.items()}
        self.dated_later = [
            span
            for node in self._by_node
            for before_ms in (*outages.rollbacks_ms(node), FOREVER_MS)
            for span in self._find_dated_later(node, before_ms)
        ]

    def _find_dated_later(self, node: int, before_ms: int) -> Iterator[NodeSpan]:
        """The runs of lives that may have been by then, with their outages. Notes each reading's slack."""
        (ts, _, _), lives = self._by_node[node], pairwise(self._outages.unlogged(node, before_ms))
        deployment = self._scenario.deployment
        period_ms = deployment.settings.tables[deployment.stations[deployment.index_of[node]].kind].period_ms
        for is_timeless, alike in groupby(
            lives, lambda life: self._in_reach_at_ms(node, life[0].end_ms, life[1].start_ms) is None
        ):
            cuts, is_later = sorted({cut for life in alike for cut in life}), np.zeros(len(ts), bool)
            for before, after in pairwise(cuts) if is_timeless else ():
                margin_ms = self._outages.slack_ms
                is_later |= (before.end_ms - margin_ms <= ts) & (ts <= after.start_ms + margin_ms)
            if is_timeless and (is_later := is_later & (self._allowed_ms(node) >= LATER_MS)).any():
                span = cuts[0].start_ms, cuts[-1].end_ms
                slack_ms = sum(cut.end_ms - cut.start_ms + period_ms + self._outages.slack_ms for cut in cuts)
                slack_ms += self._outages.paused_ms(node, *span)
                self._slack_ms[node] = np.maximum(self._slack_ms[node], slack_ms * is_later)
                yield node, *span

    def _allowed_ms(self, node: int) -> Integers:
        """By what its node logged, for each reading."""
        stamp = self._by_node[node].stamp
        allowed_ms = np.full(len(stamp), SURE_MS)
        for doubt in (each for each in self.doubts if each.node == node):
            inside = (doubt.start <= stamp) & (stamp < doubt.end)
            allowed_ms[inside] = np.maximum(allowed_ms[inside], doubt.bound_ms)
        return allowed_ms

    def as_stamped(self) -> tuple[Scenario, Record]:
        traces = {}
        for node, trace in self._scenario.readings.items():
            ts, stamp, counts = self._by_node[node]
            for who, boot_ms, until_ms in self.undated_lives:
                is_clear = (boot_ms + self.skew_ms < ts) & (ts < until_ms - self.skew_ms)
                counts = counts | (is_clear & (who == node))
            counts = counts & np.isin(ts, trace.ts)
            stamp, values = (
                np.where(stamp < 0, ts, stamp)[counts],
                trace.values[trace.ts.searchsorted(ts[counts])],
            )
            traces[node] = Trace(np.sort(stamp), values[np.argsort(stamp)])
        none = np.zeros(0, np.int64)
        nodes = np.concatenate([none, *(np.full(len(each.ts), node) for node, each in traces.items())])
        saved = pa.table(
            {"node": nodes, "ts": np.concatenate([none, *(each.ts for each in traces.values())])}
        )
        return replace(self._scenario, readings=traces), replace(self._record, saved=saved)

    def check(self) -> Iterator[Violation]:
        for node, (ts, stamp, is_dated) in self._by_node.items():
            ts, stamp, slack_ms = ts[is_dated], stamp[is_dated], self._slack_ms[node][is_dated]
            allowed_ms, is_kept = self._allowed_ms(node)[is_dated], np.ones(len(ts), bool)
            for cut in self._outages.unlogged(node):
                is_kept &= (ts < cut.start_ms - self._outages.slack_ms) | (cut.end_ms <= ts)
            # One that is dated later knows nothing of those that a rollback has taken.
            fallen_ms = np.union1d(
                *(ts[among][1:][np.diff(stamp[among]) <= 0] for among in (is_kept, slack_ms == 0))
            )
            doubted_ms = ts[allowed_ms > SURE_MS]
            needless = np.array(
                [not self._was_cut_off(node, ms - CATCH_UP_MS, ms) for ms in doubted_ms], bool
            )
            for problem, times_ms in (
                ("have stamps that are further out than was said", ts[abs(stamp - ts) > allowed_ms]),
                (
                    "have stamps that are further out than drift explains",
                    ts[abs(stamp - ts) > self._worst_ms + slack_ms],
                ),
                ("have stamps that do not rise", fallen_ms),
                ("have two stamps", ts[1:][np.diff(ts) == 0]),
                ("are in doubt, although it had long been in reach", doubted_ms[needless]),
            ):
                if len(times_ms):
                    detail = f"node {node}: {len(times_ms)} readings {problem}, from {seconds(times_ms[0])}"
                    yield Violation(Promise.DATED, detail)
        yield from self._check_undated()
        yield from self._check_listed()

    def _check_listed(self) -> Iterator[Violation]:
        """The frames do not show when a doubt reached the base. But once a report has listed it, it had."""
        known: dict[tuple[str, int | None], set[Doubt]] = defaultdict(set)
        for report in self._record.reports:
            told = known[report.query, report.query_id]
            for doubt in set(report.doubtful_time) - told:
                if problem := self._misstates(doubt):
                    yield Violation(Promise.DATED, f"{report.title}: a doubt of node {doubt.node} {problem}")
                told.add(doubt)
            listed = _by_node(report.doubtful_time)
            for doubt in (
                each for each in told if each.start < report.window_end and report.window_start < each.end
            ):
                span = max(doubt.start, report.window_start), min(doubt.end, report.window_end)
                if not any(
                    each.start <= span[0] and span[1] <= each.end and each.bound_ms >= doubt.bound_ms
                    for each in listed.get(doubt.node, ())
                ):
                    detail = f"does not list a doubt of node {doubt.node} that an earlier report did"
                    yield Violation(Promise.DATED, f"{report.title}: {detail}")
                    break

    def _misstates(self, doubt: Doubt) -> str | None:
        if doubt.node not in self._by_node:
            return "is of no sensor"
        ts, stamp, is_dated = self._by_node[doubt.node]
        inside = is_dated & (doubt.start <= stamp) & (stamp < doubt.end)
        if (abs(stamp - ts)[inside] > doubt.bound_ms).any():
            return "has a bound that does not hold"
        from_ms, to_ms = doubt.start - doubt.bound_ms - CATCH_UP_MS, doubt.end + doubt.bound_ms
        is_possible = self._was_cut_off(doubt.node, from_ms, to_ms)
        return None if is_possible else "is of a time when it had long been in reach"

    def _check_undated(self) -> Iterator[Violation]:
        for node, boot_ms, until_ms in self.undated_lives:
            if (at_ms := self._in_reach_at_ms(node, boot_ms, until_ms)) is not None:
                detail = f"node {node} left readings undated, although it was in reach at {seconds(at_ms)}"
                yield Violation(Promise.DATED, detail)

    def _in_reach_at_ms(self, node: int, boot_ms: int, until_ms: int) -> int | None:
        """When in that life it had been so for long enough to have the time."""
        until_ms = min(until_ms, self._scenario.deployment.settings.finish_ms)
        for at_ms in [*self._outages.changes_ms(boot_ms, until_ms), until_ms - self._outages.slack_ms]:
            if at_ms - LEARNING_MS >= boot_ms and not self._was_cut_off(node, at_ms - LEARNING_MS, at_ms):
                return at_ms
        return None

    def _was_cut_off(self, node: int, from_ms: int, to_ms: int) -> bool:
        return bool(self._outages.maybe_cut_off(from_ms, to_ms)[self._scenario.deployment.index_of[node]])
