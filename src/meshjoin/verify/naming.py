"""Does every node in a report's `missing`, `excluded`, `gaps` or `no_reading` belong there, while it stays?

Without this, an engine could keep every other promise by naming everyone.
"""

from collections.abc import Callable, Collection, Iterator, Sequence

from meshjoin.deployment import Deployment
from meshjoin.verify.outages import Outages
from meshjoin.verify.record import Record, Report
from meshjoin.verify.submissions import Version
from meshjoin.verify.violation import Promise, Violation, listed, seconds
from meshjoin.verify.windows import by_window, with_expiry
from meshjoin.verify.word import Word

CATCH_UP_MS = 600_000
BLIND_WINDOWS = 3  # in a row. One that was repaired from a source's own results may not show its silence


def check_naming(
    version: Version, sources: Collection[int], deployment: Deployment, outages: Outages
) -> Iterator[Violation]:
    named: dict[int, set[int]] = {}
    for report, until_ms in with_expiry(version.reports, version.revised_until_ms):
        first = report.window_start not in named
        promise = Promise.ON_TIME if first else Promise.NOT_LOST
        missing = {node for node in report.missing if node in sources}
        if strangers := set(report.missing) - missing:
            yield Violation(promise, f"{report.title}: names {listed(strangers)}, not among its sources")
        if newly := missing - named.get(report.window_start, set()):
            from_ms, to_ms = _excusable_span(report, first, deployment.settings.deadline_ms, outages)
            if innocent := _unexcused(newly, report, from_ms, to_ms, deployment, outages):
                yield Violation(promise, f"{report.title}: names {listed(innocent)}, reachable and whole")
        if missing:
            yield from _check_still_named(missing, report, until_ms, deployment, outages)
        named[report.window_start] = missing


def unexcused_at_first(nodes: set[int], report: Report, deployment: Deployment, outages: Outages) -> set[int]:
    """Those that the first report of this window may not name."""
    from_ms, to_ms = _excusable_span(report, True, deployment.settings.deadline_ms, outages)
    return _unexcused(nodes, report, from_ms, to_ms, deployment, outages)


def _excusable_span(report: Report, first: bool, deadline_ms: int, outages: Outages) -> tuple[int, int]:
    long_window = report.window_end - report.window_start > deadline_ms
    from_ms = report.window_start if long_window else report.window_end
    return from_ms, outages.deadline_from_ms(report.window_end) + deadline_ms if first else report.reported_at


def _check_still_named(
    missing: set[int], report: Report, until_ms: int, deployment: Deployment, outages: Outages
) -> Iterator[Violation]:
    if not (moments_ms := _moments_to_look(report, until_ms, outages)):
        return
    start_ms, end_ms = report.window_start, report.window_end
    whole = {node for node in missing if not outages.has_hole(node, start_ms, end_ms, moments_ms[0])}
    for at_ms in moments_ms if whole else ():
        if overdue := _unexcused(whole, report, at_ms - CATCH_UP_MS, at_ms, deployment, outages):
            yield _overdue(report, "names", overdue, at_ms)
            return


def check_left_out(
    version: Version, record: Record, deployment: Deployment, outages: Outages
) -> Iterator[Violation]:
    """One complaint for each report of a summary that leaves out too much."""
    for report, until_ms in with_expiry(version.reports, version.revised_until_ms):
        found = _check_excluded(report, until_ms, deployment, outages) if report.excluded else None
        if not found and report.left_out and record.has_gaps:
            found = _check_short_spans(report, until_ms, record, deployment, outages)
        if found:
            yield found


def _check_excluded(
    report: Report, until_ms: int, deployment: Deployment, outages: Outages
) -> Violation | None:
    """A hole keeps a node named, but excluded from a summary only if the hole ends in a reboot."""
    excluded = set(report.excluded).intersection(deployment.index_of)
    window = report.window_start, report.window_end
    for at_ms in _moments_to_look(report, until_ms, outages):
        cut_off = outages.maybe_cut_off(at_ms - CATCH_UP_MS, at_ms)
        back = (node for node in excluded if not cut_off[deployment.index_of[node]])
        if overdue := {node for node in back if not outages.log_in_doubt(node, *window, at_ms)}:
            return _overdue(report, "excludes", overdue, at_ms)
    return None


