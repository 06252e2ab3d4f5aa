"""The two ways to an answer that pass by the sandbox, with marks applied: see `pushdown.marked`."""

from dataclasses import replace

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.query.answers.pair_listing import PairListing
from meshjoin.query.boxes import Readings
from meshjoin.query.folding import folded
from meshjoin.query.join import Join
from meshjoin.query.logical import NO_VALUE, Partials, Query
from meshjoin.query.marks import as_queried


def marked_join(query: Query, deployment: Deployment) -> Join | None:
    """If marked stations have a block of their own: the first block, as it would be over them."""
    if not (query.is_by_pane and len(query.blocks) > 1):
        return None
    others, marked = query.blocks
    return Join(replace(others, static=marked.static), deployment)


def with_the_marked(partials: Partials, corrected: Readings, marked: Join, whole: Join) -> Partials:
    """The other stations' partials, and what the corrected readings of the `marked_join` add to them."""
    own = Readings(*(column[marked.sources[corrected.indexes]] for column in corrected))
    return folded(whole.block, [partials, whole.partials(own)])


def widened(partials: Partials, query: Query) -> Partials:
    """The mesh's, as the query's `corrected` plan would have had them."""
    if not query.corrected:
        return partials
    ways = {
        wide.position: (1 + raw.position, wide.unit, raw.unit)
        for raw, wide in zip(query.shares, query.corrected.shares, strict=True)
    }
    terms = [way for position, way in sorted(ways.items()) if position >= 0]
    return {
        index: (
            row[0],
            *(row[at] if abs(row[at]) == NO_VALUE else row[at] * by // per for at, by, per in terms),
        )
        for index, row in partials.items()
    }


class MarkedListing(PairListing):
    """It is given raw readings, and hands the corrected ones to a listing with the SQL's own predicates."""

    def __init__(self, listing: PairListing, deployment: Deployment) -> None:
        super().__init__(listing._join, listing._items, listing._is_distinct, listing._schema)
        self._listing, self._deployment = listing, deployment

    def count(self, readings: Readings) -> int:
        return self._listing.count(as_queried(readings, self._deployment)[0])

    def rows(self, readings: Readings, is_new: np.ndarray | None = None) -> np.ndarray:
        readings, is_kept = as_queried(readings, self._deployment)
        return self._listing.rows(readings, None if is_new is None else is_new[is_kept])

    def matched_indexes(self, readings: Readings) -> np.ndarray:
        return self._listing.matched_indexes(as_queried(readings, self._deployment)[0])
