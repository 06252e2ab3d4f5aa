"""Where a request can name a block's fragment, so that a source need not send hours of readings.

A request for digests gets only those of the fragments that run, and subtotals only of long panes, and of
their last few stretches. One that names its fragment gets the rest:

    of a version that has been dropped or replaced since
    of short panes, when very many are lacking, as after a change of the version or its table
    of the stretches before many reboots

Fragments are looked up by their contents, and a source that lacks one sends its readings. So this can only
save air time. See journal/decisions/named-fragments.md.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from meshjoin.base.evidence.views import View, merged_spans
from meshjoin.base.repair.needs import Shortcut
from meshjoin.net.timing import round_limits_ms
from meshjoin.node.subtotals import SHORT_WINDOW_MS
from meshjoin.planner.placement import BlockKey, Placement, as_summed
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Query
from meshjoin.wire.messages import FragmentName

MANY_SHORT_PANES_MS = 6 * SHORT_WINDOW_MS  # a shorter window's readings come in time, and serve every query

NamesFor = Callable[[BlockKey, Sequence[Placement]], tuple[tuple[int, FragmentName], ...]]


class Shortcuts(NamedTuple):
    """For one block."""

    workload: Workload
    query: Query
    key: BlockKey
    names_for: NamesFor

    def of(self, index: int, view: View) -> Shortcut | None:
        """For the newest long span of which nothing is known. For one with bounds, it might repeat those."""
        anything, (start_ms, end_ms) = view.ledger.anything[index], view.span
        unknown = (span[:2] for span in view.lacking(index) if span.unseen is anything and not span.lost)
        spans = [span for span in merged_spans([*unknown]) if span[1] - span[0] > SHORT_WINDOW_MS]
        if not spans or not (ways := as_summed(self.workload, self.query, self.query.blocks[self.key[1]])):
            return None
        if (way := ways[0]).advance_ms:
            spans = [(spans[-1][0], end_ms)] if end_ms - start_ms == way.window_ms else []
        elif end_ms % way.window_ms:
            return None
        elif way.window_ms <= SHORT_WINDOW_MS:
            is_of_rounds = way.window_ms >= round_limits_ms(self.workload.deployment.settings.deadline_ms)[1]
            spans *= is_of_rounds and self.query.size_ms >= MANY_SHORT_PANES_MS
        if spans and start_ms % way.hop_ms == 0 and (names := self.names_for(self.key, ways)):
            return Shortcut(*spans[-1], names)
        return None
