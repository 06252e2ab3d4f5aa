"""The pairs that have a leaver in them, in a window that is answered from digests.

The mesh holds the digests of a leaver's partners all the way, so they come in the batch that sums their other
pairs. What stands for the leaver is its slices and the ledger, as for any source that is cut off.
"""

from collections.abc import Callable, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np

from meshjoin.base.catalog import Entry
from meshjoin.base.catalog.fleet import RETIRED
from meshjoin.base.evidence.heirs import pass_alike
from meshjoin.base.evidence.omissions import Omissions
from meshjoin.base.evidence.proof import indexes_in
from meshjoin.base.evidence.rolling import RollingView
from meshjoin.base.evidence.rounds import Said
from meshjoin.base.evidence.views import View, outside
from meshjoin.base.repair.needs import Needs
from meshjoin.base.results.case import Case
from meshjoin.base.results.naming import Naming
from meshjoin.net.ports import NEVER
from meshjoin.query.join import Join
from meshjoin.query.logical import Partials

WIDENINGS = 4  # of a partner's gaps. Each part may have to drop a slice for the other's


class Added(NamedTuple):
    """What the leavers make of a statement."""

    missing: dict[int, str]  # that their pairs add
    omissions: Omissions  # of all pairs
    others: Callable[[], Partials] | None  # the results of the pairs without them
    own: Sequence[Callable[[], Partials]]


class Word(NamedTuple):
    """Of single sources."""

    digests: Sequence[Said]
    slices: Sequence[Said]

    def of(self, is_kept: np.ndarray) -> "Word":
        """Those stations' alone."""
        kept = set(np.flatnonzero(is_kept).tolist())
        return Word(
            [each for each in self.digests if each[0].covered[0] in kept],
            [(by._replace(covered=tuple(kept.intersection(by.covered))), each) for by, each in self.slices],
        )


class RollingLeavers:
    def __init__(self, version: Entry, case: Case, join: Join, raw: View, words: Sequence[Word]) -> None:
        """`case` is of the other pairs, and `join` has only these. `raw` ends where each leaver does.

        `words` are what has been said for the other pairs, what the mesh has held of that, and what apart."""
        raw.readings = outside(raw.readings, {index: [(ms, NEVER)] for index, ms in version.left_ms.items()})
        is_alike = pass_alike(case.join, join) & (case.join.uses == join.uses)
        self._version, self._has_digest = version, is_alike.copy()
        self._is_leaver = np.isin(np.arange(len(join.sources)), list(version.left_ms))
        for ends, paired in zip((join.left, join.right), case.join.paired, strict=True):
            self._has_digest[ends] &= paired[ends]  # it gives none on a side on which it has no other partner
        said, held, apart = words
        serving = apart, held.of(is_alike), said.of(self._has_digest | self._is_leaver)
        digests, slices = (list(chain(*each)) for each in zip(*serving, strict=True))
        self._view = RollingView(join, raw, digests, slices)
        self._case = case._replace(join=join, view=raw, rolling=self._view)

    def needs(self, reachable: np.ndarray, with_partners: bool) -> tuple[Needs, list[int]]:
        """And the stations whose word could change them."""
        needs, case = {}, self._case
        pairs = case.unsettled(1 + 4 * ~reachable)
        for index in (indexes_in(*pairs[:2]) if with_partners else pairs.wanted).tolist() if pairs else ():
            is_banded = index not in self._version.left_ms and not case.view.has_lost[index]
            own = case if self._has_digest[index] else case._replace(has_digests=False, shortcuts=None)
            if need := own.need(index, is_banded):
                needs[index] = need
        return needs, np.flatnonzero(case.join.sources).tolist()

    def added_to(
        self, others: RollingView, naming: Naming, named: np.ndarray, stated: Omissions
    ) -> Added | None:
        """The other pairs have `named` and `stated` those. None if it is too early to name anybody."""
        view, is_leaver, stations = self._view, self._is_leaver, self._version.deployment.stations
        if pairs := view.unsettled(naming.reluctance):
            if (more := naming.with_leavers(named, pairs, view.raw, is_leaver, np.zeros_like(named))) is None:
                return None
            named = more
        omissions = view.omissions(named)
        if self._version.query.is_summary:
            others, view, omissions = self._agreed(others, stated, omissions)
        is_short = np.isin(np.arange(len(named)), [*omissions.excluded, *omissions.gaps])
        causes = naming.causes(named & is_short, view.holed | is_short)
        missing = {stations[at].node: RETIRED if is_leaver[at] else cause for at, cause in causes.items()}
        if not self._version.query.is_summary:  # whatever rows it finds are true
            omissions = Omissions()
        return Added(
            missing, omissions, others.partials(omissions.excluded), [view.partials(omissions.excluded)]
        )

    def _agreed(
        self, others: RollingView, stated: Omissions, own: Omissions
    ) -> tuple[RollingView, RollingView, Omissions]:
        """A report leaves out the same readings of a partner in all its pairs. If the mesh has summed a
        partner that gave no digest for the leaver, that cannot be, and the leaver goes until it has."""
        join, gone, at_odds = self._view.join, set[int](), set[int]()
        while True:
            gaps = {s: spans for s, spans in own.gaps.items() if s not in at_odds}
            both = stated.joined(Omissions([*gone, *({*own.excluded} - at_odds)], gaps))
            for _ in range(WIDENINGS):
                views = others.without(both.gaps), self._view.without(both.gaps)
                differing = {
                    s: each.left_out.get(s, [])
                    for each in views
                    for s in both.gaps.keys() - at_odds
                    if join.sources[s] and each.contributing[s] and each.left_out.get(s) != both.gaps[s]
                }
                if not differing:
                    break
                both = both.joined(Omissions((), differing))
            summed = (s for s in both.excluded if others.covered[s] and others.contributing[s])
            if not (more := {*differing, *summed} - at_odds):
                return *views, both
            at_odds |= more
            for ends, partners in ((join.left, join.right), (join.right, join.left)):
                gone.update(ends[np.isin(partners, list(more))].tolist())
