"""The query plan as every node holds it: a directory of the sources, and the fragments that they run.

It is written as a log of records that only grows, so a new query costs the mesh a few bytes, and its
checksum names it. A source's number and a fragment's mean something only beside that checksum, which is
why no base, however much it has forgotten, can mistake another plan's numbers for its own.
"""

import zlib
from collections import Counter
from collections.abc import Callable, Sequence
from enum import IntEnum
from functools import lru_cache
from itertools import accumulate, pairwise
from typing import NamedTuple

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire.amendments import Amendment, Pairs, read_amendment, write_amendment
from meshjoin.wire.bits import BitReader, BitWriter, Malformed, golomb_bits, zigzag
from meshjoin.wire.messages import FRAGMENT_CHECK_BITS, ZONE_BITS, FragmentName

MOST_ITEMS = 4_096  # of any one list in a record
MOST_COPIES = 2_048  # fragments or columns in an amended plan, which is then written afresh
NO_LEAD = BOTH_SIDES = 2


class Mode(IntEnum):
    """What a fragment sends to the base."""

    FILTER = 0  # the readings of any source that passes its own predicate
    BAND = 1  # the same, or if the source has been given a band, when it leaves that
    MATCHES = 2  # the readings of any source that has a match
    FLAGS = 3  # which sources of one side have a match
    TOTALS = 4  # partial aggregates over the matches


class Code(NamedTuple):
    """A program for `query.code`, and the directory's columns that its rows carry."""

    columns: tuple[int, ...]
    program: bytes


class Fragment(NamedTuple):
    """One or two tables, by their place in the settings. Predicates and terms are numbers of `Code`s."""

    mode: Mode
    tables: tuple[int, ...]
    static: int
    own: tuple[int, ...]
    lead: int  # the side that always speaks, and wakes the other when it passes its predicate; or NO_LEAD
    joint: int = 0
    window_ms: int = 0  # with one table, it divides the round or is longer
    side: int = 0  # whose flags or groups. BOTH_SIDES for a flag on each pair, which only digests give
    keys: tuple[int, ...] = ()  # the columns that make a group
    terms: tuple[tuple[int, int], ...] = ()  # fold and code
    advance_ms: int = 0  # if not 0, it is *rolling*: it joins digests. Any other's windows are tumbling
    uses: tuple[tuple[int, ...], ...] = ()  # by side and column: what a digest has of it
    slice_hops: int = 0  # one window in so many also has digests of its last so many hops
    toggled: int = 0  # a bit for each first source of its tables that it leaves out, or added one that it has

    @property
    def slice_ms(self) -> int:
        return self.slice_hops * self.advance_ms


def renumbered(fragment: Fragment, code: Callable[[int], int], column: Callable[[int], int]) -> Fragment:
    """With other numbers for all the codes and columns that it names."""
    return fragment._replace(
        static=code(fragment.static),
        own=tuple(map(code, fragment.own)),
        joint=code(fragment.joint) if fragment.mode >= Mode.MATCHES else 0,
        keys=tuple(map(column, fragment.keys)),
        terms=tuple((fold, code(number)) for fold, number in fragment.terms),
    )


class Peak(NamedTuple):
    """All that any fragment needs of this table is its highest (sign 1) or lowest reading in each pane.

    With sign 0 it is every reading of the pane, but not when in the pane it was taken. If that
    `is_optional`, only the tuples that are marked as untimed are so."""

    table: int
    sign: int
    pane_ms: int  # it divides the round, and every window that reads the table
    is_optional: bool = False


class Selection(NamedTuple):
    """What runs now."""

    round_ms: int
    fragments: tuple[int, ...]
    peaks: tuple[Peak, ...] = ()
    holding: tuple[int, ...] = ()  # the rolling fragments that have a window with a retired source in it
    held: tuple[int, ...] = ()  # its partners, whose digests in those go all the way to the base
    timed: tuple[int, ...] = ()  # beside optional peaks: the fragments whose readings keep their times


class Directory(NamedTuple):
    """The sources' node ids, table by table. A source's number is its place in all of them together."""

    nodes: tuple[tuple[int, ...], ...]
    more_tables: Pairs = ()  # these two come of amendments, and are numbered after the first
    more_sources: Pairs = ()
    zone: int = 0
    """Unless it is 0, there are other sources. The static code of each pair then has one more column, with a
    bit for each side on which a source has a partner among those."""


def sources_of(directory: Directory) -> list[tuple[int, int]]:
    """By number: its node and its table."""
    first = [(node, table) for table, nodes in enumerate(directory.nodes) for node in nodes]
    return [*first, *directory.more_sources]


@lru_cache(maxsize=64)
def sources_in(directory: Directory, tables: tuple[int, ...]) -> int:
    return sum(1 << source for source, (_, table) in enumerate(sources_of(directory)) if table in tables)


class Column(NamedTuple):
    """One static value for each source."""

    values: tuple[int, ...]


Record = Directory | Column | Code | Fragment | Selection | Amendment
_KINDS = (Directory, Column, Code, Fragment, Selection)
_ROLLING = 5  # the kind of a record that says what makes the next, a fragment, rolling
_ZONE = 6  # and of one that says whose the next, the directory, is. With zone 0: the next is a long selection
_AMENDMENT = 7
_OPTIONAL = 3  # in place of a peak's sign


