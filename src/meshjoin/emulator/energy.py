"""Batteries: what is left in each, which are empty, and how long the rest will last.

The radio's share comes from the medium's accounts, and the idle draw from the clock alone. The
forecast treats warm-up as a one-off cost and supposes that the weather after it goes on for ever.
"""

from collections.abc import Mapping
from math import inf
from typing import NamedTuple

from meshjoin.deployment import Deployment
from meshjoin.emulator.medium import Transceiver

SECONDS_PER_DAY = 86_400

MeterReading = tuple[int, dict[int, float]]
"""A time, and what each radio had spent by then."""


class Account(NamedTuple):
    """One row of energy.csv. `radio_j` and `radio_mw` are for the time after warm-up."""

    node: int
    warmup_radio_j: float
    radio_j: float
    radio_mw: float
    left_j: float
    days: float


class Batteries:
    def __init__(self, deployment: Deployment, transceivers: Mapping[int, Transceiver]) -> None:
        self._idle_mw = deployment.settings.hardware.idle_mw
        self._transceivers, self._age_ms = transceivers, deployment.settings.age_ms
        self._capacity_mj = {s.node: deployment.battery_j(s) * 1000 for s in deployment.stations}
        self._on_mains = set(deployment.registry.nodes_at(deployment.gateways))
        self._capacity_mj |= dict.fromkeys(self._on_mains, inf)
        self._live = [(transceivers[node], mj) for node, mj in self._capacity_mj.items() if mj < inf]
        radio = deployment.settings.radio
        radio_mw = max(radio.tx_mw, radio.rx_mw)
        # No radio draws more than one that is woken for one empty frame after another.
        self._most_mw = self._idle_mw + radio_mw * radio.awake_s(0) * 1e6 / max(radio.airtime_us(0), 1)
        self._margin_mj = 2 * radio_mw * radio.awake_s(radio.payload_bytes)  # frames are paid for at once
        self._safe_until_ms = 0.0
        self._meter_start: MeterReading = 0, self.spent_mj()
        self._meter_stop: MeterReading | None = None

    @property
    def meter(self) -> tuple[MeterReading, MeterReading | None]:
        return self._meter_start, self._meter_stop

    def restore(self, spent_mj: Mapping[int, float], meter: tuple[MeterReading, MeterReading | None]) -> None:
        self._meter_start, self._meter_stop = meter
        for node, mj in spent_mj.items():
            self._transceivers[node].spent_mj = mj

    def left_mj(self, node: int, now_ms: int) -> float:
        idle_mj = self._idle_mw * self._age_ms(now_ms) / 1000
        return max(0.0, self._capacity_mj[node] - self._transceivers[node].spent_by_now_mj() - idle_mj)

    def newly_empty(self, now_ms: int) -> list[int]:
        """They are looked at only once the lowest could have run out."""
        if now_ms < self._safe_until_ms:
            return []
        least_mj = min((self.left_mj(radio.node, now_ms) for radio, _ in self._live), default=0)
        self._safe_until_ms = now_ms + 1000 * (least_mj - self._margin_mj) / (self._most_mw or 1)
        idle_mj = self._idle_mw * self._age_ms(now_ms) / 1000
        empty = [radio.node for radio, mj in self._live if radio.spent_by_now_mj() + idle_mj >= mj]
        if empty:
            self._live = [(radio, mj) for radio, mj in self._live if radio.node not in empty]
        return empty

    def start_meter(self, now_ms: int) -> None:
        self._meter_start = now_ms, self.spent_mj()

    def stop_meter(self, now_ms: int) -> None:
        self._meter_stop = now_ms, self.spent_mj()

    def accounts(self, now_ms: int) -> list[Account]:
        start_ms, before = self._meter_start
        stop_ms, after = self._meter_stop or (now_ms, self.spent_mj())
        accounts = []
        for node in sorted(self._capacity_mj.keys() - self._on_mains):
            radio_mj = after[node] - before[node]
            radio_mw = radio_mj * 1000 / max(1, stop_ms - start_ms)
            draw_mw, usable_mj = radio_mw + self._idle_mw, max(0.0, self._capacity_mj[node] - before[node])
            days = usable_mj / draw_mw / SECONDS_PER_DAY if draw_mw else inf
            left_j = self.left_mj(node, now_ms) / 1000
            accounts.append(Account(node, before[node] / 1000, radio_mj / 1000, radio_mw, left_j, days))
        return accounts

    def spent_mj(self) -> dict[int, float]:
        return {node: radio.spent_by_now_mj() for node, radio in self._transceivers.items()}
