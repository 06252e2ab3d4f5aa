"""Writes the placed blocks as the query plan that nodes hold, by appending to the one that they have."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import cache, lru_cache
from typing import NamedTuple, TypeVar

import numpy as np

from meshjoin.net.dissemination import plan_room_bytes
from meshjoin.net.pools import plan_ram_bytes
from meshjoin.node.footprint import fixed_bytes
from meshjoin.planner.amendments import copying, directory_of, extending
from meshjoin.planner.placement import BlockKey, Placement, as_rolling
from meshjoin.planner.placement import peaks as peaks_for
from meshjoin.planner.times import suits
from meshjoin.planner.ways import apart_key
from meshjoin.planner.workload import REMEMBERED_BLOCKS, Workload
from meshjoin.query.algebra import on_left, timeless
from meshjoin.query.compile import compile_predicate, static_columns_of
from meshjoin.query.join import Join
from meshjoin.query.logical import Block, Flags, Query, Totals
from meshjoin.query.model import FALSE, TRUE, Expr
from meshjoin.wire import plan as wire
from meshjoin.wire.amendments import Amendment
from meshjoin.wire.plan import Code, Column, Directory, Fragment, Mode, Peak, Record, Selection
from meshjoin.wire.sets import members

T = TypeVar("T")

_encoded = lru_cache(maxsize=8_192, typed=True)(wire.encode)
"""A column takes milliseconds to code, and admission writes the whole plan afresh for each query."""
EARLIER_EDITIONS = 5  # of each zone, that a base which has just started can read batches of


class Compiled(NamedTuple):
    log: bytes
    """Empty if not even the smallest plan fits a node's flash. The base then has to ask for everything."""
    serves: Mapping[BlockKey, tuple[int, ...]]
    """The fragments that stand for each block."""


def compile_plan(
    workload: Workload,
    placed: Mapping[BlockKey, Placement],
    round_ms: int,
    peaks: tuple[Peak, ...],
    previous: bytes,
    zone: int = 0,
    timeless: frozenset[BlockKey] = frozenset(),
) -> Compiled:
    """If the log would outgrow the flash it is written afresh, and if need be with every reading sent."""
    own = tuple(placed.items())
    return _remembered(_compile, zone)(workload, own, round_ms, peaks, previous, zone, timeless)


def by_zone(workload: Workload, placed: Mapping[BlockKey, Placement]) -> dict[int, dict[BlockKey, Placement]]:
    """For each zone, the blocks that have a source in it."""
    own: dict[int, dict[BlockKey, Placement]] = {zone: {} for zone in workload.zones.by_number}
    for key, each in placed.items():
        for zone in workload.zones_of(each.block):
            own[zone][key] = each
    return own


@cache
def _remembered(function: Callable[..., T], zone: int) -> Callable[..., T]:
    """With its last two results for that zone."""
    return lru_cache(maxsize=2)(function)


def _compile(
    workload: Workload,
    placed: tuple[tuple[BlockKey, Placement], ...],
    round_ms: int,
    peaks: tuple[Peak, ...],
    previous: bytes,
    zone: int,
    timeless: frozenset[BlockKey],
) -> Compiled:
    """Remembered, because after most rounds nothing has changed."""
    settings = workload.deployment.settings
    flash_bytes = plan_room_bytes(settings.hardware.flash_bytes)
    ram_bytes = plan_ram_bytes(settings.hardware.ram_bytes, fixed_bytes(settings))
    for log, is_minimal in ((previous, False), (b"", False), (b"", True)):
        writer = _Writer(workload, log, zone)
        if workload.deployment.changed_fleet and not is_minimal:
            writer.write_by_copying([each for _, each in placed])
        serves = {
            key: writer.ship_tables(each.block) if is_minimal else (writer.fragment(each),)
            for key, each in placed
        }
        holding, held = writer.hold(() if is_minimal else placed)
        serves |= holding
        running, holders = (
            tuple(sorted({n for own in each.values() for n in own})) for each in (serves, holding)
        )
        thinned, timed = () if is_minimal else peaks, set[int]()
        if any(peak.is_optional for peak in thinned):
            timed.update(n for key, _ in placed if key not in timeless for n in serves[key])
        writer.select(Selection(round_ms, running, thinned, holders, held, tuple(sorted(timed))))
        is_grown = bool(log) and writer.log != log
        if len(writer.log) <= min(flash_bytes, ram_bytes if is_grown else flash_bytes):
            return Compiled(bytes(writer.log), serves)
    return Compiled(b"", {})


