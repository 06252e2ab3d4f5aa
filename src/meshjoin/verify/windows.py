"""Is every owed window reported once, in order and on time, and revised by the rules?

These checks need only the reports. Who may be named is in `naming`, and the rows are in `rows` and
`summaries`.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise

from meshjoin.deployment import Settings
from meshjoin.verify.outages import Outages
from meshjoin.verify.record import Record, Report
from meshjoin.verify.submissions import Version
from meshjoin.verify.violation import Promise, Violation, seconds


def by_window(reports: Sequence[Report]) -> dict[int, list[Report]]:
    """Each window's reports in order of publication, keyed by its start."""
    windows = defaultdict(list)
    for report in reports:
        windows[report.window_start].append(report)
    return dict(windows)


def with_expiry(reports: Sequence[Report], finish_ms: int) -> Iterator[tuple[Report, int]]:
    """Each report, and until when it was the latest word on its window."""
    for revisions in by_window(reports).values():
        yield from zip(revisions, [*(later.reported_at for later in revisions[1:]), finish_ms], strict=True)


def check_publication(
    record: Record, admitted: Sequence[Report], finish_ms: int, outages: Outages
) -> Iterator[Violation]:
    """`admitted` holds the reports that answer an admitted query."""
    for report in record.reports:
        if outages.base_surely_absent(report.reported_at):
            yield Violation(
                Promise.IN_ORDER, f"{report.title}: came from a base that was down, or a lost store"
            )
        if report.reported_at > finish_ms:
            yield Violation(Promise.IN_ORDER, f"{report.title}: came after the run had ended")
    for earlier, later in pairwise(record.reports):
        if earlier.report == later.report:
            yield Violation(Promise.IN_ORDER, f"two reports have the number {later.report}")
        if later.reported_at < earlier.reported_at:
            yield Violation(Promise.IN_ORDER, f"{later.title}: has a higher number than a later report")
    strays = Counter(report.query for report in record.reports) - Counter(report.query for report in admitted)
    for query, count in strays.items():
        yield Violation(Promise.IN_ORDER, f"{query}: has {count} reports, but was not admitted")


def check_order(version: Version) -> Iterator[Violation]:
    for report in version.reports:
        is_allowed = any(
            report.window_start in each for each in (version.allowed_starts_ms, version.again_starts_ms)
        )
        if not is_allowed or report.window_end != version.question.end_of(report.window_start):
            yield Violation(Promise.IN_ORDER, f"{report.title}: this window is not owed")
        if report.reported_at < report.window_end:
            yield Violation(Promise.IN_ORDER, f"{report.title}: came before the window ended")
    for earlier, later in pairwise(report for report in version.reports if report.revision == 0):
        if later.window_start <= earlier.window_start:
            yield Violation(Promise.IN_ORDER, f"{later.title}: came after {earlier.title}")


def check_revisions(reports: Sequence[Report]) -> Iterator[Violation]:
    for revisions in by_window(reports).values():
        for expected, report in enumerate(revisions):
            if report.revision != expected:
                yield Violation(Promise.IN_ORDER, f"{report.title}: should be revision {expected}")
            if report.status != (
                "incomplete" if report.missing or report.failure is not None else "complete"
            ):
                detail = f"{report.title}: is {report.status}, and names {len(report.missing)} nodes"
                yield Violation(Promise.NEVER_PARTIAL, detail)
        for earlier, later in pairwise(revisions):
            if earlier.status == "complete":
                yield Violation(Promise.NOT_LOST, f"{later.title}: follows a complete report")


def falls_due_ms(end_ms: int, settings: Settings, outages: Outages) -> int:
    return outages.base_has_had_ms(outages.deadline_from_ms(end_ms), settings.deadline_ms)


def check_deadlines(version: Version, settings: Settings, outages: Outages) -> Iterator[Violation]:
    question, windows = version.question, by_window(version.reports)
    last_reported_ms = max(windows, default=-1)
    for start_ms in sorted({*version.again_starts_ms, *question.owed_starts_ms}):
        end_ms = question.end_of(start_ms)
        due_ms = falls_due_ms(end_ms, settings, outages)
        if start_ms in windows:
            if (first := windows[start_ms][0]).reported_at > due_ms:
                yield Violation(Promise.ON_TIME, f"{first.title}: {seconds(first.reported_at - due_ms)} late")
        elif due_ms <= settings.finish_ms or start_ms < last_reported_ms:
            yield _never_reported(version, end_ms)


def _never_reported(version: Version, end_ms: int) -> Violation:
    return Violation(
        Promise.IN_ORDER, f"{version.question.name}, window to {seconds(end_ms)}: never reported"
    )
