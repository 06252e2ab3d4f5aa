"""The log's copies of the queries gain the column `at_once`, as the store's have."""

from meshjoin.emulator.log_entries import Entry
from meshjoin.emulator.migrations import Step

QUERIES = 2  # their place in a copy of the catalog


def migrate(step: Step) -> None:
    step.change_entries(_widened)


def _widened(entry: Entry) -> Entry:
    if "confirmed" not in entry:
        return entry
    copies = [list(copy) for copy in entry["confirmed"]]
    for copy in copies:
        copy[QUERIES] = [(*row, False) for row in copy[QUERIES]]
    return entry | {"confirmed": copies}
