"""A batch: one round of some set of sources, joined as far as those sources allow.

Its meaning, which every merge keeps true:

1. Every pair of sources that are both `covered` has been joined, exactly once.
2. A covered source is `held`, with its readings, for as long as it could match one that is not covered.
3. A covered source whose readings the base needs is `wanted`, and its readings are in the batch.
4. If a covered source's sensor has lapsed in a due window, but for a rolling join's, the batch shows that.

A join is *due* in the round in which its window ends, and the batch speaks for the whole of that window. So
a source's tuple has its readings of the round, and before those, back to the start of the earliest due join.
One that is no longer held may leave out all that came before the round, if the base was sent that then.

On a link, a batch is coded against what has crossed it before, as in header compression. A quiet branch,
however large, then takes one byte. The readings of all the tuples are one range code, by a model that both
ends have learnt since the link's last full batch.
"""

from bisect import bisect_left
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from typing import Protocol, cast

from meshjoin.deployment import NARROW_BITS, WIDE_BITS, limits_of
from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.digest_code import DigestLayout, Known, read_digests, to_keep, write_digests
from meshjoin.wire.digest_code import OutOfStep as OutOfStep
from meshjoin.wire.lapses import LAPSE_BYTES, Lapses, read_lapses, write_lapses
from meshjoin.wire.model import KEPT_ROUNDS, Model, Shape
from meshjoin.wire.model import Readings as Readings
from meshjoin.wire.rangecode import CERTAIN, Coder, Decoder, Encoder
from meshjoin.wire.sections import RESULTS, Sections, sections_bytes, without_bags
from meshjoin.wire.sets import NO_SUBSET, members, read_runs, read_subset, write_runs, write_subset
from meshjoin.wire.steps import to_steps

Output = tuple[int, int]
"""A fragment's number, and the start of one of its windows."""
Groups = dict[int, tuple[int, ...]]
"""By the first source of each group: the number of matches, and each term folded over them."""
Sets = tuple[int, int, int]
"""Of a batch: blank, held and wanted."""

ALL_ROOM = 16
BRANCHES = 6  # a link that carries one in so many of the sources has all the room that any link may
_WINDOW_BYTES = 7  # to name a fragment and the start of a window
LONG_TUPLE = 64  # readings
NOISY_BITS = 4  # a total is taken to change from one window to the next in all but so many of its bits


@dataclass(slots=True)
class Batch:
    end_ms: int
    covered: int = 0
    blank: int = 0  # took no reading in the round
    held: int = 0
    wanted: int = 0
    tuples: dict[int, Readings] = field(default_factory=dict)  # of the held and the wanted
    flags: dict[Output, int] = field(default_factory=dict)
    totals: dict[Output, Groups] = field(default_factory=dict)
    read_earlier: dict[int, int] = field(default_factory=dict)
    """By the start of each window of several rounds that is due: the blank sources that took a reading in it.
    So a dead sensor is in none of these sets."""
    digests: Sections = field(default_factory=dict)  # of the rolling joins, which hold no tuples
    untimed: int = 0  # the readings of these tuples stand at the starts of their panes: see `node.untimed`
    lapses: dict[int, Lapses] = field(default_factory=dict)  # by source: those that no set above shows

    @property
    def sets(self) -> Sets:
        return self.blank, self.held, self.wanted

    def copy(self) -> "Batch":
        totals = {output: dict(groups) for output, groups in self.totals.items()}
        sets = self.covered, *self.sets
        rest = dict(self.flags), totals, dict(self.read_earlier), dict(self.digests)
        return Batch(self.end_ms, *sets, dict(self.tuples), *rest, self.untimed, dict(self.lapses))

    def whole_from_ms(self, source: int, layout: "Layout") -> int:
        """From when the source's tuple is sure to have all its readings."""
        start_ms = self.end_ms - layout.round_ms
        if _only_passes(self, source, layout) and self.tuples[source][0][0] >= start_ms:
            return start_ms
        return layout.tuple_start_ms(source, self.end_ms)

    @property
    def size_bytes(self) -> int:
        """What it takes of a node's RAM, once it is `Stowed`."""
        sets, held = (self.covered, *self.sets, *self.flags.values(), *self.read_earlier.values()), self.held
        size_bytes = 8 + sum(map(_set_bytes, sets)) + _set_bytes(self.untimed)
        size_bytes += _WINDOW_BYTES * (len(self.flags) + len(self.read_earlier))
        for source, kept in self.tuples.items():
            size_bytes += _tuple_bytes(kept) if held >> source & 1 else _passing_bytes(kept)
        size_bytes += sections_bytes(self.digests) if self.digests else 0
        size_bytes += self._lapses_bytes
        return size_bytes + sum(
            2 + 8 * len(row) for groups in self.totals.values() for row in groups.values()
        )

    @property
    def air_bytes(self) -> int:
        """Roughly what it takes on the air, in full, but for its bags: a merge drops most of those."""
        bits = sum(_air_bits(kept, bool(self.held >> source & 1)) for source, kept in self.tuples.items())
        bits += 3 * sections_bytes(without_bags(self.digests)) if self.digests else 0
        bits += 4 * self._lapses_bytes
        return bits // 8 + sum(3 * len(row) for groups in self.totals.values() for row in groups.values())

    @property
    def _lapses_bytes(self) -> int:
        return sum(2 + LAPSE_BYTES * len(each) for each in self.lapses.values()) if self.lapses else 0


