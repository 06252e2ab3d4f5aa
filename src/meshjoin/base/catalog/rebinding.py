"""Records a change to the fleet, and hands each query's later windows to a copy of it that sees the new
fleet.

This is what a new version of a lookup table does to the queries that read it. But no budget is checked: the
change is a fact about the field, and to refuse it would only leave the base wrong about that.
"""

from collections.abc import Iterator, Sequence

from meshjoin.base.catalog.fleet import Fleet
from meshjoin.base.catalog.queries import INSTALL_MS, Catalog, ended_by
from meshjoin.base.errors import FleetRefused
from meshjoin.base.store import Edit, FleetChange, QueryRecord, Store
from meshjoin.query.model import QueryError


def draft_change(
    catalog: Catalog, store: Store, edits: Sequence[Edit], recorded_ms: int
) -> tuple[Fleet, list[QueryRecord]]:
    """The new fleet, and the records to commit with it. It changes nothing. Raises FleetRefused."""
    before, from_ms = catalog.fleet, recorded_ms + INSTALL_MS
    change = FleetChange(store.next_fleet_version, recorded_ms, from_ms, catalog.next_id, tuple(edits))
    fleet = before.after(change)
    is_same = (fleet.stations, fleet.retired) == (before.stations, before.retired)
    return fleet, [] if is_same else list(_handed_over(catalog, fleet, change))


def _handed_over(catalog: Catalog, fleet: Fleet, change: FleetChange) -> Iterator[QueryRecord]:
    """Also of a text that has been replaced, if it still owes a window that starts late enough."""
    next_id = change.first_query_id
    for old in catalog.owing:
        size_ms, advance_ms = old.query.size_ms, old.query.advance_ms
        first_ms = catalog.first_start_ms(change.recorded_ms, advance_ms)
        if old.record.dropped_ms is not None and not catalog.owes(old, first_ms):
            continue
        copy = old.record._replace(id=next_id, submitted_ms=change.recorded_ms)
        try:
            catalog.draft(copy, fleet=fleet)
        except QueryError as error:
            raise FleetRefused(f"{copy.name} could not run on this fleet: {error}") from None
        # One that has no window left leaves the query plan at once.
        last_end_ms = first_ms - advance_ms + size_ms if old.next_start_ms < first_ms else change.recorded_ms
        yield from (ended_by(old.record, last_end_ms), copy)
        next_id += 1
