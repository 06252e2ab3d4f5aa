"""Who can hear whom, and which frames get through.

Bursty loss is a Gilbert-Elliott chain on each directed link: the good state delivers every frame and a
bad one none. The chain is in continuous time, so its state need only be drawn when a frame asks for
it, and the share of time that is bad equals the link's ordinary loss. Before the bursts begin and
after they end, each frame is lost independently.
"""

from math import exp, inf
from random import Random

import numpy as np
from scipy.spatial import KDTree

from meshjoin.scenario.model import Air, Scenario

Links = dict[int, dict[int, float]]
"""For each sender, the share of its frames that each listener hears. No share is zero."""


def links_of(scenario: Scenario) -> Links:
    stations, radio = scenario.deployment.stations, scenario.deployment.settings.radio
    links: Links = {station.node: {} for station in stations}
    if scenario.links is not None:
        for (src, dst), pdr in sorted(scenario.links.items()):
            if pdr > 0 and src != dst:
                links[src][dst] = pdr
    elif scenario.true_loss < 1:
        tree = KDTree(np.array([(station.x, station.y) for station in stations]))
        for a, b in sorted(tree.query_pairs(radio.range_m)):
            one, other = stations[a].node, stations[b].node
            links[one][other] = links[other][one] = 1 - scenario.true_loss
    return links


class IndependentLoss:
    def __init__(self, rng: Random) -> None:
        self._draw = rng.random

    def delivers(self, src: int, dst: int, pdr: float, now_us: int) -> bool:
        return self._draw() < pdr


class BurstyLoss:
    def __init__(self, rng: Random, burst_ms: int, from_ms: int = 0, until_ms: int | None = None) -> None:
        self._draw = rng.random
        self._burst_us = burst_ms * 1000
        self._from_us = from_ms * 1000
        self._until_us = inf if until_ms is None else until_ms * 1000
        self._last_seen: dict[tuple[int, int], tuple[int, bool]] = {}

    def delivers(self, src: int, dst: int, pdr: float, now_us: int) -> bool:
        if not self._from_us <= now_us < self._until_us:
            return self._draw() < pdr
        chance = pdr
        if seen := self._last_seen.get((src, dst)):
            then_us, was_good = seen
            chance += (was_good - pdr) * exp((then_us - now_us) / (self._burst_us * pdr))
        good = self._draw() < chance
        self._last_seen[src, dst] = now_us, good
        return good


def loss_in(air: Air, rng: Random) -> IndependentLoss | BurstyLoss:
    if air.burst_ms:
        return BurstyLoss(rng, air.burst_ms, air.burst_from_ms, air.burst_until_ms)
    return IndependentLoss(rng)
