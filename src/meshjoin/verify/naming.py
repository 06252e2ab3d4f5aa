"""Does every node in a report's `missing` have an excuse, for as long as it is named?

Without this, an engine could keep every other promise by naming everyone.
"""

from collections.abc import Collection, Iterator, Sequence

from meshjoin.deployment import Deployment
from meshjoin.verify.outages import Outages
from meshjoin.verify.record import Report
from meshjoin.verify.violation import Promise, Violation, seconds
from meshjoin.verify.windows import with_expiry

CATCH_UP_MS = 600_000
MOST_LISTED = 8


def check_naming(
    reports: Sequence[Report], sources: Collection[int], deployment: Deployment, outages: Outages
) -> Iterator[Violation]:
    named: dict[int, set[int]] = {}
    for report, until_ms in with_expiry(reports, deployment.settings.finish_ms):
        first = report.window_start not in named
        promise = Promise.ON_TIME if first else Promise.NOT_LOST
        missing = {node for node in report.missing if node in sources}
        if strangers := set(report.missing) - missing:
            yield Violation(promise, f"{report.title}: names {_listed(strangers)}, not among its sources")
        if newly := missing - named.get(report.window_start, set()):
            from_ms, to_ms = _excusable_span(report, first, deployment.settings.deadline_ms)
            if innocent := _unexcused(newly, report, from_ms, to_ms, deployment, outages):
                yield Violation(promise, f"{report.title}: names {_listed(innocent)}, reachable and whole")
        if missing:
            yield from _check_still_named(missing, report, until_ms, deployment, outages)
        named[report.window_start] = missing


def _excusable_span(report: Report, first: bool, deadline_ms: int) -> tuple[int, int]:
    long_window = report.window_end - report.window_start > deadline_ms
    from_ms = report.window_start if long_window else report.window_end
    return from_ms, report.window_end + deadline_ms if first else report.reported_at


def _check_still_named(
    missing: set[int], report: Report, until_ms: int, deployment: Deployment, outages: Outages
) -> Iterator[Violation]:
    """A spell of being reachable is longest just before a fault, so those are the moments to look."""
    earliest_ms = max(report.window_end + CATCH_UP_MS, report.reported_at)
    if until_ms <= earliest_ms:
        return
    whole = {
        n for n in missing if not outages.has_hole(n, report.window_start, report.window_end, earliest_ms)
    }
    for at_ms in [*outages.changes_ms(earliest_ms, until_ms), until_ms - 1] if whole else ():
        if overdue := _unexcused(whole, report, at_ms - CATCH_UP_MS, at_ms, deployment, outages):
            detail = (
                f"still names {_listed(overdue)} at {seconds(at_ms)}, reachable for {seconds(CATCH_UP_MS)}"
            )
            yield Violation(Promise.NOT_LOST, f"{report.title}: {detail}")
            return


def _unexcused(
    nodes: set[int], report: Report, from_ms: int, to_ms: int, deployment: Deployment, outages: Outages
) -> set[int]:
    cut_off, by_ms = outages.maybe_cut_off(from_ms, to_ms), max(to_ms, report.reported_at)
    return {
        node
        for node in nodes
        if not cut_off[deployment.index_of[node]]
        and not outages.has_hole(node, report.window_start, report.window_end, by_ms)
    }


def _listed(nodes: Collection[int]) -> str:
    more = f" and {len(nodes) - MOST_LISTED} more" if len(nodes) > MOST_LISTED else ""
    return ", ".join(map(str, sorted(nodes)[:MOST_LISTED])) + more
