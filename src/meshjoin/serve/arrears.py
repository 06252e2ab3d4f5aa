"""What a reader lacks of the reports that a wipe took. Its cursor alone says that: see `store.wiped`."""

import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from meshjoin.base.catalog.queries import first_start_ms
from meshjoin.base.program import Base
from meshjoin.base.results.archive import Archive
from meshjoin.query.sql.statement import read_windows
from meshjoin.store.errors import Removed
from meshjoin.store.store import Store, StoreError
from meshjoin.store.tables import Report, Wipe
from meshjoin.store.wiped import REQUESTS, Key, LostReports, is_reported, keys_of, requests

ASK_EVERY_S = 1.0


@dataclass(frozen=True)
class Lack:
    """What the base is asked to make again. It can be pickled, and is called on the base's loop."""

    query_ids: tuple[int, ...]
    place: int
    until: int | None = None  # the first place that is not lacked

    def __call__(self, base: Base, now_ms: int) -> None:
        if self.until is None:
            self._note(base.store, now_ms)
        base.windows.retelling.ask(self.query_ids, self.place, self.until)

    def _note(self, store: Store, now_ms: int) -> None:
        """For a base that restarts, and for the verifier. A reader that waits asks again."""
        with suppress(StoreError):
            noted = store.read(requests)
            if ids := [each for each in self.query_ids if each not in noted or self.place < noted[each][0]]:
                noted |= dict.fromkeys(ids, (self.place, now_ms))
                store.put_state(REQUESTS, [(query_id, *each) for query_id, each in noted.items()])


class Owed(NamedTuple):
    stand_ins: list[Report]
    is_awaited: bool = False  # the next has yet to be made, and no later report may overtake it


class Lost(Exception):
    """A wipe took that report's rows. The text says where its window is to be had."""

    def __init__(self, number: int, advice: str, may_return: bool = False) -> None:
        super().__init__(f"report {number} was lost with the store: {advice}")
        self.may_return = may_return


