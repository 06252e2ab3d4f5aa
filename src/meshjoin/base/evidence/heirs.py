"""What a version's evidence says for a later version of its query, or for itself over a new fleet or table.

A window that is under way at such a change has its earlier rounds on record under the old version. Without
them, every source would be asked again, for what its log may no longer hold. Some evidence is each source's
own word, whoever else there is: that its readings fail its own predicate, or lie in a band, or add up to so
much in a pane or a slice. That still holds for a source that took part before, and for which the new block
*means* the same: see `meaning`. What has failed a predicate also fails a stricter one. Whatever rests on a
source's partners is never inherited.

What is inherited is stored under the heir's key, so it passes on at the next change.
A leaver is no source of the new version. Its own word, until it left, is kept under a key of its own. So are
the panes of a marked station: see `results.marked`.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from hashlib import blake2s
from itertools import combinations
from typing import NamedTuple

import numpy as np

from meshjoin.base.catalog import Entry
from meshjoin.base.evidence.bridges import bridge_of
from meshjoin.base.evidence.meaning import (
    Comparison,
    Conversion,
    agree,
    common_conversion,
    conversions,
    converted,
    implied,
    spelt_out,
    terms_of,
)
from meshjoin.base.evidence.rounds import Coverage, Rolled
from meshjoin.memo import kept_with_first
from meshjoin.net.ports import NEVER
from meshjoin.planner.placement import BlockKey, keyed_blocks, pane_ms
from meshjoin.planner.times import needs_times
from meshjoin.planner.ways import Hold
from meshjoin.query.algebra import conjunction, on_left, timeless
from meshjoin.query.compile import compile_predicate, static_columns_of
from meshjoin.query.join import Join
from meshjoin.query.logical import Extremes, Flags, Matches, RowFlags, Totals
from meshjoin.query.model import FALSE

SHORTEST_MS = 60_000  # a window no longer than this begins after the new plan has spread


class Bequest(NamedTuple):
    """From one block to another."""

    old_key: BlockKey
    key: BlockKey
    sources: frozenset[int]  # whose new predicates pass no more than their old ones
    summed: Mapping[int, Conversion]  # those of them whose panes serve too
    sliced: frozenset[int]  # and those whose slices do
    has_readings: bool  # the readings that were sent for the old block were not thinned too far for the new
    after_ms: int  # the heir has no use for batches that ended by then
    until_ms: int = NEVER  # when the source left, if it is a leaver
    needs_times: bool = False  # so readings that came without them are no use to the heir


class Heirs:
    def __init__(self, versions: Sequence[Entry] = ()) -> None:
        self._versions: Sequence[Entry] = ()  # held, so that the catalog need not plan a forebear again
        self._bequests: dict[tuple[Entry, Entry], list[Bequest]] = {}
        self.follow(versions)

    def follow(self, versions: Sequence[Entry]) -> list[Bequest]:
        """They come oldest first. Returns what is new."""
        if versions == self._versions:
            return []
        earlier = self._bequests
        takers = [*_with_bridges([each for each in versions if each.query.size_ms > SHORTEST_MS])]
        pairs = [*(pair for pair in combinations(takers, 2) if _succeeds(*pair)), *((t, t) for t in takers)]
        self._bequests = {pair: earlier[pair] if pair in earlier else [*_bequests(*pair)] for pair in pairs}
        self._versions = versions
        return [each for pair in pairs if pair not in earlier for each in self._bequests[pair]]

    @property
    def bequests(self) -> list[Bequest]:
        return [each for own in self._bequests.values() for each in own]

    def forebears(self, key: BlockKey) -> set[BlockKey]:
        return {each.old_key for each in self.bequests if each.key == key}

    def of(self, coverage: Coverage, bequests: Sequence[Bequest] | None = None) -> Iterator[Coverage]:
        """By all the bequests, or by those."""
        filtered: dict[frozenset[int], dict[BlockKey, tuple]] = {}
        for each in self.bequests if bequests is None else bequests:
            if coverage.end_ms > each.until_ms or each.key in coverage.blocks:
                continue
            if (ran := coverage.blocks.get(each.old_key)) is None:
                yield from _slices(coverage, each)
            elif ran[1]:
                yield from _panes(coverage, each)
            elif each.has_readings:
                sources = each.sources.difference(coverage.peaks) if each.needs_times else each.sources
                filtered.setdefault(sources, {})[each.key] = ran
        for sources, blocks in filtered.items():
            if not sources.isdisjoint(coverage.covered):
                yield _own_word(coverage, sources)._replace(blocks=blocks)


def leavers_key(version: Entry, position: int, join: Join, index: int) -> BlockKey:
    """The same for each of a query's versions that mean the same to that source, and in which it has partners
    on the same sides. Its first part is no plan's."""
    sides = [side for side in range(len(join.block.tables)) if join.paired[side][index]]
    code = [(side, spelt_out((join, timeless(join.block.own[side])), index, True)) for side in sides]
    terms = [spelt_out((join, t.expr), index, False) for t in terms_of(join) if len(join.block.tables) == 1]
    return _key_of(position, (index, _work_of(version, join), code, terms))


