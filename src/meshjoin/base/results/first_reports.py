"""Opens each window when it ends, and says when its first report is to go out.

That is as soon as it is complete, or as soon as everything that it lacks has been found to be out of reach,
and in any case by its deadline. A query's first reports go in order.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, pairwise

from meshjoin.base.catalog import Catalog, Entry
from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.repair.needs import NOTHING_LACKING, Lacking
from meshjoin.base.results.blanks import Blanks
from meshjoin.base.results.completeness import CompletenessCheck, Standing, Window
from meshjoin.base.results.deadlines import Deadlines
from meshjoin.base.results.incomplete import Incomplete
from meshjoin.base.results.overruns import MOST_BEHIND
from meshjoin.base.results.publisher import Publisher
from meshjoin.base.results.waits import Wait, Waits, lacking_in
from meshjoin.base.turn import Sweep, Turn

OPENED_AT_ONCE = 2_000  # of an outage's windows, since each turn goes through all that are open
ALARM_SHARES = 30  # of those, for each that another query has


class FirstReports:
    def __init__(
        self,
        catalog: Catalog,
        publisher: Publisher,
        deadlines: Deadlines,
        evidence: Evidence,
        completeness: CompletenessCheck,
        incomplete: Incomplete,
        turn: Turn,
        has_read: Callable[[Entry, int, bool], bool],
    ) -> None:
        """`has_read` is given a version, a window's start and whether to hurry."""
        self._catalog, self._publisher, self._deadlines = catalog, publisher, deadlines
        self._completeness, self._incomplete, self._has_read = completeness, incomplete, has_read
        self._evidence, self.blanks = evidence, Blanks(evidence)
        self.put_off_ms = 0  # some windows that had ended by then wait for their evidence to be read
        self.live: dict[Entry, list[Window]] = {}
        self._earlier_versions: dict[Entry, list[Entry]] = {}  # of its query, among those, if it has any
        self._crowded: set[str] = set()  # the queries that have more of an outage's windows to open
        self._ended_ms = 0  # up to this
        self.cut_short: dict[Window, int] = {}  # by the reserve, each with the time that it would have had
        self._lacking: tuple[list[Wait], Lacking] = [], NOTHING_LACKING  # and what it was gathered from
        self._first_reports, self._reserves = Sweep[Window](turn), Sweep[Window](turn)
        self._waits: dict[Window, tuple[int, Wait]] = {}  # each with the version of the news that it knows

    @property
    def unreported(self) -> Iterator[Window]:
        """Those that have been opened, and have no report yet."""
        return chain.from_iterable(self.live.values())

    @property
    def next_deadline_ms(self) -> int | None:
        """Of the windows that have ended and have no report yet."""
        return min(
            (self._deadlines.due_ms(windows[0]) for windows in self.live.values() if windows), default=None
        )

    @property
    def urgent_deadline_ms(self) -> int:
        """The earliest of those at which a report would name a source that it may not."""
        return (self._lacking[1] if any(self.live.values()) else NOTHING_LACKING).deadline_ms

    @property
    def is_behind(self) -> bool:
        """With an outage's first reports. One query that overruns must not hold up the others' revisions."""
        first = (each[0] for entry, each in self.live.items() if each and not self._publisher.overruns(entry))
        return any(window.end_ms < self._deadlines.hurried_before_ms for window in first)

    def open_ended(self, end_ms: int) -> None:
        self.live = {entry: self.live.get(entry, []) for entry in self._catalog.owing}
        versions = defaultdict[str, list[Entry]](list)
        for entry in self.live:
            versions[entry.query.name.lower()].append(entry)
        self._earlier_versions = {own[at]: own[:at] for own in versions.values() for at in range(1, len(own))}
        self._deadlines.note_outage()
        self._ended_ms = max(self._ended_ms, end_ms)
        self.put_off_ms = end_ms if self._open_windows(self.live, end_ms) else 0

    def _open_windows(self, versions: Iterable[Entry], end_ms: int) -> bool:
        """Returns whether any waits for its evidence to be read."""
        put_off, self._crowded = set[str](), set()  # by name, since a query's versions report in turn
        behind: set[bool] = set()  # by `is_long`: each kind of evidence is hurried once in a step
        shares = {entry: ALARM_SHARES if self._goes_ahead(entry) else 1 for entry in self.live}
        all_shares = sum(shares.values())
        for entry in versions:
            end_of, name, windows = entry.query.windows.end_of, entry.query.name.lower(), self.live[entry]
            start_ms = entry.start_after(windows[-1].start_ms) if windows else entry.next_start_ms
            most = 1 + OPENED_AT_ONCE * shares[entry] // all_shares
            most += 2 * MOST_BEHIND * self._publisher.overruns(entry)
            while end_of(start_ms) <= end_ms and self._catalog.owes(entry, start_ms):
                if len(windows) >= most and end_of(start_ms) < self._deadlines.hurried_before_ms:
                    self._crowded.add(name)
                elif not self._has_read(entry, start_ms, entry.is_long not in behind):
                    put_off.add(name)
                    behind.add(entry.is_long)
                if name in put_off or name in self._crowded:
                    break
                windows.append(Window(entry, start_ms, end_of(start_ms)))
                start_ms = entry.start_after(start_ms)
        return bool(put_off)

    def _goes_ahead(self, entry: Entry) -> bool:
        """An alarm that is behind, while its windows are blank. Slower ones would leave the loop idle."""
        is_behind = entry.query.windows.end_of(entry.next_start_ms) < self._deadlines.hurried_before_ms
        return is_behind and self._publisher.is_alarm(entry) and self.blanks.serves_next(entry)

    def open_more(self) -> None:
        versions = (entry for entry in self.live if entry.query.name.lower() in self._crowded)
        if self._crowded and self._open_windows(list(versions), self._ended_ms):
            self.put_off_ms = self._ended_ms

    def settle(self, now_ms: int, standing: Standing, publish: Callable[[Iterable[Window]], None]) -> Lacking:
        """Publishes the first reports that are ready or due. Returns what the others lack."""
        for entry, windows in self.live.items():
            while windows and not self._catalog.owes(entry, windows[-1].start_ms):
                windows.pop()
        publish(self._ready(now_ms, standing))
        self._deadlines.pace.note_turn(now_ms, self._first_reports.is_under_way)
        self._waits = {w: self._waits[w] for w in self.unreported if w in self._waits}
        if not any(self.live.values()):
            self.blanks.forget()
        if not self._deadlines.pace.has_the_loop:
            news = self._evidence.news
            waits = [
                wait if version == news.version else wait.without(news.changed_at > version)
                for version, wait in self._waits.values()
            ]
            if waits != self._lacking[0]:
                self._lacking = waits, lacking_in(waits)
        return self._lacking[1]

    def _ready(self, now_ms: int, standing: Standing) -> Iterator[Window]:
        """Judges this turn's part of the unreported windows, oldest first, and notes what they wait for."""
        waits = Waits(self._completeness, standing, self.unreported, self._deadlines.watching_ms)
        ahead = [window for window in self.unreported if not window.is_answering]
        following = {one: other for one, other in pairwise(ahead) if one.entry is other.entry}
        firsts: dict[Entry, Window | None] = {window.entry: window for window in reversed(ahead)}
        ahead.sort(key=lambda window: window.end_ms)
        for window in self._first_reports.go_on(ahead, lambda w: now_ms >= self._deadlines.due_ms(w)):
            is_in_turn = firsts[window.entry] is window and not any(
                (first := firsts.get(version)) and first.end_ms <= window.end_ms
                for version in self._earlier_versions.get(window.entry, ())
            )
            self._waits.pop(window, None)
            deadline_ms = self._deadlines.due_ms(window)
            is_due = is_in_turn and now_ms >= deadline_ms
            is_hurried = is_due and window.end_ms < self._deadlines.hurried_before_ms
            if window.is_judged or not (is_hurried and self.blanks.has_model(window, standing)):
                self._incomplete.judge(window, standing)
            is_settled = waits.is_settled(window)
            if is_due or (is_in_turn and is_settled):
                if self._deadlines.reserve_ms and not (is_settled or is_hurried):
                    self.cut_short[window] = deadline_ms + self._deadlines.reserve_ms
                firsts[window.entry] = following.get(window)
                yield window
            else:
                self._waits[window] = self._evidence.news.version, waits.of(window, now_ms, deadline_ms)

    def out_of_reserve(self, now_ms: int, standing: Standing) -> Iterator[Window]:
        """Those that were reported early, and have news, and are complete or have had their full time."""

        def is_ready(window: Window) -> bool:
            if window in self._incomplete.open and self._incomplete.has_news(window):
                self._incomplete.wake([window])
            if is_due := now_ms >= self.cut_short[window]:
                del self.cut_short[window]
            if window in self._incomplete.unrevised:
                self._incomplete.judge(window, standing)
            return window in self._incomplete.unrevised and (is_due or not window.needs)

        return filter(is_ready, self._reserves.go_on(self.cut_short))
