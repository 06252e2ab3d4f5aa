"""Were the readers told the truth about each loss of the base's store?

An epoch names, for each query, the last window that does not come again. Whatever the store lacks must lie
at or before that, or a reader misses it in silence. And none of those may come after all.
"""

from collections.abc import Iterator, Sequence

from meshjoin.deployment import Settings
from meshjoin.verify.outages import Outages
from meshjoin.verify.record import Record
from meshjoin.verify.submissions import Version
from meshjoin.verify.violation import Promise, Violation, seconds
from meshjoin.verify.windows import falls_due_ms


def check_epochs(
    record: Record, versions: Sequence[Version], settings: Settings, outages: Outages
) -> Iterator[Violation]:
    """A run of an earlier release has no list of them, and nor has a deployment's record."""
    if record.epochs is None:
        return
    lost_ms = outages.base_lost_store_ms
    first = next(
        (report for report in record.reports if report.reported_at > lost_ms + outages.slack_ms), None
    )
    if (
        lost_ms
        and first
        and not any(lost_ms <= each.began_ms and each.number < first.report for each in record.epochs)
    ):
        yield Violation(Promise.NOT_LOST, f"{first.title}: follows a loss of the store that began no epoch")
    for epoch in record.epochs:
        for report in (each for each in record.reports if not each.revision):
            resumes_ms = epoch.resumes_ms_by_query.get(report.query, 0)
            if report.report < epoch.number and report.window_end > resumes_ms:
                yield Violation(
                    Promise.IN_ORDER, f"{report.title}: epoch {epoch.number} says that it is to come"
                )
            if report.report > epoch.number and report.window_end < resumes_ms:  # two texts may share an end
                yield Violation(
                    Promise.IN_ORDER, f"{report.title}: epoch {epoch.number} says that it is past"
                )
    for version in versions if record.epochs else ():
        name, end_of = version.question.name, version.question.end_of
        named_ms = record.epochs[0].resumes_ms_by_query.get(name, 0)
        # One that ends after the wipe and the last report may only be still to come.
        past_ms = max([outages.base_remembers_from_ms, *(report.window_end for report in version.reports)])
        for end_ms in (end_of(ms) for ms in version.wiped_starts_ms if end_of(ms) > named_ms):
            if end_ms <= past_ms or falls_due_ms(end_ms, settings, outages) <= settings.finish_ms:
                yield Violation(
                    Promise.NOT_LOST, f"{name}, window to {seconds(end_ms)}: is lost, and no epoch says so"
                )
