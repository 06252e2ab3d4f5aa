"""What the operator notes of a store that is about to be lost: the numbers of its reports, their windows, and
which of those were still open. That is what its readers know between them, and nothing that the mesh has
told.
"""

import sqlite3
import sys
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from meshjoin.store.file import require_whole
from meshjoin.store.tables import Report, Wipe, reports_back_from, wipe_of
from meshjoin.store.wiped import (
    Key,
    LostReports,
    Unasked,
    awaited,
    keys_of,
    packed,
    requests,
    stand_ins,
    unpacked,
)

IN_TRANSIT_MS = 1_000  # a report as new as this may have reached nobody


class Remade(NamedTuple):
    """By a store, since its wipe."""

    stand_ins: int = 0
    awaited: frozenset[Key] = frozenset()
    first_report: int = 0

    @classmethod
    def of(cls, db: sqlite3.Connection | None) -> "Remade":
        if not db:
            return cls()
        [(count, first)] = db.execute("SELECT count(*), (SELECT min(report) FROM reports) FROM stand_ins")
        return cls(count, frozenset(awaited(db)), first or 0)


def with_all_lost(wipe: Wipe, given_out: int, at_ms: int, db: sqlite3.Connection | None) -> Wipe:
    """What earlier wipes took stays lost, in the same places."""
    unsettled, still_awaited = (
        keys_of(wipe.unsettled_ms),
        Unasked.AWAITED.keys_in(wipe) | Remade.of(db).awaited,
    )
    made = {(each.query_id, each.window_start) for each in stand_ins(db, "true")} if db else set()
    in_transit = Unasked.IN_TRANSIT.keys_in(wipe) - made
    reported_ms, rows = dict(wipe.reported_ms), []
    for report in _all_reports(db) if db else ():
        rows.append((report.report, *(key := (report.query_id, report.window_start))))
        still_awaited.discard(key)
        unsettled.discard(key) if report.final else unsettled.add(key)
        if report.reported_at > at_ms - IN_TRANSIT_MS:
            if not report.final:  # so it repeats no last word, if its window is simply still owed
                continue
            in_transit.add(key)
        reported_ms[report.query_id] = max(report.window_start, reported_ms.get(report.query_id, 0))
    unsettled = {key for key in unsettled if key[1] <= reported_ms.get(key[0], -1)}
    lost = np.concatenate([unpacked(wipe.lost), np.array(rows, np.int64).reshape(-1, 3)])
    return wipe._replace(
        reported_ms=reported_ms,
        unsettled_ms=_by_query(unsettled, wipe),
        lost=packed(lost),
        unasked=Unasked.IN_TRANSIT.rows(in_transit) + Unasked.AWAITED.rows(still_awaited),
        numberings=[*wipe.numberings, (max(given_out + 1, wipe.next_number), len(lost))] if len(lost) else (),
    )


def with_some_lost(wipe: Wipe, before: Remade, after: Remade) -> Wipe:
    """After a rollback that has taken stand-ins. They get new numbers, as none may be used twice."""
    count = wipe.numberings[-1][1]
    has_room = (
        not 0 < before.first_report < wipe.next_number + count
    )  # each second of a wipe leaves a million
    return wipe._replace(
        unasked=[*wipe.unasked, *Unasked.AWAITED.rows(before.awaited - after.awaited)],
        numberings=[*wipe.numberings, (wipe.next_number, count) if has_room else wipe.numberings[-1]],
    )


def facts_of(db: sqlite3.Connection | None) -> dict[str, Any]:
    """For run.json: what the base was told of its last wipe, and what readers have asked since."""
    if not db:
        return {}
    wipe = wipe_of(db)
    facts = {
        "owed_again": [each for each in wipe.unsettled_ms.items() if each[1]],
        "may_come_again": [each for each in _by_query(awaited(db), wipe).items() if each[1]],
        "stand_ins_wanted": [each for each in _wanted(db, wipe) if each[-1]],
    }
    given = {name: value for name, value in facts.items() if value}
    return given | {"reported_at_wipe": list(wipe.reported_ms.items())}


def _wanted(db: sqlite3.Connection, wipe: Wipe) -> Iterator[tuple[int, int, bool, list[int]]]:
    """Each has a text's id, since when, whether for a reader, and the windows' starts."""
    for query_id, starts_ms in _by_query({(row[0], row[1]) for row in wipe.unasked}, wipe).items():
        yield query_id, wipe.ended_ms, False, starts_ms
    lost = LostReports(wipe)
    for query_id, (first, at_ms) in requests(db).items():
        yield query_id, at_ms, True, [lost.key_at(place)[1] for place in lost.lacked_from(first, [query_id])]


def _all_reports(db: sqlite3.Connection) -> list[Report]:
    require_whole(db, "newest")
    [(last,)] = db.execute("SELECT coalesce(max(report), 0) FROM newest")
    return reports_back_from(db, last, sys.maxsize)[::-1]


def _by_query(keys: set[Key], earlier: Wipe) -> dict[int, Any]:
    starts_ms = defaultdict[int, list[int]](list, {query_id: [] for query_id in earlier.unsettled_ms})
    for query_id, start_ms in sorted(keys):
        starts_ms[query_id].append(start_ms)
    return dict(starts_ms)
