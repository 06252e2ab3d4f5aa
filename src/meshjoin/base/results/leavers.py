"""Adds to a window the readings of its *leavers*: the sources that were retired after it began.

The mesh runs a text's blocks on the text's fleet, which lacks them. So the pairs that have a leaver in them
are proved here, and joined at the base. No pair is in both parts, so nothing counts twice. Their evidence is
the ledger, and what the leaver had said of itself under the earlier text. What it took after it left is no
part of any window that ends two minutes later, so none of that is awaited.

A pair that is not settled names the source that it waits for, as any other does. What a summary then leaves
out of a partner, it leaves out of all that partner's pairs.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from copy import copy, deepcopy
from dataclasses import replace
from functools import partial
from typing import NamedTuple
from weakref import WeakKeyDictionary, WeakSet

import numpy as np

from meshjoin.base.catalog import Entry
from meshjoin.base.catalog.fleet import RETIRED
from meshjoin.base.evidence.dossier import Dossier, Loan
from meshjoin.base.evidence.heirs import is_among, leavers_key, only_adds_pairs, pass_alike, peaks_serve
from meshjoin.base.evidence.intake import held_key
from meshjoin.base.evidence.ledger import Span
from meshjoin.base.evidence.meaning import Conversion, converted
from meshjoin.base.evidence.omissions import Omissions, find_omissions
from meshjoin.base.evidence.proof import find_unsettled, missed_by_being_down, wanted_and_partners
from meshjoin.base.evidence.stand_ins import with_those_of
from meshjoin.base.evidence.views import View, _summarise
from meshjoin.base.repair.needs import Need, Needs, gathered
from meshjoin.base.results.case import Case
from meshjoin.base.results.naming import Naming
from meshjoin.base.results.publisher import Statement
from meshjoin.base.results.rolling_leavers import Added, RollingLeavers, Word
from meshjoin.net.ports import NEVER
from meshjoin.planner.placement import BlockKey, keyed_blocks
from meshjoin.planner.times import needs_times
from meshjoin.planner.ways import apart_key
from meshjoin.query.folding import folded
from meshjoin.query.join import Join
from meshjoin.query.logical import Matches, Partials
from meshjoin.query.sql.scope import NODES


class _Part(NamedTuple):
    """Of one block: the pairs of one leaver, less those of an earlier one."""

    station: int
    key: BlockKey
    join: Join
    loan: Loan | None  # of its partners' word


class _UntilTheyLeft(View):
    def __init__(self, view: View, left_ms: Mapping[int, int]) -> None:
        vars(self).update({k: v.copy() if isinstance(v, np.ndarray) else v for k, v in vars(view).items()})
        self.unseen = deepcopy(view.unseen)
        self._whole, self._left_ms, self._to_ask_for = view, left_ms, {}
        _summarise(self, list(left_ms), list(left_ms), self.lacking)
        for station, at_ms in left_ms.items():
            self.was_down[station] = self.ledger.was_down(station, self.span[0], at_ms)

    def alike(self, stations: list[int], *masks: np.ndarray) -> list[int]:
        return stations

    def lacking(self, station: int) -> list[Span]:
        spans, until_ms = self._whole.lacking(station), self._left_ms.get(station, NEVER)
        return [
            span._replace(end_ms=min(span.end_ms, until_ms)) for span in spans if span.start_ms < until_ms
        ]


class Leavers:
    def __init__(self, dossier: Dossier) -> None:
        self._dossier, self._parts = dossier, WeakKeyDictionary[Entry, list[_Part] | None]()
        self._conversions = WeakKeyDictionary[Entry, Conversion]()
        """Of the other pairs' partials, whose terms may have another scale than with the leavers."""
        self._drained = WeakSet[Entry]()

    def needs(
        self,
        entry: Entry,
        span: tuple[int, int],
        reachable: np.ndarray,
        cases: Sequence[Case],
        with_partners: bool,
    ) -> tuple[Needs, list[int]]:
        """And the stations whose word could change them."""
        if rolling := self._rolling(entry, cases):
            return rolling.needs(reachable, with_partners)
        needs, involved = [], []
        for part, view in self._views(entry, span):
            if pairs := find_unsettled(part.join, view, 1 + 4 * ~reachable):
                involved += [*pairs.left.tolist(), *pairs.right.tolist()]
                asked = wanted_and_partners(part.join, view, pairs) if with_partners else pairs.wanted
                for station in asked.tolist():
                    if lacking := view.span_to_ask_for(station):
                        is_banded = station != part.station and view.may_be_bounded(station)
                        needs.append((station, Need(*lacking, frozenset([part.join] * is_banded))))
        return gathered(needs), involved

    def last_needs(self, entry: Entry, reachable: np.ndarray) -> list[tuple[int, Need]]:
        """Of the window that is under way. By its end, its leavers will have been switched off."""
        span = entry.next_start_ms, entry.query.windows.end_of(entry.next_start_ms)
        if entry in self._drained or not any(reachable[station] for station in entry.leavers_since(span[0])):
            return []
        lacking = (
            (part.station, view.span_to_ask_for(part.station)) for part, view in self._views(entry, span)
        )
        if not (needs := [(station, Need(*each, frozenset())) for station, each in lacking if each]):
            self._drained.add(entry)
        return needs

    def sources_by_key(self, entry: Entry, start_ms: int) -> dict[BlockKey, np.ndarray]:
        """Under which their own word is kept, for the windows from then on."""
        text = entry.with_leavers(start_ms)
        parts = None if text is entry else self._parts_of(entry, text)
        return {part.key: part.join.sources for part in parts or ()}

    def added_to(
        self,
        statement: Statement,
        cases: Sequence[Case],
        naming: Naming,
        named: np.ndarray,
        stated: Omissions,
    ) -> Statement | None:
        """It has `named` and `stated` those for the other pairs. None if it is too early to name anybody."""
        entry, start_ms = statement.entry, statement.start_ms
        text = entry.with_leavers(start_ms)
        if text is entry or self._parts_of(entry, text) is None:
            if text is not entry and (entry.answerer.pair_listing or text.answerer.pair_listing):
                # The archive makes such rows again, from every reading that it has.
                statement = replace(
                    statement, with_leavers=text, readings=text.in_service(statement.readings)
                )
            return _lacking(statement, entry.retired_since(start_ms))
        if (rolling := self._rolling(entry, cases)) and (others := cases[0].digested):
            added = rolling.added_to(others, naming, named, stated)
        else:
            added = self._joined(statement, cases, naming, named, stated)
        if not added:
            return None
        excluded, gaps = added.omissions.by_node(text.deployment.stations)
        readings = statement.readings
        is_split = bool(statement.partials) and len(cases) > 1  # a marked leaver's are not in any partials
        if is_split or not (statement.partials or needs_times(entry.query)):  # or are on its own word alone
            for part, view in self._views(entry, (start_ms, statement.end_ms)):
                readings = with_those_of([part.station], view.readings, readings)
        statement = replace(
            statement,
            with_leavers=text,
            missing={**added.missing, **statement.missing},
            excluded=excluded,
            gaps=gaps,
            readings=_since_they_left(text, added.omissions).kept(readings),
            partials=added.others
            and partial(_folded, text.joins[0], added.others, self._conversions[text], added.own),
        )
        return _lacking(statement, text.retired_since(start_ms))

    def _joined(
        self,
        statement: Statement,
        cases: Sequence[Case],
        naming: Naming,
        named: np.ndarray,
        stated: Omissions,
    ) -> Added | None:
        span, dossier = (statement.start_ms, statement.end_ms), self._dossier
        text, views, blocks = statement.entry.with_leavers(span[0]), self._views(statement.entry, span), []
        is_leaver, is_fixed, was_down = np.zeros((3, len(named)), bool)
        is_leaver[list(text.left_ms)] = True
        shared = {part.loan.key for part, _ in views if part.loan}  # the blocks in which they have partners
        for key in shared if text.query.is_summary else ():
            is_fixed |= dossier.merged(key, *span) & ~is_leaver  # nothing can be taken out of a partial sum
        for part, view in views:
            was_down |= missed_by_being_down(part.join, view)
            if pairs := find_unsettled(part.join, view, naming.reluctance):
                if (more := naming.with_leavers(named, pairs, view, is_leaver, is_fixed)) is None:
                    return None
                named = more
                blocks.append((part.join, view, pairs))
        omissions = (
            stated.joined(find_omissions(blocks, named & ~is_fixed)) if text.query.is_summary else stated
        )
        for key in shared:
            omissions = dossier.with_whole_peaks(key, omissions)
        stations, own = text.deployment.stations, []
        if others := statement.partials:
            left_out = _since_they_left(text, omissions)
            summed = (part for part, _ in views if not isinstance(part.join.block.result, Matches))
            own = [dossier.partials(part.key, part.join, *span, left_out, part.loan) for part in summed]
            if omissions != stated and shared:
                others = dossier.partials(*cases[0][:2], *span, omissions)
        missing = {
            stations[at].node: RETIRED if named[at] and is_leaver[at] else cause
            for at, cause in naming.causes(named, was_down).items()
        }
        return Added(missing, omissions, others, own)

    def _rolling(self, entry: Entry, cases: Sequence[Case]) -> RollingLeavers | None:
        """If the window is answered from digests."""
        if not (cases and (case := cases[0]).digested):
            return None
        text = entry.with_leavers(case.view.span[0])
        if text is entry or not (parts := self._parts_of(entry, text)):
            return None
        whole, dossier, span = text.joins[0], self._dossier, case.view.span
        slices = [each for key in (case.key, *(part.key for part in parts)) for each in dossier.slices(key)]
        held, apart = (
            Word(dossier.unjoined_digests(key, span), dossier.slices(key))
            for key in map(held_key, (case.key, apart_key(case.key, whole.block)))
        )
        said = Word(dossier.unjoined_digests(case.key, span), slices)
        join, raw = _only(whole, _has(whole, list(text.left_ms))), _UntilTheyLeft(case.view, text.left_ms)
        return RollingLeavers(text, case, join, raw, (said, held, apart))

    def _views(self, entry: Entry, span: tuple[int, int]) -> list[tuple[_Part, View]]:
        if (text := entry.with_leavers(span[0])) is entry:
            return []
        parts = self._parts_of(entry, text) or ()
        return [
            (part, _UntilTheyLeft(self._dossier.view(part.key, *span, part.loan), text.left_ms))
            for part in parts
        ]

    def _parts_of(self, entry: Entry, text: Entry) -> list[_Part] | None:
        """None if a leaver's mere presence changes what the others do, as when it is somebody's nearest."""
        if text not in self._parts:
            leavers, pairs = list(text.left_ms), zip(entry.joins, text.joins, strict=False)
            tried = (only_adds_pairs(*joins, leavers, NODES in entry.answerer.tables) for joins in pairs)
            found = [each for each in tried if each is not None]
            keys = keyed_blocks(entry.plan_id, entry.query)
            parts = [
                _Part(station, leavers_key(entry, at, join, station), own, _loan(key, others, own))
                for at, (join, others, key) in enumerate(zip(text.joins, entry.joins, keys, strict=False))
                for station, own in _shared_out(join, others, leavers)
            ]
            self._conversions[text] = next(iter(found), ())
            self._parts[text] = parts if len(entry.joins) == len(text.joins) == len(found) else None
        return self._parts[text]


