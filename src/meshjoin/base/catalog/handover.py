"""How far a replaced text must go, so that no time is left in no window."""

from meshjoin.base.catalog.queries import Catalog, Entry


def last_needed_ms(catalog: Catalog, text: Entry, until_ms: int) -> int | None:
    """The start of the window with which that text, or its renewal, has covered the time up to then."""
    record, windows = text.record, text.query.windows
    first = next((each for each in catalog.named(record.name) if each.id == record.renews), record)
    start_ms = max(windows.first_ending_from(until_ms), catalog.first_start_ms(first, windows))
    return start_ms if start_ms < until_ms else None
