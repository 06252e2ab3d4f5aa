"""What a wipe of the base may neither take from the clients, nor give them twice."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from meshjoin.verify.values import beyond
from tests.outside.outages import Outage
from tests.outside.record import Event, Row


def awaits(report: Event) -> bool:
    return any(each["cause"] != "hole" for each in report["missing"])


def never_made_good(
    wipe: Outage, owed_ms: list[int], seen: list[Event], firsts_ms: list[int], is_final: bool
) -> list[int]:
    """The windows that the next store's `firsts_ms` leave out, though no client had `seen` them, or the last
    that they had of them waited for a source."""
    before = sorted(
        (r for r in seen if r["reported_at_ms"] < wipe.surely_until_ms), key=lambda r: r["report"]
    )
    last, reached_ms = {report["window_start_ms"]: report for report in before}, max(firsts_ms, default=-1)
    lacked = {ms for ms in owed_ms if ms not in last and ms <= reached_ms}
    lacked |= {ms for ms, r in last.items() if awaits(r)}
    return [ms for ms in owed_ms if ms in lacked and ms not in firsts_ms and (is_final or ms <= reached_ms)]


def told_twice(
    histories: list[list[Event]], wipes: list[Outage]
) -> Iterator[tuple[list[Event], list[Event]]]:
    """A window's reports before a wipe, and those after it, from what the stores held in turn."""
    tellings = defaultdict(list)
    for history in histories:
        windows = defaultdict(list)
        for report in history:
            windows[report["query_id"], report["window_start_ms"]].append(report)
        for window, revisions in windows.items():
            tellings[window].append(revisions)
    for each in tellings.values():
        for earlier, later in pairwise(each):
            from_ms, until_ms = earlier[-1]["reported_at_ms"], later[0]["reported_at_ms"]
            if any(2 * from_ms < wipe.earliest_ms + wipe.latest_ms < 2 * until_ms for wipe in wipes):
                yield earlier, later


def rows_differ(earlier: list[Event], later: list[Event], rows: dict[int, list[Row]]) -> bool:
    """Where some were lost before they could be fetched, only their numbers can be compared."""

    def held(revisions: list[Event]) -> list[Row] | None:
        counted = revisions[-1:] if revisions[0]["kind"] == "summary" else revisions
        if any(report["rows"] and report["report"] not in rows for report in counted):
            return None
        return [row for report in counted for row in rows.get(report["report"], [])]

    if earlier[-1]["total_rows"] != later[-1]["total_rows"]:
        return True
    before, after = held(earlier), held(later)
    return before is not None and after is not None and bool(beyond(before, after) or beyond(after, before))
