"""Links that are not what the map and the radio's data sheet say.

However bad the others are, the links of one spanning tree work both ways. So every node keeps a route
to the base, and the promises apply to all of them.
"""

import math

from numpy.random import Generator
from scipy.sparse.csgraph import breadth_first_order
from scipy.spatial import KDTree

from meshjoin.deployment import Station
from meshjoin.scenario.generate.recipe import Recipe
from meshjoin.scenario.topology import coordinates, within

Links = dict[tuple[int, int], float]

FURTHEST_REACH = 1.3  # times the range on the data sheet


def draw_links(recipe: Recipe, stations: tuple[Station, ...], rng: Generator) -> Links | None:
    """None if every link is as the map says."""
    if not (recipe.patchy or recipe.misleading_share or recipe.mast):
        return None
    xy, range_m, ids = coordinates(stations), recipe.radio.range_m, [station.node for station in stations]
    pdr = round(1 - (recipe.radio.loss if recipe.air.loss is None else recipe.air.loss), 6)
    _, parent = breadth_first_order(within(xy, range_m), 0)
    links: Links = {}
    for one, other in sorted(KDTree(xy).query_pairs(FURTHEST_REACH * range_m)):
        reach = math.dist(xy[one], xy[other]) / range_m
        in_tree = bool(parent[one] == other or parent[other] == one)
        there, back = _patchy(reach, in_tree, rng) if recipe.patchy else (pdr * (reach <= 1),) * 2
        if recipe.misleading_share and not in_tree and rng.random() < recipe.misleading_share:
            there, back = _misleading(reach, pdr, rng)
        links[ids[one], ids[other]], links[ids[other], ids[one]] = there, back
    if recipe.mast:
        mast = ids[0 if rng.random() < 0.5 else rng.integers(len(ids))]
        links |= {(mast, node): max(pdr, links.get((mast, node), 0)) for node in ids if node != mast}
    return {ends: share for ends, share in links.items() if share}


def _patchy(reach: float, in_tree: bool, rng: Generator) -> tuple[float, float]:
    """Quality fades with distance, and is shadowed by pair and by direction."""
    reach += rng.normal(0, 0.14)

    def one_way() -> float:
        pdr = max(0.97 / (1 + math.exp(7 * (reach + rng.normal(0, 0.06) - 1.05))), 0.6 * in_tree)
        return round(pdr, 2) if pdr >= 0.1 else 0

    return one_way(), one_way()


def _misleading(reach: float, pdr: float, rng: Generator) -> tuple[float, float]:
    """The link works only one way, or it exists exactly if the map says that it does not."""
    against_the_map = (0.0, 0.0) if reach <= 1 else (pdr, pdr)
    return [(pdr, 0.0), (0.0, pdr), against_the_map][rng.integers(3)]
