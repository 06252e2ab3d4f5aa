"""Alarms in words, for people who are not at the console."""

from collections import Counter
from collections.abc import Sequence
from itertools import groupby

from meshjoin.alarms.model import Alarm, Item, Message, urgency, worst_first
from meshjoin.scenario.model import Origin

LISTED_PLACES = 20  # under each heading. The rest are counted
NAMED_IN_SUBJECT = 3
LISTED_NODES = 8
HEADINGS = {
    "raised": "raised",
    "reminder": "not yet acknowledged",
    "unknown": "unknown, as sources are missing",
    "known": "still in alarm, and no longer unknown",
    "acknowledged": "acknowledged",
    "passed": "raised, and already over",
    "cleared": "cleared",
    "withdrawn": "withdrawn",
}
"""In the order in which a message has them, within each severity."""


def message(message_id: str, now_ms: int, items: Sequence[Item], origin: Origin | None) -> Message:
    ordered = sorted(items, key=_order)
    groups = [list(group) for _, group in groupby(ordered, lambda item: (_gist(item), item.rule))]
    sections = [_section(group, origin) for group in groups]
    text = "\n\n".join([*sections, f"Written at {time_text(now_ms, origin)}. Message {message_id}."])
    return Message(id=message_id, subject=_subject(groups), text=text, created_ms=now_ms, alarms=ordered)


def trial_message(message_id: str, now_ms: int, by: str) -> Message:
    text = f"{by} is testing this channel. There is nothing to do. Message {message_id}."
    return Message(
        id=message_id, subject="A test of meshjoin's alarms", text=text, created_ms=now_ms, alarms=[]
    )


def time_text(time_ms: int, origin: Origin | None) -> str:
    if origin:
        return f"{origin.time_of(time_ms):%H:%M:%S %Z on %d %b}"
    minutes, seconds = divmod(time_ms // 1000, 60)
    return f"{minutes // 60}:{minutes % 60:02}:{seconds:02}"


def where(alarm: Alarm) -> str:
    place = alarm.place
    return place.name if place.catchment in (None, place.name) else f"{place.name} ({place.catchment})"


def amount(alarm: Alarm, value: float | None) -> str:
    return "" if value is None else f"{value:g} {alarm.unit or alarm.value_name}"


def describe(alarm: Alarm, origin: Origin | None) -> str:
    """All that is known of it but what and where it is, as one sentence without its full stop."""
    parts = [amount(alarm, alarm.value)] if alarm.is_open else []
    if alarm.peak is not None and (alarm.peak != alarm.value or not alarm.is_open):
        parts.append(f"at worst {amount(alarm, alarm.peak)}")
    parts.append(f"{'since' if alarm.is_open else 'from'} {time_text(alarm.since_ms, origin)}")
    if alarm.state == "cleared":
        parts[-1] += f" to {time_text(alarm.last_match_ms, origin)}"
    if alarm.late:
        parts.append("found late, when delayed readings arrived")
    if alarm.unknown_since_ms is not None:
        parts.append(f"unknown since {time_text(alarm.unknown_since_ms, origin)}")
    if nodes := [str(node) for node in alarm.waiting_for]:
        parts.append(f"waiting for node{'s' * (len(nodes) > 1)} {_some(nodes, LISTED_NODES)}")
    if alarm.acknowledged_by:
        parts.append(f"acknowledged by {alarm.acknowledged_by}")
    return "; ".join(filter(None, parts))


def _order(item: Item) -> tuple[object, ...]:
    """Severity comes before the kind of news, so that a flood is never below a list of batteries."""
    return not item.is_open, -urgency(item.severity), list(HEADINGS).index(_gist(item)), worst_first(item)


def _gist(item: Item) -> str:
    """The one heading that it goes under."""
    if not item.is_open:
        return "passed" if "raised" in item.news and item.state == "cleared" else item.state
    if "raised" in item.news or "reminder" in item.news:
        return "raised" if "raised" in item.news else "reminder"
    if item.state == "unknown" and "unknown" in item.news:
        return "unknown"
    return "acknowledged" if "acknowledged" in item.news else "known"


def _section(group: Sequence[Item], origin: Origin | None) -> str:
    first, more = group[0], group[LISTED_PLACES:]
    lines = [f"{first.title} ({first.severity}), {HEADINGS[_gist(first)]}:"]
    lines += [
        f"- {where(item)}: {describe(item, origin)} [alarm {item.id}]" for item in group[:LISTED_PLACES]
    ]
    if more:
        counts = Counter(item.place.catchment or "no one catchment" for item in more).most_common()
        lines.append(
            f"- and {len(more)} more: {_some([f'{n} in {name}' for name, n in counts], LISTED_PLACES)}"
        )
    if first.instruction and first.is_open:
        lines.append(first.instruction)
    return "\n".join(lines)


def _subject(groups: Sequence[Sequence[Item]]) -> str:
    lead = groups[0]
    first, others = lead[0], sum(map(len, groups)) - len(lead)
    places = _some([item.place.name for item in lead], NAMED_IN_SUBJECT)
    subject = f"{first.severity.upper()}: {first.title} at {places}: {HEADINGS[_gist(first)]}"
    return " ".join(subject.split()) + f" (and news of {others} more)" * bool(others)


def _some(names: Sequence[str], most: int) -> str:
    return ", ".join(names[:most]) + f" and {len(names) - most} more" * (len(names) > most)
