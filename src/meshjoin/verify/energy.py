"""The energy accounts, rebuilt from the frame log and the radio's rules."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array

from meshjoin.deployment import Deployment
from meshjoin.scenario.model import Fault
from meshjoin.verify.outages import Outages
from meshjoin.verify.record import EVERYONE, Frames, Integers

SECONDS_PER_DAY = 86_400
RECOVERY_MS = 300_000  # for a base that has lost its store to learn the mesh again
LAST_SAMPLE_S = 90  # at the end of a run, which always count in full, to show that a recovery has ended


@dataclass(frozen=True)
class Energy:
    """Radio energy of the battery nodes after warm-up. `days` includes idle power too."""

    days: float
    first_to_die: int
    radio_j: float
    hottest_mw: float
    median_mw: float
    radio_j_by_node: Mapping[int, float]


@dataclass(frozen=True, eq=False)
class Charges:
    """Station `payer[i]` spent `joules[i]` on a frame that began at `at_us[i]`."""

    payer: Integers
    at_us: Integers
    joules: NDArray[np.float64]


def audience(frames: Frames, ratios: csr_array) -> tuple[Integers, Integers]:
    """(frame, station) for each addressee, and for each neighbour of a broadcast's sender."""
    unicasts, broadcasts = np.flatnonzero(frames.dst != EVERYONE), np.flatnonzero(frames.dst == EVERYONE)
    neighbours = ratios[frames.src[broadcasts]].tocoo()
    return (
        np.concatenate([unicasts, broadcasts[neighbours.row]]),
        np.concatenate([frames.dst[unicasts], neighbours.col]),
    )


def charges_for(frames: Frames, deployment: Deployment, ratios: csr_array, outages: Outages) -> Charges:
    radio = deployment.settings.radio
    awake_s = np.array([radio.awake_s(size) for size in range(frames.payload_bytes.max(initial=0) + 1)])
    frame, listener = audience(frames, ratios)
    pays = (frames.dst[frame] != EVERYONE) | ~outages.radio_off(listener, frames.start_us[frame] // 1000)
    frame, listener = frame[pays], listener[pays]
    per_mw = awake_s[frames.payload_bytes] / 1000
    return Charges(
        np.concatenate([frames.src, listener]),
        np.concatenate([frames.start_us, frames.start_us[frame]]),
        np.concatenate([radio.tx_mw * per_mw, radio.rx_mw * per_mw[frame]]),
    )


def flat_batteries(charges: Charges, deployment: Deployment) -> list[Fault]:
    """A crash for good, for each node whose battery ran out during the run."""
    settings, idle_j_per_ms = deployment.settings, deployment.settings.hardware.idle_mw / 1e6
    spent_j = np.bincount(charges.payer, charges.joules, len(deployment.stations))
    faults = []
    for index, station in enumerate(deployment.stations):
        battery_j = deployment.battery_j(station)
        if index in deployment.gateways or spent_j[index] + idle_j_per_ms * settings.finish_ms < battery_j:
            continue
        mine = np.flatnonzero(charges.payer == index)
        mine = mine[np.argsort(charges.at_us[mine])]
        since_ms = np.append(0, charges.at_us[mine] / 1000)
        left_j = battery_j - np.append(0, np.cumsum(charges.joules[mine]))
        empty_ms = np.maximum(since_ms, left_j / max(idle_j_per_ms, 1e-15)).min()
        faults.append(Fault(int(empty_ms), None, "crash", (station.node,)))
    return faults


def energy_of(charges: Charges, deployment: Deployment) -> Energy:
    settings, nodes = deployment.settings, [deployment.stations[index] for index in deployment.on_battery]
    counted = (charges.at_us >= settings.warmup_ms * 1000) & (charges.at_us < settings.duration_ms * 1000)
    radio_j = np.bincount(charges.payer[counted], charges.joules[counted], len(deployment.stations))[
        deployment.on_battery
    ]
    radio_mw = 1e6 * radio_j / max(settings.duration_ms - settings.warmup_ms, 1)
    days = [
        1000 * deployment.battery_j(station) / power_mw / SECONDS_PER_DAY if power_mw else math.inf
        for station, power_mw in zip(nodes, (radio_mw + settings.hardware.idle_mw).tolist(), strict=True)
    ]
    return Energy(
        days=min(days),
        first_to_die=nodes[int(np.argmin(days))].node,
        radio_j=float(radio_j.sum()),
        hottest_mw=float(radio_mw.max()),
        median_mw=float(np.median(radio_mw)),
        radio_j_by_node=dict(zip((station.node for station in nodes), radio_j.tolist(), strict=True)),
    )


def days_once_recovered(charges: Charges, deployment: Deployment, starts_ms: Sequence[int]) -> float | None:
    """The days until the first battery is empty, if the recovery after each of these starts is paid for only
    once.

    None if there is none after warm-up. The drain is quiet, so it must not thin the rate: its end can only
    lower the days, or make up a sample that would be too short."""
    settings, nodes = deployment.settings, [deployment.stations[index] for index in deployment.on_battery]
    is_recovery = np.zeros(settings.finish_ms // 1000 + 1, bool)  # by second
    for at_ms in starts_ms:
        is_recovery[at_ms // 1000 : (at_ms + RECOVERY_MS) // 1000] = True
    is_recovery[-LAST_SAMPLE_S - 1 :] = False
    if not is_recovery[settings.warmup_ms // 1000 : settings.duration_ms // 1000].any():
        return None
    counted = (charges.at_us >= settings.warmup_ms * 1000) & (charges.at_us < settings.finish_ms * 1000)
    payer, joules = charges.payer[counted], charges.joules[counted]
    second = charges.at_us[counted] // 1_000_000

    def spent_j(seconds: Integers) -> NDArray[np.float64]:
        return np.bincount(payer, joules * np.isin(second, seconds), len(deployment.stations))[
            deployment.on_battery
        ].astype(float)

    settled = np.flatnonzero(~is_recovery[:-1])
    settled = settled[settled >= settings.warmup_ms // 1000]
    owed = settled[settled < settings.duration_ms // 1000]
    with_end = np.union1d(owed, settled[-LAST_SAMPLE_S:])
    samples = with_end[: max(len(owed), LAST_SAMPLE_S)], with_end
    radio_mw = np.max([1000 * spent_j(seconds) / len(seconds) for seconds in samples], axis=0)
    power_mw = np.maximum(radio_mw + settings.hardware.idle_mw, 1e-12)
    left_j = np.array([deployment.battery_j(each) for each in nodes]) - spent_j(np.flatnonzero(is_recovery))
    return float((1000 * left_j / power_mw).min()) / SECONDS_PER_DAY
