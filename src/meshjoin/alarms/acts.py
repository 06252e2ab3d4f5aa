"""What a person's act does to one alarm. It covers only what they saw, so it is safe to repeat."""

from collections.abc import Sequence

from meshjoin.alarms.model import OPEN, RANKS, Alarm, AlarmRefused, Change, Event, Seen, State
from meshjoin.alarms.register import Cause, Register

REPEAT_MS = 600_000  # within which the same shelving is a repeat, and not a wish for more time


def act(
    register: Register, cause: Cause, change: Change, number: int, for_ms: int, seen: Seen | None
) -> Alarm:
    """Raises AlarmRefused. Whoever does not say what they saw has seen the alarm as it is, unless they have
    made the very same act before: this may be that one again."""
    if not (alarm := register.numbered(number)):
        raise AlarmRefused(f"there is no alarm {number}")
    if alarm.state not in OPEN:
        return alarm
    if change == Change.ACKNOWLEDGED and alarm.state == State.ACKNOWLEDGED:
        return alarm
    history = register.history(number)
    same = next((each for each in reversed(history) if _is_same(each, cause, change, for_ms)), None)
    if same and seen and same.event > seen.event:
        return alarm
    if change == Change.UNSHELVED:
        return register.change(cause, alarm, change) if alarm.state == State.SHELVED else alarm
    is_in_force = same and for_ms and same.alarm.shelved_until_ms == alarm.shelved_until_ms
    if same and is_in_force and cause.at_ms - same.at_ms < min(REPEAT_MS, for_ms // 2):
        return alarm
    mildest = alarm.mildest_severity if seen and not seen.last_severity else None  # it may have seen that
    if seen := seen or (Seen(alarm=number, event=same.event) if same else None):
        _require_no_worse(alarm, history, seen)
    answer = {"answered_severity": mildest or alarm.last_severity or alarm.severity}
    if change == Change.ACKNOWLEDGED:
        return register.change(cause, alarm, change, acknowledged_by=cause.user, **answer)
    if change == Change.SHELVED:
        until_ms = cause.at_ms + for_ms
        return register.change(
            cause, alarm, change, shelved_by=cause.user, shelved_until_ms=until_ms, **answer
        )
    if not alarm.unknown_because:
        raise AlarmRefused(f"alarm {number} is not unknown, and will clear by itself: shelve it")
    return register.change(cause, alarm, change)


def _is_same(event: Event, cause: Cause, change: Change, for_ms: int) -> bool:
    shelved_ms = (event.alarm.shelved_until_ms or event.at_ms) - event.at_ms
    return (event.change, event.user, event.note, shelved_ms) == (change, cause.user, cause.note, for_ms)


def _require_no_worse(alarm: Alarm, history: Sequence[Event], seen: Seen) -> None:
    now = alarm.last_severity or alarm.severity
    has_escalated = any(each.change == Change.ESCALATED and each.event > seen.event for each in history)
    if has_escalated or RANKS[now] > RANKS[seen.last_severity or now]:
        raise AlarmRefused(
            f"alarm {alarm.alarm} has got worse since event {seen.event}, and nothing has changed: "
            f"look at it again, and answer its event {history[-1].event} (`seen`, or --event)"
        )
