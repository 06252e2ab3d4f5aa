"""Which windows the operator asks a wiped base to report afresh. Nothing but their starts is passed on.

They are those on which a reader is not known to have had the last word. One that was sent, and that its
client has not said it is past, is only in doubt. Those are asked for as far back as the mesh and the base can
go without making new windows late. A window that has left the nodes' logs cannot be made again.
"""

from collections.abc import Iterator
from functools import cache

from meshjoin.base.results.archive import Archive
from meshjoin.deployment import Deployment
from meshjoin.node.log import horizon_ms
from meshjoin.serve.cursors import Cursors
from meshjoin.store.store import Report

MOST_DOUBTED_WINDOWS = 5_000  # the base answers them all before their queries' new ones
MOST_DOUBTED_READINGS = 300_000  # taken by the whole mesh, in the span in which those windows end


def unsettled(archive: Archive, cursors: Cursors, deployment: Deployment, by_ms: int) -> Iterator[Report]:
    """The latest report on each such window. None that was made after `by_ms` can have arrived."""
    if cursors.broker is None and not any(cursors.clients):
        return
    tables, flash_bytes = deployment.settings.tables, deployment.settings.hardware.flash_bytes
    logged_ms = max((horizon_ms(table, flash_bytes) for table in tables.values()), default=0)
    readings_per_ms = sum(1 / tables[s.kind].period_ms for s in deployment.stations if s.kind in tables)
    of, at_best, has_reader = cache(cursors.of), cache(cursors.at_best), cache(cursors.has_reader)
    for newer, report in enumerate(archive.last_words(by_ms - logged_ms)):
        is_affordable = (
            newer < MOST_DOUBTED_WINDOWS
            and (by_ms - report.window_end) * readings_per_ms <= MOST_DOUBTED_READINGS
        )
        is_awaited = has_reader(report.query) and (not report.final or report.reported_at > by_ms)
        read = of(report.query) if is_affordable else at_best(report.query)
        if is_awaited or (read is not None and report.report > read):
            yield report
