"""Was each stand-in made that was wanted after a wipe? Their names and rows are judged like any report's."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace

from meshjoin.deployment import Settings
from meshjoin.verify.naming import CATCH_UP_MS
from meshjoin.verify.outages import Outages
from meshjoin.verify.record import Record, Report
from meshjoin.verify.submissions import Version
from meshjoin.verify.violation import Promise, Violation, seconds


def as_versions(version: Version) -> Iterator[Version]:
    """A stand-in is never revised. But after a rollback a window may have a second, under a new number."""
    seen, layers = Counter[int](), defaultdict[int, list[Report]](list)
    for report in version.stand_ins:
        layers[seen[report.window_start]].append(report)
        seen[report.window_start] += 1
    for reports in layers.values():
        starts_ms = sorted(report.window_start for report in reports)
        yield replace(
            version,
            allowed_starts_ms=starts_ms,
            reports=reports,
            revised_until_ms=0,
            again_starts_ms=frozenset(),
            afresh_ms=frozenset(starts_ms),
        )


def check_made(version: Version, record: Record, settings: Settings, outages: Outages) -> Iterator[Violation]:
    """One that needs no reader has a deadline. A reader may lack days of them, which must keep coming."""
    end_of, made_ms = version.question.end_of, dict[int, int]()
    for report in sorted([*version.reports, *version.stand_ins], key=lambda report: -report.reported_at):
        made_ms[report.window_start] = report.reported_at
    for report in version.stand_ins:
        if report.window_end != end_of(report.window_start) or report.revision:
            yield Violation(Promise.IN_ORDER, f"{report.title}: stands in for no window of its query")
    latest_ms = max((report.reported_at for report in record.stand_ins), default=0)
    for wanted in version.wanted:
        for start_ms in wanted.starts_ms:
            from_ms = max(wanted.since_ms, outages.deadline_from_ms(end_of(start_ms)))
            title = f"{version.question.name}, window to {seconds(end_of(start_ms))}"
            if wanted.is_for_a_reader:
                due_ms = outages.base_has_had_ms(max(from_ms, latest_ms), CATCH_UP_MS // 2)
            else:
                due_ms = outages.base_has_had_ms(from_ms, settings.deadline_ms)
            if start_ms not in made_ms and due_ms <= settings.finish_ms:
                yield Violation(Promise.NOT_LOST, f"{title}: never made again after the wipe")
            elif (late_ms := made_ms.get(start_ms, 0) - due_ms) > 0 and not wanted.is_for_a_reader:
                yield Violation(Promise.ON_TIME, f"{title}: made again {seconds(late_ms)} late")
