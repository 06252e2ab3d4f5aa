import os
import signal
import time
from dataclasses import replace

from meshjoin.emulator.processes.driver import LiveRun
from meshjoin.emulator.processes.host import Health, LocalHost, ThisMachine, Trouble
from meshjoin.scenario.model import ScheduledQuery
from tests.support.processes import FAST, pid_of, script
from tests.support.programs import RELAYS
from tests.support.scenarios import line, saved_s, table

FOUND_SILENT_AFTER_S = 0.2


class FreezingMachine(ThisMachine, LocalHost):
    """As a cluster shows it to the medium: commands wait while it is frozen, and are obeyed as it wakes."""

    def __init__(self, run):
        self.run, self.held, self.health = run, None, []

    def start(self, share, patience_s):
        LocalHost.__init__(self, share)
        return [self]

    def freeze(self):
        self.held, self.health = [], [(time.monotonic() + FOUND_SILENT_AFTER_S, Trouble.SILENT)]
        self.signal(signal.SIGSTOP)

    def wake(self):
        held, self.held, self.health = self.held, None, [(0, None)]
        self.signal(signal.SIGCONT)
        self.post(*held)

    def signal(self, number):
        for node in self.nodes:
            os.kill(pid_of(self.run, node), number)

    def post(self, *commands):
        super().post(*commands) if self.held is None else self.held.extend(commands)

    def notices(self):
        is_due = self.health and time.monotonic() >= self.health[0][0]
        return super().notices() + ([Health("frozen", self.health.pop()[1])] if is_due else [])


def test_a_node_that_was_in_the_middle_of_an_event_when_its_machine_froze_wakes_with_it(tmp_path):
    """It is still busy as the machine wakes, and the base holds the clock just then."""
    software = replace(
        RELAYS, node="tests.support.programs:SlowRelay", served="tests.support.programs:SlowSink"
    )
    machine, scenario = (
        FreezingMachine(tmp_path),
        line(seconds=300, queries=[ScheduledQuery("a", "A", 24_990)]),
    )
    live = LiveRun(scenario, tmp_path, replace(FAST, patience_s=3, machines=machine, software=software))
    script(live, (22, machine.freeze), (25, machine.wake))
    (outage,) = table(tmp_path / "outages.csv")
    assert (outage["kind"], outage["nodes"]) == ("pause", "1 2")
    assert 292 in saved_s(tmp_path, 2)
