"""Where the radio's energy went after warm-up: by kind of message, and by distance from the base.

Both are cut from the verifier's own accounts, so each adds up to its total.
"""

from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import numpy as np

from meshjoin.lab.review.wiretap import Role, Tapped, kind_of
from meshjoin.scenario.model import Scenario
from meshjoin.scenario.topology import delivery_ratios, hops_to_base, working_links
from meshjoin.verify.energy import Energy, charges_for, energy_of
from meshjoin.verify.outages import SLACK_MS, Outages
from meshjoin.verify.record import Frames, read_frames

GIVEN_UP = "unfinished packet"


class Ring(NamedTuple):
    """The nodes that are equally many hops from the base."""

    hops: int
    nodes: int
    radio_j: float
    hottest_j: float


def by_kind(scenario: Scenario, run: Path, tapped: Iterable[Tapped]) -> dict[str, dict[Role, float]]:
    """Dearest first. `tapped` is the whole log. Retries and acknowledgements count toward their message."""
    deployment, ratios = scenario.deployment, delivery_ratios(scenario)
    frames, outages = read_frames(run, deployment), Outages(scenario, scenario.faults, SLACK_MS)
    kinds, roles = _label(tapped, len(frames.src))

    def spent_j(chosen: np.ndarray) -> float:
        return energy_of(charges_for(_only(frames, chosen), deployment, ratios, outages), deployment).radio_j

    spent = {kind: {role: spent_j((kinds == kind) & (roles == role)) for role in Role} for kind in set(kinds)}
    totals_j = {kind: sum(parts.values()) for kind, parts in spent.items()}
    return {kind: spent[kind] for kind in sorted(spent, key=lambda kind: -totals_j[kind]) if totals_j[kind]}


def by_hops(scenario: Scenario, energy: Energy) -> list[Ring]:
    """By the shortest working route. Nodes that have none are left out."""
    deployment = scenario.deployment
    hops = hops_to_base(working_links(delivery_ratios(scenario)), deployment.gateways)[deployment.on_battery]
    radio_j = np.array([energy.radio_j_by_node[deployment.stations[i].node] for i in deployment.on_battery])
    rings = {int(distance): radio_j[hops == distance] for distance in np.unique(hops[np.isfinite(hops)])}
    return [
        Ring(distance, len(ring), float(ring.sum()), float(ring.max())) for distance, ring in rings.items()
    ]


def _label(tapped: Iterable[Tapped], count: int) -> tuple[np.ndarray, np.ndarray]:
    kinds, roles = np.full(count, GIVEN_UP, object), np.empty(count, object)
    originals = np.zeros(count, int)
    for position, each in enumerate(tapped):
        roles[position], originals[position] = each.role, each.original
        if each.message is not None:
            kinds[list(each.carriers)] = kind_of(each.message)
    return kinds[originals], roles


def _only(frames: Frames, chosen: np.ndarray) -> Frames:
    """Enough to charge for: who heard a frame makes no difference to its price."""
    priced = ("start_us", "src", "dst", "payload_bytes")
    return replace(frames, **{name: getattr(frames, name)[chosen] for name in priced})
