"""What the planner does with one query, and what each strategy would have cost, as plain data.

A *path* is a stretch of the collection tree. Where branches meet, the path goes on from the one that has
the most of the query's sources, and the others end there (a heavy-path decomposition). Tuples are counted
for a round in which every source passes its own predicates, so the numbers show the tree's shape and not
the weather.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import zip_longest
from typing import Any

import numpy as np

from meshjoin.digest import GREATEST, LEAST, SUM
from meshjoin.planner import shapes
from meshjoin.planner.choice import LEAST_GAIN, Choice, Way
from meshjoin.planner.forecast import Traffic, cost_on, season_days, senders_of, spread_mj
from meshjoin.planner.load import Load, Observed, load_of, partner_sets
from meshjoin.planner.mesh import NO_PARENT, Mesh, depths, route
from meshjoin.planner.placement import Placement, place
from meshjoin.planner.sizes import Sizer
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.tree import Tree
from meshjoin.planner.workload import Workload
from meshjoin.query.boxes import Boxes
from meshjoin.query.logical import Block, Query
from meshjoin.wire.plan import NO_LEAD, Mode

_JOINED = {
    Mode.FILTER: "Joined at the base, from the readings that pass their own table's predicates.",
    Mode.BAND: "Joined at the base, behind bands: a source stays quiet until its readings could match.",
    Mode.MATCHES: "Joined in the mesh, on the way up. Only the readings of sources that match go on.",
    Mode.FLAGS: "Joined in the mesh, on the way up. Only a flag for each source that matches goes on.",
    Mode.TOTALS: "Joined in the mesh, on the way up. Only partial aggregates go on.",
}
_FOLDS = {SUM: "the sum of", LEAST: "the least", GREATEST: "the greatest"}
_ALONE = {
    Mode.FILTER: "Each source sends the base those of its readings that pass.",
    Mode.FLAGS: "Each source tests its own readings, and sends only a flag.",
    Mode.TOTALS: "Each source adds up its own readings, and the partial aggregates are merged on the way up.",
}


def describe_blocks(
    workload: Workload, placements: Sequence[Placement], chosen: Sequence[Choice | None] = ()
) -> list[dict[str, Any]]:
    described = []
    for each, choice in zip_longest(placements, chosen):
        tables = each.block.tables
        how = (_JOINED if len(tables) == 2 else _ALONE)[each.mode]
        if each.is_unfiltered:
            how = "Every reading of every source goes to the base."
        if each.advance_ms:
            how += "".join(dict.fromkeys(_digest_in_words(workload, each.block, side) for side in (0, 1)))
        if each.lead != NO_LEAD:
            follower, lead = tables[1 - each.lead], tables[each.lead]
            how += f" A {follower} source is dormant until a {lead} partner passes its own predicates."
        if each.slice_ms:
            how += f" In case it is cut off, a source sends the base a slice every {each.slice_ms // 1000} s."
        how += _why(choice) if choice else ""
        if choice and each.advance_ms and choice.way != Way.DIGESTS:
            how += " But it has begun by digests, so the base lacks the readings of its windows."
        described.append(
            {
                "tables": list(tables),
                "mode": each.mode.name.lower(),
                "in_mesh": each.mode >= Mode.MATCHES,
                "how": how,
                "pairs": len(workload.join(each.block).left) if len(tables) == 2 else None,
            }
        )
    return described


def _why(choice: Choice) -> str:
    if len(choice.bits) == 1:
        return f" It had best be joined {choice.way}, because {choice.reason}." * bool(choice.reason)
    ways = ", ".join(f"{bits / 8:,.0f} if it is joined {way}" for way, bits in choice.bits.items())
    words = f" By the past season, the bytes that reach the base in a round would be {ways}."
    if round(choice.bits[choice.way] / 8) > round(min(choice.bits.values()) / 8):
        words += f" It keeps its usual place, as all such moves together would save under {LEAST_GAIN:.0%}."
    return words


def _digest_in_words(workload: Workload, block: Block, side: int) -> str:
    form, table = workload.join(block).forms[side], workload.deployment.settings.tables[block.tables[side]]
    parts = [f"each distinct {table.columns[column].name}" for column in form.keys] + [
        "a count"
    ] * form.is_counted
    parts += [f"{_FOLDS[fold]} {table.columns[column].name}" for column, fold in form.folded]
    return f" A {table.name} source's digest of a window is {', '.join(parts) or 'one bit'}."


def expected_operands(workload: Workload, placements: Sequence[Placement]) -> list[dict[str, Any]]:
    """Each side of each block, in the mean round of the past season."""
    described: list[dict[str, Any]] = []
    for each in placements:
        profile = workload.profile(each.block)
        sent = np.logical_or(*profile.passes) if each.mode == Mode.FILTER else profile.sends
        sent = (sent & (each.mode <= Mode.MATCHES)) | each.is_unfiltered
        described += _operands(workload, each.block, profile.passes, profile.matches, sent)
    return described


def measured_operands(
    workload: Workload, placements: Sequence[Placement], observed: Observed
) -> list[dict[str, Any]]:
    """The same, by the latest values that the base has. A source may be sending for another query's sake."""
    described: list[dict[str, Any]] = []
    latest = Boxes(observed.values, observed.values)
    sent = observed.spoke & (observed.shipped_bits > observed.series_bits / 2)
    for block, *_ in placements:
        join = workload.join(block)
        is_live = join.may_match(latest, latest) & observed.spoke[join.left] & observed.spoke[join.right]
        matches = np.isin(join.indexes, [join.left[is_live], join.right[is_live]])
        passes = [join.may_pass(side, latest, join.indexes) for side in (0, 1)]
        described += _operands(workload, block, passes, matches, sent[join.indexes])
    return described


def _operands(
    workload: Workload, block: Block, passes: Sequence[np.ndarray], matches: np.ndarray, sent: np.ndarray
) -> Iterator[dict[str, Any]]:
    """The masks are by source."""
    join, stations = workload.join(block), workload.deployment.stations
    for table, paired, passing in zip(block.tables, join.paired, passes, strict=False):
        sources = np.flatnonzero(paired[join.indexes])
        masks = {"passing": passing, "matching": matches, "sent": sent}
        yield {"table": table, "sources": [stations[index].node for index in join.indexes[sources]]} | {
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
    """By index, in the mean round."""
    placed = place(workload, queries, strategy, round_ms)
    sizes = Sizer(workload, queries, placed, round_ms).expected()
    traffic = senders_of(workload, placed, round_ms, workload.profile).traffic(sizes).usual()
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
        is_shipped |= sources & (each.mode < Mode.MATCHES)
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
        if not mesh.is_root[above] and (above not in heaviest or below[node] > below[heaviest[above]]):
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
    """By index, as the bits of an integer: those that it is to meet in the mesh."""
    joins = (workload.join(each.block) for each in placements if each.mode >= Mode.MATCHES)
    return partner_sets(len(workload.deployment.stations), ((join.left, join.right) for join in joins))


def _held_on(parent: np.ndarray, traffic: Traffic, partners: Sequence[int]) -> Traffic:
    """On a tree that is known, a tuple is held up to the first node that has all its partners below it."""
    routes = [route(parent, index) for index in range(len(parent))]
    subtrees = [0] * len(parent)
    for index, hops in enumerate(routes):
        for hop in hops:
            subtrees[hop] |= 1 << index
    held_hops = [
        sum(bool(partners[index] & ~subtrees[hop]) for hop in hops) for index, hops in enumerate(routes)
    ]
    return replace(traffic, held_hops=np.array(held_hops)[:, None] * (traffic.held_hops > 0))
