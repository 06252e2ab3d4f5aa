"""The query plan as every node holds it: a directory of the sources, and the fragments that they run.

It is written as a log of records that only grows, so a new query costs the mesh a few bytes, and its
checksum names it. A source's number and a fragment's mean something only beside that checksum, which is
why no base, however much it has forgotten, can mistake another plan's numbers for its own.

Three kinds of record only abbreviate: `Newcomer`, `Amendment` and `Variant`. They say how the plan differs
after a change to the fleet, in a twentieth of the bytes. A decoded plan shows no trace of them.
"""

import zlib
from collections.abc import Iterator, Sequence
from enum import IntEnum
from itertools import accumulate, islice, pairwise
from typing import Any, NamedTuple

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire import fitted
from meshjoin.wire.bits import BitReader, BitWriter, Malformed, golomb_bits, zigzag
from meshjoin.wire.digest import Keep

MOST_ITEMS = 4_096  # of any one list in a record
NO_LEAD = 2
AMENDED_ORDER = 8  # of the Golomb code of an amendment's values


class Mode(IntEnum):
    """What a fragment sends to the base."""

    FILTER = 0  # the readings of any source that passes its own predicate
    BAND = 1  # the same, or if the source has been given a band, when it leaves that
    MATCHES = 2  # the readings of any source that has a match
    FLAGS = 3  # which sources of one side have a match
    TOTALS = 4  # partial aggregates over the matches


