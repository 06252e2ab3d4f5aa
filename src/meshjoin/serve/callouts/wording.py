"""Alarms in words. A name from a user is kept to one line of printable text, so it can forge no other."""

from collections import Counter
from collections.abc import Sequence
from datetime import datetime

from meshjoin.alarms.model import OPEN, RANKS, Change
from meshjoin.serve.alarms import Alarm, Event, Message

MOST_LINES = 20
MOST_TIMES = 8  # of one alarm's escalations, in its line
LONGEST_NAME = 120
EXERCISE = " (exercise)"
RAISING = Change.RAISED, Change.ESCALATED, Change.UNSHELVED


def one_line(text: str, longest: int = LONGEST_NAME) -> str:
    text = "".join(each if each.isprintable() else " " for each in text[: longest + 1])
    return text if len(text) <= longest else f"{text[: longest - 1]}…"


def where(alarm: Alarm) -> str:
    name, catchment = one_line(alarm.name), one_line(alarm.catchment or "")
    is_named = not catchment or "catchment" in map(str.lower, alarm.place)
    return name if is_named else f"{name} (catchment {catchment})"


def sentence(alarm: Alarm) -> str:
    parts = [f"{alarm.severity} {alarm.rule} at {where(alarm)} since {_when(alarm.since, alarm.since_ms)}"]
    if alarm.value is not None:
        parts.append(f"{one_line(alarm.measure or '')} {alarm.value:.10g}")
    if alarm.state not in OPEN and alarm.ended_ms is not None:
        parts[-1] += " at its last match" * (alarm.value is not None)
        parts.append(f"ended {_when(alarm.ended, alarm.ended_ms)}")
    said = [None, alarm.value]
    if alarm.last_severity not in (None, alarm.severity):
        parts.append(f"eased to {alarm.last_severity}")
        if alarm.severity_ms is not None and alarm.severity_value is not None:
            parts[-1] += f" from {alarm.severity_value:.10g} at {_when(alarm.severity_at, alarm.severity_ms)}"
            said.append(alarm.severity_value)
    if alarm.peak not in said:
        parts.append(f"peak {alarm.peak:.10g}")
    if alarm.again_ms is not None and alarm.repeated_severities:
        parts.append(f"also {alarm.repeated_severities[-1]} at {_when(alarm.again_at, alarm.again_ms)}")
    if alarm.provisional:
        parts.append("provisional")
    if alarm.late:
        parts.append("learnt of late")
    if alarm.unknown_since_ms is not None:
        why = one_line(alarm.unknown_because or "", 2 * LONGEST_NAME)
        parts.append(f"unknown since {_when(alarm.unknown_since, alarm.unknown_since_ms)}, as {why}")
    return ", ".join(parts) + EXERCISE * bool(alarm.exercise)


def digest(message: Message) -> tuple[str, str]:
    """A title and a body, with a line for each alarm. The worst news comes first, even of a flood that is
    over, since no later message will name that."""
    if not message.events:
        return "A test, not an alarm", f"The alarms of {one_line(message.mesh)} will come this way."
    by_alarm: dict[int, list[Event]] = {}
    for event in message.events:
        by_alarm.setdefault(event.alarm.alarm, []).append(event)
    stories = sorted(by_alarm.values(), key=_importance)
    counts = Counter(change for story in stories for change in {event.change for event in story})
    tally, first = ", ".join(f"{counts[each]:,} {each}" for each in Change if counts[each]), stories[0][-1]
    is_over = first.alarm.state not in OPEN and _rank_raised(stories[0]) >= 0
    what = f"Raised, and now {first.alarm.state}" if is_over else first.change.capitalize()
    place = where(first.alarm)
    if "=?" in place:  # mail programs would decode that, unless the subject is encoded for not being ASCII
        place = f"“{place}”"
    title = f"{what}: {first.alarm.severity} {first.alarm.rule} at {place}"
    title += EXERCISE * bool(first.alarm.exercise)
    lines = [
        f"{_changes(story)}: {sentence(story[-1].alarm)}{_earlier_news(story)}"
        for story in stories[:MOST_LINES]
    ]
    if len(stories) > MOST_LINES:
        lines.append(f"... and {len(stories) - MOST_LINES:,} more.")
    lines += ["", f"From {one_line(message.mesh)}, message {message.id}"]
    return title if len(stories) == 1 else f"{tally}. {title}", "\n".join(lines)


def _earlier_news(story: Sequence[Event]) -> str:
    """What its escalations were about, where the last state no longer says. Each may be another flood."""
    times: dict[tuple[int, int], str] = {}
    for before, event in zip([None, *story], story, strict=False):
        if event.change == Change.ESCALATED:
            known = _escalations(before.alarm) if before else {}
            times |= {key: text for key, text in _escalations(event.alarm).items() if key not in known}
    last = story[-1].alarm
    has_eased = last.last_severity not in (None, last.severity) and last.severity_value is not None
    named_ms = last.since_ms, last.last_match_ms, last.again_ms, last.severity_ms if has_eased else None
    others = [times[key] for key in sorted(times) if key[1] not in named_ms]
    more = f" and {len(others) - MOST_TIMES:,} more" * (len(others) > MOST_TIMES)
    return f"; also {', '.join(others[:MOST_TIMES])}{more}" if others else ""


def _escalations(alarm: Alarm) -> dict[tuple[int, int], str]:
    """The latest of each kind, by keys that sort the worst first, and then by time."""
    worse = [(alarm.severity, alarm.severity_at, alarm.severity_ms)] * bool(alarm.earlier_severities)
    again = [(each, alarm.again_at, alarm.again_ms) for each in alarm.repeated_severities[-1:]]
    return {(-RANKS[word], ms): f"{word} at {_when(at, ms)}" for word, at, ms in (*worse, *again) if ms}


def _rank_raised(story: Sequence[Event]) -> int:
    return max((RANKS[event.alarm.severity] for event in story if event.change in RAISING), default=-1)


def _importance(story: Sequence[Event]) -> tuple[object, ...]:
    alarm = story[-1].alarm
    return -_rank_raised(story), alarm.state not in OPEN, alarm.urgency


def _changes(story: Sequence[Event]) -> str:
    said = (event.change.upper() + (f" by {one_line(event.user)}" if event.user else "") for event in story)
    is_over = story[-1].change == Change.ESCALATED and story[-1].alarm.state not in OPEN
    return ", then ".join(reversed(dict.fromkeys(reversed([*said])))) + " after it had cleared" * is_over


def _when(time: datetime | None, time_ms: int) -> str:
    return f"{time:%Y-%m-%d %H:%M:%S %Z}" if time else f"{time_ms // 1000:,} s"