def served_by(
    workload: Workload, queries: Mapping[int, Query], placed: Mapping[BlockKey, Placement], log: bytes
) -> Mapping[BlockKey, tuple[int, ...]] | None:
    """The blocks whose very fragments an earlier plan runs, on readings thinned no more than they allow.
    None if it is of other sources."""
    zone = wire.zone_of(log)
    writer, (round_ms, running, thinned, *_, timed) = _Writer(workload, log, zone), wire.decode(log).selection
    if not writer.log.startswith(log):
        return None
    tables, serves = list(workload.deployment.settings.tables), dict[BlockKey, tuple[int, ...]]()
    for key, each in by_zone(workload, placed)[zone].items():
        if each.advance_ms and (number := writer.fragment(each)) in running:
            serves[key] = (number,)
            continue
        own_peaks = [peak for peak in thinned if tables[peak.table] in each.block.tables]
        allowed = peaks_for(workload, queries, {key: each}, round_ms)
        if all(
            any(own[:2] == peak[:2] and own.pane_ms % peak.pane_ms == 0 for own in allowed)
            if peak.sign
            else each.mode >= Mode.FLAGS and each.window_ms % peak.pane_ms == 0
            for peak in own_peaks
            if not peak.is_optional
        ):
            is_suited = all(suits(queries[key[0]], peak) for peak in own_peaks if peak.is_optional)
            for numbers in (writer.ship_tables(each.block), (writer.fragment(each),)):
                serves |= {key: numbers} if set(numbers) <= set(running if is_suited else timed) else {}
    return serves


def earlier_editions(
    workload: Workload,
    queries: Mapping[int, Query],
    placed: Mapping[BlockKey, Placement],
    logs: Sequence[Sequence[bytes]],
) -> list[Compiled]:
    """The last few that are in each zone's `logs`, oldest first."""
    placed, found = {key: each for key, each in placed.items() if key[0] in queries}, []
    for own in logs:
        earlier = dict.fromkeys(edition for log in dict.fromkeys(own) for edition in wire.editions_of(log))
        for log in list(earlier)[-EARLIER_EDITIONS:]:
            if (serves := served_by(workload, queries, placed, log)) is not None:
                found.append(Compiled(log, serves))
    return found


def rolling_in(
    workload: Workload, queries: Mapping[int, Query], logs: Mapping[int, bytes]
) -> frozenset[BlockKey]:
    """The long joins that the plan of any zone runs by digests, whichever side leads."""
    return frozenset(
        key
        for zone, rolling in by_zone(workload, as_rolling(workload, queries)).items()
        if rolling and logs.get(zone)
        for key in _remembered(_rolling_in, zone)(workload, tuple(rolling.items()), logs[zone], zone)
    )


def _rolling_in(
    workload: Workload, rolling: tuple[tuple[BlockKey, Placement], ...], log: bytes, zone: int
) -> frozenset[BlockKey]:
    writer, running = _Writer(workload, log, zone), wire.decode(log).selection.fragments
    leads = (0, 1, wire.NO_LEAD) if writer.log == log else ()
    return frozenset(
        key for key, each in rolling for lead in leads if writer.fragment(each._replace(lead=lead)) in running
    )


def number_in(workload: Workload, placements: Sequence[Placement], log: bytes) -> int | None:
    """Of a fragment that the plan has for any of them, whether or not it still runs."""
    if not (log and placements) or not (writer := _Writer(workload, log, wire.zone_of(log))).log.startswith(
        log
    ):
        return None
    count = len(wire.decode(log).fragments)
    return next((number for number in map(writer.fragment, placements) if number < count), None)


