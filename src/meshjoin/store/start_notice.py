"""What an operator is told when the base starts on a store that knows nothing of the latest time."""

from collections.abc import Callable
from datetime import datetime

TimeOf = Callable[[int], datetime | None]


def start_notice(now_ms: int, written_ms: int | None, time_of: TimeOf) -> str:
    """A restored backup looks just like a long outage, so this says only what is true of both."""

    def when(time_ms: int) -> str:
        time = time_of(time_ms)
        return f"{time:%Y-%m-%d %H:%M:%S} UTC" if time else f"{time_ms // 1000:,} s"

    started = f"the base started at {when(now_ms)}"
    what = "changes to queries, lookup tables and rules come back by themselves, so do not repeat them"
    what += ". Later questions about the past must be asked again"
    if written_ms is None:
        return (
            f"{started} with no queries or reports in its store. "
            f"If it has run before, its reports are lost, and {what}"
        )
    return (
        f"{started}, and no report or change of query is stored after {when(written_ms)}. "
        f"If you restored a backup, {what}. Later windows are reported again"
    )