@dataclass(frozen=True)
class LinkState:
    """What both ends of a link keep of the batches that have crossed it, for the next to refer to."""

    last: Batch  # with only those readings that the next round's tuples begin with
    model: Model
    full_ms: int | None
    """The round of the full batch with which the model began, until the two ends have compared that."""
    earlier: Sets | None = None  # of the batch before the last, unless the last went in full
    other_covered: int = 0  # by the batch before the last that `changes_speakers`, if none went in full since

    @property
    def learnt_bytes(self) -> int:
        """The part that the sender can limit."""
        return self.model.size_bytes + sum(map(_tuple_bytes, self.last.tuples.values()))

    @cached_property
    def size_bytes(self) -> int:
        earlier_bytes = sum(map(_set_bytes, self.earlier or ())) + _set_bytes(self.other_covered)
        return self.last.size_bytes + self.model.size_bytes + earlier_bytes + 4


class Layout(DigestLayout, Protocol):
    """What the codec needs of a plan."""

    size: int
    table_of: list[int]
    panes_ms: dict[int, int]  # by table, if the base takes its untimed tuples for its readings

    def shape_of(self, source: int) -> Shape: ...

    def may_go_untimed(self, source: int) -> bool: ...

    def tuple_start_ms(self, source: int, end_ms: int) -> int:
        """From when the source's tuple of that round has all its readings."""

    def long_windows(self, end_ms: int) -> dict[int, int]:
        """By the start of each window of several rounds that is then due: the sources of its tables."""

    def changes_speakers(self, end_ms: int) -> bool:
        """Whether dormant sources speak in that round and did not in the one before, or the reverse."""

    def outputs(self, end_ms: int) -> list[tuple[Output, int, int]]:
        """For each of that round that is no section: who may stand in it, and its width (0 for flags)."""


_NOTHING = LinkState(Batch(0), Model(), None)
_USUALLY = 0, CERTAIN // 16, CERTAIN
_LIKELY = 0, CERTAIN // 256, CERTAIN
_UNLIKELY = 0, CERTAIN * 3 // 4, CERTAIN
_SELDOM = 0, CERTAIN * 15 // 16, CERTAIN
_EVEN = 0, CERTAIN // 2, CERTAIN
_RARELY = 0, CERTAIN * 63 // 64, CERTAIN


