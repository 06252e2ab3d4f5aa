"""The base's share of a simulation: all the time that it spends on its timers and frames, round by round.

In virtual time the base plans and answers on its loop, and syncs no disk. So this is the whole of its work,
though a base in real time spreads that over several cores.
"""

import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

from meshjoin.base.with_radio import BaseWithRadio
from meshjoin.emulator.board import Software
from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.bench.speed.timings import Timing, Timings, broken_promises, suite
from meshjoin.scenario.model import Scenario
from meshjoin.wire.frame import Frame


class TimedBase(BaseWithRadio):
    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.calls: list[tuple[str, int, float]] = []
        """Of each: the kind of event, the start of its round, and the seconds that it took."""

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        self._time("timer", super().on_timer, now_ms, battery_mj)

    def on_frame(self, now_ms: int, frame: Frame) -> None:
        self._time("frame", super().on_frame, now_ms, frame)

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> None:
        self._time("sent", super().on_sent, now_ms, dst, acked)

    def _time(self, kind: str, handle: Callable[..., None], now_ms: int, *args: Any) -> None:
        began_s = time.perf_counter()
        handle(now_ms, *args)
        self.calls.append((kind, now_ms - now_ms % self.controller.round_ms, time.perf_counter() - began_s))


def measure(scenario: Scenario, run: Path) -> Timings:
    settings = scenario.deployment.settings
    simulation = Simulation(
        scenario, run, seed=scenario.seed, software=Software(base=f"{__name__}:TimedBase")
    )
    base = simulation.base
    simulation.run_until(settings.finish_ms)
    simulation.finish()
    by_round, by_kind = defaultdict[int, float](float), defaultdict(list)
    for kind, start_ms, seconds in base.calls:
        if settings.warmup_ms < start_ms <= settings.duration_ms:  # each collects what came before it
            by_round[start_ms] += seconds
            by_kind[kind].append(seconds)
    lasts = f"it lasts {base.controller.round_ms / 1000:g} s, with {len(scenario.queries)} queries"
    rows = [
        Timing("a whole round", list(by_round.values()), lasts),
        Timing("one timer", by_kind["timer"], f"{sum(by_kind['timer']):.2f} s in all"),
        Timing("one frame", by_kind["frame"], f"{sum(by_kind['frame']):.2f} s in all"),
    ]
    return Timings(rows, broken_promises(scenario, run))


SUITE = suite("The base's work in each round", measure)