@kept_with_first()
def marked_keys(version: Entry) -> dict[int, BlockKey]:
    """By marked source, if those have a block of their own. It is the key that it would have as a leaver."""
    if not (join := version.answerer.marked_join):
        return {}
    return {index: leavers_key(version, 0, join, index) for index in np.flatnonzero(join.sources).tolist()}


def holds_for(versions: Sequence[Entry]) -> dict[BlockKey, Hold]:
    """Of the blocks that have a source which is paired with a leaver, in the next window to be reported."""
    holds = {}
    for version in reversed(versions):
        if (whole := version.with_leavers(version.next_start_ms)) is not version:
            keys = keyed_blocks(version.plan_id, version.query)
            for key, without, join in zip(keys, version.joins, whole.joins, strict=False):
                if hold := _hold(join, without, tuple(whole.left_ms)):
                    holds[key] = hold
    return holds


@kept_with_first()
def _hold(whole: Join, without: Join, leavers: tuple[int, ...]) -> Hold | None:
    paired = np.union1d(whole.left[np.isin(whole.right, leavers)], whole.right[np.isin(whole.left, leavers)])
    if not len(paired := paired[without.sources[paired]]) or only_adds_pairs(without, whole, leavers) is None:
        return None
    are_alike = without.uses == whole.uses and pass_alike(without, whole)[paired].all()
    return Hold(tuple(paired.tolist()), None if are_alike else whole.block)


def only_adds_pairs(
    without: Join, whole: Join, leavers: Sequence[int], reads_fleet: bool = True
) -> Conversion | None:
    """How the others' results convert, if the leavers change none of their partners, matches or groups.

    A block of matches may pair stations needlessly, so it may also gain pairs that have no leaver in them.
    It may test less, too. Unless the version reads `nodes`, the others' matches are still the same."""
    is_old, is_leavers = is_among(whole, without), np.isin([whole.left, whole.right], leavers).any(axis=0)
    if is_old.sum() < len(without.left) or _type_of(without) is not _type_of(whole):
        return None
    if not ((is_old | is_leavers).all() or isinstance(whole.block.result, Matches)):
        return None
    if not is_old.any() or (isinstance(whole.block.result, Matches) and not reads_fleet):
        return ()
    # Whole, since a condition is one table's own while all of the other share its threshold, and else joint.
    was, now = ((join, conjunction(*join.block.own, join.block.joint)) for join in (without, whole))
    ends = without.left, without.right
    is_alike = _groups(without, without.sources) == _groups(whole, without.sources)
    if not (is_alike and agree(was, now, ends).all()):
        return None
    return common_conversion(without, whole, ends) or common_conversion(without, whole, _may_match(without))


def _may_match(join: Join) -> list[np.ndarray]:
    """The ends of those of its pairs. The terms of any other, as for an empty threshold, mean nothing."""
    ends, predicate = (join.left, join.right), conjunction(*join.block.own, join.block.joint)
    never = (
        agree((join, predicate), (join, FALSE), ends) if terms_of(join) else np.zeros(len(join.left), bool)
    )
    return [each[~never] for each in ends]


def is_among(join: Join, other: Join) -> np.ndarray:
    """A mask of its pairs that the other has too."""
    size = len(join.sources)
    return np.isin(join.left * size + join.right, other.left * size + other.right)