def _check_short_spans(
    report: Report, until_ms: int, record: Record, deployment: Deployment, outages: Outages
) -> Violation | None:
    """Of a node that has long been reachable, a summary leaves out only what is near a gap in its log.

    One that should not be named at first, or 600 s after the window, is the concern of `check_naming`."""
    gaps = [gap for gap in report.left_out if gap.node in deployment.index_of]
    from_ms, due_ms = _excusable_span(report, True, deployment.settings.deadline_ms, outages)
    watched_ms, window = max(due_ms, report.reported_at), (report.window_start, report.window_end)
    innocent = _unexcused({gap.node for gap in gaps}, report, from_ms, watched_ms, deployment, outages)
    saved = [(gap.node, record.saved_in(gap)) for gap in gaps if gap.node not in innocent]
    later = ((at_ms, at_ms) for at_ms in _moments_to_look(report, until_ms, outages))
    for at_ms, to_ms in [(report.reported_at, watched_ms), *later]:
        cut_off = outages.maybe_cut_off(at_ms - CATCH_UP_MS, to_ms)
        back = [(node, ts) for node, ts in saved if not cut_off[deployment.index_of[node]]]
        if at_ms >= report.window_end + CATCH_UP_MS:
            back = [(node, ts) for node, ts in back if outages.has_hole(node, *window, at_ms)]
        if overdue := {node for node, ts in back if not outages.near_doubt(node, ts, at_ms).all()}:
            return _overdue(report, "leaves out sound readings of", overdue, at_ms)
    return None


def _moments_to_look(report: Report, until_ms: int, outages: Outages) -> list[int]:
    """A stretch of being reachable is longest just before a fault, or before the report is replaced."""
    earliest_ms = max(report.window_end + CATCH_UP_MS, report.reported_at)
    return [*outages.changes_ms(earliest_ms, until_ms), until_ms - 1] if until_ms > earliest_ms else []


def _overdue(report: Report, verb: str, nodes: set[int], at_ms: int) -> Violation:
    detail = f"still {verb} {listed(nodes)} at {seconds(at_ms)}, reachable for {seconds(CATCH_UP_MS)}"
    return Violation(Promise.NOT_LOST, f"{report.title}: {detail}")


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


def check_no_reading(
    reports: Sequence[Report], sources: Collection[int], record: Record, word: Word, deployment: Deployment
) -> Iterator[Violation]:
    """A source is listed as having taken no reading only if that is so, and the base can know it."""
    for report in (report for report in reports if report.no_reading):
        idle, word_ms = set(report.no_reading), word[report.reported_at]
        known = idle.intersection(sources)
        unheard = {node for node in known if word_ms[deployment.index_of[node]] < report.window_end}
        for promise, nodes, complaint in (
            (Promise.EXACT, idle & record.sampled(report.window_start, report.window_end), "saved one"),
            (Promise.EXACT, idle - known, "is not among its sources"),
            (Promise.NEVER_PARTIAL, idle & set(report.missing), "is also named as missing"),
            (Promise.OVER_THE_AIR, unheard, "had sent no word since the window ended"),
        ):
            if nodes:
                yield Violation(
                    promise, f"{report.title}: has no reading of {listed(nodes)}, which {complaint}"
                )


def check_dead_sensors(
    reports: Sequence[Report],
    sources: Collection[int],
    record: Record,
    word: Word,
    deployment: Deployment,
    outages: Outages,
    is_needed: Callable[[int, Report], bool],
) -> Iterator[Violation]:
    """A source that runs, is heard and takes no reading may not stay out of `no_reading`, while the query
    needs it. Otherwise it may be dormant."""
    omitted: dict[int, tuple[int, int]] = {}  # from so many windows in a row, of which the first ended then
    for _, (*_, report) in sorted(by_window(reports).items()):
        idle = set(sources) - record.sampled(report.window_start, report.window_end)
        idle = set() if report.failure else idle.difference(report.no_reading, report.missing)
        heard = {n for n in idle if word[report.reported_at][deployment.index_of[n]] >= report.window_end}
        hidden = _unexcused(heard, report, report.window_start, report.reported_at, deployment, outages)
        earlier = {
            node: omitted.get(node, (0, report.window_end)) for node in hidden if is_needed(node, report)
        }
        omitted = {node: (windows + 1, first_ms) for node, (windows, first_ms) in earlier.items()}
        by_ms = report.window_end - deployment.settings.deadline_ms  # a source tells only of whole rounds
        dead = {node for node, (windows, ms) in omitted.items() if windows >= BLIND_WINDOWS and ms <= by_ms}
        period_ms = max(table.period_ms for table in deployment.settings.tables.values())
        if dead and (dead := dead - record.sampled(report.window_start - 2 * period_ms, report.window_end)):
            detail = f"does not say that it has no reading of {listed(dead)}, nor did those before it"
            yield Violation(Promise.NEVER_PARTIAL, f"{report.title}: {detail}")
            return
