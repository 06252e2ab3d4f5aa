"""How long windows waited for sources that their reports could not rightly have named.

A window's *wait* runs from when its deadline starts until the base lacks only sources that it may name: one
of each pair that is unsettled. It shows how much time was left, which a verdict does not, and so tells two
designs apart on far fewer trials.

What was lacking is read at the base, and who may be named is worked out from the faults, as the verifier
does. So a base gains nothing by believing a source to be cut off: a report that wrongly names one has waited
for the whole deadline. One that may name everyone, as after an outage of the base, has no wait.
"""

from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np

from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.model import Scenario
from meshjoin.verify.naming import unexcused_at_first
from meshjoin.verify.outages import SLACK_MS, Outages
from meshjoin.verify.record import Report, read_record

LOOK_EVERY_MS = 500


class Wait(NamedTuple):
    """The longest of the windows that end together."""

    end_ms: int
    wait_ms: int
    is_late: bool


class Stopwatch:
    """It only looks, so the run is the same without it."""

    def __init__(self, scenario: Scenario, simulation: Simulation) -> None:
        self._deployment, self._simulation = scenario.deployment, simulation
        self._outages = Outages(scenario, scenario.faults, SLACK_MS)
        self._owed = cache(self._find_owed)
        self._opened_ms: dict[int, int] = {}  # these two are by the end of a window
        self._lacked_ms: dict[int, int] = {}
        self._look()

    def _find_owed(self, start_ms: int, end_ms: int) -> np.ndarray:
        """A mask of the stations that the window's first report may not name."""
        nodes, report = (
            [s.node for s in self._deployment.stations],
            Report(0, "", start_ms, end_ms, 0, 0, "", ()),
        )
        return np.isin(nodes, list(unexcused_at_first(set(nodes), report, self._deployment, self._outages)))

    def _look(self) -> None:
        now_ms, base = self._simulation.now_ms, self._simulation.base
        for window in base.windows.unreported if base else ():
            self._opened_ms.setdefault(window.end_ms, now_ms)
            for pairs in filter(None, window.verdict.unsettled if window.verdict else ()):
                is_owed = self._owed(window.start_ms, window.end_ms)
                if (is_owed[pairs.left] & is_owed[pairs.right]).any():
                    self._lacked_ms[window.end_ms] = now_ms + LOOK_EVERY_MS
        self._simulation.world.agenda.at(1000 * (now_ms + LOOK_EVERY_MS), self._look)

    def waits(self, run: Path) -> tuple[Wait, ...]:
        """How long the windows waited. Call it once the run has been written to its folder."""
        deadline_ms, opened_ms, late = self._deployment.settings.deadline_ms, dict[int, int](), set()
        for report in (each for each in read_record(run).reports if each.revision == 0):
            end_ms, at_ms = report.window_end, report.reported_at
            if not self._owed(report.window_start, end_ms).any():
                continue
            opened_ms[end_ms] = min(opened_ms.get(end_ms, at_ms), self._opened_ms.get(end_ms, at_ms), at_ms)
            if unexcused_at_first(set(report.missing), report, self._deployment, self._outages):
                late.add(end_ms)
        waits = []
        for end_ms in sorted(opened_ms):
            until_ms = max(opened_ms[end_ms], self._lacked_ms.get(end_ms, 0))
            wait_ms = min(max(until_ms - self._outages.deadline_from_ms(end_ms), 0), deadline_ms)
            waits.append(Wait(end_ms, deadline_ms if end_ms in late else wait_ms, end_ms in late))
        return tuple(waits)
