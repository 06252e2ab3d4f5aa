"""What a reader is told when the store has lost reports: which still stand, and from when windows come.

An announcement has its place among the reports, and the cursor that follows it is past it, so each reader
gets it once. It is worked out from what the store held when the epoch began, so it is the same for all.

A base need not know that its store has gone back. But a cursor that names nothing in the store proves it, and
that reader is told in the same words. This is also why two histories need never be merged: whichever copy
the base goes on from, a reader of any other has such a cursor.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple

from meshjoin.base.catalog.queries import INSTALL_MS, first_start_ms
from meshjoin.base.results.published import Published
from meshjoin.query.sql.statement import read_windows
from meshjoin.query.windowing import Windowing
from meshjoin.store.epochs import Epoch
from meshjoin.store.tables import QueryRecord, Report, Wipe

_windows_of = lru_cache(4_096)(read_windows)


class Announcement(NamedTuple):
    epoch: int  # the number that the following reports bear
    after: int  # the cursor to go on from
    follows: int  # any report with a higher number that the reader holds has been lost
    resumes_ms_by_query: dict[str, int]  # every window that ends later is reported from here on, and no other
    resumes_ms: int  # the latest of those times


def epoch_at(epochs: Sequence[Epoch], number: int) -> Epoch:
    """The one in which that number was given out."""
    return next((epoch for epoch in reversed(epochs) if epoch.number <= number), Epoch())


def between(epochs: Iterable[Epoch], after: int, last_report: int) -> list[Epoch]:
    """Those that a reader passes as it goes from that cursor through that report. Read the reports first:
    an epoch is committed before any report that belongs to it."""
    return [epoch for epoch in epochs if after < epoch.number and epoch.follows <= max(after, last_report)]


def number_of(entry: Announcement | Report) -> int:
    """The cursor of a reader that has taken it."""
    return entry.after if isinstance(entry, Announcement) else entry.report


class Epochs:
    def __init__(self, archive: Published) -> None:
        self._archive = archive

    def shown_by(self, cursor: int) -> Epoch | None:
        """The loss that this cursor proves, unless the store has a record of it, or there was none."""
        archive = self._archive
        if cursor <= archive.floor().report or archive.report(cursor):
            return None
        epochs = archive.epochs()
        if any(epoch.follows < cursor <= epoch.number for epoch in epochs):
            return None
        epoch, kept = epoch_at(epochs, cursor), max(archive.last_report(cursor), archive.floor().report)
        return epoch._replace(number=max(epoch.number, kept), follows=kept, kept=kept)

    def announce(self, epoch: Epoch) -> Announcement:
        by_query, number = (
            self.resumes_ms_by_query(epoch),
            epoch_at(self._archive.epochs(), epoch.number).number,
        )
        return Announcement(
            number, epoch.number, epoch.follows, by_query, max([epoch.floor_ms, *by_query.values()])
        )

    def page(self, after: int, limit: int) -> list[Announcement | Report]:
        """All that comes next for a reader of every query. It passes over what has been removed as old."""
        if lost := self.shown_by(after):
            return [self.announce(lost)]
        reports = self._archive.kept_reports(after, limit)
        after = max(after, self._archive.floor().report)
        epochs = between(self._archive.epochs(), after, reports[-1].report if reports else 0)
        return sorted([*reports, *map(self.announce, epochs)], key=number_of)

    def lost_ms(self, first_version: QueryRecord) -> tuple[int, int]:
        """The store began empty, and lacks the query's windows that end between these times."""
        floor_ms = max((epoch.floor_ms for epoch in self._archive.epochs()), default=0)
        if not (floor_ms or self._archive.wipe().ended_ms):
            return 0, 0
        until_ms = self.resumes_ms_by_query(Epoch(floor_ms=floor_ms))[first_version.name]
        return min(self._windows(first_version).end_of(self._first_ms(first_version)) - 1, until_ms), until_ms

    def resumes_ms_by_query(self, epoch: Epoch) -> dict[str, int]:
        """The end of the last window that has its first report behind it, or will never have one."""
        archive = self._archive
        wipe, versions = archive.wipe(), [record for record in archive.queries() if record.admitted]
        names = {version.name: version.name.lower() for version in versions}
        ends_ms = {
            name: max(archive.last_end_ms(name, epoch.kept), epoch.floor_ms) for name in names.values()
        }
        for version in versions:  # one that was lost too, and has been begun again
            if version.id in epoch.begun_again or version.submitted_ms == epoch.floor_ms > 0:
                windows = self._windows(version)
                renewed_ms = windows.first_ending_from(version.submitted_ms + INSTALL_MS)
                first_end_ms = windows.end_of(max(self._first_ms(version), renewed_ms))
                ends_ms[names[version.name]] = max(ends_ms[names[version.name]], first_end_ms - 1)
        for version in versions if wipe.ended_ms else ():
            name = names[version.name]
            ends_ms[name] = max(
                ends_ms[name], self._wiped_until_ms(version, wipe, wipe.took(version, versions))
            )
        return {spelling: ends_ms[name] for spelling, name in names.items()}

    def _wiped_until_ms(self, version: QueryRecord, wipe: Wipe, is_over: bool) -> int:
        windows, last_ms = self._windows(version), wipe.reported_ms.get(version.id)
        if is_over and version.dropped_ms is not None:
            ended_ms = min(version.dropped_ms, self._archive.settings.duration_ms)
            owed_ms = windows.last_before(windows.first_ending_from(ended_ms + 1))
            last_ms = owed_ms if owed_ms >= self._first_ms(version) else last_ms
        return 0 if last_ms is None else windows.end_of(last_ms)

    def _first_ms(self, version: QueryRecord) -> int:
        submitted_ms = (self._archive.query(version.renews) if version.renews else version).submitted_ms
        return first_start_ms(self._archive.settings, self._windows(version), submitted_ms, version.at_once)

    def _windows(self, version: QueryRecord) -> Windowing:
        return _windows_of(version.sql, self._archive.settings.start_unix_ms)
