"""The path join: one operator, which every node runs on whatever passes through it.

A source starts a batch of its own. Where two batches meet, the tuples that one holds are joined with their
partners in the other, and a tuple is dropped once all its partners are covered. So each pair is joined
exactly once, at the first node that has both, whatever the shape of the tree, and only results go further.
Readings and flags may be repeated freely, so batches that share a source are merged too, and then carry it
once. But that is never done in a round that has sums, and so nothing can count twice.

A join is due in the round in which its window ends. Its tuples are then read from the logs, whole, so no node
keeps another's readings from one round to the next.
"""

from collections.abc import Callable, Iterable
from contextvars import ContextVar
from operator import add

from meshjoin.deployment import Values
from meshjoin.node import rolling
from meshjoin.node.fragments import Fragments
from meshjoin.wire import band
from meshjoin.wire.batch import Batch, Groups, Output, Readings, since
from meshjoin.wire.lapses import Lapses, united
from meshjoin.wire.plan import BOTH_SIDES, Mode
from meshjoin.wire.sections import PAIRS, Sections
from meshjoin.wire.sets import members

FOLDS: tuple[Callable[[int, int], int], ...] = (add, min, max)

witness: ContextVar[Callable[[tuple[int, ...]], None]] = ContextVar("witness", default=lambda match: None)
"""For the emulator's accounts. It is told the plan, fragment, window and two nodes of each match found."""


def start_batch(
    plan: Fragments, source: int, end_ms: int, log: Readings, held_band: band.Band | None
) -> Batch:
    """`log` has all the source's readings of every window that ends in this round."""
    own, readings = 1 << source, plan.thinned(source, since(log, plan.tuple_start_ms(source, end_ms)))
    latest = [values for _, values in since(readings, end_ms - plan.round_ms)]
    batch = Batch(end_ms, covered=own, blank=0 if latest else own)
    if batch.blank and log:
        due = plan.long_windows(end_ms).items()
        batch.read_earlier = {ms: own for ms, among in due if among & own and ms <= log[-1][0]}
    if _must_ship(plan, source, latest, held_band):
        batch.wanted = own
    for ts, values in log:
        for number, _, fragment in plan.passes(source, values):
            if fragment.mode >= Mode.FLAGS and len(fragment.tables) == 1:
                window_ms = ts - ts % fragment.window_ms
                if window_ms in plan.windows(fragment, end_ms):
                    _join_window(plan, batch, (number, window_ms), (source, source), [values], [values])
    batch.held, batch.tuples = own, {source: readings}
    _join(plan, batch, source, readings, own, only_side=0)
    _release(plan, batch)
    return batch


def add_lapses(batch: Batch, source: int, lapses: Lapses) -> None:
    if lapses:
        batch.lapses[source] = united(batch.lapses.get(source, ()) + lapses)


def add_digests(plan: Fragments, batch: Batch, own: Sections, idle: set[int]) -> None:
    """To a source's own batch. `idle` are the starts of the rolling windows in which it took no reading."""
    source = batch.covered.bit_length() - 1
    for start_ms, among in plan.long_windows(batch.end_ms).items():
        if (
            batch.blank & among
            and start_ms < plan.log_start_ms(source, batch.end_ms)
            and start_ms not in idle
        ):
            batch.read_earlier[start_ms] = batch.blank
    batch.digests = dict(own)
    for match in rolling.matches(plan, own, own):
        _record(plan, batch, *match)
    rolling.release(plan, batch)


def may_merge(plan: Fragments, batch: Batch, other: Batch) -> bool:
    return batch.end_ms == other.end_ms and not (
        batch.covered & other.covered and (plan.has_sums(batch.end_ms) or not rolling.agree(batch, other))
    )


