"""How far a replaced version must go, so that no time is left in no window."""

from meshjoin.base.catalog.entry import Entry
from meshjoin.base.catalog.queries import Catalog
from meshjoin.query.model import TS_LIMIT_MS


def last_needed_ms(catalog: Catalog, version: Entry, until_ms: int) -> int | None:
    """The start of the window with which that version, or its renewal, has covered the time up to then."""
    record, windows = version.record, version.query.windows
    first = next((each for each in catalog.named(record.name) if each.id == record.renews), record)
    start_ms = max(windows.first_ending_from(until_ms), catalog.first_start_ms(first, windows))
    return start_ms if start_ms < until_ms else None


def overlap_from_ms(catalog: Catalog, version: Entry, time_ms: int) -> int:
    """Where the last window begins of any other version of its name that reports on beyond that time."""
    others = (
        each for each in catalog.named(version.record.name) if each.admitted and each.id != version.record.id
    )
    ends = ((each.id, end_ms) for each in others if (end_ms := each.dropped_ms or 0) > time_ms)
    starts_ms = (catalog.entry(id_).query.windows.first_ending_from(end_ms) for id_, end_ms in ends)
    return min(starts_ms, default=TS_LIMIT_MS)
