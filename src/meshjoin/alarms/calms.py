"""Which of a place's windows must be examined, and when they clear its alarm.

Readings are fetched only where they can decide something: for the last windows of a run with no row, once
that is long enough to clear the alarm or to part two floods.
"""

from itertools import takewhile

from meshjoin.alarms.findings import Place
from meshjoin.alarms.timeline import Timeline
from meshjoin.alarms.verdicts import Verdict

SLACK = 8  # windows that may have ended while the readings of earlier ones were fetched


def needed(timeline: Timeline, at: int = 0) -> int:
    """The quiet windows that make a calm."""
    return timeline.rule.clear_after * timeline[at].stride


def to_examine(timeline: Timeline, place: Place, at: int, is_unknown: bool) -> tuple[list[int], list[int]]:
    """In the run of that window: those that are wanted, and those that are wanted no longer. An alarm that
    `is_unknown` does not wait for a whole calm, or it would go on giving an old reason."""
    count = needed(timeline, at)
    later = _run(timeline, place, at, 1, count + 1)
    if not later or len(later) > count:
        return [], []
    run = _run(timeline, place, later[-1], -1, count + SLACK + 1)
    is_due = len(run) >= count or (is_unknown and not timeline.get(later[-1] + 1))
    wanted = [each for each in run[:count] if is_due and timeline[each].verdict(place) is Verdict.UNEXAMINED]
    return wanted, run[count + SLACK :]


def calm_end(newest: Timeline, place: Place) -> int | None:
    """The last window of a calm after which there is no row and no doubt."""
    run = _run(newest, place, 0, -1, needed(newest) + SLACK)
    quiet = [newest[at].verdict(place) is Verdict.QUIET for at in run]
    ends = (
        at for n, at in enumerate(run) if quiet[n : n + needed(newest, at)].count(True) == needed(newest, at)
    )
    return next(ends, None)


def last_word(newest: Timeline, place: Place) -> int:
    """The newest window that has a verdict on it, or the first of several that have none."""
    unexamined = takewhile(lambda at: newest[at].verdict(place) is Verdict.UNEXAMINED, newest.walk(0, -1))
    count = sum(1 for _ in zip(unexamined, range(needed(newest) + SLACK), strict=False))
    return -count if newest.get(-count) else 1 - count


def _run(timeline: Timeline, place: Place, start: int, step: int, most: int) -> list[int]:
    """With no row, no doubt and no unwatched time between."""
    run = list[int]()
    for at in timeline.walk(start, step):
        is_joined = not run or timeline[max(at, run[-1])].follows_ms <= timeline[min(at, run[-1])].end_ms
        if (
            len(run) == most
            or not is_joined
            or timeline[at].verdict(place) not in (Verdict.QUIET, Verdict.UNEXAMINED)
        ):
            break
        run.append(at)
    return run
