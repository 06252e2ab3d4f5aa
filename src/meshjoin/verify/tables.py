"""Does each window use the lookup tables and the fleet that were in force for it?

A table applies to every window that ends two minutes or more after it was loaded, and to no other of a text
that was running then. The rows are judged by the tables that the history names, so here that claim is held
against the times at which they were loaded.
"""

from collections.abc import Collection, Iterator, Mapping

from meshjoin.verify import shape
from meshjoin.verify.question import SETTLING_MS
from meshjoin.verify.record import Record
from meshjoin.verify.submissions import Version
from meshjoin.verify.violation import Promise, Violation, seconds


def check_tables(
    version: Version, record: Record, changed: Mapping[int, Collection[str]]
) -> Iterator[Violation]:
    submission = version.submission
    if submission is None or submission.renews == 0:
        return
    tree = shape.parse(version.question.select)
    first = next((each for each in record.history or () if each.id == submission.renews), submission)
    since_ms = max(first.submitted_ms, submission.submitted_ms)  # a renewal may have been dated back
    for table in record.tables:
        loaded_ms, what = table["loaded_ms"], f"the table {table['name']} of {seconds(table['loaded_ms'])}"
        if table["version"] <= submission.tables_version:
            is_its_cause = bool(submission.renews) and table["version"] == submission.tables_version
            is_early = loaded_ms > since_ms and shape.tables_in(tree, changed[table["version"]])
            if is_early or (is_its_cause and loaded_ms != submission.submitted_ms):
                detail = f"{submission.name}: takes up {what} at {seconds(submission.submitted_ms)}"
                yield Violation(Promise.EXACT, detail)
        elif shape.tables_in(tree, changed[table["version"]]):
            stale = [report for report in version.reports if report.window_end >= loaded_ms + SETTLING_MS]
            for report in stale[:1]:
                yield Violation(Promise.EXACT, f"{report.title}: does not use {what}")
