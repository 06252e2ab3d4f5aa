import json
import os
import signal
import subprocess
import sys
from dataclasses import replace

import pyarrow.parquet as pq
import pytest

from meshjoin.emulator.processes.driver import LiveRun
from meshjoin.emulator.processes.host import LOOPBACK, ThisMachine
from meshjoin.emulator.processes.service import Service
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.scenario.read import as_it_happened
from tests.support.processes import FAST, eventually, hang, pid_of, script, status_of
from tests.support.programs import RELAYS, noted
from tests.support.scenarios import fault, frames, line, saved_s, table


@pytest.fixture
def run(tmp_path):
    return tmp_path / "run"


def planners(run):
    return [int(path.stem) for path in run.glob("*.planner")]


def test_real_processes_save_and_deliver_the_same_readings_as_virtual_time_through_every_fault(tmp_path):
    faults = [fault("crash", 11.9, 25, 2), fault("pause", 15, 35, 3), fault("wipe", 30, 36, 3)]
    faults += [fault("sleep", 45, 55, 1), fault("rollback", 66, 68, 2), fault("partition", 70, 78, 3)]
    scenario = line(3, faults=[*faults, fault("crash", 85, 88, 0), fault("pause", 90, 96, 0)])
    real, virtual = tmp_path / "real", tmp_path / "virtual"
    LiveRun(scenario, real, FAST).run()
    mesh = Simulation(scenario, virtual, software=RELAYS)
    mesh.run_until(scenario.deployment.settings.finish_ms)
    mesh.finish()
    for node in (1, 2, 3):
        assert saved_s(real, node) == saved_s(virtual, node)
        assert (real / "nodes" / f"{node}.flash").read_bytes()[:100] == mesh.nodes[node].flash.read(0, 100)
    assert {entry[1:] for entry in noted(real, "reading")} == {
        entry[1:] for entry in noted(virtual, "reading")
    }
    assert table(real / "outages.csv") == []


def test_faults_are_real_signals_and_nothing_outlives_the_run(run):
    live = LiveRun(line(seconds=30, faults=[fault("crash", 5, 20, 1), fault("pause", 5, 20, 2)]), run, FAST)
    pids = []

    def note_pids():
        eventually(lambda: len(list(run.glob("nodes/*.pid"))) == 3)
        pids.extend(pid_of(run, node) for node in range(3))

    def look():
        eventually(lambda: status_of(pids[1]) is None and status_of(pids[2])[0] == "T")

    script(live, (4, note_pids), (10, look), (25, note_pids))
    assert len(set(pids)) == 4
    assert not any(map(status_of, pids))


@pytest.mark.parametrize("victim", ["base", "gauge", "host"])
def test_a_process_killed_from_outside_is_restarted_and_its_outage_recorded(run, victim):
    live = LiveRun(line(seconds=50, queries=[ScheduledQuery("a", "A" * 9_000, 12_000)]), run, FAST)

    def kill():
        pid = pid_of(run, 0 if victim == "base" else 2)
        os.kill(status_of(pid)[1] if victim == "host" else pid, signal.SIGKILL)
        eventually(lambda: status_of(pid) is None)

    live.world.agenda.at(11_999_000, kill)
    live.run()
    outages = table(run / "outages.csv")
    assert [row["nodes"] for row in outages] == {"base": ["0"], "gauge": ["2"], "host": ["1", "2"]}[victim]
    assert all(row["kind"] == "crash" and 11.9 < float(row["start_s"]) <= 12.5 for row in outages)
    assert saved_s(run, 2) == ([2, 12, 22, 32, 42] if victim == "base" else [2, 22, 32, 42])
    assert [entry[1:] for entry in noted(run, "submit")] == [("A" * 9_000, 12_000)]


def test_a_process_that_stays_silent_is_paused_until_it_answers(run):
    live, wakes = LiveRun(line(seconds=70), run, FAST), []

    def wake():
        wakes.pop()()
        live._wait_until(lambda: live.world.outages[0].end_ms is not None)

    script(live, (15, lambda: wakes.append(hang(live, 2, patience_s=1))), (45, wake))
    (outage,) = table(run / "outages.csv")
    assert (outage["kind"], outage["nodes"], outage["end_s"]) == ("pause", "2", "45.001")
    assert [ts for ts in saved_s(run, 2) if ts > 22] == [52, 62]


