"""The query plan, made ready to run: who each source's partners are, and which predicates a reading passes.

All of it is a pure function of the plan's bytes, which lie in the node's flash. What is remembered here only
spares the time of working it out again, as an index on flash would.
"""

from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import cache, lru_cache, partial
from itertools import product
from math import gcd
from typing import NamedTuple

from meshjoin.deployment import Settings, Values
from meshjoin.digest import GREATEST, LEAST, SUM, Digest, Form
from meshjoin.net.pools import Budget
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import next_multiple
from meshjoin.node.columns import columns_read
from meshjoin.node.partners import HeldPairs, Pairs, pairs_of
from meshjoin.node.plan_check import check_plan
from meshjoin.query.code import Predicate, Program, Row, row_lengths
from meshjoin.query.digest_join import DigestJoin, Function
from meshjoin.wire import plan as records
from meshjoin.wire.batch import Output, Readings
from meshjoin.wire.bits import Malformed
from meshjoin.wire.digest_code import Due
from meshjoin.wire.messages import FragmentName
from meshjoin.wire.model import Shape
from meshjoin.wire.plan import BOTH_SIDES, NO_LEAD, Fragment, Mode, Peak
from meshjoin.wire.sections import HOLES, MATCHED, OF_HOLES, OF_PAIRS, PAIRS, RESULTS, SLICES, Section
from meshjoin.wire.sets import members

REMEMBERED, REMEMBERED_ALONE = 20_000, 256
SELDOM_ROUNDS = 4  # between the ends of windows, from which on a link forgets one before the next

_remembered, _kept_editions = REMEMBERED, 8


def serve_one_node() -> None:
    """From now on, remember only as much as pays in a process that has no other node to share it with."""
    global _remembered, _kept_editions
    _remembered, _kept_editions = REMEMBERED_ALONE, 1


class Role(NamedTuple):
    """One side of one fragment."""

    number: int
    side: int
    fragment: Fragment


class Operand(NamedTuple):
    """One source's tuple, as the joins that are due see it."""

    awaits: int  # the sources that it could match in the mesh
    passing: dict[tuple[int, int], dict[int, list[Values]]]  # by fragment and side, then by window


def _thinned_shape(shape: Shape, peak: Peak | None) -> Shape:
    if peak is None:
        return shape
    return Shape(peak.pane_ms if peak.sign else shape.period_ms, shape.columns, peak.pane_ms)


def _statics(plan: records.QueryPlan, sources: int, columns: tuple[int, ...]) -> list[Row]:
    return list(zip([0] * sources, *(plan.columns[column].values for column in columns), strict=True))


def _joins_in_mesh(fragment: Fragment) -> bool:
    """By tuples."""
    return fragment.mode >= Mode.MATCHES and len(fragment.tables) == 2 and not fragment.advance_ms


def _forms(fragment: Fragment) -> dict[int, Form]:
    """By part, in the order in which they are coded, for a fragment whose batches have sections."""
    is_counted = fragment.mode == Mode.TOTALS
    forms = {HOLES: OF_HOLES} if fragment.advance_ms else {}
    forms |= {side: Form(uses, is_counted) for side, uses in enumerate(fragment.uses)}
    folds = tuple((SUM, LEAST, GREATEST)[fold] for fold, _ in fragment.terms if is_counted)
    forms |= {PAIRS: OF_PAIRS} if fragment.side == BOTH_SIDES else {RESULTS: Form(folds, is_counted)}
    if fragment.slice_ms:
        forms |= {MATCHED: Form((), False), SLICES: forms[0], SLICES + 1: forms[1]}
    return forms


def rolling_period_ms(window_ms: int, advance_ms: int, round_ms: int) -> int:
    """Such windows are due only in rounds that end at a multiple of this."""
    return round_ms if (pane_ms := gcd(window_ms, advance_ms)) % round_ms else pane_ms


