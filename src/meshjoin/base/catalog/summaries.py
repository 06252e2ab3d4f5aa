"""Keeps a retirement from changing whether a version is added up in the mesh.

No SQL takes some sources as sums, and a leaver as readings. So a version is summarised only if it could be
with its retired sources too, one of which may have too many rows in a lookup table.
"""

from contextlib import suppress
from dataclasses import replace

from meshjoin.base.catalog.fleet import with_leavers
from meshjoin.deployment import Deployment
from meshjoin.query.logical import Matches, Query
from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.pushdown.notes import describe

FOR_LEAVERS = "Readings are not summarised in the mesh, because of a retired node's rows in a lookup table."


def fit_for_leavers(query: Query, deployment: Deployment) -> Query:
    may_look_up = any(fold_case(name) in fold_case(query.select) for name in deployment.lookups)
    if query.has_old_rules or not (query.over_partials and may_look_up):
        return query
    stations = enumerate(deployment.fleet.enrolled)
    if retired := [at for at, each in stations if each.is_absent and each.kind in query.blocks[0].tables]:
        with suppress(QueryError):  # as for a window that outlasts the logs
            if not plan_query(query.sql, with_leavers(deployment, retired), is_admitted=True).over_partials:
                query = from_readings(query)
                return replace(query, notes=(*describe(query.blocks[0]), FOR_LEAVERS))
    return query


def from_readings(query: Query) -> Query:
    return replace(
        query, blocks=tuple(replace(b, result=Matches()) for b in query.blocks), over_partials=None
    )
