"""Marks, made straight at the base of a story's mesh. Times are in seconds."""

from functools import partial

from meshjoin.base.marks import edits
from meshjoin.query.marks import Mark
from meshjoin.query.model import TS_LIMIT_MS


def edit(mesh, editing):
    base, now_ms = mesh.base, mesh.simulation.now_ms
    made = editing(base.catalog.deployment_with(None), now_ms)
    change = base.catalog_api.load_table(now_ms, made.name, made.lookup)
    assert not change.reason, change.reason
    return made.mark.id


def mark(mesh, node, from_s, until_s=None, **correction):
    """As bad, unless it is given a `gain` or an `offset`."""
    span = 1000 * from_s, TS_LIMIT_MS if until_s is None else 1000 * until_s
    wanted = Mark(node, 0, "", *span, "" if correction else None, **correction, note="a test")
    return edit(mesh, partial(edits.make, wanted))


def undo(mesh, mark_id):
    return edit(mesh, partial(edits.undo, mark_id, None))