class Fragments:
    def __init__(self, log: bytes, shapes: tuple[Shape, ...], model_bytes: int) -> None:
        """Raises Malformed."""
        self.model_bytes = model_bytes
        self.made_of = log, shapes, model_bytes
        try:
            nodes, more_tables, _, _ = (plan := records.decode(log)).directory
            shapes = (*shapes[: len(nodes)], *(Shape(ms, columns) for ms, columns in more_tables))
            check_plan(plan, shapes)
            self._load(plan, shapes)
        except (ValueError, IndexError, ZeroDivisionError) as error:
            raise Malformed("the plan does not hold together") from error
        self._periods: dict[int, set[int]] = {}
        self._own_passed = lru_cache(maxsize=_remembered)(self._try_own)
        self._taking_part = lru_cache(maxsize=_remembered)(self._take_part)
        self.outputs = lru_cache(maxsize=2)(self._outputs)
        self.long_windows = lru_cache(maxsize=2)(self._long_windows)
        self.rolling_windows = lru_cache(maxsize=16)(self._rolling_windows)
        self.sections = lru_cache(maxsize=16)(self._sections)
        self.candidates = lru_cache(maxsize=_remembered)(self._candidates)
        self._tuple_starts_ms = lru_cache(maxsize=8)(self._find_tuple_starts_ms)
        self._log_starts_ms = lru_cache(maxsize=4)(self._find_log_starts_ms)
        self._operands: dict[int, tuple[int, Readings, Operand]] = {}  # by source: the latest

    def _load(self, plan: records.QueryPlan, shapes: tuple[Shape, ...]) -> None:
        self.checksum, self.round_ms = plan.checksum, plan.selection.round_ms
        self.nodes = [node for node, _ in records.sources_of(plan.directory)]
        self.size, self.zone = len(self.nodes), plan.directory.zone
        self.number_of = {node: number for number, node in enumerate(self.nodes)}
        self.table_of = [table for _, table in records.sources_of(plan.directory)]
        self.peaks = {peak.table: peak for peak in plan.selection.peaks if not peak.is_optional}
        self.panes_ms = {peak.table: peak.pane_ms for peak in plan.selection.peaks if peak.is_optional}
        self.timed = plan.selection.timed
        self.running = {number: plan.fragments[number] for number in plan.selection.fragments}
        self.rolling = {number: fragment for number, fragment in self.running.items() if fragment.advance_ms}
        held = sum(1 << range(self.size)[source] for source in plan.selection.held)
        self.held = {number: held for number in plan.selection.holding if number in self.rolling}
        """By fragment, the sources whose digests go all the way, on each side that reads their table."""
        self.forms = {
            number: _forms(fragment)
            for number, fragment in self.running.items()
            if fragment.advance_ms
            or (
                len(fragment.tables) == 1
                and fragment.mode >= Mode.FLAGS
                and fragment.window_ms >= SELDOM_ROUNDS * self.round_ms
            )
        }
        self._summing = [fragment for fragment in self.running.values() if fragment.mode == Mode.TOTALS]
        leaderless = (fragment for fragment in self.rolling.values() if fragment.lead == NO_LEAD)
        periods_ms = (
            rolling_period_ms(each.window_ms, each.advance_ms, self.round_ms) for each in leaderless
        )
        self._seldom_ms = min((ms for ms in periods_ms if ms > self.round_ms), default=0)
        self.digest_joins: dict[int, DigestJoin] = {}
        self.lazy: dict[int, int] = {}
        """By rolling fragment, the sources that send slices only if they match: all their readings pass."""
        self._shapes = [_thinned_shape(shape, self.peaks.get(table)) for table, shape in enumerate(shapes)]
        first = (1 << sum(map(len, plan.directory.nodes))) - 1
        self._sources_of = [records.sources_in(plan.directory, (t,)) for t in range(len(shapes))]  # by table
        statics = lru_cache(partial(_statics, plan, self.size))

        def function(number: int, is_predicate: bool = True) -> Function:
            columns, program = plan.codes[number]
            return Function(
                Predicate(program).holds if is_predicate else Program(program).run, statics(columns)
            )

        self._leading_tables = {
            table for f in self.running.values() for side, table in enumerate(f.tables) if f.lead == side
        }
        self._roles: list[list[Role]] = [[] for _ in shapes]
        self._joins = [  # by table: the fragments that join it with another in the mesh
            [f for f in self.running.values() if table in f.tables and _joins_in_mesh(f)]
            for table in range(len(shapes))
        ]
        self._pairs: dict[int, Pairs | HeldPairs] = {}
        self._own, self.joint, self.terms, self.groups, self._among = {}, {}, {}, {}, {}
        for number, fragment in self.running.items():
            static, present = plan.codes[fragment.static], first ^ fragment.toggled
            sides = tuple(self._sources_of[table] & present for table in fragment.tables)
            abroad = 1 << self.size + fragment.static if len(sides) == 2 else 0
            values = tuple(plan.columns[column].values for column in static.columns)
            if any(len(column) != self.size for column in values):
                raise ValueError("a column does not fit the directory")
            self._pairs[number] = pairs = pairs_of(static.program, values, sides, abroad if self.zone else 0)
            if number in self.held:
                self._pairs[number] = HeldPairs(pairs, tuple(held & each for each in sides), abroad)
                self.held[number] &= sides[0] | sides[-1]
            for side, table in enumerate(fragment.tables):
                self._roles[table].append(Role(number, side, fragment))
                self._own[number, side] = function(fragment.own[side])
            if fragment.mode >= Mode.MATCHES:
                self.joint[number] = function(fragment.joint)
                self.terms[number] = [(fold, function(code, False)) for fold, code in fragment.terms]
            if fragment.advance_ms:
                forms = [self.forms[number][side] for side in (0, 1)]
                self.digest_joins[number] = DigestJoin(forms, self.joint[number], self.terms[number])
                owns = zip(fragment.tables, fragment.own, strict=True)
                unfiltered = {table for table, own in owns if not any(row_lengths(plan.codes[own].program))}
                self.lazy[number] = sum(self._sources_of[table] for table in unfiltered)
            if fragment.mode >= Mode.FLAGS and fragment.side != BOTH_SIDES:
                keys, firsts = statics(fragment.keys), {}  # type: ignore[var-annotated]
                is_grouped = fragment.mode == Mode.TOTALS
                sources = members(sides[fragment.side])
                groups = {s: firsts.setdefault(keys[s], s) if is_grouped else s for s in sources}
                self.groups[number], self._among[number] = groups, sum(1 << g for g in set(groups.values()))
        self.read, self.summed = columns_read(plan, [shape.columns for shape in shapes])
        alike: dict[tuple, int] = {}
        self._alike = [  # for each source, the first that has the same static values in its own predicates
            alike.setdefault((table, *(self._own[r[:2]].statics[s] for r in self._roles[table])), s)
            for s, table in enumerate(self.table_of)
        ]

    def shape_of(self, source: int) -> Shape:
        return self._shapes[self.table_of[source]]

    def may_go_untimed(self, source: int) -> bool:
        """Whether its joins in the mesh only look for matches, in windows of whole rounds."""
        table = self.table_of[source]
        return table not in self.peaks and all(
            each.mode == Mode.MATCHES and each.window_ms % self.round_ms == 0 for each in self._joins[table]
        )

    def roles(self, source: int) -> list[Role]:
        """Of its table. It takes part only in those in which it has partners."""
        return self._roles[self.table_of[source]]

    def partners(self, role: Role, source: int) -> int:
        return self._pairs[role.number].partners(role.side, source)

    def windows(self, fragment: Fragment, end_ms: int) -> range:
        """The starts of the fragment's windows that end in this round."""
        return records.due_windows(fragment.window_ms, self.round_ms, end_ms, fragment.advance_ms)

    def sides(self, number: int, source: int) -> list[int]:
        """Of that fragment, on which the source has partners."""
        tables, table = self.running[number].tables, self.table_of[source]
        return [side for side in (0, 1) if tables[side] == table and self.partners_in(number, side, source)]

    def passing(self, number: int, side: int, source: int, readings: list[Values]) -> list[Values]:
        holds, statics = self._own[number, side]
        return [values for values in readings if holds(row := statics[source] + values, row)]

    def overlaps(self, number: int) -> bool:
        return self.running[number].window_ms > self.running[number].advance_ms

    def slice_ms(self, number: int, start_ms: int) -> int:
        """The length of the slice that ends that window, or 0."""
        slice_ms = self.running[number].slice_ms
        return slice_ms if slice_ms and start_ms % slice_ms == 0 else 0

    def sliced(self, number: int, covered: int, matched: Iterable[int]) -> set[int]:
        """The sources whose slices a batch has, unless they are empty."""
        awaiting = (source for side in (0, 1) for source in self.candidates(number, side, covered))
        return {*members(covered & ~self.lazy[number]), *awaiting, *matched}

    def long_holed(self, number: int, holes: Mapping[int, Digest]) -> int:
        """The sources that may have lost a whole slice from their logs. The base may still have it."""
        slice_ms = self.running[number].slice_ms or NEVER
        return sum(
            {
                1 << s
                for s, rows in holes.items()
                for start, end, lost in rows
                if lost and end - start >= slice_ms
            }
        )

    def digest_of(self, section: Section, source: int, readings: Readings) -> Digest:
        number, start_ms, side = section
        inside = [values for ts, values in readings if 0 <= ts - start_ms < self.running[number].window_ms]
        return self.forms[number][side].of(self.passing(number, side, source, inside))

    def changes_speakers(self, end_ms: int) -> bool:
        return bool(self._seldom_ms) and end_ms % self._seldom_ms <= self.round_ms

    def _rolling_windows(self, end_ms: int) -> list[Output]:
        return [(number, ms) for number, each in self.rolling.items() for ms in self.windows(each, end_ms)]

    def _sections(self, end_ms: int) -> list[Due]:
        return [
            Due((number, start_ms, part), form, advance_ms)
            for number, fragment in self.running.items()
            if number in self.forms
            for start_ms in self.windows(fragment, end_ms)
            for part, form in self.forms[number].items()
            if (advance_ms := self._advance_ms(number, start_ms, part))
        ]

    def _advance_ms(self, number: int, start_ms: int, part: int) -> int:
        """From one window that has such a part to the next, or 0 if this one has none."""
        fragment = self.running[number]
        return (
            self.slice_ms(number, start_ms) if part >= MATCHED else fragment.advance_ms or fragment.window_ms
        )

    def _candidates(self, number: int, part: int, covered: int, long_holed: int = 0) -> list[int]:
        fragment, partners = self.running[number], self._pairs[number].partners
        if part == HOLES:
            return members(covered & sum({self._sources_of[table] for table in fragment.tables}))
        if part == MATCHED:
            return [source for source in members(covered & self.lazy[number]) if self.sides(number, source)]
        side = part - SLICES if part >= SLICES else fragment.side % BOTH_SIDES if part > HOLES else part
        among = -1 if part > HOLES else ~covered | long_holed
        sources = [
            s for s in members(covered & self._sources_of[fragment.tables[side]]) if partners(side, s) & among
        ]
        return sorted({self.groups[number][source] for source in sources}) if part == RESULTS else sources

    def next_lingering_ms(self, source: int, after_ms: int, needed_ms: int) -> int:
        """The end of the next round in which a follower has a window due that began before it was last
        needed."""
        next_ms = NEVER
        for number, fragment in self.rolling.items():
            if 1 - fragment.lead in self.sides(number, source):
                from_ms = after_ms - after_ms % self.round_ms - fragment.window_ms
                if max(start_ms := next_multiple(from_ms, fragment.advance_ms), 0) < needed_ms:
                    next_ms = min(next_ms, next_multiple(start_ms + fragment.window_ms - 1, self.round_ms))
        return next_ms

    def log_start_ms(self, source: int, end_ms: int) -> int:
        """From when the source's batch of that round vouches for anything."""
        return self._log_starts_ms(end_ms)[self.table_of[source]]

    def tuple_start_ms(self, source: int, end_ms: int) -> int:
        """The start of that round, or of the earliest window in which the source's table is then joined."""
        return self._tuple_starts_ms(end_ms)[self.table_of[source]]

    def last_due_ms(self, source: int, ts: int) -> int:
        """The end of the last round in which the mesh joins a reading of this table and time."""
        ends_ms = (next_multiple(ts, fragment.window_ms) for fragment in self._joins[self.table_of[source]])
        return next_multiple(max(ends_ms, default=ts + 1) - 1, self.round_ms)

    def _find_log_starts_ms(self, end_ms: int) -> list[int]:
        windowed = ([f for _, _, f in roles if f.window_ms and not f.advance_ms] for roles in self._roles)
        return [self._earliest_ms(fragments, end_ms) for fragments in windowed]

    def _find_tuple_starts_ms(self, end_ms: int) -> list[int]:
        return [self._earliest_ms(joins, end_ms) for joins in self._joins]

    def _earliest_ms(self, fragments: Iterable[Fragment], end_ms: int) -> int:
        return min([end_ms - self.round_ms, *(ms for f in fragments for ms in self.windows(f, end_ms)[:1])])

    def _long_windows(self, end_ms: int) -> dict[int, int]:
        sources: dict[int, int] = {}
        for fragment in (each for each in self.running.values() if each.window_ms > self.round_ms):
            for start_ms, table in product(self.windows(fragment, end_ms), fragment.tables):
                sources[start_ms] = sources.get(start_ms, 0) | self._sources_of[table]
        return sources

    def _outputs(self, end_ms: int, with_sections: bool = False) -> list[tuple[Output, int, int]]:
        return [
            (
                (number, start_ms),
                self._among[number],
                (1 + len(fragment.terms)) * (fragment.mode == Mode.TOTALS),
            )
            for number, fragment in self.running.items()
            if fragment.mode >= Mode.FLAGS and (with_sections or number not in self.forms)
            for start_ms in self.windows(fragment, end_ms)
        ]

    def has_sums(self, end_ms: int) -> bool:
        """Whether the batches of that round hold anything that must not be counted twice."""
        return any(self.windows(fragment, end_ms) for fragment in self._summing)

    def periods_ms(self, source: int) -> set[int]:
        """At multiples of which the source speaks without being woken.

        A lead speaks in every round, so that its followers are awake by the time that the join is due."""
        if source not in self._periods:
            periods = set[int]()
            for role in self.roles(source):
                pane_ms = 0 if _joins_in_mesh(role.fragment) else role.fragment.window_ms
                if pane_ms:
                    pane_ms = rolling_period_ms(pane_ms, role.fragment.advance_ms, self.round_ms)
                period_ms = max(self.round_ms, pane_ms)
                if (
                    period_ms not in periods
                    and role.fragment.lead in (NO_LEAD, role.side)
                    and self.partners(role, source)
                ):
                    periods.add(period_ms)
            self._periods[source] = periods
        return self._periods[source]

    def passes(self, source: int, values: Values) -> tuple[Role, ...]:
        """The roles in which the source has partners, and this reading passes its own predicate."""
        passed = self._own_passed(self._alike[source], values)
        return self._taking_part(source, passed)[0] if passed else ()

    def travels(self, source: int, values: Values) -> bool:
        """Whether such a reading goes into a tuple, however many others there are."""
        peak, roles = self.peaks.get(self.table_of[source]), self.passes(source, values)
        return not (peak and peak.sign) and any(
            role.fragment.mode == Mode.FILTER or _joins_in_mesh(role.fragment) for role in roles
        )

    def followers(self, source: int, values: Values) -> int:
        """The partners that must be awake while the source measures this."""
        if self.table_of[source] not in self._leading_tables:
            return 0
        passed = self._own_passed(self._alike[source], values)
        return self._taking_part(source, passed)[1] if passed else 0

    def _try_own(self, source: int, values: Values) -> int:
        """A bit for each of its roles in which this reading passes its own predicate."""
        return sum(
            1 << at
            for at, role in enumerate(self.roles(source))
            if (own := self._own[role[:2]]).run(row := own.statics[source] + values, row)
        )

    def _take_part(self, source: int, passed: int) -> tuple[tuple[Role, ...], int]:
        """Those of these roles in which it has partners, and the partners of the ones that it leads."""
        roles, followers = [], 0
        for role in map(self.roles(source).__getitem__, members(passed)):
            if partners := self.partners(role, source):
                roles.append(role)
                followers |= partners if role.fragment.lead == role.side else 0
        return tuple(roles), followers

    def thinned(self, source: int, readings: Readings) -> Readings:
        """All that the plan needs of them. One whose time is not needed stands at the start of its pane."""
        peak, best = self.peaks.get(self.table_of[source]), {}  # type: ignore[var-annotated]
        if not peak:
            return readings
        if not peak.sign:
            return tuple((ts - ts % peak.pane_ms, values) for ts, values in readings)
        for ts, values in readings:
            start_ms = ts - ts % peak.pane_ms
            best[start_ms] = (max if peak.sign > 0 else min)(values, best.get(start_ms, values))
        return tuple(best.items())

    def operand(self, source: int, readings: Readings, end_ms: int) -> Operand:
        latest = self._operands.get(source)
        if latest is None or latest[0] != end_ms or latest[1] is not readings:
            is_same = latest is not None and latest[:2] == (end_ms, readings)
            operand = latest[2] if latest and is_same else self._operand(source, readings, end_ms)
            self._operands[source] = latest = end_ms, readings, operand
        return latest[2]

    def _operand(self, source: int, readings: Readings, end_ms: int) -> Operand:
        awaits, passing = 0, {}  # type: ignore[var-annotated]
        for ts, values in readings:
            for role in self.passes(source, values):
                number, side, fragment = role
                if not _joins_in_mesh(fragment):
                    continue
                if (window_ms := ts - ts % fragment.window_ms) in self.windows(fragment, end_ms):
                    if (number, side) not in passing:
                        awaits |= self.partners(role, source)
                        passing[number, side] = {}
                    passing[number, side].setdefault(window_ms, []).append(values)
        return Operand(awaits, passing)

    def partners_in(self, number: int, side: int, source: int) -> int:
        return self._pairs[number].partners(side, source)


@cache
def _loader(zone: int) -> Callable[[bytes, tuple[Shape, ...], int], Fragments]:
    return lru_cache(maxsize=_kept_editions)(Fragments)


def _load(log: bytes, shapes: tuple[Shape, ...], model_bytes: int) -> Fragments:
    return _loader(records.zone_of(log))(log, shapes, model_bytes)


def load_alone(plan: Fragments, name: FragmentName) -> Fragments | None:
    """None if that is no fragment of this plan."""
    log, shapes, model_bytes = plan.made_of
    if records.name_of(name.number, log := records.alone(log, name.number)) == name:
        with suppress(Malformed):
            return _load(log, shapes, model_bytes)
    return None


def load(log: bytes, settings: Settings) -> Fragments:
    """Raises Malformed."""
    shapes = tuple(Shape(table.period_ms, len(table.columns)) for table in settings.tables.values())
    return _load(log, shapes, Budget.of(settings.hardware.ram_bytes).model_bytes)
