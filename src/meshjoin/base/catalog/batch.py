"""Prices texts that come together as one, since each pricing places all the running queries anew.

No window runs between two of them, so only the whole has to fit. See journal/decisions/a-season.md.
"""

from collections.abc import Callable, Sequence

from meshjoin.query.logical import Query

LEAST_BATCH = 50  # texts. Fewer take a few seconds one by one


class Batch:
    def __init__(self, is_on_the_map: bool) -> None:
        self.is_on_the_map = is_on_the_map
        self._fitting: dict[int, Query] = {}  # by their identities
        self._unjudged = set[int]()

    def price(
        self, running: Sequence[Query], new: Sequence[Query], fit: Callable[[Sequence[Query], int], bool]
    ) -> None:
        """On any thread. `fit` says whether queries do, of which the last so many are new. Where they do not,
        half as many are tried, so each that is left out has failed by itself, after those before it."""
        fitting, at, count = [*running], 0, len(new)
        while some := new[at : at + count]:
            if fit([*fitting, *some], len(some)):
                fitting, at, count = [*fitting, *some], at + len(some), 2 * len(some)
            else:
                at, count = at + (len(some) == 1), max(len(some) // 2, 1)
        self._fitting = {id(each): each for each in fitting}
        self._unjudged = {*map(id, fitting[len(running) :])}

    def admits(self, query: Query, others: Sequence[Query]) -> bool:
        """Whether the batch's price vouches for this query. It does so once, and only beside those that it
        has been priced with."""
        is_priced = id(query) in self._unjudged and all(id(each) in self._fitting for each in others)
        self._unjudged.discard(id(query))
        return is_priced
