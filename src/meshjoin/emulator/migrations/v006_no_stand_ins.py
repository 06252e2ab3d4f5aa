"""The log's copies of the catalog lose their lists of the reports and open windows that a wipe took."""

from meshjoin.emulator.log_entries import Entry
from meshjoin.emulator.migrations import Step

OPEN_WINDOWS, ALARM_RULES = 8, 9  # their places in a copy. All that follows was about lost reports


def migrate(step: Step) -> None:
    step.change_entries(_narrowed)


def _narrowed(entry: Entry) -> Entry:
    if "confirmed" not in entry:
        return entry
    copies = [(*copy[:OPEN_WINDOWS], *copy[ALARM_RULES : ALARM_RULES + 1]) for copy in entry["confirmed"]]
    return entry | {"confirmed": copies}