def _shared_out(join: Join, others: Join, leavers: Sequence[int]) -> Iterator[tuple[int, Join]]:
    """The pairs that the others lack, by leaver. Any that has none in it goes with the first."""
    is_left_over, has_none = ~is_among(join, others), ~_has(join, leavers)
    for station in leavers:
        if (is_its := is_left_over & (_has(join, [station]) | has_none)).any():
            yield station, _only(join, is_its)
        is_left_over &= ~is_its


def _has(join: Join, stations: Sequence[int]) -> np.ndarray:
    return np.isin(join.left, stations) | np.isin(join.right, stations)


def _only(join: Join, is_kept: np.ndarray) -> Join:
    part = copy(join)
    part.left, part.right = join.left[is_kept], join.right[is_kept]
    part.sources = np.isin(np.arange(len(join.sources)), [part.left, part.right])
    return part


def _loan(key: BlockKey, others: Join, own: Join) -> Loan | None:
    """A source speaks only for the sides on which it has other partners, and of what passes for those."""
    if len(own.block.tables) == 1:
        return None
    if not peaks_serve(others, own):
        return Loan(key, frozenset())
    mute = np.union1d(own.left[~others.paired[0][own.left]], own.right[~others.paired[1][own.right]])
    return Loan(key, frozenset(np.setdiff1d(np.flatnonzero(pass_alike(others, own)), mute).tolist()))


def _since_they_left(text: Entry, omissions: Omissions) -> Omissions:
    return omissions.joined(Omissions((), {station: [(ms, NEVER)] for station, ms in text.left_ms.items()}))


def _folded(
    join: Join, others: Callable[[], Partials], conversion: Conversion, own: Sequence[Callable[[], Partials]]
) -> Partials:
    rescaled = {station: converted(row, conversion) for station, row in others().items()}
    return folded(join.block, [rescaled, *(part() for part in own)])


def _lacking(statement: Statement, nodes: Sequence[int]) -> Statement:
    """None of whose readings count."""
    if not nodes:
        return statement
    excluded = tuple(sorted({*statement.excluded, *nodes})) if statement.entry.query.is_summary else ()
    return replace(
        statement, missing={**statement.missing, **dict.fromkeys(nodes, RETIRED)}, excluded=excluded
    )