def pass_alike(was: Join, now: Join, test: Comparison = agree) -> np.ndarray:
    """A mask of the sources whose own predicates mean the same in both, on the sides that they now take."""
    is_same = now.sources & (was.block.tables == now.block.tables)
    for side in range(len(now.block.tables)):
        indexes = np.flatnonzero(is_same & now.paired[side])
        before, after = ((join, timeless(join.block.own[side])) for join in (was, now))
        is_same[indexes] = test(before, after, (indexes, indexes))
    return is_same


def peaks_serve(was: Join, now: Join) -> bool:
    """Whether readings that were thinned for the one are enough for the other."""
    return all(was.direction(side) in (0, now.direction(side)) for side in (0, 1))


def _succeeds(old: Entry, new: Entry) -> bool:
    return old.record.name == new.record.name and pane_ms(old.query) == pane_ms(new.query)


def _bequests(old: Entry, new: Entry) -> Iterator[Bequest]:
    def bequest(old_key: BlockKey, was: Join, key: BlockKey, now: Join, among: np.ndarray | bool) -> Bequest:
        indexes, summed = np.flatnonzero(_unchanged(was, now) & among), {}
        # Panes that are shorter than the window keep each source's totals apart.
        is_apart = pane_ms(new.query) < min(old.query.size_ms, new.query.size_ms)
        is_of_a_kind = _kind(was) is _kind(now) or isinstance(now.block.result, RowFlags)
        sources = frozenset(np.flatnonzero(_unchanged(was, now, implied) & among).tolist())
        if is_apart and is_of_a_kind and len(now.block.tables) == 1:
            each = zip(indexes.tolist(), conversions(was, now, (indexes, indexes)), strict=True)
            summed = {index: conversion for index, conversion in each if conversion is not None}
        sliced = frozenset(indexes.tolist() if is_of_a_kind else ())
        found = Bequest(old_key, key, sources, summed, sliced, peaks_serve(was, now), new.unbroken_from_ms)
        return found._replace(needs_times=needs_times(new.query))

    before, whole = (each.with_leavers(new.next_start_ms) for each in (old, new))
    for (plan_id, at, digest), block in keyed_blocks(new.plan_id, new.query).items() if old is new else ():
        if isinstance(result := block.result, Extremes):  # stores of up to version 13 have it as Totals
            counted = replace(block, result=Totals(result.side, result.keys, result.terms)).digest
            yield bequest((plan_id, at, counted), new.joins[at], (plan_id, at, digest), new.joins[at], True)
    if old is new and not whole.left_ms:  # so a start need not prepare every version
        return
    olds, news = (
        zip(keyed_blocks(version.plan_id, version.query), version.joins, its_whole.joins, strict=False)
        for version, its_whole in ((old, before), (new, whole))
    )
    for (old_key, was, was_full), (key, now, full) in zip(olds, news, strict=False):
        if key != old_key:
            yield bequest(old_key, was, key, now, True)
        for index, at_ms in (each for each in whole.left_ms.items() if full.sources[each[0]]):
            under, of = old_key, was
            if index in before.left_ms:
                under, of = (
                    (_compiled_key if old is new else leavers_key)(old, key[1], was_full, index),
                    was_full,
                )
            own, is_it = leavers_key(new, key[1], full, index), np.arange(len(full.sources)) == index
            yield bequest(under, of, own, full, is_it)._replace(until_ms=at_ms)
    if old.query.is_by_pane and new.query.is_by_pane:
        for index in sorted({*marked_keys(before), *marked_keys(whole)}):
            (under, of), (own, full) = _panes_home(old, before, index), _panes_home(new, whole, index)
            if under != own:
                found = bequest(under, of, own, full, np.arange(len(full.sources)) == index)
                yield found._replace(has_readings=False, until_ms=whole.left_ms.get(index, NEVER))


def _panes_home(version: Entry, whole: Entry, index: int) -> tuple[BlockKey, Join]:
    """The key of that source's panes, and their block. `whole` is the version with its leavers."""
    own = whole if index in whole.left_ms else version
    if (join := own.answerer.marked_join) and join.sources[index]:
        return marked_keys(own)[index], join
    if own is not version:
        return leavers_key(version, 0, own.joins[0], index), own.joins[0]
    return next(iter(keyed_blocks(version.plan_id, version.query))), version.joins[0]


