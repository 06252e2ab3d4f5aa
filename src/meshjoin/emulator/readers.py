"""Which windows the operator asks a wiped base to report afresh. Nothing but their starts is passed on.

They are those on which a reader has not said that it has had the last word. What it was sent counts for
nothing. A window that has left the nodes' logs cannot be made again.
"""

from collections.abc import Iterator
from functools import cache

from meshjoin.base.results.archive import Archive
from meshjoin.deployment import Deployment
from meshjoin.node.log import horizon_ms
from meshjoin.serve.cursors import Cursors
from meshjoin.store.store import Report


def unsettled(archive: Archive, cursors: Cursors, deployment: Deployment, by_ms: int) -> Iterator[Report]:
    """The latest report on each such window. None that was made after `by_ms` can have arrived."""
    if cursors.broker is None and not any(cursors.clients):
        return
    tables, flash_bytes = deployment.settings.tables, deployment.settings.hardware.flash_bytes
    logged_ms = max((horizon_ms(table, flash_bytes) for table in tables.values()), default=0)
    of, has_reader = cache(cursors.of), cache(cursors.has_reader)
    for report in archive.last_words(by_ms - logged_ms):
        is_awaited = has_reader(report.query) and (not report.final or report.reported_at > by_ms)
        read = of(report.query)
        if is_awaited or (read is not None and report.report > read):
            yield report
