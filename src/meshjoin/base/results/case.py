"""One block in one window: which proof holds for it, and what a source is asked for."""

from collections import Counter
from functools import lru_cache
from itertools import compress
from typing import NamedTuple

import numpy as np

from meshjoin.base.evidence.proof import Unsettled, find_unsettled
from meshjoin.base.evidence.rolling import RollingView
from meshjoin.base.evidence.views import View
from meshjoin.base.repair.needs import Need, Needs
from meshjoin.base.results.shortcuts import Shortcuts
from meshjoin.net.timing import next_multiple
from meshjoin.node.subtotals import LAST_MOMENT_MS, SHORT_WINDOW_MS
from meshjoin.planner.placement import BlockKey
from meshjoin.query.join import Join
from meshjoin.query.logical import Matches
from meshjoin.wire.messages import DIGESTS, READINGS

FEW_READINGS_MS = 60_000  # take no more bytes than a digest, serve every query, and need no plan


class Case(NamedTuple):
    key: BlockKey
    join: Join
    view: View
    rolling: RollingView | None = None
    has_digests: bool = False  # its sources can be asked for them
    pane_ms: int = 0  # if they can be asked for subtotals: of panes this long
    shortcuts: Shortcuts | None = None

    @property
    def digested(self) -> RollingView | None:
        """If digests give the whole answer. For a listing they only show whose readings are needed."""
        return None if isinstance(self.join.block.result, Matches) else self.rolling

    def unsettled(self, reluctance: np.ndarray) -> Unsettled | None:
        if self.digested:
            return self.digested.unsettled(reluctance)
        if self.rolling:  # a digest may spare both of a pair their readings
            reluctance = reluctance + 8 * ~self.rolling.known
        return find_unsettled(self.join, self.view, reluctance)

    def needs(self, indexes: list[int]) -> Needs:
        view, rolling = self.view, self.rolling
        alike = view.alike(indexes, *((rolling.known, rolling.withheld) if rolling else ()))
        found = {first: self.need(first, is_banded=view.may_be_bounded(first)) for first in set(alike)}
        needs = list(map(found.__getitem__, alike))
        return dict(zip(compress(indexes, needs), filter(None, needs), strict=True))

    def need(self, index: int, is_banded: bool) -> Need | None:
        rolling, end_ms = self.rolling, self.view.span[1]
        if self.digested and self.digested.known[index]:
            return None
        span = self.view.span_to_ask_for(index)
        lacks_digest = rolling and not (rolling.known[index] or rolling.withheld[index])
        has_digest = lacks_digest and self.has_digests
        if has_digest and (span[1] - span[0] > FEW_READINGS_MS if span else self.digested):
            return Need(end_ms - LAST_MOMENT_MS, end_ms, frozenset(), DIGESTS)
        if span and self.pane_ms and (ends_ms := self._unsummed_ends_ms(index)):
            first_ms = last_ms = max(ends_ms)
            while first_ms - self.pane_ms in ends_ms:
                first_ms -= self.pane_ms
            return Need(
                first_ms - LAST_MOMENT_MS, last_ms, frozenset(), DIGESTS | READINGS * (first_ms == last_ms)
            )
        need = span and _need_of_readings(span, self.join if is_banded else None)
        if need and self.shortcuts and (lacks_digest or len(self.join.block.tables) == 1):
            is_long = need.end_ms - need.start_ms > SHORT_WINDOW_MS
            if is_long and (shortcut := self.shortcuts.of(index, self.view)):
                return need._replace(shortcut=shortcut)
        return need

    def _unsummed_ends_ms(self, index: int) -> set[int]:
        """Of the panes of which much is lacking, and of which the source has sent no subtotal."""
        view, pane_ms, lacking_ms = self.view, self.pane_ms, Counter[int]()
        for start_ms, until_ms, *_ in (span for span in view.lacking(index) if not span.lost):
            for end_ms in range(next_multiple(start_ms, pane_ms), until_ms + pane_ms, pane_ms):
                lacking_ms[end_ms] += min(until_ms, end_ms) - max(start_ms, end_ms - pane_ms)
        summed_ms = {next_multiple(until_ms - 1, pane_ms) for _, until_ms in view.summed.get(index, ())}
        return {end_ms for end_ms, ms in lacking_ms.items() if ms > SHORT_WINDOW_MS} - summed_ms


@lru_cache(maxsize=256)
def _need_of_readings(span: tuple[int, int], join: Join | None) -> Need:
    """Thousands of sources may lack the same."""
    return Need(*span, frozenset([join] if join else []))
