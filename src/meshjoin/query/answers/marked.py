"""The two ways to an answer that pass by the sandbox, with marks applied: see `pushdown.marked`."""

from dataclasses import replace

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.query.answers.pair_listing import PairListing
from meshjoin.query.boxes import Readings
from meshjoin.query.folding import folded
from meshjoin.query.join import Join
from meshjoin.query.logical import Partials, Query
from meshjoin.query.marks import applied


def marked_join(query: Query, deployment: Deployment) -> Join | None:
    """If marked stations have a block of their own: the first block, as it would be over them."""
    if not (query.is_by_pane and len(query.blocks) > 1):
        return None
    others, marked = query.blocks
    return Join(replace(others, static=marked.static), deployment)


def with_the_marked(partials: Partials, readings: Readings, join: Join, deployment: Deployment) -> Partials:
    """The first block's partials, and what the corrected readings of the `marked_join` add to them."""
    return folded(join.block, [partials, join.partials(applied(readings, deployment)[0])])


class MarkedListing(PairListing):
    """It is given raw readings, and joins the corrected ones by the SQL's own predicates."""

    def __init__(self, listing: PairListing, query: Query, deployment: Deployment) -> None:
        join = Join(query.exact_blocks[0], deployment) if query.exact_blocks else listing._join
        super().__init__(join, listing._items, listing._is_distinct, listing._schema)
        self._listing, self._deployment = (
            PairListing(join, self._items, self._is_distinct, self._schema),
            deployment,
        )

    def count(self, readings: Readings) -> int:
        return self._listing.count(applied(readings, self._deployment)[0])

    def rows(self, readings: Readings, is_new: np.ndarray | None = None) -> np.ndarray:
        readings, is_kept = applied(readings, self._deployment)
        return self._listing.rows(readings, None if is_new is None else is_new[is_kept])

    def matched_indexes(self, readings: Readings) -> np.ndarray:
        return self._listing.matched_indexes(applied(readings, self._deployment)[0])
