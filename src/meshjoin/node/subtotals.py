"""What a source says of a long window of flags or totals, when a hole in its log keeps it out of the batch.

A batch vouches for a whole window or for none of it. Without one, the base would have to fetch hours of
readings by the deadline, and after a stop of the whole mesh those of every source. So the source works out
its results for each stretch that its log does cover, and names the holes between them. It does the same when
the base asks, because a batch was lost or never made.

A week's total lacks hundreds of such windows, its panes, when it begins or when a source has been away. Those
that the log covers whole are sent in runs. See journal/decisions/week-totals.md.
"""

from collections.abc import Iterator

from meshjoin.net.timing import next_multiple
from meshjoin.node.fragments import Fragments
from meshjoin.node.join import start_batch
from meshjoin.node.log import Log
from meshjoin.wire.band import NOTHING
from meshjoin.wire.facts import held_bytes
from meshjoin.wire.messages import Bounded, Fact, Hole, Subtotal, Subtotals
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


def subtotals_before_holes(plan: Fragments, source: int, log: Log, until_ms: int, now_ms: int) -> list[Fact]:
    """Of the last stretches that began before that moment, in the long windows that it lies within, and that
    have a later one. So the base can ask for those that an answer had no room for."""
    ends_ms = {next_multiple(next_multiple(until_ms, ms) - 1, plan.round_ms) for ms in _sizes_ms(plan, source)}
    ended_ms = (end_ms for end_ms in sorted(ends_ms) if end_ms <= now_ms)
    return [fact for end_ms in ended_ms for fact in subtotals(plan, source, log, end_ms, now_ms, until_ms)]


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
        if not (facts and all(runs.extend(fact, plan) for fact in facts)) or runs.size_bytes >= room_bytes:
            break
    return runs.facts


class _Runs:
    """Joins the facts about whole windows, which come newest first."""

    def __init__(self) -> None:
        self.facts: list[Fact] = []
        self._open: dict[tuple[int | None, int], tuple[int, int, RowWriter]] = {}
        """By fragment, if any, and start: a run's place among the facts, its end, and its rows."""

    @property
    def size_bytes(self) -> int:
        return sum(map(held_bytes, self.facts))

    def extend(self, fact: Fact, plan: Fragments) -> bool:
        """Unless it is not about a whole window."""
        match fact:
            case Bounded():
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
            joined = Subtotals(
                fact.node, fact.start_ms, end_ms, fact.checksum, fact.fragment, rows.out.to_bytes()
            )
        self.facts[at : at + 1] = [joined]
        return True


def _sizes_ms(plan: Fragments, source: int) -> set[int]:
    return {fragment.window_ms for _, _, fragment in plan.roles(source) if has_subtotals(fragment)}


def has_subtotals(fragment: Fragment) -> bool:
    return len(fragment.tables) == 1 and fragment.mode >= Mode.FLAGS and fragment.window_ms > SHORT_WINDOW_MS


def subtotals(plan: Fragments, source: int, log: Log, end_ms: int, now_ms: int, before_ms: int | None = None) -> Iterator[Fact]:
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
        if before_ms is not None:
            earlier = [each for each in stretches if each.start_ms < before_ms]
            stretches = earlier if len(earlier) < len(stretches) else []
        if stretches == [(*window, [])]:  # no subtotal shows a dead sensor
            yield Bounded(node, *window, NOTHING)
            idle_until_ms = window[1]
            continue
        afters_ms = window[0], *(each.end_ms for each in stretches)
        newest = list(zip(afters_ms, stretches, strict=False))[-MOST_STRETCHES:]
        for after_ms, (start_ms, until_ms, readings) in newest:
            if after_ms < start_ms <= end_ms - plan.round_ms and start_ms not in holes_until_ms:
                holes_until_ms.add(start_ms)
                yield Hole(node, *log.hole_at(after_ms, now_ms))
            batch = start_batch(plan, source, end_ms, tuple(readings), None)
            for output in ((number, window[0]) for number in numbers):
                row = next(iter(batch.totals.get(output, {}).values()), (1,) * (output in batch.flags))
                yield Subtotal(node, start_ms, until_ms, plan.checksum, output[0], row)
