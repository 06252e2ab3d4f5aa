"""A run for a test to kill, with one node stopped by a signal."""

import sys
from dataclasses import replace
from pathlib import Path

from meshjoin.emulator.processes.driver import LiveRun, Options
from tests.support.programs import RELAYS
from tests.support.scenarios import fault, line

if __name__ == "__main__":
    scenario = line(seconds=600, faults=[fault("pause", 0, None, 2)])
    software = replace(RELAYS, served="tests.support.programs:SinkWithPlanner")
    LiveRun(scenario, Path(sys.argv[1]), Options(speed=1, software=software)).run()