def write_batch(
    out: BitWriter, batch: Batch, layout: Layout, state: LinkState | None = None, room: int = ALL_ROOM
) -> LinkState:
    """Relative to `state`, which is of the round before, or else in full. Returns the next state, whose
    model and readings take at most so many parts of `all_room_bytes`."""
    context, covered = (state or _NOTHING).last, batch.covered
    _write_sets(out, batch, layout, state or _NOTHING)
    for window_ms, among in layout.long_windows(batch.end_ms).items():
        if batch.blank & among:
            write_subset(out, batch.read_earlier.get(window_ms, 0), batch.blank & among)
    if (outputs := layout.outputs(batch.end_ms)) and out.flag(batch.flags or batch.totals):
        last_flags, last_totals = _latest(context.flags), _latest(context.totals)
        for output, among, width in outputs:
            if width:
                groups = batch.totals.get(output, {})
                _write_totals(out, groups, last_totals.get(output[0], {}), among)
                last_totals[output[0]] = groups
            else:
                flags = batch.flags.get(output, 0)
                write_subset(out, flags ^ last_flags.get(output[0], 0) & covered, covered & among)
                last_flags[output[0]] = flags
    learnt: tuple[Model | None, int] = None, 0
    if batch.tuples:
        learnt = _code_tuples(encoder := Encoder(), batch, layout, state, room)
        encoder.close(out)
    write_digests(out, _sections(batch, layout), layout, _known(batch, layout, context))
    return _next_state(batch, layout, state, *learnt)


def read_batch(source: BitReader, end_ms: int, layout: Layout, state: LinkState | None) -> Batch:
    return follow_batch(source, end_ms, layout, state)[0]


def follow_batch(
    source: BitReader, end_ms: int, layout: Layout, state: LinkState | None
) -> tuple[Batch, LinkState]:
    """`state` is given exactly if the batch is relative to it. Raises Malformed, or OutOfStep."""
    context = (state or _NOTHING).last
    batch = _read_sets(source, end_ms, layout, state or _NOTHING)
    for window_ms, among in layout.long_windows(end_ms).items():
        if batch.blank & among and (earlier := read_subset(source, batch.blank & among)):
            batch.read_earlier[window_ms] = earlier
    read_results(source, batch, layout.outputs(end_ms), context)
    learnt: tuple[Model | None, int] = None, 0
    if batch.held | batch.wanted:
        batch.tuples = dict.fromkeys(members(batch.held | batch.wanted), ())
        learnt = _code_tuples(decoder := Decoder(source), batch, layout, state, 0)
        decoder.close()
    for key, section in read_digests(source, layout, _known(batch, layout, context)).items():
        if key[2] != RESULTS:
            batch.digests[key] = section
        elif any(rows[0] for rows in section.values()):
            batch.totals[key[0], key[1]] = {group: rows[0] for group, rows in section.items()}
        else:
            batch.flags[key[0], key[1]] = sum(1 << each for each in section)
    return batch, _next_state(batch, layout, state, *learnt)


def read_results(
    source: BitReader, batch: Batch, outputs: list[tuple[Output, int, int]], context: Batch
) -> None:
    """Fills in its flags and totals. `context` is the batch before."""
    if outputs and source.flag():
        last_flags, last_totals = _latest(context.flags), _latest(context.totals)
        for output, among, width in outputs:
            if width:
                last_totals[output[0]] = groups = _read_totals(
                    source, last_totals.get(output[0], {}), among, width
                )
                if groups:
                    batch.totals[output] = groups
            else:
                flags = (
                    read_subset(source, batch.covered & among) ^ last_flags.get(output[0], 0) & batch.covered
                )
                last_flags[output[0]] = flags
                if flags:
                    batch.flags[output] = flags