class Arrears:
    """For any thread, in one life of a base that has been told of its wipe."""

    def __init__(
        self, archive: Archive, ask: Callable[[Lack], object], has_ended: Callable[[], bool]
    ) -> None:
        self._archive, self._ask, self._has_ended = archive, ask, has_ended
        self._recent, self._recent_until_s = set[Lack](), 0.0

    @cached_property
    def _wipe(self) -> Wipe:
        return self._archive.wipe()

    @cached_property
    def _lost(self) -> LostReports:
        return LostReports(self._wipe)

    @cached_property
    def _texts(self) -> list[tuple[int, str]]:
        """Those from before the wipe."""
        wiped_ms = self._wipe.ended_ms
        records = self._archive.queries() if wiped_ms else ()
        return [(r.id, r.name.lower()) for r in records if r.admitted and r.submitted_ms < wiped_ms]

    def owed(self, after: int, query: str, limit: int) -> Owed:
        """The next, which go before all the store's reports. Raises Removed if it is too late to make one."""
        if not (ids := self._ids_of(query)):
            return Owed([])
        page: list[Report] = []
        for number in self._numbers(after, ids):
            if not (report := self._archive.report(number)):
                if not self._has_ended():
                    self._keep_asking(Lack(ids, self._lost.place_after(after)))
                elif not page:
                    raise self._too_late(after, query)
                return Owed(page, is_awaited=True)
            page.append(report)
            if len(page) == limit:
                return Owed(page)
        if self._has_ended() and self._lacks_afresh(after, ids):
            if not page:
                raise self._too_late(after, query)
            return Owed(page, is_awaited=True)
        return Owed(page)

    def _too_late(self, after: int, query: str) -> Removed:
        return Removed(
            "a wipe took reports that followed, and the run ended before they were asked for: "
            f"go on after {self.last_unmade(after, query)}"
        )

    def _lacks_afresh(self, after: int, ids: tuple[int, ...]) -> bool:
        """Whether a reader that has had nothing since the wipe lacks windows that have no stand-in."""
        if after >= (wipe := self._wipe).next_number:
            return False
        keys, settings = {key for key in keys_of(wipe.unsettled_ms) if key[0] in ids}, self._archive.settings
        for text in (each for each in self._archive.queries() if each.id in ids and each.dropped_ms):
            windows = read_windows(text.sql, settings.start_unix_ms)
            if text.id in wipe.reported_ms:
                next_ms = windows.after(wipe.reported_ms[text.id])
            else:
                next_ms = first_start_ms(settings, windows, text.submitted_ms, text.at_once)
            if windows.end_of(next_ms) <= min(text.dropped_ms or 0, settings.duration_ms, wipe.ended_ms):
                keys.add((text.id, next_ms))
        return not all(map(self._is_reported, keys))

    def are_owed(self, after: int, query: str) -> bool:
        """A reader that begins after the run's end, too late for some, gets just what its folder holds."""
        return bool(after) or not (self._has_ended() and self.last_unmade(after, query))

    def count(self, after: int) -> int:
        """At most, for a reader of every query."""
        return int(self._lost.has_stand_in[self._lost.place_after(after) :].sum())

    def last_unmade(self, after: int, query: str = "") -> int:
        numbers = self._numbers(after, self._ids_of(query))
        if unmade := [number for number in numbers if not self._archive.report(number)]:
            return unmade[-1]
        return self._wipe.next_number if self._lacks_afresh(after, self._ids_of(query)) else after

    def ask_for_span(self, query: str, after_ms: int, until_ms: int) -> bool:
        """For an export of the windows that end in this span. Returns whether any is still being made again,
        so call it before they are read."""
        ids = () if self._has_ended() else self._ids_of(query)
        return sum(self._ask_for_windows(query_id, after_ms, until_ms) for query_id in ids) > 0

    def _ask_for_windows(self, query_id: int, after_ms: int, until_ms: int) -> bool:
        lost, archive = self._lost, self._archive
        end_of = read_windows(archive.query(query_id).sql, archive.settings.start_unix_ms).end_of

        def is_lacked(key: Key) -> bool:
            return after_ms < end_of(key[1]) <= until_ms and not self._is_reported(key)

        places = (at for at in lost.lacked_from(0, [query_id]).tolist() if is_lacked(lost.key_at(at)))
        if unmade := [at for at in places if not archive.report(lost.number_at(at))]:
            self._keep_asking(Lack((query_id,), unmade[0], unmade[-1] + 1))
        afresh = ((query_id, start_ms) for start_ms in self._wipe.unsettled_ms.get(query_id, ()))
        return bool(unmade) or any(map(is_lacked, afresh))

    def with_rows_of(self, number: int, whole_window: bool) -> Report | None:
        """The stand-in that has the very rows of that report, if a wipe took it. Raises Lost if none has."""
        lost = self._lost
        if (place := lost.place_of(number)) is None:
            return None
        *earlier, last = lost.places_of(key := lost.key_at(place))
        if not lost.has_stand_in[last] or self._is_reported(key):
            raise Lost(number, "its window is reported afresh")
        if not (stand_in := self._archive.report(lost.number_at(last))):
            if self._has_ended():
                raise Lost(number, "the run has ended")
            self._keep_asking(Lack(key[:1], last, last + 1))
            raise Lost(number, "its window is being made again, so ask again", may_return=True)
        if stand_in.status != "complete" or number != lost.numbers[last] or (earlier and not whole_window):
            raise Lost(number, f"report {stand_in.report} stands in for its window")
        return stand_in

    def _ids_of(self, query: str) -> tuple[int, ...]:
        return tuple(query_id for query_id, name in self._texts if query.lower() in ("", name))

    def _numbers(self, after: int, ids: tuple[int, ...]) -> Iterator[int]:
        """Of the stand-ins that follow. None is needed for a window that has been reported afresh."""
        lost = self._lost
        for place in lost.lacked_from(lost.place_after(after), ids):
            if not self._is_reported(lost.key_at(int(place))):
                yield lost.number_at(int(place))

    def _is_reported(self, key: Key) -> bool:
        return any(self._archive.read(lambda db: [is_reported(db, key)]))

    def _keep_asking(self, lack: Lack) -> None:
        if time.monotonic() > self._recent_until_s:
            self._recent, self._recent_until_s = set(), time.monotonic() + ASK_EVERY_S
        if lack not in self._recent:
            self._recent.add(lack)
            self._ask(lack)