def _kind(join: Join) -> type:
    return Flags if isinstance(join.block.result, RowFlags) else _type_of(join)


def _type_of(join: Join) -> type:
    return Totals if isinstance(join.block.result, Extremes) else type(join.block.result)


def _with_bridges(versions: Sequence[Entry]) -> Iterator[Entry]:
    """A version has its bridge if an earlier one may have panes or slices of its next window."""
    bridged = dict[Entry, Entry]()
    for old, new in filter(lambda pair: _succeeds(*pair), combinations(versions, 2)):
        if old.query.over_partials or new.next_start_ms < old.record.submitted_ms:
            bridged |= {each: its for each in (old, new) if (its := bridge_of(each, new.next_start_ms))}
    for version in versions:
        yield from (version, bridged[version]) if version in bridged else (version,)


def _own_word(coverage: Coverage, sources: frozenset[int] | Mapping[int, object]) -> Coverage:
    """For no block yet."""
    return Coverage(
        coverage.start_ms,
        coverage.end_ms,
        {},
        tuple(index for index in coverage.covered if index in sources),
        coverage.unread,
        {index: band for index, band in coverage.bands.items() if index in sources},
        {index: kept for index, kept in coverage.peaks.items() if index in sources},
        {},
    )


def _panes(coverage: Coverage, bequest: Bequest) -> Iterator[Coverage]:
    old_key, key, _, summed, *_ = bequest
    heir = _own_word(coverage, summed)._replace(
        blocks={key: coverage.blocks[old_key]},
        results={
            (key, start_ms): {s: converted(row, summed[s]) for s, row in rows.items() if s in summed}
            for (of, start_ms), rows in coverage.results.items()
            if of == old_key
        },
        stretches=tuple(
            each._replace(row=converted(each.row, summed[each.node_index]))
            for each in coverage.stretches
            if each.node_index in summed
        ),
    )
    if heir.covered or heir.stretches:
        yield heir


def _slices(coverage: Coverage, bequest: Bequest) -> Iterator[Coverage]:
    by_key: dict[BlockKey, Rolled] = {each.key: each for each in coverage.rolled if each.is_slice}
    if (old := by_key.get(bequest.old_key)) and bequest.key not in by_key:
        heir = _own_word(coverage, bequest.sliced)
        parts = tuple({s: part[s] for s in heir.covered if s in part} for part in old.parts)
        if heir.covered:
            yield heir._replace(rolled=(old._replace(key=bequest.key, parts=parts),))


def _unchanged(was: Join, now: Join, test: Comparison = agree) -> np.ndarray:
    """A mask of the sources that pass the same readings as before, on each side on which they have partners.
    On any other side a source says nothing."""
    is_same = pass_alike(was, now, test)
    for side in range(len(now.block.tables)):
        is_same &= was.paired[side] | ~now.paired[side]
    return is_same


def _groups(join: Join, sources: np.ndarray) -> object:
    result, groups = join.block.result, dict[tuple[int, ...], int]()
    names = result.keys if isinstance(result, Totals) else ()
    keys = zip(
        [0] * sources.sum(), *(join.static_array(name)[sources].tolist() for name in names), strict=True
    )
    return [groups.setdefault(key, len(groups)) for key in keys], getattr(result, "side", None)


def _compiled_key(version: Entry, position: int, join: Join, index: int) -> BlockKey:
    """Under which stores of up to version 11 have a leaver's word."""
    exprs = [*map(on_left, join.block.own), *(term.expr for term in terms_of(join))]
    names = [(expr, static_columns_of(expr)) for expr in exprs]
    code = [(compile_predicate(*each), join.static_row(index, each[1])) for each in names]
    sides = [bool(paired[index]) for paired in join.paired]
    return _key_of(position, (index, sides, (*_work_of(version, join), code)))


def _work_of(version: Entry, join: Join) -> tuple:
    folds = [term.fold for term in terms_of(join)]
    outline = join.block.tables, _type_of(join), folds, join.direction(0), join.direction(1)
    return version.record.name.lower(), version.query.size_ms, version.query.advance_ms, outline


def _key_of(position: int, work: object) -> BlockKey:
    return 0, position, blake2s(repr(work).encode(), digest_size=8).hexdigest()
