"""How long windows waited for sources that their reports could not rightly have named.

A window's *wait* runs from when its deadline starts until the base lacks only sources that it may name. It
shows how much time was left, which a verdict does not, and so tells two designs apart on far fewer trials.

What was lacking is read at the base, and who may be named is worked out from the faults, as the verifier
does. So a base gains nothing by believing a source to be cut off: a report that wrongly names one has waited
for the whole deadline.
"""

from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np

from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.model import Scenario
from meshjoin.verify.naming import unexcused_at_first
from meshjoin.verify.outages import SLACK_MS, Outages
from meshjoin.verify.record import read_record

LOOK_EVERY_MS = 500


class Wait(NamedTuple):
    """The longest of the windows that end together."""

    end_ms: int
    wait_ms: int
    is_late: bool


class Stopwatch:
    """It only looks, so the run is the same without it."""

    def __init__(self, scenario: Scenario, simulation: Simulation) -> None:
        self._scenario, self._simulation = scenario, simulation
        self._opened_ms: dict[int, int] = {}  # by the end of a window
        self._lacked_ms: dict[tuple[int, int], dict[int, int]] = defaultdict(dict)  # by span, then station
        self._look()

    def _look(self) -> None:
        now_ms, base = self._simulation.now_ms, self._simulation.base
        for window in base.windows.unreported if base else ():
            self._opened_ms.setdefault(window.end_ms, now_ms)
            self._lacked_ms[window.start_ms, window.end_ms].update(dict.fromkeys(window.needs, now_ms))
        self._simulation.world.agenda.at(1000 * (now_ms + LOOK_EVERY_MS), self._look)

    def waits(self, run: Path) -> tuple[Wait, ...]:
        """Once the run has been written to its folder."""
        deployment = self._scenario.deployment
        deadline_ms, nodes = deployment.settings.deadline_ms, [each.node for each in deployment.stations]
        outages = Outages(self._scenario, self._scenario.faults, SLACK_MS)
        opened_ms, until_ms, late, seen = dict(self._opened_ms), defaultdict[int, int](int), set(), set()
        for report in (each for each in read_record(run).reports if each.revision == 0):
            end_ms, span = report.window_end, (report.window_start, report.window_end)
            opened_ms[end_ms] = min(opened_ms.get(end_ms, report.reported_at), report.reported_at)
            if unexcused_at_first(set(report.missing), report, deployment, outages):
                late.add(end_ms)
            lacked_ms = {nodes[s]: ms for s, ms in self._lacked_ms[span].items()} if span not in seen else {}
            seen.add(span)
            owed = unexcused_at_first(set(lacked_ms), report, deployment, outages)
            until_ms[end_ms] = max([until_ms[end_ms], *(lacked_ms[node] + LOOK_EVERY_MS for node in owed)])
        waits = []
        for end_ms in sorted(until_ms):
            wait_ms = max(until_ms[end_ms], opened_ms[end_ms]) - outages.deadline_from_ms(end_ms)
            wait_ms = deadline_ms if end_ms in late else int(np.clip(wait_ms, 0, deadline_ms))
            waits.append(Wait(end_ms, wait_ms, end_ms in late))
        return tuple(waits)
