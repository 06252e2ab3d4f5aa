"""Leaves out the times that no row will need. A sensor's jitter costs more bits than its values.

Each reading of an *untimed* tuple stands at the start of its pane. Its values are exact and its windows are
whole panes, so every join finds what it would have found.

Where a query that reads no times needs a table's readings, the plan gives that table panes. A source that
keeps poor time then leaves its own out, unless they may matter to another query. The base takes such a tuple
for its readings.

Elsewhere only a listed reading needs its time. So a relay leaves out those of a tuple that is held for a
partner in another branch, and is unlikely to match it. The pane is then the round. The base takes that tuple
only for bounds on the source's readings, and asks the log if those could match. A wrong guess therefore costs
a request, and never a row. The guess is that a partner measures about what the nearest of its table in this
batch do.
"""

from heapq import nsmallest
from itertools import pairwise

from meshjoin.deployment import Values
from meshjoin.node.fragments import Fragments
from meshjoin.wire.batch import Batch, Readings
from meshjoin.wire.sets import members

FEWEST_TUPLES = 8  # with fewer, a batch shows too little of the weather, and is short anyway
WITNESSES = 3  # for each partner. It may lie beyond their values by half their range
DEAR_JITTER_MS = 8
WANDERING_SAMPLES = 16  # for which a clock that has been off its beat is taken to keep poor time


class Timekeeping:
    """Whether a source's times are dear. If not they travel, so that the base can keep its readings."""

    def __init__(self) -> None:
        self._latest: Readings = ()
        self._steady = WANDERING_SAMPLES  # samples since the last that was off the beat

    def note(self, now_ms: int) -> None:
        self._latest = (*self._latest[-2:], (now_ms, ()))
        self._steady = 0 if _wanders(self._latest) else min(self._steady + 1, WANDERING_SAMPLES)

    def drop_times(self, plan: Fragments, batch: Batch, source: int) -> None:
        """From the source's own batch, unless a reading passes for a query that needs them."""
        pane_ms, kept = plan.panes_ms.get(plan.table_of[source]), batch.tuples.get(source)
        if not (pane_ms and kept and self._steady < WANDERING_SAMPLES):
            return
        if not any(role.number in plan.timed for _, values in kept for role in plan.passes(source, values)):
            _stand_at_panes(batch, source, pane_ms)


def drop_times(plan: Fragments, batch: Batch) -> bool:
    """Returns whether it has changed the batch."""
    if len(batch.tuples) < FEWEST_TUPLES:
        return False
    before, guesses = batch.untimed, dict[int, list[Values]]()
    for source in members(batch.held & ~batch.wanted & ~batch.untimed):
        readings = batch.tuples[source]
        if (
            _wanders(readings)
            and plan.may_go_untimed(source)
            and plan.table_of[source] not in plan.panes_ms
            and not _may_match(plan, batch, source, guesses)
        ):
            _stand_at_panes(batch, source, plan.round_ms)
    return batch.untimed != before


def _stand_at_panes(batch: Batch, source: int, pane_ms: int) -> None:
    batch.tuples[source] = tuple((ts - ts % pane_ms, values) for ts, values in batch.tuples[source])
    batch.untimed |= 1 << source


def _wanders(readings: Readings) -> bool:
    """Whether its times are dear. Samples that are skipped on a steady beat are not."""
    gaps_ms = [later[0] - earlier[0] for earlier, later in pairwise(readings)]
    beat_ms = max(min(gaps_ms, default=1), 1)
    return any(gap_ms % beat_ms >= DEAR_JITTER_MS for gap_ms in gaps_ms)


def _may_match(plan: Fragments, batch: Batch, source: int, guesses: dict[int, list[Values]]) -> bool:
    for (number, side), windows in plan.operand(source, batch.tuples[source], batch.end_ms).passing.items():
        holds, statics = plan.joint[number]
        own = {values for each in windows.values() for values in each}
        rows = [statics[source] + values for values in own]
        for partner in members(plan.partners_in(number, side, source) & ~batch.covered):
            if partner not in guesses:
                guesses[partner] = _extremes(plan, batch, partner)
            if not guesses[partner]:
                return True
            most, least = guesses[partner][:2]
            equal = [values for values in own if len(values) == len(most) and least <= values <= most]
            for values in plan.passing(number, 1 - side, partner, guesses[partner] + equal):
                other = statics[partner] + values
                if any(holds(other, row) if side else holds(row, other) for row in rows):
                    return True
    return False


def _extremes(plan: Fragments, batch: Batch, partner: int) -> list[Values]:
    """The most and the least that it may be measuring, and some values between. None if the batch cannot
    tell. Near sources have near numbers."""
    if partner >= plan.size:  # it is in another zone
        return []
    alike = [source for source in batch.tuples if plan.table_of[source] == plan.table_of[partner]]
    if len(alike) < 2:
        return []
    nearest = nsmallest(WITNESSES, [(abs(source - partner), source) for source in alike])
    seen = [batch.tuples[source][-1][1] for _, source in nearest]
    ranges = [(min(column), max(column)) for column in zip(*seen, strict=True)]
    least = tuple(low - (high - low) // 2 for low, high in ranges)
    return [tuple(high + (high - low) // 2 for low, high in ranges), least, *seen]