class Window(NamedTuple):
    size_ms: int
    advance_ms: int

    def due(self, round_ms: int, end_ms: int) -> range:
        """The starts of those that end in this round. The round's batches vouch for them, whole."""
        size_ms, advance_ms = self
        first_ms = max((end_ms - round_ms - size_ms) // advance_ms + 1, 0) * advance_ms
        return range(first_ms, end_ms - size_ms + 1, advance_ms)

    def last_end_ms(self, ts: int) -> int:
        """Of those that hold a reading of this time."""
        return ts - ts % self.advance_ms + self.size_ms


NO_WINDOW = Window(0, 0)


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
    window: Window = NO_WINDOW  # with one table it tumbles, and divides the round or is a multiple of it
    side: int = 0  # whose flags or groups
    keys: tuple[int, ...] = ()  # the columns that make a group
    terms: tuple[tuple[int, int], ...] = ()  # fold and code
    keeps: tuple[Keep, ...] = ()  # for each side, if the tuples are digests and not readings
    is_at_base: bool = False  # the digests go all the way, and are joined only there


class Selection(NamedTuple):
    """What runs now."""

    round_ms: int
    fragments: tuple[int, ...]
    codes: tuple[fitted.Code | None, ...] = ()  # of each table's series


class Directory(NamedTuple):
    """The sources' node ids, table by table. A source's number is its place in all of them together."""

    nodes: tuple[tuple[int, ...], ...]


class Column(NamedTuple):
    """One static value for each source."""

    values: tuple[int, ...]


class Newcomer(NamedTuple):
    """One more source, at the end of its table. In the columns so far, its value is 0."""

    table: int
    node: int


class Amendment(NamedTuple):
    """One more column, which is an earlier one but for these sources' values."""

    column: int
    values: tuple[tuple[int, int], ...]


class Variant(NamedTuple):
    """One more fragment, and those of its codes that are new: an earlier one, over other columns."""

    fragment: int
    columns: tuple[int, ...]  # as `columns_of` lists them


Record = Directory | Column | Code | Fragment | Selection | Newcomer | Amendment | Variant
_KINDS = (Directory, Column, Code, Fragment, Selection, Newcomer, Amendment, Variant)


class QueryPlan(NamedTuple):
    checksum: int
    directory: Directory
    columns: list[Column]
    codes: list[Code]
    fragments: list[Fragment]
    selection: Selection


def codes_of(fragment: Fragment) -> list[int]:
    joint = [fragment.joint] * (fragment.mode >= Mode.MATCHES)
    return [fragment.static, *fragment.own, *joint, *(code for _, code in fragment.terms)]


def columns_of(fragment: Fragment, codes: Sequence[Code]) -> tuple[int, ...]:
    return (*(column for number in codes_of(fragment) for column in codes[number].columns), *fragment.keys)


def with_numbers(fragment: Fragment, codes: Iterator[int], keys: Iterator[int]) -> Fragment:
    """The same, but with these codes in the order of `codes_of`, and these keys."""
    return fragment._replace(
        static=next(codes),
        own=tuple(islice(codes, len(fragment.own))),
        joint=next(codes) if fragment.mode >= Mode.MATCHES else fragment.joint,
        terms=tuple((fold, next(codes)) for fold, _ in fragment.terms),
        keys=tuple(islice(keys, len(fragment.keys))),
    )


def encode(record: Record) -> bytes:
    out = BitWriter()
    out.put(_KINDS.index(type(record)), 3)
    match record:
        case Directory(tables):
            width = max((node.bit_length() for nodes in tables for node in nodes), default=0)
            _write_list(out, [width, *map(len, tables)])
            for node in (node for nodes in tables for node in nodes):
                out.put(node, width)
        case Column(values):
            steps = [zigzag(later - earlier) for earlier, later in pairwise((0, *values))]
            order = min(range(32), key=lambda order: sum(golomb_bits(step, order) for step in steps))
            _write_list(out, [order, len(steps)])
            for step in steps:
                out.golomb(step, order)
        case Code(columns, program):
            _write_list(out, columns)
            out.blob(program)
        case Fragment():
            _write_list(out, [record.mode, record.static, record.lead, record.joint, record.side])
            size_ms, advance_ms = record.window
            out.golomb(size_ms // 1000, 4)
            if out.flag(advance_ms != size_ms):
                out.golomb(advance_ms // 1000, 4)
            out.flag(record.is_at_base)
            for numbers in (record.tables, record.own, record.keys, sum(record.terms, ()), record.keeps):
                _write_list(out, numbers)
        case Selection(round_ms, fragments, codes):
            out.golomb(round_ms // 1000, 6)
            _write_list(out, [later - earlier - 1 for earlier, later in pairwise((-1, *fragments))], 0)
            out.golomb(len(codes))
            for code in codes:
                time_order = 0 if code is None or code.time_order is None else code.time_order + 1
                _write_list(out, [time_order, *sum(code.columns, ())] if code else [], 1)
        case Newcomer():
            _write_list(out, record)
        case Amendment(column, changes):
            _write_list(out, [column, *(source for source, _ in changes)])
            for _, value in changes:
                out.golomb(zigzag(value), AMENDED_ORDER)
        case Variant(fragment, columns):
            _write_list(out, [fragment, *columns])
    return out.to_bytes()


def decode(log: bytes) -> QueryPlan:
    """Raises Malformed."""
    source, records = BitReader.of(log), {kind: [] for kind in _KINDS[:5]}  # type: ignore[var-annotated]
    while source.left:
        record = _read_record(source)
        if isinstance(record, Newcomer | Amendment | Variant):
            try:
                _expand(record, records)
            except (ValueError, IndexError) as error:
                raise Malformed("a record refers to something that the plan lacks") from error
        else:
            records[type(record)].append(record)
        source.take(source.left % 8)
    directories, columns, codes, fragments, selections = records.values()
    if len(directories) != 1 or not selections:
        raise Malformed("a plan needs one directory and a selection")
    return QueryPlan(zlib.crc32(log), directories[0], columns, codes, fragments, selections[-1])


def versions_of(log: bytes) -> list[bytes]:
    """It and the earlier plans that it grew from, oldest first. Each ends with a selection. Raises
    Malformed."""
    source, versions = BitReader.of(log), []
    while source.left:
        record = _read_record(source)
        source.take(source.left % 8)
        if isinstance(record, Selection):
            versions.append(log[: len(log) - source.left // 8])
    return versions


def _expand(record: Newcomer | Amendment | Variant, records: dict[Any, list[Any]]) -> None:
    columns, codes = records[Column], records[Code]
    match record:
        case Newcomer(table, node):
            nodes = list(records[Directory][0].nodes)
            place = sum(map(len, nodes[: table + 1]))
            nodes[table] += (node,)
            records[Directory][0] = Directory(tuple(nodes))
            columns[:] = [Column((*values[:place], 0, *values[place:])) for (values,) in columns]
        case Amendment(column, changes):
            values = list(columns[column].values)
            for source, value in changes:
                values[source] = value
            columns.append(Column(tuple(values)))
        case Variant(number, replacements):
            fragment, new = records[Fragment][number], iter(replacements)
            if len(replacements) != len(columns_of(fragment, codes)):
                raise ValueError("a variant must replace every column")
            wanted = [
                Code(tuple(islice(new, len(codes[old].columns))), codes[old].program)
                for old in codes_of(fragment)
            ]
            codes += [code for code in dict.fromkeys(wanted) if code not in codes]
            records[Fragment].append(with_numbers(fragment, map(codes.index, wanted), new))


def _read_record(source: BitReader) -> Record:
    try:
        kind = _KINDS[source.take(3)]
        if kind is Directory:
            width, *sizes = _read_list(source)
            if sum(sizes) > MAX_NODE_ID:
                raise Malformed("too many sources")
            return Directory(tuple(tuple(source.take(width) for _ in range(size)) for size in sizes))
        if kind is Column:
            order, size = _read_list(source)
            return Column(tuple(accumulate(source.signed(order) for _ in range(size))))
        if kind is Code:
            return Code(_read_list(source), source.blob())
        if kind is Fragment:
            return _read_fragment(source)
        if kind is Newcomer:
            table, node = _read_list(source)
            if node > MAX_NODE_ID:
                raise Malformed("no node has such an id")
            return Newcomer(table, node)
        if kind is Amendment:
            column, *sources = _read_list(source)
            return Amendment(column, tuple((each, source.signed(AMENDED_ORDER)) for each in sources))
        if kind is Variant:
            fragment, *columns = _read_list(source)
            return Variant(fragment, tuple(columns))
        round_ms, skips = 1000 * source.golomb(6), _read_list(source, 0)
        codes = tuple(_read_code(source) for _ in range(source.count(0, MOST_ITEMS)))
        return Selection(round_ms, tuple(end - 1 for end in accumulate(skip + 1 for skip in skips)), codes)
    except (ValueError, IndexError) as error:
        raise Malformed("not a record of a plan") from error


def _read_fragment(source: BitReader) -> Fragment:
    (mode, static, lead, joint, side), size_ms = _read_list(source), 1000 * source.golomb(4)
    window, is_at_base = Window(size_ms, 1000 * source.golomb(4) if source.flag() else size_ms), source.flag()
    tables, own, keys, terms, keeps = (_read_list(source) for _ in range(5))
    folds = tuple(zip(terms[::2], terms[1::2], strict=True))
    return Fragment(
        Mode(mode),
        tables,
        static,
        own,
        lead,
        joint,
        window,
        side,
        keys,
        folds,
        tuple(map(Keep, keeps)),
        is_at_base,
    )


def _read_code(source: BitReader) -> fitted.Code | None:
    if not (numbers := _read_list(source, 1)):
        return None
    columns = tuple(zip(numbers[1::2], numbers[2::2], strict=True))
    if max(numbers) > fitted.MOST_ORDER + 1 or any(number >= len(fitted.PREDICTORS) for number, _ in columns):
        raise ValueError("no such code")
    return fitted.Code(columns, numbers[0] - 1 if numbers[0] else None)


def _write_list(out: BitWriter, numbers: Sequence[int], order: int = 2) -> None:
    out.golomb(len(numbers), 1)
    for number in numbers:
        out.golomb(number, order)


def _read_list(source: BitReader, order: int = 2) -> tuple[int, ...]:
    return tuple(source.golomb(order) for _ in range(source.count(1, MOST_ITEMS)))
