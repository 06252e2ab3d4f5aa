"""What one query would cost in each place where it could be joined, as plain data."""

from collections.abc import Sequence
from functools import partial
from typing import Any

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.planner.admission import season_days
from meshjoin.planner.demand import Demand, with_bounds, without_bounds
from meshjoin.planner.energy import full_bits, score, spread_mj, tree_mj
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.operands import Cell, Operands, traffic_of
from meshjoin.planner.sites import Siter
from meshjoin.planner.strategy import Shape, Strategy
from meshjoin.planner.waves import crowded_mj

MOST_SOURCES_PLANNED = 150  # for more, sites are only sketched, since an operator is waiting

BOUNDS = "bounds"
"""Joined at the base, behind bands that keep most readings at their sources."""


def price_places(
    mesh: Mesh, demand: Demand, round_ms: int, running: Sequence[Cell] = ()
) -> list[dict[str, Any]]:
    """The query on its own, cheapest place first. A shape that is running is priced as it is laid out."""
    bits = full_bits(mesh.deployment, round_ms)
    at_base = {
        BOUNDS: with_bounds([demand], bits),
        Strategy.FILTER_ONLY.value: without_bounds(demand, bits, filtered=True),
        Strategy.SHIP_ALL.value: without_bounds(demand, bits, filtered=False),
    }
    spent_mj = {place: spread_mj(mesh, traffic, wave_mj=crowded_mj) for place, traffic in at_base.items()}
    if len(demand.join.left):
        siter = Siter(Operands(mesh, [demand], round_ms), np.ones(mesh.size))
        is_large = demand.join.sources.sum() > MOST_SOURCES_PLANNED
        for shape in Shape:
            if running and running[0].shape == shape:
                side = running[0].stored_sides[running[0].joins.index(demand.join)]
                layouts = [list(map(Operands(mesh, [demand], round_ms, (side,)).priced, running))]
            else:
                layouts = [siter.sketch(shape)] if is_large else siter.layouts(shape)
            spent_mj[shape.value] = min((_sited_mj(mesh, cells) for cells in layouts), key=score)
    return [
        {
            "place": place,
            "radio_j_per_hour": round(float(spent.sum()) * 3_600 / round_ms, 2),
            "hottest_radio_mw": round(float(spent.max()) * 1_000 / round_ms, 4),
            "days": round(float(season_days(mesh, spent, round_ms).min()), 1),
        }
        for place, spent in sorted(spent_mj.items(), key=lambda item: score(item[1]))
    ]


def _sited_mj(mesh: Mesh, cells: Sequence[Cell]) -> np.ndarray:
    """A site closes at no fixed time, so its claims cannot go on trust."""
    inside_mj, sifted = traffic_of(cells, mesh.size)
    return spread_mj(mesh, sifted, inside_mj, partial(tree_mj, is_round=False))


def describe_operands(deployment: Deployment, demand: Demand) -> list[dict[str, Any]]:
    join, described = demand.join, []
    for table, members, passes in zip(join.query.tables, (join.left, join.right), demand.passes, strict=True):
        sources = np.unique(members)
        shares = {"passing": passes, "matching": demand.matches, "sent": demand.sends}
        described.append(
            {"table": table, "sources": [deployment.stations[source].node for source in sources]}
            | {
                name: round(float(share[sources].sum()) / max(1, len(sources)), 4)
                for name, share in shares.items()
            }
        )
    return described


def describe_cells(deployment: Deployment, cells: Sequence[Cell]) -> list[dict[str, Any]]:
    def nodes(stations: Sequence[int]) -> list[int]:
        return [deployment.stations[station].node for station in stations]

    return [
        {
            "shape": cell.shape.value,
            "queries": [join.query.name for join in cell.joins],
            "site": nodes(cell.holders),
            "stored": nodes(cell.sources[0]),
            "routed": nodes(cell.sources[1]),
        }
        for cell in cells
    ]