def test_a_slow_base_slows_the_clock_and_not_the_mesh(run):
    slow = replace(RELAYS, served="tests.support.programs:SlowSink")
    scenario = line(seconds=10, queries=[ScheduledQuery("a", "A", 1_000)])
    LiveRun(scenario, run, replace(FAST, software=slow)).run()
    facts = json.loads((run / "run.json").read_text())
    assert facts["achieved_speed"] < 15
    assert min(facts["most_behind_s"], facts["real_s"]["base"]) >= 0.7
    assert [at_ms // 1000 for at_ms, *_ in noted(run, "reading")] == [1, 2]
    assert max(frame["start_us"] - frame["queued_us"] for frame in frames(run)) < 1_000_000
    assert table(run / "outages.csv") == []


@pytest.mark.parametrize(("node", "blamed"), [("builtins:int", "keeps failing"), ("no.such:Node", "forks")])
def test_a_program_that_cannot_run_at_all_fails_the_run(run, node, blamed):
    with pytest.raises(ChildProcessError, match=blamed):
        LiveRun(line(), run, replace(FAST, software=replace(RELAYS, node=node))).run()
    assert json.loads((run / "run.json").read_text())["finished"] is False


def test_a_program_that_raises_is_logged_and_restarted_and_what_it_had_synced_counts_as_saved(run):
    fragile = replace(RELAYS, node="tests.support.programs:FragileRelay")
    LiveRun(line(seconds=50), run, replace(FAST, software=fragile)).run()
    (outage,) = table(run / "outages.csv")
    assert (outage["kind"], outage["nodes"], int(float(outage["start_s"]))) == ("crash", "2", 22)
    assert saved_s(run, 2) == [2, 12, 22, 32, 42]
    assert "ValueError: unlucky" in (run / "failures.log").read_text()
    assert json.loads((run / "run.json").read_text())["program_failures"] == 1


def test_a_machine_that_cannot_reach_the_medium_fails_the_start_instead_of_passing_for_an_outage(run):
    class BehindAFirewall(ThisMachine):
        def start(self, share, patience_s):
            return super().start(replace(share, medium=replace(share.medium, address=(LOOPBACK, 9))), 0)

    with pytest.raises(ConnectionError, match="cannot reach UDP"):
        LiveRun(line(), run, replace(FAST, patience_s=1, machines=BehindAFirewall())).run()


def test_a_service_steers_the_base_and_the_world_and_returns_after_a_crash(run):
    service = Service("tests.support.programs:operator", {"name": "live"})
    scenario = line(seconds=3_000)
    live = LiveRun(scenario, run, replace(FAST, service=service))

    def stop_after_a_stormy_reading(now_ms):
        if '["drop"' in (store := live.world.folder.archive().text()) and store.endswith("125]\n"):
            live.stop()

    live.run(stop_after_a_stormy_reading)
    assert [entry[1] for entry in noted(run, "submit")] == ["live", "ZeroDivisionError", "there is no node 9"]
    assert [entry[1] for entry in noted(run, "drop")] == ["live"]
    assert [(row["kind"], row["nodes"]) for row in table(run / "outages.csv")] == [("crash", "0")]
    happened = as_it_happened(scenario, run)
    assert [(fault.kind, fault.nodes) for fault in happened.faults] == [("crash", (0,))]
    assert (scenario.readings[2].values[-1], happened.readings[2].values[-1]) == (2, 125)
    measured = pq.read_table(run / "readings" / "rain.parquet").to_pylist()
    assert {(row["node"], float(row["mm"])) for row in measured if row["ts"] > 2_900_000} == {
        (1, 0.1),
        (2, 12.5),
    }


def test_a_process_that_the_base_has_started_dies_with_it_even_if_it_is_stuck(run):
    software = replace(RELAYS, served="tests.support.programs:SinkWithPlanner")
    live = LiveRun(
        line(seconds=20, faults=[fault("crash", 5, None, 0)]), run, replace(FAST, software=software)
    )

    def freeze_the_planner():
        eventually(lambda: planners(run))
        os.kill(planners(run)[0], signal.SIGSTOP)

    script(live, (4, freeze_the_planner), (6, lambda: eventually(lambda: not status_of(planners(run)[0]))))


def test_every_process_dies_with_a_medium_that_is_killed(run):
    medium = subprocess.Popen([sys.executable, "-m", "tests.emulator.processes.endless_run", run])
    try:
        eventually(lambda: sum(bool(path.read_text()) for path in run.glob("nodes/*.pid")) == 3)
        pids = [pid_of(run, node) for node in range(3)]
        pids.append(status_of(pids[1])[1])
        eventually(lambda: status_of(pids[2])[0] == "T" and planners(run))
        pids += planners(run)
    finally:
        medium.kill()
        medium.wait()
    eventually(lambda: not any(map(status_of, pids)))
