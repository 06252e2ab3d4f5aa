"""What the planner does with one query, and what each strategy would have cost, as plain data.

A *path* is a stretch of the collection tree. Where branches meet, the path goes on from the one that has
the most of the query's sources, and the others end there (a heavy-path decomposition). Tuples are counted
for a round in which every source passes its own predicates, so the numbers show the tree's shape and not
the weather.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from meshjoin.deployment import BASE
from meshjoin.planner import shapes
from meshjoin.planner.forecast import Traffic, cost_on, season_days, spread_mj, traffic_of
from meshjoin.planner.load import Load, Observed, load_of
from meshjoin.planner.mesh import NO_PARENT, Mesh, depths, route
from meshjoin.planner.placement import Placement, place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.tree import Tree
from meshjoin.planner.wording import how, runs_in_mesh, where
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Block, Query
from meshjoin.wire.plan import Mode


def describe_blocks(workload: Workload, placements: Sequence[Placement]) -> list[dict[str, Any]]:
    return [
        {
            "tables": list(each.block.tables),
            "mode": each.mode.name.lower(),
            "in_mesh": runs_in_mesh(each),
            "where": where(each),
            "how": how(each),
            "pairs": len(workload.join(each.block).left) if len(each.block.tables) == 2 else None,
        }
        for each in placements
    ]


def expected_operands(workload: Workload, placements: Sequence[Placement]) -> list[dict[str, Any]]:
    """Each side of each block, in the mean round of the past season."""
    described: list[dict[str, Any]] = []
    for each in placements:
        profile = workload.profile(each.block)
        sent = np.logical_or(*profile.passes) if each.mode == Mode.FILTER else profile.sends
        sent = (sent & (each.mode <= Mode.MATCHES)) | each.is_unfiltered
        described += _operands(workload, each.block, profile.passes, profile.matches, sent)
    return described


def _operands(
    workload: Workload, block: Block, passes: Sequence[np.ndarray], matches: np.ndarray, sent: np.ndarray
) -> Iterator[dict[str, Any]]:
    join, stations = workload.join(block), workload.deployment.stations
    for table, side, passing in zip(block.tables, (join.left, join.right), passes, strict=False):
        sources, masks = np.unique(side), {"passing": passing, "matching": matches, "sent": sent}
        yield {"table": table, "sources": [stations[source].node for source in sources]} | {
            name: round(float(mask[..., sources].mean()), 4) if len(sources) else 0.0
            for name, mask in masks.items()
        }


def price_strategies(workload: Workload, mesh: Mesh, query: Query, round_ms: int) -> list[dict[str, Any]]:
    """The query on its own, over a season like the past one, the longest-lived first."""
    prices = []
    for strategy in Strategy:
        energy_mj = season_mj(workload, mesh, {0: query}, strategy, round_ms)
        prices.append(
            {
                "strategy": strategy.value,
                "radio_j_per_hour": round(float(energy_mj.sum()) * 3_600 / round_ms, 2),
                "hottest_radio_mw": round(float(energy_mj.max()) * 1_000 / round_ms, 4),
                "days": round(float(season_days(mesh, energy_mj, round_ms).min()), 1),
            }
        )
    return sorted(prices, key=lambda price: -price["days"])  # type: ignore[operator]


def season_mj(
    workload: Workload, mesh: Mesh, queries: Mapping[int, Query], strategy: Strategy, round_ms: int
) -> np.ndarray:
    """By station, in the mean round."""
    placed = place(workload, queries, strategy, round_ms)
    traffic = traffic_of(workload, queries, placed, round_ms).usual()
    if strategy not in (Strategy.CENTROID, Strategy.REGION):
        return spread_mj(mesh, traffic)
    load = load_of(workload, placed, round_ms, Observed.nothing(workload))
    parent = np.array(shapes.gathering(mesh, load, (), by_region=strategy == Strategy.REGION))
    return cost_on(
        mesh, parent, _held_on(parent, traffic, _partners(workload, list(placed.values())))
    ).energy_mj


def describe_paths(
    workload: Workload, mesh: Mesh, parent: list[int], placements: Sequence[Placement]
) -> list[dict[str, Any]]:
    """Those that carry something of these blocks, the busiest first. Each lists its nodes from the far end,
    and last the node at which it ends."""
    size, stations = mesh.size, workload.deployment.stations
    is_source, is_shipped = np.zeros((2, size), bool)
    for each in placements:
        is_source |= (sources := workload.join(each.block).sources)
        is_shipped |= sources & (not runs_in_mesh(each))
    partners = [0 if is_shipped[s] else each for s, each in enumerate(_partners(workload, placements))]
    # With one bit for each tuple that goes all the way, and none for the others, `bits` counts both kinds.
    load = Load(is_source.astype(float), is_shipped.astype(float), partners, 0, 0.0, ())
    tree = Tree(mesh, parent, load, np.zeros(size), (), size)
    below, entering = is_source.astype(int), is_source.astype(int)
    heaviest: dict[int, int] = {}
    paths: dict[int, list[int]] = {}  # by the node that each has reached
    for node in np.argsort(-depths(np.array(parent)), kind="stable").tolist():
        if (above := parent[node]) == NO_PARENT or not below[node]:
            continue
        paths[node] = [*paths.pop(heaviest[node]), node] if node in heaviest else [node]
        below[above] += below[node]
        if above != BASE and (above not in heaviest or below[node] > below[heaviest[above]]):
            heaviest[above] = node
    leaving = {head: round(sum(tree.bits(head))) for head in paths}
    for head, tuples in leaving.items():
        entering[parent[head]] += tuples
    described = [
        {
            "nodes": [stations[node].node for node in (*nodes, parent[head])],
            "tuples_in": int(entering[nodes].sum()),
            "tuples_out": leaving[head],
        }
        for head, nodes in paths.items()
    ]
    return sorted(described, key=lambda path: -path["tuples_in"])  # type: ignore[operator]


def _partners(workload: Workload, placements: Sequence[Placement]) -> list[int]:
    """By station, as the bits of an integer: those that it is to meet in the mesh."""
    size = len(workload.deployment.stations)
    paired = np.zeros((size, size), bool)
    for join in (workload.join(each.block) for each in placements if runs_in_mesh(each)):
        paired[join.left, join.right] = paired[join.right, join.left] = True
    return [int.from_bytes(row.tobytes(), "little") for row in np.packbits(paired, axis=1, bitorder="little")]


def _held_on(parent: np.ndarray, traffic: Traffic, partners: Sequence[int]) -> Traffic:
    """On a tree that is known, a tuple is held up to the first node that has all its partners below it."""
    routes = [route(parent, station) for station in range(len(parent))]
    subtrees = [0] * len(parent)
    for station, hops in enumerate(routes):
        for hop in hops:
            subtrees[hop] |= 1 << station
    held_hops = [
        sum(bool(partners[station] & ~subtrees[hop]) for hop in hops) for station, hops in enumerate(routes)
    ]
    return replace(traffic, held_hops=np.array(held_hops)[:, None] * (traffic.held_hops > 0))