def plan_bytes(workload: Workload, placed: Mapping[BlockKey, Placement], round_ms: int) -> dict[int, int]:
    """Of each zone's query plan for these blocks, written afresh."""
    return {
        zone: _remembered(_plan_bytes, zone)(workload, tuple(own.values()), round_ms, zone)
        for zone, own in by_zone(workload, placed).items()
    }


def _plan_bytes(workload: Workload, placements: tuple[Placement, ...], round_ms: int, zone: int) -> int:
    writer = _Writer(workload, b"", zone)
    writer.select(Selection(round_ms, tuple(sorted({writer.fragment(each) for each in placements})), ()))
    return len(writer.log)


@lru_cache(maxsize=REMEMBERED_BLOCKS)
def _compiled(expr: Expr) -> tuple[tuple[str, ...], bytes]:
    return (names := static_columns_of(expr)), compile_predicate(expr, names)


class _Writer:
    """Gives each record its number, and appends it if it is new."""

    def __init__(self, workload: Workload, log: bytes, zone: int) -> None:
        self._zone, self._index_by_number = zone, workload.zones.by_number[zone].index_by_number
        self._workload, self._tables = workload, list(workload.deployment.settings.tables)
        self._directory = directory = directory_of(workload, zone)
        plan = wire.decode(log) if log else None
        plan = plan if plan and extending(plan.directory, directory) is not None else None
        self.log = bytearray(log if plan else wire.encode(directory))
        held = plan.directory if plan else Directory(directory.nodes, zone=zone)
        self.log += extending(held, directory) or b""
        self._selection = plan and plan.selection
        self._learn(self._so_far() if plan and plan.directory != directory else plan)

    def _learn(self, plan: wire.QueryPlan | None) -> None:
        self._toggled = plan.toggled if plan else 0
        lists: tuple[Sequence[Record], ...] = (
            (plan.columns, plan.codes, plan.fragments) if plan else ([], [], [])
        )
        self._numbers = {
            kind: {record: number for number, record in enumerate(records)}
            for kind, records in zip((Column, Code, Fragment), lists, strict=True)
        }
        # Copies may turn out alike, so there can be more than `_numbers` has.
        self._counts: dict[type, int] = dict(zip(self._numbers, map(len, lists), strict=True))

    def select(self, selection: Selection) -> None:
        if selection != self._selection:
            self.log += wire.encode(selection)

    def ship_tables(self, block: Block) -> tuple[int, ...]:
        true = self._number(Code((), compile_predicate(TRUE, ())))
        tables = (self._tables.index(name) for name in block.tables)
        return tuple(
            self._over(block, Fragment(Mode.FILTER, (t,), true, (true,), wire.NO_LEAD)) for t in tables
        )

    def fragment(self, placement: Placement) -> int:
        block, mode = placement.block, placement.mode
        join, result = self._workload.join(block), block.result
        own = [TRUE if placement.is_unfiltered else on_left(each) for each in block.own[: len(block.tables)]]
        fragment = Fragment(
            mode,
            tuple(self._tables.index(name) for name in block.tables),
            self._code(join, block.static, self._abroad(join)),
            tuple(self._code(join, timeless(each)) for each in own),
            placement.lead,
        )
        if mode >= Mode.MATCHES:
            fragment = fragment._replace(
                joint=self._code(join, timeless(block.joint)), window_ms=placement.window_ms
            )
        if placement.advance_ms:
            fragment = fragment._replace(
                mode=max(mode, Mode.FLAGS),
                side=wire.BOTH_SIDES,
                advance_ms=placement.advance_ms,
                uses=join.uses,
                slice_hops=placement.slice_ms // placement.advance_ms,
            )
        if mode >= Mode.FLAGS and isinstance(result, Flags | Totals):
            fragment = fragment._replace(side=result.side, keys=self._keys(join, result, placement.by_source))
        if mode == Mode.TOTALS and isinstance(result, Totals):
            fragment = fragment._replace(
                terms=tuple((t.fold, self._code(join, t.expr)) for t in result.terms)
            )
        return self._over(block, fragment)

    def hold(
        self, placed: Sequence[tuple[BlockKey, Placement]]
    ) -> tuple[dict[BlockKey, tuple[int, ...]], tuple[int, ...]]:
        """The fragments that hold digests, and the sources whose. One that is apart pairs nobody."""
        holding, held = dict[BlockKey, tuple[int, ...]](), set[int]()
        for key, each in placed:
            if (hold := each.hold) and (is_held := np.isin(self._index_by_number, hold.indexes)).any():
                held.update(np.flatnonzero(is_held).tolist())
                if hold.block:
                    key, each = (
                        apart_key(key, hold.block),
                        each._replace(block=replace(hold.block, static=FALSE)),
                    )
                holding[key] = (self.fragment(each),)
        return holding, tuple(sorted(held))

    def write_by_copying(self, placements: Sequence[Placement]) -> None:
        """Their fragments, fleet by fleet, each as a copy of an earlier one if there is any like it."""
        for fleet in sorted({each.block.fleet for each in placements}):
            own, plain = (
                [each for each in placements if each.block.fleet == fleet],
                _Writer(self._workload, b"", self._zone),
            )
            for each in own:
                plain.fragment(each)
            if amendment := copying(
                self._so_far(), plain._so_far(), self._workload.toggled(fleet, self._zone)
            ):
                self.log += wire.encode(amendment)
                self._learn(self._so_far())
            for each in own:
                self.fragment(each)

    def _so_far(self) -> wire.QueryPlan:
        return wire.decode(bytes(self.log) + wire.encode(Selection(0, ())))

    def _over(self, block: Block, fragment: Fragment) -> int:
        """The sources of that block's fleet."""
        if not self._workload.deployment.changed_fleet:
            return self._number(fragment)
        toggled = self._workload.toggled(block.fleet, self._zone)
        own = wire.sources_in(self._directory, fragment.tables)
        fragment = fragment._replace(toggled=toggled & own)
        if fragment not in self._numbers[Fragment] and (toggled ^ self._toggled) & own:
            self.log += wire.encode(Amendment(toggled=tuple(members(toggled ^ self._toggled))))
            self._toggled = toggled
        return self._number(fragment)

    def _keys(self, join: Join, result: Flags | Totals, by_source: bool) -> tuple[int, ...]:
        if isinstance(result, Flags):
            return ()
        if by_source or "node" in result.keys:
            enrolled = len(self._workload.as_of(join.block.fleet).fleet.enrolled)
            numbered = enumerate(self._index_by_number.tolist())
            return (self._number(Column(tuple(source * (index < enrolled) for source, index in numbered))),)
        return tuple(self._column(join, name) for name in result.keys)

    def _code(self, join: Join, expr: Expr, last_columns: tuple[int, ...] = ()) -> int:
        names, program = _compiled(expr)
        columns = tuple(self._column(join, name) for name in names)
        return self._number(Code(columns + last_columns, program))

    def _abroad(self, join: Join) -> tuple[int, ...]:
        """The column that says who has a partner in another zone, if the plan needs one: see `Directory`."""
        if not self._zone or len(join.block.tables) == 1:
            return ()
        zone_of = self._workload.zones.of
        is_apart, sides = zone_of[join.left] != zone_of[join.right], np.zeros(len(zone_of), int)
        sides[join.left[is_apart]] |= 1
        sides[join.right[is_apart]] |= 2
        return (self._number(Column(tuple(sides[self._index_by_number].tolist()))),)

    def _column(self, join: Join, name: str) -> int:
        return self._number(Column(tuple(join.static_array(name)[self._index_by_number].tolist())))

    def _number(self, record: Record) -> int:
        numbers: dict = self._numbers[type(record)]
        if record not in numbers:
            numbers[record] = self._counts[type(record)]
            self._counts[type(record)] += 1
            self.log += _encoded(record)
        return numbers[record]
