"""When one rule's alarms are raised and cleared: a function of the windows that it is shown.

In each window, as of its latest report, a place is one of three things:

    matching   it has a row that no missing node could remove
    unknown    it has none, but a source that could matter is missing or took no reading
    clear      it has none, and every source that could matter is accounted for

An alarm is raised when `raise_after` windows in a row are matching, however old they are. It is cleared only
when the newest `clear_after` are all clear. So doubt can delay both, and can cause neither.

An alarm owns the windows from its first match until it ends, and a place has only one open alarm, which takes
in any earlier run that comes to light. So the dozens of revisions that follow an outage raise one late alarm
between them, and no run of matches goes without an alarm.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple, Protocol

from meshjoin.alarms.model import Alarm, EventType, Key, Kind, Place, Rule

MOST_WINDOWS = 10_000  # kept for revisions. Only a suspended query leaves a window open for longer


@dataclass(frozen=True)
class Window:
    """What the latest report on a window says, as far as one rule is concerned."""

    start_ms: int
    end_ms: int
    next_ms: int  # a window that starts later than this does not follow on from it
    matches: Mapping[Key, float | None] = field(default_factory=dict)  # each with its worst value
    silent: frozenset[int] = frozenset()  # the sources that are missing, or took no reading
    is_final: bool = True
    query_id: int = 0
    is_blank: bool = False  # it stands for a time in which the rule could see nothing at all


class Geography(Protocol):
    def place(self, window: Window, key: Key) -> Place: ...

    def sources(self, window: Window, key: Key) -> frozenset[int]:
        """Every node whose readings could give the place a row, or take one away."""


class Change(NamedTuple):
    """An event that has no number yet."""

    type: EventType
    alarm: Alarm
    at_ms: int
    by: str | None = None
    note: str = ""


@dataclass
class Unsaved:
    """What the store has yet to be told."""

    changes: list[Change] = field(default_factory=list)
    alarms: dict[int, Alarm] = field(default_factory=dict)
    windows: dict[int, Window] = field(default_factory=dict)

    def __bool__(self) -> bool:
        return bool(self.alarms or self.windows)


class Tracker:
    def __init__(
        self,
        name: str,
        kind: Kind,
        rule: Rule,
        geography: Geography,
        new_id: Callable[[], int],
        windows: Iterable[Window] = (),
        alarms: Iterable[Alarm] = (),
    ) -> None:
        """To carry on after a restart, it needs the `windows` that it had, and the `alarms` that are open or
        reach into them."""
        self.name, self.kind, self.rule = name, kind, rule
        self._geography, self._new_id = geography, new_id
        self.windows = sorted(windows, key=_start_ms)
        self.open: dict[Key, Alarm] = {}
        self._ended: dict[Key, dict[int, Alarm]] = defaultdict(dict)
        self.unsaved = Unsaved()
        for alarm in sorted(alarms, key=lambda alarm: alarm.id):
            self._file(alarm)

    def observe(self, now_ms: int, window: Window, report: int | None = None, is_late: bool = False) -> None:
        """Takes in a new window, or a revision of one."""
        at = bisect_left(self.windows, window.start_ms, key=_start_ms)
        is_known = at < len(self.windows) and self.windows[at].start_ms == window.start_ms
        before = self.windows[at].matches if is_known else {}
        self.windows[at : at + is_known] = [window]
        self.unsaved.windows[window.start_ms] = window
        for key in window.matches:
            if key not in before:
                self._note_new_match(now_ms, key, at, report, is_late)
            if alarm := self._owner(key, window):
                self._put(self._with_value(alarm, window))
        for alarm in list(self.open.values()):
            self._review(now_ms, alarm)
        self._forget()

    def lose_sight(self, now_ms: int) -> None:
        """No more windows are coming, so every open alarm is unknown."""
        if self.windows and not (newest := self.windows[-1]).is_blank:
            self.observe(now_ms, Window(newest.next_ms, newest.next_ms, newest.next_ms, is_blank=True))

    def acknowledge(self, now_ms: int, alarm: Alarm, by: str, note: str) -> None:
        if alarm.acknowledged_by is None:
            self._tell(
                "acknowledged", alarm.but(acknowledged_ms=now_ms, acknowledged_by=by), now_ms, by, note
            )

    def withdraw(self, now_ms: int, alarm: Alarm, by: str, note: str) -> None:
        """Ends it without saying that the place is clear. If it goes on matching, it is raised afresh."""
        if alarm.is_open:
            self._tell("withdrawn", self._over(now_ms, alarm).but(state="withdrawn"), now_ms, by, note)

    def amend(self, rule: Rule) -> None:
        """For a rule that watches the same places and values as the old one."""
        self.rule = rule
        for alarm in list(self.open.values()):
            self._put(alarm.but(**self._wording()))

    def _note_new_match(self, now_ms: int, key: Key, at: int, report: int | None, is_late: bool) -> None:
        run = self._run_through(key, at)
        if len(run) < self.rule.raise_after:
            return
        if alarm := self.open.get(key):
            self._put(alarm.but(since_ms=min(alarm.since_ms, run[0].start_ms)))
            return
        alarm = Alarm(
            id=self._new_id(),
            rule=self.name,
            kind=self.kind,
            query=self.rule.query if self.kind == "query" else None,
            place=self._geography.place(self.windows[at], key),
            value_name="rows" if self.rule.value is None else self.rule.value,
            worst=self.rule.worst,
            since_ms=run[0].start_ms,
            last_match_ms=run[0].end_ms,
            raised_ms=now_ms,
            late=is_late,
            report=report,
            **self._wording(),
        )
        for window in self.windows[bisect_left(self.windows, alarm.since_ms, key=_start_ms) :]:
            if key in window.matches and not self._ended_owner(key, window):
                alarm = self._with_value(alarm, window)
        self._tell("raised", alarm, now_ms)

    def _run_through(self, key: Key, at: int) -> list[Window]:
        """The matching windows in a row round this one, as far as they could help it to raise an alarm."""
        windows, reach = self.windows, self.rule.raise_after - 1

        def counts(index: int) -> bool:
            return key in windows[index].matches and not self._ended_owner(key, windows[index])

        if not counts(at):
            return []
        first = last = at
        while first > max(at - reach, 0) and counts(first - 1) and _in_a_row(windows[first - 1 : first + 1]):
            first -= 1
        while (
            last < min(at + reach, len(windows) - 1)
            and counts(last + 1)
            and _in_a_row(windows[last : last + 2])
        ):
            last += 1
        return windows[first : last + 1]

    def _review(self, now_ms: int, alarm: Alarm) -> None:
        key, newest = alarm.key, self.windows[-self.rule.clear_after :]
        is_long_enough = len(newest) == self.rule.clear_after and _in_a_row(newest)
        known: dict[str, object] = {"unknown_since_ms": None, "waiting_for": []}
        if is_long_enough and all(self._is_clear(key, window) for window in reversed(newest)):
            self._tell("cleared", self._over(now_ms, alarm).but(state="cleared", **known), now_ms)
        elif not self._is_unknown(key, newest[-1]):
            if alarm.state == "unknown":
                self._tell("known", alarm.but(state="active", **known), now_ms)
        elif alarm.state == "unknown":
            self._put(alarm.but(waiting_for=self._awaited(key, newest[-1])))
        else:
            doubt = {
                "unknown_since_ms": self._unknown_since_ms(key),
                "waiting_for": self._awaited(key, newest[-1]),
            }
            self._tell("unknown", alarm.but(state="unknown", **doubt), now_ms)

    def _awaited(self, key: Key, window: Window) -> list[int]:
        return sorted(window.silent & self._geography.sources(window, key)) if window.silent else []

    def _is_unknown(self, key: Key, window: Window) -> bool:
        return key not in window.matches and (window.is_blank or bool(self._awaited(key, window)))

    def _is_clear(self, key: Key, window: Window) -> bool:
        return key not in window.matches and not self._is_unknown(key, window)

    def _unknown_since_ms(self, key: Key) -> int:
        first = len(self.windows) - 1
        while first and self._is_unknown(key, self.windows[first - 1]):
            first -= 1
        return self.windows[first].start_ms

    def _owner(self, key: Key, window: Window) -> Alarm | None:
        alarm = self.open.get(key)
        return self._ended_owner(key, window) or (
            alarm if alarm and alarm.since_ms <= window.start_ms else None
        )

    def _ended_owner(self, key: Key, window: Window) -> Alarm | None:
        ended = self._ended.get(key, {}).values()
        return next((a for a in ended if a.since_ms <= window.start_ms <= (a.last_window_ms or 0)), None)

    def _with_value(self, alarm: Alarm, window: Window) -> Alarm:
        value, worse = window.matches[alarm.key], max if alarm.worst == "highest" else min
        peak = worse((each for each in (value, alarm.peak) if each is not None), default=None)
        if window.end_ms < alarm.last_match_ms:
            return alarm.but(peak=peak)
        return alarm.but(peak=peak, value=value, last_match_ms=window.end_ms)

    def _over(self, now_ms: int, alarm: Alarm) -> Alarm:
        return alarm.but(ended_ms=now_ms, last_window_ms=self.windows[-1].start_ms)

    def _wording(self) -> dict:
        rule = self.rule
        return {
            "title": rule.title_as(self.name),
            **rule.model_dump(include={"severity", "unit", "instruction"}),
        }

    def _tell(
        self, type_: EventType, alarm: Alarm, now_ms: int, by: str | None = None, note: str = ""
    ) -> None:
        self._put(alarm)
        self.unsaved.changes.append(Change(type_, alarm, now_ms, by, note))

    def _put(self, alarm: Alarm) -> None:
        if alarm != self.open.get(alarm.key):
            self._file(alarm)
            self.unsaved.alarms[alarm.id] = alarm

    def _file(self, alarm: Alarm) -> None:
        if alarm.is_open:
            self.open[alarm.key] = alarm
            return
        self._ended[alarm.key][alarm.id] = alarm
        if (current := self.open.get(alarm.key)) and current.id == alarm.id:
            del self.open[alarm.key]

    def _forget(self) -> None:
        """Lets go of the windows that are too far before the oldest that can still change to matter to it."""
        changing = next((at for at, w in enumerate(self.windows) if not w.is_final), len(self.windows))
        kept_from = changing - max(self.rule.raise_after, self.rule.clear_after) - 1
        del self.windows[: max(kept_from, len(self.windows) - MOST_WINDOWS, 0)]
        oldest_ms = self.windows[0].start_ms
        for key, ended in list(self._ended.items()):
            self._ended[key] = {id_: a for id_, a in ended.items() if (a.last_window_ms or 0) >= oldest_ms}
            if not self._ended[key]:
                del self._ended[key]


def _start_ms(window: Window) -> int:
    return window.start_ms


def _in_a_row(windows: Sequence[Window]) -> bool:
    return all(later.start_ms <= earlier.next_ms for earlier, later in pairwise(windows))
