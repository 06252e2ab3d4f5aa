"""What a person's act does to one alarm. It covers only what they saw, so it is safe to repeat."""

from collections.abc import Sequence

from meshjoin.alarms.model import OPEN, RANKS, Alarm, AlarmRefused, Change, Event, Seen, State
from meshjoin.alarms.register import Cause, Register

REPEAT_MS = 600_000  # within which the same shelving is a repeat, and not a wish for more time


def act(
    register: Register, cause: Cause, change: Change, number: int, for_ms: int, seen: Seen | None
) -> Alarm:
    """Raises AlarmRefused."""
    if not (alarm := register.numbered(number)):
        raise AlarmRefused(f"there is no alarm {number}")
    if alarm.state not in OPEN:
        return alarm
    history = register.history(number)
    same = next((each for each in reversed(history) if _is_same(each, cause, change, for_ms)), None)
    if change == Change.ACKNOWLEDGED and alarm.state == State.ACKNOWLEDGED:
        if cause.note and not same:
            raise AlarmRefused(
                f"alarm {number} is already acknowledged by {alarm.acknowledged_by}, so your note cannot be "
                "kept, and nothing has changed"
            )
        return alarm
    if same and seen and same.event > seen.event:
        return alarm
    if change == Change.UNSHELVED:
        return register.change(cause, alarm, change) if alarm.state == State.SHELVED else alarm
    is_in_force = same and for_ms and same.alarm.shelved_until_ms == alarm.shelved_until_ms
    if same and is_in_force and cause.at_ms - same.at_ms < min(REPEAT_MS, for_ms // 2):
        return alarm
    _require_no_worse(alarm, history, seen or _surely_seen(history, same, cause.user))
    answer = {"answered_severity": alarm.last_severity or alarm.severity}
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


def _surely_seen(history: Sequence[Event], same: Event | None, user: str | None) -> Seen:
    """By one who does not say: what they last answered, or else the raising. If they have made the very same
    act before, this may be that one again."""
    own = (
        e for e in reversed(history) if e.user == user and e.change in (Change.ACKNOWLEDGED, Change.SHELVED)
    )
    event = same or next(own, history[0])
    return Seen(alarm=event.alarm.alarm, event=event.event)


def _require_no_worse(alarm: Alarm, history: Sequence[Event], seen: Seen) -> None:
    """An alarm that nobody has answered eases and returns with no event."""
    now = alarm.last_severity or alarm.severity
    has_risen = alarm.worsened_after is not None and alarm.worsened_after >= seen.event
    is_worse = RANKS[now] > RANKS[seen.last_severity] if seen.last_severity else has_risen
    if is_worse or _has_paged_since(history, max(seen.event, alarm.alarm)):
        raise AlarmRefused(
            f"alarm {alarm.alarm} has got worse since event {seen.event}, and nothing has changed. "
            f"It is {now} now: look at it again, and say what you answer "
            f"(`seen`, or --event {alarm.event} --severity {now})"
        )


def require_all_seen(register: Register, rule: str, event: int) -> None:
    """Raises AlarmRefused if one of its open alarms has been raised or has escalated since that event."""
    later = (each for each in register.of(rule).values() if each.event > event)
    if unseen := [each for each in later if _has_paged_since(register.history(each.alarm), event)]:
        worst = min(unseen, key=lambda each: each.urgency)
        raise AlarmRefused(
            f"{rule} has open alarms that you may not have seen ({len(unseen):,}, of which the worst is "
            f"{worst.severity} at {worst.name!r}), and nothing has changed. To withdraw them too, "
            f"look again, and name event {max(each.event for each in unseen)} (`event`, or --event)"
        )


def _has_paged_since(history: Sequence[Event], event: int) -> bool:
    return any(each.change in (Change.RAISED, Change.ESCALATED) and each.event > event for each in history)
