"""The path join: one operator, which every node runs on whatever passes through it.

A source starts a batch of its own. Where two batches meet, the tuples that one holds are joined with their
partners in the other, and a tuple is dropped once all its partners are covered. So each pair is joined
exactly once, at the first node that has both, whatever the shape of the tree, and only results go further.
Batches that share a source are never merged, and so nothing can count twice.

A join is due in the round in which its window ends. Its tuples are then read from the logs, whole, so no node
keeps another's readings from one round to the next. A tuple is either the readings or a digest of them.
"""

from collections.abc import Callable, Iterable, Sequence
from contextvars import ContextVar
from operator import add
from typing import cast

from meshjoin.deployment import Values
from meshjoin.node.fragments import Fragments
from meshjoin.wire import band
from meshjoin.wire.batch import Batch, Groups, Readings, Slot, since
from meshjoin.wire.digest import Bag, digest_of
from meshjoin.wire.plan import Mode, Window
from meshjoin.wire.sets import members

_Digests = dict[Slot, dict[int, Bag]]
FOLDS: tuple[Callable[[int, int], int], ...] = (add, min, max)

witness: ContextVar[Callable[[tuple[int, ...]], None]] = ContextVar("witness", default=lambda match: None)
"""For the emulator's accounts. It is told the plan, fragment, window and two nodes of each match found."""


def start_batch(
    plan: Fragments, source: int, end_ms: int, log: Readings, held_band: band.Band | None
) -> Batch:
    """`log` has all the source's readings of every window that ends in this round."""
    own, readings = 1 << source, since(log, plan.tuple_start_ms(source, end_ms))
    latest = [values for _, values in since(readings, end_ms - plan.round_ms)]
    batch = Batch(end_ms, covered=own, blank=0 if latest else own)
    if _must_ship(plan, source, latest, held_band):
        batch.wanted = own
    for (number, start_ms), _, _ in plan.outputs(end_ms):
        if (fragment := plan.running[number]).tables == (plan.table_of[source],):
            for values in _passing(plan, source, log, {(number, 0)}, start_ms, fragment.window):
                _join_window(plan, batch, (number, start_ms), (source, source), [(values, 1)], [(values, 1)])
    for slot, kind in plan.slots(end_ms):
        window, _, roles = plan.digests[slot[0]]
        if kind.sources & own and (
            passing := _passing(plan, source, log, {role[:2] for role in roles}, slot[1], window)
        ):
            batch.digests[slot] = {source: digest_of(passing, kind.keep)}
    _join_digests(plan, batch, batch.digests, batch.digests)
    batch.held, batch.tuples = own, {source: readings}
    _join(plan, batch, source, readings, own, only_side=0)
    _release(plan, batch)
    return batch


def merge(plan: Fragments, batch: Batch, other: Batch) -> None:
    """Adds `other` to `batch`. They must be of one round, and cover different sources."""
    assert batch.end_ms == other.end_ms and not batch.covered & other.covered
    fewer, more = sorted((batch.held, other.held), key=int.bit_count)
    batch.covered |= other.covered
    batch.blank |= other.blank
    batch.held |= other.held
    batch.wanted |= other.wanted
    batch.tuples |= other.tuples
    for output, flags in other.flags.items():
        batch.flags[output] = batch.flags.get(output, 0) | flags
    for output, groups in other.totals.items():
        folds = [fold for fold, _ in plan.terms[output[0]]]
        for group, row in groups.items():
            add_row(batch.totals.setdefault(output, {}), group, row, folds)
    if batch.digests and other.digests:
        _join_digests(plan, batch, batch.digests, other.digests)
        _join_digests(plan, batch, other.digests, batch.digests)
    for slot, bags in other.digests.items():
        batch.digests[slot] = batch.digests.get(slot, {}) | bags
    for source in members(fewer):
        _join(plan, batch, source, _held(batch, source), more)
    _release(plan, batch)


def add_row(groups: Groups, group: int, row: tuple[int, ...], folds: Iterable[int]) -> None:
    if before := groups.get(group):
        terms = (
            FOLDS[fold](one, other) for fold, one, other in zip(folds, before[1:], row[1:], strict=False)
        )
        row = (before[0] + row[0], *terms)
    groups[group] = row


def _must_ship(plan: Fragments, source: int, readings: list[Values], held_band: band.Band | None) -> bool:
    """For the fragments that are joined at the base."""
    modes = {role.fragment.mode for values in readings for role in plan.passes(source, values)}
    if held_band is None:
        return Mode.FILTER in modes or Mode.BAND in modes
    return Mode.FILTER in modes or not band.contains(held_band, band.around(readings))


