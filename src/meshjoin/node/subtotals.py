"""What a source says of a long window of flags or totals, when a hole in its log keeps it out of the batch.

A batch vouches for a whole window or for none of it. Without one, the base would have to fetch hours of
readings by the deadline, and after a stop of the whole mesh those of every source. So the source works out
its results for each stretch that its log does cover, and names the holes between them. It does the same when
the base asks, because a batch was lost or never made.

A week's total lacks hundreds of such windows, its panes, when it begins or when a source has been away. Those
that the log covers whole are sent in runs. See journal/decisions/week-totals.md.
"""

from bisect import bisect_left
from collections.abc import Iterator

from meshjoin.net.timing import next_multiple
from meshjoin.node.fragments import Fragments
from meshjoin.node.join import start_batch
from meshjoin.node.lapses import last_skip, nulls_read
from meshjoin.node.log import Log, Stretch
from meshjoin.wire.band import NOTHING, around
from meshjoin.wire.batch import Batch, Output
from meshjoin.wire.facts import held_bytes
from meshjoin.wire.lapses import SKIP, Lapses, lapses_between, longest, united
from meshjoin.wire.messages import Bounded, Fact, Hole, Subtotal, Subtotals
from meshjoin.wire.model import Reading
from meshjoin.wire.panes import RowWriter
from meshjoin.wire.plan import Fragment, Mode

SHORT_WINDOW_MS = 300_000  # up to which a source's readings take hardly more bytes than these facts
LAST_MOMENT_MS = 1_000  # of a window. Spans of whole seconds are the shortest to say
MOST_STRETCHES = 8  # so that a node which keeps rebooting cannot fill its queue
MOST_PANES = 7 * 24 * 4  # that one request can have a node work out: the most that a week has


def subtotals_asked_for(
    plan: Fragments, source: int, log: Log, span: tuple[int, int], now_ms: int
) -> list[Fact]:
    """Of the latest long window of each length that ends in that span."""
    until_ms = min(span[1], now_ms - now_ms % plan.round_ms)
    ends_ms = {
        next_multiple(end_ms - 1, plan.round_ms)
        for ms in _sizes_ms(plan, source)
        if (end_ms := until_ms - until_ms % ms) > span[0]
    }
    if ends_ms:
        log.vouch(max(ends_ms) - 1, max(ends_ms), now_ms)
    return [fact for end_ms in sorted(ends_ms) for fact in subtotals(plan, source, log, end_ms, now_ms)]


def earlier_ends_ms(plan: Fragments, source: int, span: tuple[int, int], now_ms: int) -> list[int]:
    """Of the rounds in which the span's other long windows end, newest first."""
    until_ms = min(span[1], now_ms - now_ms % plan.round_ms)
    ends_ms = {
        next_multiple(end_ms - 1, plan.round_ms)
        for ms in _sizes_ms(plan, source)
        for end_ms in range(until_ms - until_ms % ms - ms, max(span[0], 0), -ms)[:MOST_PANES]
    }
    return sorted(ends_ms, reverse=True)


def runs_of_subtotals(
    plan: Fragments, source: int, log: Log, ends_ms: list[int], now_ms: int, room_bytes: int
) -> list[Fact]:
    """Until there is no room, or the log has a hole. The base asks again for the rest."""
    runs = _Runs()
    for end_ms in ends_ms:
        facts = list(subtotals(plan, source, log, end_ms, now_ms))
        if not (facts and all(runs.extend(fact, plan) for fact in facts)):
            break
        if runs.size_bytes >= room_bytes:
            break
    return runs.facts


def subtotals_of_span(
    plan: Fragments, source: int, log: Log, span: tuple[int, int], now_ms: int, room_bytes: int
) -> list[Fact]:
    """For a plan of one fragment, however short its windows: of each stretch that touches the span, and the
    holes between them. Newest first, until there is no room. Word of its last moment ends the answer."""
    runs = _Runs()
    for fact in _facts_of_span(plan, source, log, span, now_ms):
        runs.add(fact, plan)
        if runs.size_bytes >= room_bytes and fact.end_ms < span[1]:  # the first alone may settle nothing
            break
    last = log.read(span[1] - 1, span[1], now_ms) if runs.facts else []
    return [
        *runs.facts,
        *(Bounded(plan.nodes[source], *s[:2], around(v for _, v in s.readings)) for s in last),
    ]


def _facts_of_span(
    plan: Fragments, source: int, log: Log, span: tuple[int, int], now_ms: int
) -> Iterator[Subtotal | Bounded | Hole]:
    """A stretch is cut only where a window is, so that no two subtotals overlap."""
    [(number, fragment)], node, until_ms = plan.running.items(), plan.nodes[source], span[1]
    size_ms = fragment.window_ms
    last_ms = next_multiple(until_ms - 1, size_ms)
    first_ms = max(span[0] - span[0] % size_ms, last_ms - MOST_PANES * size_ms)
    stretches = log.vouch(first_ms, last_ms, now_ms) if last_ms <= now_ms else []
    for start_ms, end_ms, readings in (s for s in reversed(stretches) if s.start_ms < span[1]):
        if end_ms < until_ms:
            yield Hole(node, *log.hole_at(end_ms, now_ms))
        until_ms = end_ms
        while until_ms > max(start_ms, span[0]):
            window_ms = next_multiple(until_ms - 1, size_ms) - size_ms
            at, from_ms = bisect_left(readings, (window_ms,)), max(window_ms, start_ms)
            stretch = Stretch(from_ms, until_ms, readings[at:])
            lapses = _lapses(plan, source, number, log, stretch, now_ms)
            if _is_idle(stretch, lapses):
                yield Bounded(node, from_ms, until_ms, NOTHING)
            else:
                row = _row(plan, source, (number, window_ms), stretch.readings)
                yield Subtotal(node, from_ms, until_ms, plan.checksum, number, row, lapses)
            readings, until_ms = readings[:at], from_ms
        if until_ms <= span[0]:
            return


