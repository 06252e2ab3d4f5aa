"""The query plan, made ready to run: who each source's partners are, and which predicates a reading passes.

All of it is a pure function of the plan's bytes, which lie in the node's flash. What is remembered here only
spares the time of working it out again, as an index on flash would.
"""

from collections.abc import Callable, Iterator
from functools import lru_cache, reduce
from itertools import zip_longest
from operator import or_
from typing import Any, NamedTuple

from meshjoin.deployment import Settings, Values
from meshjoin.query.code import Predicate, Program, Row, row_lengths
from meshjoin.wire import plan as records
from meshjoin.wire.batch import DigestKind, Output, Readings, Slot
from meshjoin.wire.bits import Malformed
from meshjoin.wire.digest import ENDS, Bag, Keep
from meshjoin.wire.plan import NO_LEAD, Fragment, Mode, Window
from meshjoin.wire.series import Shape
from meshjoin.wire.sets import members

REMEMBERED = 20_000
LONGEST_ROUND_MS = 86_400_000
FOLDS = 3


class Function(NamedTuple):
    """Code, and for each source the start of its rows: a time of zero, and the static values it uses."""

    run: Callable[[Row, Row], Any]
    statics: list[Row]


class Role(NamedTuple):
    """One side of one fragment."""

    number: int
    side: int
    fragment: Fragment


class Operand(NamedTuple):
    """One source's tuple, as the joins that are due see it."""

    awaits: int  # the sources that it could match in the mesh
    passing: dict[
        tuple[int, int], dict[int, list[tuple[Values, int]]]
    ]  # by fragment and side, then by window


class Digests(NamedTuple):
    """One kind of digest. The fragments that have the same table and window share it, if they can."""

    window: Window
    kind: DigestKind
    roles: tuple[Role, ...]


class _Pairs:
    """The pairs of sources that pass one static predicate."""

    def __init__(self, program: bytes, statics: tuple[Row, ...], sides: tuple[range, ...]) -> None:
        self._holds, self._statics, self._sides = Predicate(program).holds, statics, sides
        self._partners: dict[tuple[int, int], int] = {}

    def partners(self, side: int, source: int) -> int:
        """With one table, a source that passes is its own partner."""
        if (side, source) not in self._partners:
            holds, rows, own = self._holds, self._statics, self._statics[source]
            others = self._sides[1 - side] if len(self._sides) == 2 else (source,)
            found = (
                (o for o in others if holds(rows[o], own))
                if side
                else (o for o in others if holds(own, rows[o]))
            )
            self._partners[side, source] = sum(1 << other for other in found)
        return self._partners[side, source]


_pairs = lru_cache(maxsize=256)(_Pairs)


def _check(plan: records.QueryPlan, shapes: tuple[Shape, ...]) -> None:
    """A plan stays in the flash, so one that could crash a node would do so again at every boot."""
    round_ms, numbers, codes = plan.selection
    sound = [0 < round_ms <= LONGEST_ROUND_MS, len(plan.directory.nodes) == len(shapes)]
    sound += [len(code.columns) == shape.columns for code, shape in zip(codes, shapes, strict=False) if code]
    for fragment in (plan.fragments[number] for number in numbers):
        columns, (window_ms, advance_ms) = (
            [shapes[table].columns for table in fragment.tables],
            fragment.window,
        )
        sound.append(len(columns) in (1, 2) and all(fold < FOLDS for fold, _ in fragment.terms))
        uses = [(fragment.static, 0, 0), *((own, n, n) for own, n in zip(fragment.own, columns, strict=True))]
        if fragment.mode >= Mode.MATCHES:
            fits_round = window_ms == advance_ms and not (round_ms % window_ms and window_ms % round_ms)
            sound.append(advance_ms > 0 and window_ms > 0 and (len(columns) == 2 or fits_round))
            uses += [(code, columns[0], columns[-1]) for _, code in ((0, fragment.joint), *fragment.terms)]
        if fragment.keeps:
            sound.append(len(columns) == 2 and fragment.mode >= Mode.MATCHES)
            for keep, count in zip(fragment.keeps, columns, strict=True):
                sound.append(Keep.VALUES in keep or (count == 1 and bool(keep & (ENDS | Keep.SUM))))
        for number, left, right in uses:
            (statics, program) = plan.codes[number]
            needs = row_lengths(program)
            sound.append(max(needs[0] - left, needs[1] - right) <= 1 + len(statics))
    if not all(sound):
        raise ValueError("the plan could not run")


def _joins_in_mesh(fragment: Fragment) -> bool:
    return fragment.mode >= Mode.MATCHES and len(fragment.tables) == 2


def _joins_readings(fragment: Fragment) -> bool:
    return _joins_in_mesh(fragment) and not fragment.keeps


def _has_output(fragment: Fragment) -> bool:
    """A listing that is joined by digests flags the sources that match, and the base then asks for them."""
    return (fragment.mode >= Mode.FLAGS or bool(fragment.keeps)) and not fragment.is_at_base