def _passing(
    plan: Fragments, source: int, log: Readings, roles: set[tuple[int, int]], start_ms: int, window: Window
) -> list[Values]:
    """The values of one window that pass the source's own predicate in any of these roles."""
    inside = [values for ts, values in since(log, start_ms) if ts < start_ms + window.size_ms]
    passing = {v for v in set(inside) if any(role[:2] in roles for role in plan.passes(source, v))}
    return [values for values in inside if values in passing]


def _held(batch: Batch, source: int) -> Readings:
    """A held tuple is always decoded. Only those that are just passing through stay as a `Series`."""
    return cast(Readings, batch.tuples[source])


def _join(
    plan: Fragments, batch: Batch, source: int, readings: Readings, among: int, only_side: int | None = None
) -> None:
    """Joins one source's tuple with those of its partners that are among these held ones."""
    operand = plan.operand(source, readings, batch.end_ms)
    if not operand.awaits & among:
        return
    for (number, side), windows in operand.passing.items():
        if only_side not in (None, side):
            continue
        only_marks = plan.running[number].mode == Mode.MATCHES
        for partner in members(plan.partners_in(number, side, source) & among):
            pair = 1 << source | 1 << partner
            if only_marks and batch.wanted & pair == pair:
                continue
            other = plan.operand(partner, _held(batch, partner), batch.end_ms)
            theirs = other.passing.get((number, 1 - side), {})
            for window_ms in windows.keys() & theirs.keys():
                if side:
                    _join_window(
                        plan,
                        batch,
                        (number, window_ms),
                        (partner, source),
                        theirs[window_ms],
                        windows[window_ms],
                    )
                else:
                    _join_window(
                        plan,
                        batch,
                        (number, window_ms),
                        (source, partner),
                        windows[window_ms],
                        theirs[window_ms],
                    )


def _join_digests(plan: Fragments, batch: Batch, lefts: _Digests, rights: _Digests) -> None:
    """Joins the digests of the first, as the left side of each fragment, with their partners' in the
    second."""
    for (left_kind, start_ms), left_bags in lefts.items():
        for number, side, fragment in plan.digests[left_kind].roles:
            right_kind = plan.digest_number[number, 1]
            if side or fragment.is_at_base or not (right_bags := rights.get((right_kind, start_ms))):
                continue
            among = sum(1 << source for source in right_bags)
            for left, bag in left_bags.items():
                if partners := plan.partners_in(number, 0, left) & among:
                    own = plan.digest_operand(left_kind, left, bag)[1].get((number, 0))
                    for right in members(partners) if own else ():
                        theirs = plan.digest_operand(right_kind, right, right_bags[right])[1].get((number, 1))
                        _join_window(plan, batch, (number, start_ms), (left, right), own or (), theirs or ())


def _join_window(
    plan: Fragments,
    batch: Batch,
    output: tuple[int, int],
    pair: tuple[int, int],
    lefts: Sequence[tuple[Values, int]],
    rights: Sequence[tuple[Values, int]],
) -> None:
    number, (left, right) = output[0], pair
    fragment, (holds, statics) = plan.running[number], plan.joint[number]
    matches = (
        (a, b, m * n) for a, m in lefts for b, n in rights if holds(statics[left] + a, statics[right] + b)
    )
    if (first := next(matches, None)) is None:
        return
    witness.get()((plan.checksum, *output, plan.nodes[left], plan.nodes[right]))
    if fragment.mode == Mode.MATCHES and not fragment.keeps:
        batch.wanted |= 1 << left | 1 << right
    elif fragment.mode != Mode.TOTALS:
        flagged = 1 << pair[fragment.side] if fragment.mode == Mode.FLAGS else 1 << left | 1 << right
        batch.flags[output] = batch.flags.get(output, 0) | flagged
    else:
        found, terms = [first, *matches], plan.terms[number]
        row = (
            sum(times for _, _, times in found),
            *(
                (sum, min, max)[fold](
                    run(rows[left] + a, rows[right] + b) * (1 if fold else times) for a, b, times in found
                )
                for fold, (run, rows) in terms
            ),
        )
        group = plan.groups[number][pair[fragment.side]]
        add_row(batch.totals.setdefault(output, {}), group, row, (fold for fold, _ in terms))


def _release(plan: Fragments, batch: Batch) -> None:
    for source in members(batch.held):
        if not plan.operand(source, _held(batch, source), batch.end_ms).awaits & ~batch.covered:
            batch.held ^= 1 << source
            if not batch.wanted >> source & 1:
                del batch.tuples[source]
    for slot, bags in list(batch.digests.items()):
        outside = ~batch.covered
        batch.digests[slot] = {
            s: bag for s, bag in bags.items() if plan.digest_operand(slot[0], s, bag)[0] & outside
        }
        if not batch.digests[slot]:
            del batch.digests[slot]