def merge(plan: Fragments, batch: Batch, other: Batch) -> None:
    """Adds `other` to `batch`. A source that both cover has met its partners in each of them already."""
    assert may_merge(plan, batch, other)
    shared = batch.covered & other.covered
    fewer, more = sorted((batch.held & ~shared, other.held & ~shared), key=int.bit_count)
    # Of two forms of a tuple, the longer is kept, or else the one that has its times.
    untimed = batch.untimed | other.untimed
    tuples = {}
    for source in (each for each in members(shared) if each in batch.tuples and each in other.tuples):
        ours, theirs = ((len(each.tuples[source]), ~each.untimed >> source & 1) for each in (batch, other))
        tuples[source] = (batch if ours >= theirs else other).tuples[source]
        untimed &= ~(max(ours, theirs)[1] << source)
    batch.untimed = untimed
    batch.covered |= other.covered
    batch.blank |= other.blank
    batch.held |= other.held
    batch.wanted |= other.wanted
    batch.tuples |= other.tuples | tuples
    for window_ms, sources in other.read_earlier.items():
        batch.read_earlier[window_ms] = batch.read_earlier.get(window_ms, 0) | sources
    for source, lapses in other.lapses.items():
        add_lapses(batch, source, lapses)
    for output, flags in other.flags.items():
        batch.flags[output] = batch.flags.get(output, 0) | flags
    for output, groups in other.totals.items():
        folds = [fold for fold, _ in plan.terms[output[0]]]
        for group, row in groups.items():
            add_row(batch.totals.setdefault(output, {}), group, row, folds)
    for source in members(fewer):
        _join(plan, batch, source, batch.tuples[source], more)
    _release(plan, batch)
    if batch.digests or other.digests:
        own, others = dict(batch.digests), other.digests
        rolling.add(batch.digests, others)
        for match in (
            *rolling.matches(plan, own, others, shared),
            *rolling.matches(plan, others, own, shared),
        ):
            _record(plan, batch, *match)
        rolling.release(plan, batch)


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
            other = plan.operand(partner, batch.tuples[partner], batch.end_ms)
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


def _join_window(
    plan: Fragments,
    batch: Batch,
    output: tuple[int, int],
    pair: tuple[int, int],
    lefts: list[Values],
    rights: list[Values],
) -> None:
    number, (left, right) = output[0], pair
    fragment, (holds, statics) = plan.running[number], plan.joint[number]
    matches = ((a, b) for a in lefts for b in rights if holds(statics[left] + a, statics[right] + b))
    if (first := next(matches, None)) is None:
        return
    row: tuple[int, ...] = (1,)
    if fragment.mode == Mode.TOTALS:
        found = [first, *matches]
        terms = (
            (sum, min, max)[fold](run(rows[left] + a, rows[right] + b) for a, b in found)
            for fold, (run, rows) in plan.terms[number]
        )
        row = (len(found), *terms)
    _record(plan, batch, output, pair, row)


def _record(
    plan: Fragments, batch: Batch, output: Output, pair: tuple[int, int], row: tuple[int, ...]
) -> None:
    """That two sources match."""
    number, (left, right), fragment = output[0], pair, plan.running[output[0]]
    witness.get()((plan.checksum, *output, plan.nodes[left], plan.nodes[right]))
    if fragment.slice_ms:
        rolling.note_match(plan, batch, output, pair)
    if fragment.mode == Mode.MATCHES:
        batch.wanted |= 1 << left | 1 << right
    elif fragment.side == BOTH_SIDES:
        rolling.add(batch.digests, {(*output, PAIRS): {left: ((right,),)}})
    elif fragment.mode == Mode.FLAGS:
        batch.flags[output] = batch.flags.get(output, 0) | 1 << pair[fragment.side]
    else:
        group, folds = plan.groups[number][pair[fragment.side]], (fold for fold, _ in plan.terms[number])
        add_row(batch.totals.setdefault(output, {}), group, row, folds)


def _release(plan: Fragments, batch: Batch) -> None:
    for source in members(batch.held):
        if not plan.operand(source, batch.tuples[source], batch.end_ms).awaits & ~batch.covered:
            batch.held ^= 1 << source
            if not batch.wanted >> source & 1:
                del batch.tuples[source]
                batch.untimed &= ~(1 << source)
