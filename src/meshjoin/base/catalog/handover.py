"""How far a replaced version must go, so that no time is left in no window."""

from meshjoin.base.catalog.entry import Entry
from meshjoin.base.catalog.queries import Catalog
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.query.sql.statement import read_windows


def last_needed_ms(catalog: Catalog, version: Entry, until_ms: int) -> int | None:
    """The start of the window with which that version, or its renewal, has covered the time up to then.

    One that has had no window yet needs none, if an earlier version covers that time at least as soon."""
    record, windows = version.record, version.query.windows
    versions = [each for each in catalog.named(record.name) if each.admitted]
    first = next((each for each in versions if each.id == record.renews), record)
    first_ms = catalog.first_start_ms(first, windows)
    start_ms = max(windows.first_ending_from(until_ms), first_ms)
    for earlier in versions if start_ms == first_ms < until_ms else ():
        if earlier.id < first.id and (earlier.dropped_ms or 0) >= until_ms:
            its = read_windows(earlier.sql, version.deployment.settings.start_unix_ms)
            last_ms = its.first_ending_from(until_ms)
            is_owed = catalog.first_start_ms(earlier, its) <= last_ms < until_ms
            if is_owed and its.end_of(last_ms) <= min(earlier.dropped_ms or 0, windows.end_of(start_ms)):
                return None
    return start_ms if start_ms < until_ms else None


def overlap_from_ms(catalog: Catalog, version: Entry, time_ms: int) -> int:
    """Where the last window begins of any other version of its name that reports on beyond that time."""
    others = (
        each for each in catalog.named(version.record.name) if each.admitted and each.id != version.record.id
    )
    ends = ((each.id, end_ms) for each in others if (end_ms := each.dropped_ms or 0) > time_ms)
    starts_ms = (catalog.entry(id_).query.windows.first_ending_from(end_ms) for id_, end_ms in ends)
    return min(starts_ms, default=TS_LIMIT_MS)
