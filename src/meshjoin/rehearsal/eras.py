"""Cuts a rehearsal's windows into runs that the base would have answered with the same fleet."""

from bisect import bisect_left
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import lru_cache
from itertools import pairwise

import numpy as np

from meshjoin.base.catalog import Entry
from meshjoin.base.catalog.fleet import Retirement
from meshjoin.base.catalog.queries import INSTALL_MS
from meshjoin.deployment import Deployment
from meshjoin.fleet import STILL
from meshjoin.query.marks import PREFIX, as_lookup, marks_in


def with_every_mark(deployment: Deployment) -> Deployment:
    """A plan leaves out the marks that had ended when they were last stored. For the past it needs them."""
    lookups = {
        name: as_lookup(replace(mark, as_of_ms=0) for mark in marks_in({name: lookup}))
        for name, lookup in deployment.lookups.items()
        if name.startswith(PREFIX)
    }
    return replace(deployment, lookups={**deployment.lookups, **lookups}) if lookups else deployment


def eras(
    today: Entry, spans: np.ndarray, plan: Callable[[Deployment], Entry]
) -> Iterator[tuple[Entry, np.ndarray]]:
    """In order, each with its version. A gauge that has left counts in the windows that have its readings."""
    fleet, reach_ms = today.deployment.fleet, today.answerer.reach_ms
    stays = [stay for own in fleet.stays.values() for stay in own]
    moves_ms = {ms for stay in stays for ms in (stay.from_ms, stay.until_ms)}
    changes = [(version, ms) for version, ms in fleet.changed_ms if ms in moves_ms]
    ended = (own[-1] for own in fleet.stays.values() if own and own[-1].until_ms != STILL)
    retired = [
        Retirement(each.station, each.until_ms, True) for each in sorted(ended, key=lambda e: e.until_ms)
    ]

    @lru_cache(1)
    def as_of(count: int) -> Entry:
        """Once so many changes had been made."""
        deployment = (
            today.deployment.as_of(changes[count][0] - 1) if count < len(changes) else today.deployment
        )
        gone = [
            each for each in retired if deployment.stations[deployment.index_of[each.station.node]].is_absent
        ]
        entry = today if deployment is today.deployment else plan(deployment)
        entry.retired = [each for each in gone if count and each.at_ms <= changes[count - 1][1]]
        return entry

    applied = spans[:, 1].searchsorted([ms + INSTALL_MS for _, ms in changes]).tolist()
    left = (bisect_left(spans, each.at_ms, key=lambda span: reach_ms(int(span[0]))) for each in retired)
    for first, stop in pairwise(sorted({0, *applied, *left, len(spans)})):
        entry = as_of(sum(at <= first for at in applied))
        yield entry.with_leavers(int(spans[first, 0])), spans[first:stop]