class QueryPlan(NamedTuple):
    checksum: int
    directory: Directory
    columns: list[Column]
    codes: list[Code]
    fragments: list[Fragment]
    selection: Selection
    toggled: int = 0  # that the next fragment would have, of all tables


def due_windows(window_ms: int, round_ms: int, end_ms: int, advance_ms: int = 0) -> range:
    """The starts of the windows that end in this round. The round's batches vouch for those, whole.

    A rolling one may start before time 0, since later windows need its slice."""
    if advance_ms:
        first_ms = ((end_ms - round_ms - window_ms) // advance_ms + 1) * advance_ms
        return range(first_ms, end_ms - window_ms + 1, advance_ms)
    return range((end_ms - round_ms) // window_ms * window_ms, end_ms - window_ms + 1, window_ms)


def encode(record: Record) -> bytes:
    out = BitWriter()
    if isinstance(record, Fragment) and record.advance_ms:
        out.put(_ROLLING, 3)
        out.golomb(record.advance_ms // 1000 - 1, 4)
        for uses in record.uses:
            _write_list(out, uses)
        out.golomb(record.slice_hops, 0)
    zone = record.zone if isinstance(record, Directory) else 0
    if (is_long := isinstance(record, Selection) and any(record[3:5])) or zone:
        out.put(_ZONE, 3)
        out.put(zone, ZONE_BITS)
    out.put(_AMENDMENT if isinstance(record, Amendment) else _KINDS.index(type(record)), 3)
    match record:
        case Amendment():
            write_amendment(out, record)
        case Directory(tables):
            width = max((node.bit_length() for nodes in tables for node in nodes), default=0)
            _write_list(out, [width, *map(len, tables)])
            for node in (node for nodes in tables for node in nodes):
                out.put(node, width)
        case Column(values):
            steps = [zigzag(later - earlier) for earlier, later in pairwise((0, *values))]
            counted, orders = Counter(steps).items(), range(min(max(steps, default=0).bit_length() + 1, 32))
            order = min(orders, key=lambda order: sum([n * golomb_bits(step, order) for step, n in counted]))
            _write_list(out, [order, len(steps)])
            for step in steps:
                out.golomb(step, order)
        case Code(columns, program):
            _write_list(out, columns)
            out.blob(program)
        case Fragment():
            _write_list(out, [record.mode, record.static, record.lead, record.joint, record.side])
            out.golomb(record.window_ms // 1000, 4)
            for numbers in (
                record.tables,
                record.own,
                record.keys,
                [n for term in record.terms for n in term],
            ):
                _write_list(out, numbers)
        case Selection(round_ms, fragments, peaks):
            out.golomb(round_ms // 1000, 6)
            _write_set(out, fragments, 0)
            kinds = ((p.table, _OPTIONAL if p.is_optional else p.sign + 1, p.pane_ms // 1000) for p in peaks)
            _write_list(out, [n for each in kinds for n in each])
            if any(peak.is_optional for peak in peaks):
                _write_set(out, record.timed, 0)
            if is_long:
                _write_set(out, record.holding, 0)
                _write_set(out, record.held, 2)
    return out.to_bytes()


def decode(log: bytes) -> QueryPlan:
    """Raises Malformed."""
    source, records = BitReader.of(log), list[Record]()
    while source.left:
        records.append(_read_record(source))
        source.take(source.left % 8)
    directories = [record for record in records if isinstance(record, Directory)]
    selections = [record for record in records if isinstance(record, Selection)]
    if len(directories) != 1 or not selections:
        raise Malformed("a plan needs one directory and a selection")
    plan = QueryPlan(zlib.crc32(log), directories[0], [], [], [], selections[-1])
    for record in records:
        if isinstance(record, Column):
            plan.columns.append(record)
        elif isinstance(record, Code):
            plan.codes.append(record)
        elif isinstance(record, Fragment):
            _add_fragment(plan, record)
        elif isinstance(record, Amendment):
            try:
                plan = _amended(plan, record)
            except (ValueError, IndexError) as error:
                raise Malformed("an amendment that does not fit its plan") from error
    return plan


def _add_fragment(plan: QueryPlan, fragment: Fragment) -> None:
    toggled = plan.toggled and plan.toggled & sources_in(plan.directory, fragment.tables)
    plan.fragments.append(fragment._replace(toggled=toggled))


def _amended(plan: QueryPlan, amendment: Amendment) -> QueryPlan:
    """Its lists grow in place."""
    (nodes, tables, sources, zone), columns, codes = plan.directory, plan.columns, plan.codes
    most = max(len(plan.fragments) + len(amendment.copies), len(columns) + len(amendment.patches))
    if (amendment.copies or amendment.patches) and most > MOST_COPIES:
        raise ValueError("too many copies")
    directory = Directory(nodes, tables + amendment.tables, sources + amendment.sources, zone)
    numbers = range(len(sources_of(directory)))
    toggled = sum(1 << numbers[source] for source in amendment.toggled)
    plan = plan._replace(directory=directory, toggled=plan.toggled ^ toggled)
    columns[:] = [Column(each.values + (0,) * len(amendment.sources)) for each in columns]
    patched = {patch.column: len(columns) + at for at, patch in enumerate(amendment.patches)}
    columns += [Column(patch.applied_to(columns[patch.column].values)) for patch in amendment.patches]
    known = {each: number for number, each in enumerate(codes)}

    def column(number: int) -> int:
        return patched.get(number, number)

    def code(number: int) -> int:
        copy = Code(tuple(map(column, codes[number].columns)), codes[number].program)
        if known.setdefault(copy, len(codes)) == len(codes):
            codes.append(copy)
        return known[copy]

    for number in amendment.copies:
        _add_fragment(plan, renumbered(plan.fragments[number], code, column))
    return plan


def zone_of(log: bytes) -> int:
    """0 if it is no plan."""
    return _zone_named_by(log) if log and log[0] >> 5 == _ZONE else 0


@lru_cache(maxsize=1 << ZONE_BITS)
def _zone_named_by(log: bytes) -> int:
    try:
        return decode(log).directory.zone
    except Malformed:
        return 0


def editions_of(log: bytes) -> list[bytes]:
    """It and the earlier plans that it grew from, oldest first. Raises Malformed."""
    source, editions = BitReader.of(log), []
    while source.left:
        record = _read_record(source)
        source.take(source.left % 8)
        if isinstance(record, Selection):
            editions.append(log[: len(log) - source.left // 8])
    return editions


def alone(log: bytes, number: int) -> bytes:
    """A plan that runs only that fragment, or nothing if there is none. It grows from the first edition that
    has it, so all later ones give the same. Raises Malformed."""
    source, count = BitReader.of(log), 0
    while source.left:
        record = _read_record(source)
        source.take(source.left % 8)
        count += len(record.copies) if isinstance(record, Amendment) else isinstance(record, Fragment)
        if isinstance(record, Selection) and number < count:
            return log[: len(log) - source.left // 8] + encode(Selection(record.round_ms, (number,)))
    return b""


def name_of(number: int, its_plan: bytes) -> FragmentName:
    return FragmentName(number, zlib.crc32(its_plan) % (1 << FRAGMENT_CHECK_BITS))


def _read_record(source: BitReader) -> Record:
    try:
        if (number := source.take(3)) == _AMENDMENT:
            return read_amendment(source)
        rolling: tuple = ()
        if number == _ROLLING:
            rolling = 1000 * (source.golomb(4) + 1), (_read_list(source), _read_list(source))
            rolling += (source.golomb(0),)
            number = source.take(3)
        zone, is_long = 0, number == _ZONE
        if is_long:
            zone, number = source.take(ZONE_BITS), source.take(3)
        kind = _KINDS[number]
        if kind is Directory:
            width, *sizes = _read_list(source)
            if sum(sizes) > MAX_NODE_ID:
                raise Malformed("too many sources")
            nodes = tuple(tuple(source.take(width) for _ in range(size)) for size in sizes)
            return Directory(nodes, zone=zone)
        if kind is Column:
            order, size = _read_list(source)
            return Column(tuple(accumulate(source.signed(order) for _ in range(size))))
        if kind is Code:
            return Code(_read_list(source), source.blob())
        if kind is Fragment:
            (mode, static, lead, joint, side), window_ms = _read_list(source), 1000 * source.golomb(4)
            tables, own, keys, terms = (_read_list(source) for _ in range(4))
            folds = tuple(zip(terms[::2], terms[1::2], strict=True))
            return Fragment(
                Mode(mode), tables, static, own, lead, joint, window_ms, side, keys, folds, *rolling
            )
        round_ms, fragments, peaks = 1000 * source.golomb(6), _read_set(source, 0), _read_list(source)
        triples = zip(peaks[::3], peaks[1::3], peaks[2::3], strict=True)
        timed = _read_set(source, 0) if _OPTIONAL in peaks[1::3] else ()
        holding, held = (_read_set(source, 0), _read_set(source, 2)) if is_long else ((), ())
        found = (Peak(t, (s - 1) * (s != _OPTIONAL), 1000 * w, s == _OPTIONAL) for t, s, w in triples)
        return Selection(round_ms, fragments, tuple(found), holding, held, timed)
    except (ValueError, IndexError) as error:
        raise Malformed("not a record of a plan") from error


def _write_set(out: BitWriter, numbers: Sequence[int], order: int) -> None:
    _write_list(out, [later - earlier - 1 for earlier, later in pairwise((-1, *numbers))], order)


def _read_set(source: BitReader, order: int) -> tuple[int, ...]:
    return tuple(end - 1 for end in accumulate(skip + 1 for skip in _read_list(source, order)))


def _write_list(out: BitWriter, numbers: Sequence[int], order: int = 2) -> None:
    out.golomb(len(numbers), 1)
    for number in numbers:
        out.golomb(number, order)


def _read_list(source: BitReader, order: int = 2) -> tuple[int, ...]:
    return tuple(source.golomb(order) for _ in range(source.count(1, MOST_ITEMS)))
