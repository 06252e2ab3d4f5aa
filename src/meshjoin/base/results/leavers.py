"""Adds to a window the readings of its *leavers*: the sources that were retired after it began.

The mesh runs a version's blocks on the version's fleet, which lacks them. So the pairs that have a leaver in
them are proved here, and joined at the base. No pair is in both parts, so nothing counts twice. Their
evidence is the ledger, and what the leaver had said of itself under the earlier version. What it took after
it left is no part of any window that ends two minutes later, so none of that is awaited.

A pair that is not settled names the source that it waits for, as any other does. What a summary then leaves
out of a partner, it leaves out of all that partner's pairs.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from copy import copy
from dataclasses import replace
from functools import partial
from typing import NamedTuple
from weakref import WeakKeyDictionary, WeakSet

import numpy as np

from meshjoin.base.catalog import Entry
from meshjoin.base.catalog.fleet import RETIRED
from meshjoin.base.evidence.evidence import Evidence, Loan
from meshjoin.base.evidence.heirs import is_among, leavers_key, only_adds_pairs, pass_alike, peaks_serve
from meshjoin.base.evidence.intake import held_key
from meshjoin.base.evidence.meaning import Conversion, converted
from meshjoin.base.evidence.omissions import Omissions, find_omissions
from meshjoin.base.evidence.proof import find_unsettled, missed_by_being_down, wanted_and_partners
from meshjoin.base.evidence.stand_ins import with_those_of
from meshjoin.base.evidence.views import View, Without
from meshjoin.base.repair.needs import Need, Needs, gathered
from meshjoin.base.results.case import Case
from meshjoin.base.results.marked import UntouchedPanes, marked_sources_by_key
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

    node_index: int
    key: BlockKey
    join: Join
    loan: Loan | None  # of its partners' word


class _UntilTheyLeft(Without):
    def __init__(self, view: View, left_ms: Mapping[int, int]) -> None:
        super().__init__(view, {index: [(at_ms, NEVER)] for index, at_ms in left_ms.items()})
        for index, at_ms in left_ms.items():
            self.was_down[index] = self.ledger.was_down(index, self.span[0], at_ms)


class Leavers:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._parts = evidence, WeakKeyDictionary[Entry, list[_Part] | None]()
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
                for index in asked.tolist():
                    if lacking := view.span_to_ask_for(index):
                        is_banded = index != part.node_index and view.may_be_bounded(index)
                        needs.append((index, Need(*lacking, frozenset([part.join] * is_banded))))
        return gathered(needs), involved

    def last_needs(self, entry: Entry, reachable: np.ndarray) -> list[tuple[int, Need]]:
        """Of the window that is under way. By its end, its leavers will have been switched off."""
        span = entry.next_start_ms, entry.query.windows.end_of(entry.next_start_ms)
        if entry in self._drained or not any(reachable[index] for index in entry.leavers_since(span[0])):
            return []
        lacking = (
            (part.node_index, view.span_to_ask_for(part.node_index))
            for part, view in self._views(entry, span)
        )
        if not (needs := [(index, Need(*each, frozenset())) for index, each in lacking if each]):
            self._drained.add(entry)
        return needs

    def sources_by_key(self, entry: Entry, start_ms: int) -> dict[BlockKey, np.ndarray]:
        """Under which their own word is kept, and that of marked stations, for the windows from then on."""
        version = entry.with_leavers(start_ms)
        parts = None if version is entry else self._parts_of(entry, version)
        marked = marked_sources_by_key(entry) | marked_sources_by_key(version)
        return marked | {part.key: part.join.sources for part in parts or ()}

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
        version = entry.with_leavers(start_ms)
        if version is entry or self._parts_of(entry, version) is None:
            if version is not entry and (entry.answerer.pair_listing or version.answerer.pair_listing):
                # The archive makes such rows again, from every reading that it has.
                statement = replace(
                    statement, with_leavers=version, readings=version.in_service(statement.readings)
                )
            return _lacking(statement, entry.retired_since(start_ms))
        if (rolling := self._rolling(entry, cases)) and (others := cases[0].digested):
            added = rolling.added_to(others, naming, named, stated)
        else:
            added = self._joined(statement, cases, naming, named, stated)
        if not added:
            return None
        excluded, gaps = added.omissions.by_node(version.deployment.stations)
        readings = statement.readings
        is_split = bool(statement.partials) and len(cases) > 1  # a marked leaver's are not in any partials
        if is_split or not (statement.partials or needs_times(entry.query)):  # or are on its own word alone
            for part, view in self._views(entry, (start_ms, statement.end_ms)):
                readings = with_those_of([part.node_index], view.readings, readings)
        statement = replace(
            statement,
            with_leavers=version,
            missing={**added.missing, **statement.missing},
            excluded=excluded,
            gaps=gaps,
            readings=_since_they_left(version, added.omissions).kept(readings),
            partials=added.others
            and partial(_folded, version.joins[0], added.others, self._conversions[version], added.own),
        )
        panes = UntouchedPanes.of_leavers(self._evidence, version, (start_ms, statement.end_ms))
        return _lacking(panes.added_to(statement), version.retired_since(start_ms))

    def _joined(
        self,
        statement: Statement,
        cases: Sequence[Case],
        naming: Naming,
        named: np.ndarray,
        stated: Omissions,
    ) -> Added | None:
        span, evidence = (statement.start_ms, statement.end_ms), self._evidence
        version, views, blocks = statement.entry.with_leavers(span[0]), self._views(statement.entry, span), []
        is_leaver, is_fixed, was_down = np.zeros((3, len(named)), bool)
        is_leaver[list(version.left_ms)] = True
        shared = {part.loan.key for part, _ in views if part.loan}  # the blocks in which they have partners
        for key in shared if version.query.is_summary else ():
            is_fixed |= evidence.merged(key, *span) & ~is_leaver  # nothing can be taken out of a partial sum
        for part, view in views:
            was_down |= missed_by_being_down(part.join, view)
            if pairs := find_unsettled(part.join, view, naming.reluctance):
                if (more := naming.with_leavers(named, pairs, view, is_leaver, is_fixed)) is None:
                    return None
                named = more
                blocks.append((part.join, view, pairs))
        omissions = (
            stated.joined(find_omissions(blocks, named & ~is_fixed)) if version.query.is_summary else stated
        )
        for key in shared:
            omissions = evidence.with_whole_peaks(key, omissions)
        stations, own = version.deployment.stations, []
        if others := statement.partials:
            left_out = _since_they_left(version, omissions)
            summed = (part for part, _ in views if not isinstance(part.join.block.result, Matches))
            own = [evidence.partials(part.key, part.join, *span, left_out, part.loan) for part in summed]
            if omissions != stated and shared:
                others = evidence.partials(*cases[0][:2], *span, omissions)
        missing = {
            stations[at].node: RETIRED if named[at] and is_leaver[at] else cause
            for at, cause in naming.causes(named, was_down).items()
        }
        return Added(missing, omissions, others, own)

    def _rolling(self, entry: Entry, cases: Sequence[Case]) -> RollingLeavers | None:
        """If the window is answered from digests."""
        if not (cases and (case := cases[0]).digested):
            return None
        version = entry.with_leavers(case.view.span[0])
        if version is entry or not (parts := self._parts_of(entry, version)):
            return None
        whole, evidence, span = version.joins[0], self._evidence, case.view.span
        slices = [each for key in (case.key, *(part.key for part in parts)) for each in evidence.slices(key)]
        held, apart = (
            Word(evidence.unjoined_digests(key, span), evidence.slices(key))
            for key in map(held_key, (case.key, apart_key(case.key, whole.block)))
        )
        said = Word(evidence.unjoined_digests(case.key, span), slices)
        join, raw = (
            _only(whole, _has(whole, list(version.left_ms))),
            _UntilTheyLeft(case.view, version.left_ms),
        )
        return RollingLeavers(version, case, join, raw, (said, held, apart))

    def _views(self, entry: Entry, span: tuple[int, int]) -> list[tuple[_Part, View]]:
        if (version := entry.with_leavers(span[0])) is entry:
            return []
        parts = self._parts_of(entry, version) or ()
        panes = UntouchedPanes.of_leavers(self._evidence, version, span)
        views = (panes.settling(self._evidence.view(part.key, *span, part.loan)) for part in parts)
        return [
            (part, _UntilTheyLeft(view, version.left_ms)) for part, view in zip(parts, views, strict=True)
        ]

    def _parts_of(self, entry: Entry, version: Entry) -> list[_Part] | None:
        """None if a leaver's mere presence changes what the others do, as when it is somebody's nearest."""
        if version not in self._parts:
            leavers, pairs = list(version.left_ms), zip(entry.joins, version.joins, strict=False)
            tried = (only_adds_pairs(*joins, leavers, NODES in entry.answerer.tables) for joins in pairs)
            found = [each for each in tried if each is not None]
            keys = keyed_blocks(entry.plan_id, entry.query)
            parts = [
                _Part(index, leavers_key(entry, at, join, index), own, _loan(key, others, own))
                for at, (join, others, key) in enumerate(zip(version.joins, entry.joins, keys, strict=False))
                for index, own in _shared_out(join, others, leavers)
            ]
            self._conversions[version] = next(iter(found), ())
            self._parts[version] = parts if len(entry.joins) == len(version.joins) == len(found) else None
        return self._parts[version]


def _shared_out(join: Join, others: Join, leavers: Sequence[int]) -> Iterator[tuple[int, Join]]:
    """The pairs that the others lack, by leaver. Any that has none in it goes with the first."""
    is_left_over, has_none = ~is_among(join, others), ~_has(join, leavers)
    for index in leavers:
        if (is_its := is_left_over & (_has(join, [index]) | has_none)).any():
            yield index, _only(join, is_its)
        is_left_over &= ~is_its


def _has(join: Join, indexes: Sequence[int]) -> np.ndarray:
    return np.isin(join.left, indexes) | np.isin(join.right, indexes)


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


def _since_they_left(version: Entry, omissions: Omissions) -> Omissions:
    return omissions.joined(Omissions((), {index: [(ms, NEVER)] for index, ms in version.left_ms.items()}))


def _folded(
    join: Join, others: Callable[[], Partials], conversion: Conversion, own: Sequence[Callable[[], Partials]]
) -> Partials:
    rescaled = {index: converted(row, conversion) for index, row in others().items()}
    return folded(join.block, [rescaled, *(part() for part in own)])


def _lacking(statement: Statement, nodes: Sequence[int]) -> Statement:
    """None of whose readings count."""
    if not nodes:
        return statement
    excluded = tuple(sorted({*statement.excluded, *nodes})) if statement.entry.query.is_summary else ()
    return replace(
        statement, missing={**statement.missing, **dict.fromkeys(nodes, RETIRED)}, excluded=excluded
    )