class Fragments:
    def __init__(self, log: bytes, shapes: tuple[Shape, ...]) -> None:
        """Raises Malformed."""
        try:
            _check(plan := records.decode(log), shapes)
            self._load(plan, shapes)
        except (ValueError, IndexError, ZeroDivisionError) as error:
            raise Malformed("the plan does not hold together") from error
        self._periods: dict[int, set[int]] = {}
        self._own_passed = lru_cache(maxsize=REMEMBERED)(self._try_own)
        self._taking_part = lru_cache(maxsize=REMEMBERED)(self._take_part)
        self.outputs = lru_cache(maxsize=4)(self._outputs)
        self.slots = lru_cache(maxsize=4)(self._slots)
        self.digest_operand = lru_cache(maxsize=REMEMBERED)(self._digest_operand)
        self._log_starts_ms = lru_cache(maxsize=4)(self._find_log_starts_ms)
        self._tuple_starts_ms = lru_cache(maxsize=4)(self._find_tuple_starts_ms)
        self._operands: dict[int, tuple[int, Readings, Operand]] = {}  # by source: the latest

    def _load(self, plan: records.QueryPlan, shapes: tuple[Shape, ...]) -> None:
        self.checksum, self.round_ms = plan.checksum, plan.selection.round_ms
        self.nodes = [node for nodes in plan.directory.nodes for node in nodes]
        self.size = len(self.nodes)
        self.number_of = {node: number for number, node in enumerate(self.nodes)}
        self.table_of = [table for table, nodes in enumerate(plan.directory.nodes) for _ in nodes]
        self.running = {number: plan.fragments[number] for number in plan.selection.fragments}
        self._shapes = [
            shape._replace(code=code)
            for shape, code in zip_longest(shapes, plan.selection.codes[: len(shapes)])
        ]
        ends = [sum(map(len, plan.directory.nodes[:table])) for table in range(len(shapes) + 1)]
        spans = [range(ends[table], ends[table + 1]) for table in range(len(shapes))]

        @lru_cache
        def statics(columns: tuple[int, ...]) -> list[Row]:
            return list(
                zip([0] * self.size, *(plan.columns[column].values for column in columns), strict=True)
            )

        def function(number: int, is_predicate: bool = True) -> Function:
            columns, program = plan.codes[number]
            return Function(
                Predicate(program).holds if is_predicate else Program(program).run, statics(columns)
            )

        self._leading_tables = {
            table for f in self.running.values() for side, table in enumerate(f.tables) if f.lead == side
        }
        self._roles: list[list[Role]] = [[] for _ in shapes]
        self._joins = [  # by table: the fragments that join its readings with others' in the mesh
            [f for f in self.running.values() if table in f.tables and _joins_readings(f)]
            for table in range(len(shapes))
        ]
        self._pairs, self._own, self.joint, self.terms, self.groups, self._among = {}, {}, {}, {}, {}, {}
        for number, fragment in self.running.items():
            static, sides = plan.codes[fragment.static], tuple(spans[table] for table in fragment.tables)
            self._pairs[number] = _pairs(static.program, tuple(statics(static.columns)), sides)
            for side, table in enumerate(fragment.tables):
                self._roles[table].append(Role(number, side, fragment))
                self._own[number, side] = function(fragment.own[side])
            if fragment.mode >= Mode.MATCHES:
                self.joint[number] = function(fragment.joint)
                self.terms[number] = [(fold, function(code, False)) for fold, code in fragment.terms]
            if fragment.mode >= Mode.FLAGS:
                keys, firsts = statics(fragment.keys), {}  # type: ignore[var-annotated]
                is_grouped = fragment.mode == Mode.TOTALS
                groups = {s: firsts.setdefault(keys[s], s) if is_grouped else s for s in sides[fragment.side]}
                self.groups[number], self._among[number] = groups, sum(1 << g for g in set(groups.values()))
            elif fragment.keeps:
                self._among[number] = _set_of(sides[0]) | _set_of(sides[1])
        self._share_digests(spans)
        alike: dict[tuple, int] = {}
        self._alike = [  # for each source, the first that has the same static values in its own predicates
            alike.setdefault((table, *(self._own[r[:2]].statics[s] for r in self._roles[table])), s)
            for s, table in enumerate(self.table_of)
        ]

    def _share_digests(self, spans: list[range]) -> None:
        sharing: dict[tuple, list[Role]] = {}
        for role in (role for roles in self._roles for role in roles if role.fragment.keeps):
            _, side, fragment = role
            own = fragment.own[side] if Keep.FILTERED in fragment.keeps[side] else None
            sharing.setdefault((fragment.tables[side], fragment.window, own), []).append(role)
        self.digests, self.digest_number = list[Digests](), dict[tuple[int, int], int]()
        """Each kind, and the number of the one that each side of a fragment uses."""
        for number, ((table, window, _), roles) in enumerate(sharing.items()):
            keep = reduce(or_, (role.fragment.keeps[role.side] for role in roles))
            kind = DigestKind(table, _set_of(spans[table]), self._shapes[table].columns, keep)
            self.digests.append(Digests(window, kind, tuple(roles)))
            self.digest_number |= {role[:2]: number for role in roles}

    def shape_of(self, source: int) -> Shape:
        return self._shapes[self.table_of[source]]

    def roles(self, source: int) -> list[Role]:
        """Of its table. It takes part only in those in which it has partners."""
        return self._roles[self.table_of[source]]

    def partners(self, role: Role, source: int) -> int:
        return self._pairs[role.number].partners(role.side, source)

    def windows(self, fragment: Fragment, end_ms: int) -> range:
        """The starts of the fragment's windows that end in this round."""
        return fragment.window.due(self.round_ms, end_ms)

    def log_start_ms(self, source: int, end_ms: int) -> int:
        """From when the source's batch of that round vouches for anything."""
        return self._log_starts_ms(end_ms)[self.table_of[source]]

    def tuple_start_ms(self, source: int, end_ms: int) -> int:
        """The start of that round, or of the earliest window that is still open for its table's readings.

        So each tuple continues the one before, and only its new readings need cross a link."""
        return self._tuple_starts_ms(end_ms)[self.table_of[source]]

    def _find_log_starts_ms(self, end_ms: int) -> list[int]:
        windowed = ([r.fragment for r in roles if r.fragment.mode >= Mode.MATCHES] for roles in self._roles)
        return [
            min([tuple_ms, *(ms for f in fragments for ms in self.windows(f, end_ms)[:1])])
            for fragments, tuple_ms in zip(windowed, self._tuple_starts_ms(end_ms), strict=True)
        ]

    def _find_tuple_starts_ms(self, end_ms: int) -> list[int]:
        return [
            min([end_ms - self.round_ms, *(self.windows(f, end_ms).start for f in joins)])
            for joins in self._joins
        ]

    def _outputs(self, end_ms: int) -> list[tuple[Output, int, int]]:
        return [
            (
                (number, start_ms),
                self._among[number],
                (1 + len(fragment.terms)) * (fragment.mode == Mode.TOTALS),
            )
            for number, fragment in self.running.items()
            if _has_output(fragment)
            for start_ms in self.windows(fragment, end_ms)
        ]

    def _slots(self, end_ms: int) -> list[tuple[Slot, DigestKind]]:
        return [
            ((number, start_ms), digests.kind)
            for number, digests in enumerate(self.digests)
            for start_ms in digests.window.due(self.round_ms, end_ms)
        ]

    def periods_ms(self, source: int) -> set[int]:
        """At multiples of which the source speaks without being woken.

        A lead speaks in every round, so that its followers are awake by the time that the join is due."""
        if source not in self._periods:
            self._periods[source] = periods = set()
            for role in self.roles(source):
                pane_ms = 0 if _joins_in_mesh(role.fragment) else role.fragment.window.size_ms
                period_ms = max(self.round_ms, pane_ms)
                if (
                    period_ms not in periods
                    and role.fragment.lead in (NO_LEAD, role.side)
                    and self.partners(role, source)
                ):
                    periods.add(period_ms)
        return self._periods[source]

    def passes(self, source: int, values: Values) -> tuple[Role, ...]:
        """The roles in which the source has partners, and this reading passes its own predicate."""
        passed = self._own_passed(self._alike[source], values)
        return self._taking_part(source, passed)[0] if passed else ()

    def followers(self, source: int, values: Values) -> int:
        """The partners that must be awake while the source measures this."""
        if self.table_of[source] not in self._leading_tables:
            return 0
        passed = self._own_passed(self._alike[source], values)
        return self._taking_part(source, passed)[1] if passed else 0

    def followers_by_window(self, source: int, values: Values) -> Iterator[tuple[Window, int]]:
        """The same for each join in the mesh: they are needed until its last window with this reading
        ends."""
        for role in self.passes(source, values):
            if role.fragment.lead == role.side and role.fragment.window.size_ms > 2 * self.round_ms:
                yield role.fragment.window, self.partners(role, source)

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
                if not _joins_readings(fragment):
                    continue
                for start_ms in self.windows(fragment, end_ms):
                    if start_ms <= ts < start_ms + fragment.window.size_ms:
                        if (number, side) not in passing:
                            awaits |= self.partners(role, source)
                            passing[number, side] = {}
                        passing[number, side].setdefault(start_ms, []).append((values, 1))
        return Operand(awaits, passing)

    def _digest_operand(self, number: int, source: int, bag: Bag) -> tuple[int, dict[tuple[int, int], Bag]]:
        """The sources that it could match, and by fragment and side, the part of it that passes."""
        awaits, passing = 0, {}
        for role in self.digests[number].roles:
            if part := tuple(each for each in bag if role in self.passes(source, each[0])):
                awaits |= -1 if role.fragment.is_at_base else self.partners(role, source)
                passing[role[:2]] = part
        return awaits, passing

    def partners_in(self, number: int, side: int, source: int) -> int:
        return self._pairs[number].partners(side, source)


def _set_of(sources: range) -> int:
    return (1 << sources.stop) - (1 << sources.start)


_load = lru_cache(maxsize=8)(Fragments)


def load(log: bytes, settings: Settings) -> Fragments:
    """Raises Malformed."""
    return _load(log, tuple(Shape(table.period_ms, len(table.columns)) for table in settings.tables.values()))
