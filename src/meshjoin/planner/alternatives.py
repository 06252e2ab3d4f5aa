"""Why a block runs where it does: every way that placement weighed for it, with its price.

Readings cross the mesh once, however many blocks need them, so a block has no price of its own. Each way is
priced with all the queries together, and the other blocks left where they are.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

from meshjoin.planner.costs import BLOCK_GAIN, Costs
from meshjoin.planner.placement import BlockKey, Placement, allowed, is_fitting, options_of, place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.wording import where
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Query
from meshjoin.wire.plan import Mode

SAME_PRICE = 0.005  # a difference of less than this share is not worth an operator's thought


class _Way(NamedTuple):
    placement: Placement
    bits: float
    fits: bool
    is_allowed: bool


def weigh(
    workload: Workload, queries: Mapping[int, Query], strategy: Strategy, round_ms: int, query_id: int
) -> list[dict[str, Any]]:
    """For each block of one query: the reason for its place, and the alternatives, the cheapest first."""
    placed = place(workload, queries, strategy, round_ms)
    keys: list[BlockKey] = [key for key in placed if key[0] == query_id]
    if strategy in (Strategy.SHIP_ALL, Strategy.FILTER_ONLY):
        return [{"why": f"The strategy {strategy} allows no other way.", "alternatives": []} for _ in keys]
    options = options_of(workload, tuple(queries.items()), strategy, round_ms)
    costs, weighed = Costs(workload, [each for own in options.values() for each in own], round_ms), []
    for key in keys:
        permitted, ways = allowed(options[key], costs, strategy, round_ms), []
        for each in options[key]:
            bits = costs.bits({**placed, key: each}.values())
            ways.append(_Way(each, bits, is_fitting(each, costs, round_ms), each in permitted))
        ways.sort(key=lambda way: way.bits)
        [chosen] = (way for way in ways if way.placement == placed[key])
        alternatives = [
            {"where": where(way.placement), "bits": round(way.bits), "verdict": _verdict(way, chosen)}
            for way in ways
        ]
        weighed.append({"why": _why(chosen, ways, strategy), "alternatives": alternatives})
    return weighed


def _verdict(way: _Way, chosen: _Way) -> str:
    if way == chosen:
        return "chosen"
    return "possible" if way.is_allowed else "not allowed" if way.fits else "does not fit"


def _why(chosen: _Way, ways: list[_Way], strategy: Strategy) -> str:
    if len(ways) == 1:
        return "The base needs these readings in any case, for this query or for another."
    rivals = [way for way in ways if way.is_allowed and way != chosen]
    sentences = [_against(chosen, rivals[0])] if rivals else []
    if any(way.fits and not way.is_allowed for way in ways):
        sentences.append(f"The strategy {strategy} keeps a join in the mesh if it fits there.")
    sentences += [
        f"It does not fit {where(way.placement)}: in the past season's worst weather, that would outgrow "
        "one source's tuple, or what one round can bring home in time."
        for way in ways
        if not way.fits
    ]
    return " ".join(sentences)


def _against(chosen: _Way, rival: _Way) -> str:
    """Beside the cheapest of the others that are possible."""
    more, running = rival.bits / chosen.bits - 1, f"To run it {where(rival.placement)},"
    is_favoured = rival.placement.mode < Mode.MATCHES <= chosen.placement.mode
    if abs(more) < SAME_PRICE:
        return f"{running} would cost about the same{', and a tie goes to the mesh' * is_favoured}."
    if more > 0:
        extra = f"{running} would send {more:.0%} more bits to the base."
        return f"Beside the other blocks, this is the cheapest way. {extra}"
    saving = f"{running} would send {-more:.0%} fewer bits to the base"
    if -more < BLOCK_GAIN and is_favoured:
        return f"{saving}, which is too small a gain to take work out of the mesh."
    return f"{saving}, but only with the other blocks as they are now, and those were placed after it."
