"""What a question about the past would cost the mesh, and the objections to asking it.

The estimate takes every source to send every reading that the store cannot vouch for, at its table's usual
rate, along its shortest route. Usually fewer are sent, since a source that passes no filter says so in a few
bytes, and its partners are then not asked. A sensor that was sampling in bursts sends more.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from meshjoin.base.catalog import Entry
from meshjoin.base.catalog.admission import ENERGY
from meshjoin.base.catalog.budget import MEMORY, Overrun
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.past.inquiry import sources_of
from meshjoin.deployment import Deployment
from meshjoin.net.timing import Timing
from meshjoin.node.log import horizon_ms
from meshjoin.node.source import ANSWER_BYTES
from meshjoin.planner.energy import days_left
from meshjoin.planner.mesh import NO_PARENT, Mesh, route

VALUE_BYTES = 1.0  # a noisy probe's readings take about this much
REQUEST_BYTES = 40  # for each piece of a log: its request, and the headers of both
SPARE_SHARE = 0.5  # of each round, in which no live window needs the channel
DEAREST = 8  # the price of the node that has spent most, against one that has spent nothing
MOST_READINGS = 1_000_000  # the base takes a few seconds to load so many, and the radio waits meanwhile


class Cost(NamedTuple):
    sources: int
    readings: int  # in the span
    readings_to_fetch: int
    radio_j: float
    hottest_node: int | None  # which would spend the most
    hottest_j: float
    duration_s: float
    oldest_logged_ms: int  # before this, some source's log has been overwritten


def estimate(
    entry: Entry, span_ms: int, unknown_ms: np.ndarray, mesh: Mesh, now_ms: int
) -> tuple[Cost, np.ndarray]:
    """Also returns the joules by index."""
    return estimate_for(np.flatnonzero(sources_of(entry)).tolist(), span_ms, unknown_ms, mesh, now_ms)


def estimate_for(
    sources: Sequence[int], span_ms: int, unknown_ms: np.ndarray, mesh: Mesh, now_ms: int, times: int = 1,
    trees: int = 1,
) -> tuple[Cost, np.ndarray]:  # fmt: skip
    """The same of those stations, if it is fetched so many `times`.

    Requests go round the nodes that have spent most. Over long, that is as if several `trees` took turns."""
    deployment = mesh.deployment
    settings, radio = deployment.settings, deployment.settings.radio
    tables = {index: settings.tables[deployment.stations[index].kind] for index in sources}
    fetched = {index: -(-int(unknown_ms[index]) // table.period_ms) for index, table in tables.items()}
    frames, joules, root_tries = np.zeros(mesh.size), np.zeros(mesh.size), 0.0
    for index, readings in fetched.items():
        size_bytes = VALUE_BYTES * readings * len(tables[index].columns)
        size_bytes += REQUEST_BYTES * np.ceil(size_bytes / ANSWER_BYTES)
        frames[index] = times * size_bytes / radio.frame_bytes / trees
    for _ in range(trees):
        parent = np.array(mesh.shortest)
        if joules.any():
            price = DEAREST ** (joules / joules.max())
            parent = mesh.forest(mesh.tries * (price[mesh.src] + price[mesh.dst]))[1]
        spent_j, tries = _spent_j(mesh, parent, frames)
        joules, root_tries = joules + spent_j, root_tries + tries
    horizons_ms = [horizon_ms(table, settings.hardware.flash_bytes) for table in tables.values()]
    cost = Cost(
        len(sources),
        times * sum(-(-span_ms // table.period_ms) for table in tables.values()),
        times * sum(fetched.values()),
        float(joules.sum()),
        deployment.stations[int(joules.argmax())].node if joules.any() else None,
        float(joules.max()),
        root_tries * Timing.of(settings).try_ms / 1000 / SPARE_SHARE,
        max(0, now_ms - min(horizons_ms, default=now_ms)),
    )
    return cost, joules


def _spent_j(mesh: Mesh, parent: np.ndarray, own_frames: np.ndarray) -> tuple[np.ndarray, float]:
    """By index. Also the tries on the links into the gateways."""
    radio, child = mesh.deployment.settings.radio, np.flatnonzero(parent != NO_PARENT)
    frames = np.zeros(mesh.size)  # on the link from each station toward the base
    for index in np.flatnonzero(own_frames).tolist():
        frames[route(parent, index)[:-1]] += own_frames[index]
    tries = frames[child] / (mesh.quality[child, parent[child]] * mesh.quality[parent[child], child])
    frame_s, ack_s = radio.awake_s(radio.frame_bytes), radio.awake_s(0)
    joules = np.bincount(child, tries * (frame_s * radio.tx_mw + ack_s * radio.rx_mw) / 1000, mesh.size)
    joules += np.bincount(
        parent[child], tries * (frame_s * radio.rx_mw + ack_s * radio.tx_mw) / 1000, mesh.size
    )
    joules[mesh.deployment.gateways] = 0
    return joules, float(tries[mesh.is_root[parent[child]]].sum())


def size_objections(cost: Cost) -> list[Overrun]:
    if cost.readings <= MOST_READINGS:
        return []
    needed = f"{cost.readings:,} readings for one question, and has room for {MOST_READINGS:,}"
    return [Overrun(MEMORY, f"memory: the base (node 0) would need {needed}. Shorten the span")]


def energy_objections(
    deployment: Deployment, batteries: Batteries, joules: np.ndarray, promised_j: float, now_ms: int
) -> list[Overrun]:
    """Whoever works for the question must still last the season. `promised_j` may go on earlier questions."""
    days = days_left(deployment, batteries.radio_mw(now_ms), batteries.used_j(now_ms) + joules + promised_j)
    days[joules == 0] = np.inf
    needed_days, worst = deployment.settings.season_left_days(now_ms), int(days.argmin())
    if days[worst] >= needed_days:
        return []
    spent = f"node {deployment.stations[worst].node} would spend {joules[worst]:.2g} J on it"
    left = f"then last {days[worst]:,.0f} more days, and the season has {needed_days:,.0f} left"
    return [Overrun(ENERGY, f"energy: {spent}, {left}")]