def _lapses(plan: Fragments, source: int, number: int, log: Log, stretch: Stretch, now_ms: int) -> Lapses:
    """Of a stretch of one window. They go inside its subtotal, so the base cannot have that without them."""
    start_ms, end_ms, readings = stretch
    lapses = longest(log.lapses(stretch, nulls_read(plan, source, log)))
    skip = last_skip(plan, source, number, log, stretch, now_ms)
    idle = lapses_between((), start_ms, end_ms, 2_000) if skip and not readings else ()
    return united([*lapses, *skip, *idle])


def _is_idle(stretch: Stretch, lapses: Lapses) -> bool:
    """So that there is no more to say than that it has no reading."""
    return not stretch.readings and all(each[2] != SKIP for each in lapses)


def _row(plan: Fragments, source: int, output: Output, readings: list[Reading]) -> tuple[int, ...]:
    end_ms = next_multiple(output[1] + plan.running[output[0]].window_ms - 1, plan.round_ms)
    return _row_in(start_batch(plan, source, end_ms, tuple(readings), None), output)


def _row_in(batch: Batch, output: Output) -> tuple[int, ...]:
    return next(iter(batch.totals.get(output, {}).values()), (1,) * (output in batch.flags))


class _Runs:
    """Joins the facts about whole windows, which come newest first."""

    def __init__(self) -> None:
        self.facts: list[Fact] = []
        self._open: dict[tuple[int | None, int], tuple[int, int, RowWriter]] = {}
        """By fragment, if any, and start: a run's place among the facts, its end, and its rows."""

    @property
    def size_bytes(self) -> int:
        return sum(map(held_bytes, self.facts))

    def add(self, fact: Fact, plan: Fragments) -> None:
        if not self.extend(fact, plan):
            self.facts.append(fact)

    def extend(self, fact: Fact, plan: Fragments) -> bool:
        """Unless it is not about a whole window."""
        match fact:
            case Bounded() if not fact.band:
                number = None
            case Subtotal() if fact.end_ms - fact.start_ms == plan.running[fact.fragment].window_ms:
                number = fact.fragment
            case _:
                return False
        run = self._open.pop((number, fact.end_ms), (len(self.facts), fact.end_ms, RowWriter()))
        at, end_ms, rows = self._open[number, fact.start_ms] = run
        joined: Fact = fact._replace(end_ms=end_ms)
        if isinstance(fact, Subtotal):
            rows.add(fact.row)
            later = (each for run in self.facts[at : at + 1] for each in getattr(run, "lapses", ()))
            data, lapses = rows.out.to_bytes(), united([*fact.lapses, *later])
            joined = Subtotals(fact.node, fact.start_ms, end_ms, fact.checksum, fact.fragment, data, lapses)
        self.facts[at : at + 1] = [joined]
        return True


def _sizes_ms(plan: Fragments, source: int) -> set[int]:
    return {fragment.window_ms for _, _, fragment in plan.roles(source) if has_subtotals(fragment)}


def has_subtotals(fragment: Fragment) -> bool:
    return len(fragment.tables) == 1 and fragment.mode >= Mode.FLAGS and fragment.window_ms > SHORT_WINDOW_MS


def subtotals(plan: Fragments, source: int, log: Log, end_ms: int, now_ms: int) -> Iterator[Fact]:
    """Of the windows that end in that round, for which the log must have vouched.

    Each is read by itself: it may end before the round does, and a longer one's holes are not its own.
    A hole that reaches into the round is left to the round's answer."""
    numbers_of: dict[tuple[int, int], list[int]] = {}
    for role in plan.roles(source):
        if has_subtotals(role.fragment) and plan.partners(role, source):
            for start_ms in plan.windows(role.fragment, end_ms):
                numbers_of.setdefault((start_ms, start_ms + role.fragment.window_ms), []).append(role.number)
    node, holes_until_ms, idle_until_ms = plan.nodes[source], set[int](), 0
    for window, numbers in sorted(numbers_of.items()):
        if window[1] <= idle_until_ms:
            continue
        stretches = log.read(*window, now_ms)
        if stretches == [(*window, [])] and not any(
            last_skip(plan, source, number, log, stretches[0], now_ms) for number in numbers
        ):
            yield Bounded(node, *window, NOTHING)
            idle_until_ms = window[1]
            continue
        afters_ms = window[0], *(each.end_ms for each in stretches)
        newest = list(zip(afters_ms, stretches, strict=False))[-MOST_STRETCHES:]
        for after_ms, stretch in newest:
            start_ms, until_ms, readings = stretch
            if after_ms < start_ms <= end_ms - plan.round_ms and start_ms not in holes_until_ms:
                holes_until_ms.add(start_ms)
                yield Hole(node, *log.hole_at(after_ms, now_ms))
            batch = start_batch(plan, source, end_ms, tuple(readings), None)
            for number in numbers:
                row = _row_in(batch, (number, window[0]))
                lapses = _lapses(plan, source, number, log, stretch, now_ms)
                yield Subtotal(node, start_ms, until_ms, plan.checksum, number, row, lapses)