def all_room_bytes(batch: Batch, layout: Layout) -> int:
    """The most that a link may learn. It goes by the sources that cross the link, so a relay's children take
    about as much together as its own link does, which is the dearer, and nobody need be told."""
    most_bytes, sources = layout.model_bytes, max(layout.size, 1)  # a zone may have only relays
    return min(most_bytes, most_bytes // 8 + most_bytes * BRANCHES * batch.covered.bit_count() // sources)


def since(readings: Readings, start_ms: int) -> Readings:
    if not readings or readings[0][0] >= start_ms:
        return readings
    return readings[bisect_left(readings, (start_ms,)) :]


def _sections(batch: Batch, layout: Layout) -> Sections:
    """Its digests, and the results that are coded with them."""
    sections = dict(batch.digests)
    for key in (due.section for due in layout.sections(batch.end_ms) if due.section[2] == RESULTS):
        if groups := batch.totals.get((key[0], key[1])):
            sections[key] = {group: (row,) for group, row in groups.items()}
        elif flags := batch.flags.get((key[0], key[1])):
            sections[key] = dict.fromkeys(members(flags), ((),))
    return sections


def _known(batch: Batch, layout: Layout, context: Batch) -> Known:
    """Of a tuple, only the round's own readings are sure to have crossed."""
    start_ms, tuples = batch.end_ms - layout.round_ms, batch.tuples if layout.sections(batch.end_ms) else {}
    fresh = {source: since(kept, start_ms) for source, kept in tuples.items()}
    return Known(batch.end_ms, batch.covered, fresh, context.digests)


def _write_sets(out: BitWriter, batch: Batch, layout: Layout, state: LinkState) -> None:
    """Where joins are due in every second round, the sets are most like those of two rounds before."""
    covered, last = batch.covered, state.last
    if not out.flag((covered, batch.sets) != (last.covered, last.sets) or batch.untimed or batch.lapses):
        return
    change, other = covered ^ last.covered, covered ^ state.other_covered
    if layout.changes_speakers(batch.end_ms) and out.flag(
        other != covered and other.bit_count() < change.bit_count()
    ):
        change = other
    write_runs(out, change, layout.size)
    choices = [
        [now ^ then & covered for now, then in zip(batch.sets, sets, strict=True)]
        for sets in (last.sets, state.earlier or last.sets)
    ]
    counts = [sum(change.bit_count() for change in changes) for changes in choices]
    is_like_earlier = out.flag(counts[1] < counts[0])
    if batch.untimed or batch.lapses:
        out.put(*NO_SUBSET)
    if batch.lapses:
        out.put(*NO_SUBSET)
        out.flag(batch.untimed)
        write_subset(out, sum(1 << each for each in batch.lapses), covered)
        for each in sorted(batch.lapses):
            write_lapses(out, batch.lapses[each], batch.end_ms)
    for change in choices[is_like_earlier]:
        write_subset(out, change, covered)


def _read_sets(source: BitReader, end_ms: int, layout: Layout, state: LinkState) -> Batch:
    """If any tuple is untimed, all are marked so, until their code says which."""
    if not source.flag():
        return Batch(end_ms, state.last.covered, *state.last.sets)
    if (is_like_other := layout.changes_speakers(end_ms) and source.flag()) and not state.other_covered:
        raise OutOfStep("the sender remembers an earlier batch")
    covered = (state.other_covered if is_like_other else state.last.covered) ^ read_runs(source, layout.size)
    if (sets := state.earlier if source.flag() else state.last.sets) is None:
        raise OutOfStep("the sender remembers an earlier batch")
    lapses: dict[int, Lapses] = {}
    if (has_untimed := source.skip(*NO_SUBSET)) and source.skip(*NO_SUBSET):
        has_untimed = source.flag()
        lapses = {each: read_lapses(source, end_ms) for each in members(read_subset(source, covered))}
    blank, held, wanted = (read_subset(source, covered) ^ then & covered for then in sets)
    return Batch(end_ms, covered, blank, held, wanted, untimed=(held | wanted) * has_untimed, lapses=lapses)


def _code_tuples(
    coder: Coder, batch: Batch, layout: Layout, state: LinkState | None, room: int
) -> tuple[Model, int]:
    """A decoder fills the batch's tuples in. Returns the model that has learnt them, and its room."""
    agreed = _agreed(coder, batch.end_ms, layout, state) if state else _NOTHING
    model, last, start_ms = Model(agreed.model), agreed.last, batch.end_ms - layout.round_ms
    has_untimed, was_untimed = bool(batch.untimed), True
    for source, given in sorted(batch.tuples.items()):
        table, shape = layout.table_of[source], layout.shape_of(source)
        if has_untimed and (pane_ms := layout.panes_ms.get(table)):  # neighbours are mostly alike
            is_untimed = coder.symbol(_USUALLY if was_untimed else _SELDOM, batch.untimed >> source & 1)
            batch.untimed &= ~((1 - is_untimed) << source)
            shape, was_untimed = shape._replace(pane_ms=pane_ms * is_untimed), bool(is_untimed)
        elif has_untimed and _code_untimed(coder, batch, layout, last, source):
            shape = shape._replace(pane_ms=layout.round_ms)
        from_ms, earlier = layout.tuple_start_ms(source, batch.end_ms), cast(Readings, ())
        if from_ms < start_ms:
            fresh, was_wanted = since(given, start_ms), bool(last.wanted >> source & 1)
            was_wanted &= not (table in layout.panes_ms and last.untimed >> source & 1)
            crossed = None if (last.untimed ^ batch.untimed) >> source & 1 else last.tuples.get(source)
            if _only_passes(batch, source, layout) and coder.symbol(
                _LIKELY if was_wanted else _UNLIKELY,
                fresh == given
                or (was_wanted and fresh != () and _reached_back(layout, source, batch.end_ms)),
            ):
                from_ms, given = start_ms, fresh
            elif crossed and coder.symbol(_LIKELY, fresh != () and given == crossed + fresh):
                from_ms, earlier, given = start_ms, crossed, fresh
        readings = model.code(coder, source, table, shape, (from_ms, batch.end_ms), given)
        batch.tuples[source] = batch.tuples[source] or earlier + readings
    room = ALL_ROOM if coder.symbol(_USUALLY, room == ALL_ROOM) else coder.uniform(ALL_ROOM, room)
    return model, all_room_bytes(batch, layout) * room // ALL_ROOM


def _code_untimed(coder: Coder, batch: Batch, layout: Layout, last: Batch, source: int) -> bool:
    own = 1 << source
    odds = _USUALLY if last.untimed & own else _UNLIKELY if last.held & own else _EVEN
    is_untimed = layout.may_go_untimed(source) and coder.symbol(
        _RARELY if batch.wanted & own else odds, batch.untimed >> source & 1
    )
    if not is_untimed:
        batch.untimed &= ~own
    return bool(is_untimed)


def _only_passes(batch: Batch, source: int, layout: Layout) -> bool:
    """No node will join its tuple, and the base will put that with the source's other readings."""
    is_paned = batch.untimed >> source & 1 and layout.table_of[source] in layout.panes_ms
    return not (batch.held >> source & 1 or is_paned or layout.shape_of(source).pane_ms)


def _reached_back(layout: Layout, source: int, end_ms: int) -> bool:
    """Whether the source's tuple of the round before began no later than this one."""
    return layout.tuple_start_ms(source, end_ms - layout.round_ms) <= layout.tuple_start_ms(source, end_ms)


def _agreed(coder: Coder, end_ms: int, layout: Layout, state: LinkState) -> LinkState:
    """A sender that was polled has sent one batch in both forms, and cannot know which the receiver took. So
    a code begins by saying what it rests on: nothing; all that has crossed since a certain full batch; or the
    last code, with no full batch since. By induction, ends that agree on that have the same state."""
    is_confirmed = state.full_ms is None and bool(state.model.tracks)
    if coder.symbol(_USUALLY, is_confirmed):
        if not is_confirmed:
            raise OutOfStep("the sender has learnt from batches before the last full one")
        return state
    age = (end_ms - state.full_ms) // layout.round_ms if state.full_ms and state.model.tracks else 0
    if not (said := coder.golomb(0, age)):
        return _NOTHING
    if said != age:
        raise OutOfStep("the sender has started again from a full batch")
    return state


def _next_state(
    batch: Batch, layout: Layout, state: LinkState | None, learnt: Model | None, room_bytes: int
) -> LinkState:
    """`learnt` is given if the batch has tuples. The model has the first claim to the room."""
    end_ms, before = batch.end_ms, state or _NOTHING
    full_ms = end_ms if state is None else None if learnt else state.full_ms
    model, tuples = learnt or (Model(before.model) if before.model.tracks else _NOTHING.model), {}
    if model.tracks:
        model.forget_before(end_ms - KEPT_ROUNDS * layout.round_ms)
    if learnt:
        room_bytes -= model.make_fit(room_bytes)
    for source, kept in sorted(batch.tuples.items()):
        from_ms = layout.tuple_start_ms(source, end_ms + layout.round_ms)
        if from_ms < end_ms and not _only_passes(batch, source, layout) and (rest := since(kept, from_ms)):
            room_bytes -= _tuple_bytes(rest)
            if room_bytes >= 0:
                tuples[source] = rest
    last = Batch(end_ms, batch.covered, *batch.sets, tuples, untimed=batch.untimed)
    for output, _, width in layout.outputs(end_ms):
        if width and output in batch.totals:
            last.totals[output] = batch.totals[output]
        elif output in batch.flags:
            last.flags[output] = batch.flags[output]
    last.digests = to_keep(before.last.digests | _sections(batch, layout), end_ms, layout)
    other_covered = before.last.covered if layout.changes_speakers(end_ms) else before.other_covered
    blank, held, wanted = (sources & batch.covered for sources in before.last.sets)
    return LinkState(last, model, full_ms, (blank, held, wanted) if state else None, other_covered)


@lru_cache(maxsize=4_096)  # a tuple is weighed at each merge on its path
def _tuple_bytes(kept: Readings) -> int:
    least, most = limits_of(NARROW_BITS)
    is_narrow = all(least <= value <= most for _, values in kept for value in values)
    return 2 + len(kept) * (3 + (NARROW_BITS if is_narrow else WIDE_BITS) // 8 * len(kept[0][1]))


def _passing_bytes(kept: Readings) -> int:
    return len(to_steps(kept))


def _air_bits(kept: Readings, is_held: bool) -> int:
    """A long tuple that is kept as steps has been measured by them. Jitter may have tripled its length."""
    bits = 16 + 4 * len(kept) * len(kept[0][1])
    return bits if is_held or len(kept) < LONG_TUPLE else max(bits, 8 * _passing_bytes(kept))


def _set_bytes(sources: int) -> int:
    """As a list, or as a bit for each."""
    return min(2 * sources.bit_count(), sources.bit_length() // 8 + 1)


def _latest(results: dict) -> dict:
    """By fragment: its result in the last window that had any."""
    return {output[0]: results[output] for output in sorted(results)}


def _write_totals(out: BitWriter, groups: Groups, before: Groups, among: int) -> None:
    if groups and groups == before:
        out.put(*NO_SUBSET)
        return
    write_subset(out, sum(1 << group for group in groups.keys() ^ before.keys()), among)
    for group in sorted(groups):
        row = groups[group]
        for position, (value, last) in enumerate(zip(row, before.get(group) or (0,) * len(row), strict=True)):
            out.signed(value - last, _order(position, last))


def _read_totals(source: BitReader, before: Groups, among: int, width: int) -> Groups:
    if source.skip(*NO_SUBSET):
        return dict(before)
    return {
        group: tuple(
            last + source.signed(_order(position, last))
            for position, last in enumerate(before.get(group) or (0,) * width)
        )
        for group in sorted(before.keys() ^ set(members(read_subset(source, among))))
    }


def _order(position: int, last: int) -> int:
    """The number of matches, which comes first, often stays as it was."""
    if not last:
        return 9 if position else 3
    return max(last.bit_length() - NOISY_BITS, 2) if position else 0
