"""What a loss of the base's store may neither take from the clients in silence, nor give them twice."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from meshjoin.verify.values import beyond
from tests.outside.outages import Outage
from tests.outside.record import Event, Row


def awaits(report: Event) -> bool:
    return any(each["cause"] != "hole" for each in report["missing"])


def missed_in_silence(owed_ms: list[int], query: str, got: list[Event], told: list[Event]) -> list[int]:
    """Of the ends of a text's owed windows: those that a client lacks, or holds awaiting a revision that it
    never got. Only an epoch that began with an empty store can name any as lost."""
    named_ms = max(
        (each["resumes_ms_by_query"].get(query, 0) for each in told if not each["follows"]), default=0
    )
    last = {report["window_end_ms"]: report for report in got}
    return [ms for ms in owed_ms if ms > named_ms and (ms not in last or awaits(last[ms]))]


def unannounced(got: list[Event], told: list[Event]) -> Iterator[Event]:
    """The reports that a client got after one which the base had lost, or with another epoch than the one
    before, with no event in between. And the events that it got twice."""
    yield from (later for earlier, later in pairwise(told) if later["after"] <= earlier["after"])
    for earlier, later in pairwise(got):
        between = [each for each in told if earlier["report"] < each["after"] < later["report"]]
        is_lost = later["follows"] < earlier["report"] or later["follows_in_query"] < earlier["report"] * (
            later["query"] == earlier["query"]
        )
        if (is_lost and not any(each["follows"] < earlier["report"] for each in between)) or later[
            "epoch"
        ] != [earlier, *between][-1]["epoch"]:
            yield later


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
