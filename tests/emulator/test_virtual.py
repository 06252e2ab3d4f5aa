import json
import shutil
from dataclasses import replace
from functools import partial

import pytest

from meshjoin.deployment import Radio
from meshjoin.emulator import virtual
from meshjoin.emulator.run_folder import clear
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.model import Air, ScheduledQuery
from meshjoin.wire.frame import Frame
from tests.support.programs import RELAYS, noted
from tests.support.scenarios import fault, frames, line, saved_s, table


@pytest.fixture
def run(tmp_path):
    return tmp_path / "run"


def simulated(scenario, run, seed=1):
    mesh = Simulation(scenario, run, seed=seed, software=RELAYS)
    mesh.run_until(scenario.deployment.settings.finish_ms)
    mesh.finish()
    return mesh


def arrivals_s(run, node):
    """When each of a node's readings first reached the base, in whole seconds."""
    return {ts // 1000: at_ms // 1000 for at_ms, src, ts, _ in reversed(noted(run, "reading")) if src == node}


def test_the_medium_obeys_the_air_and_not_the_data_sheet(tmp_path):
    airs = {"told": Air(), "lossy": Air(loss=0.3), "bursty": Air(loss=0.3, burst_ms=500)}
    for name, air in airs.items():
        simulated(replace(line(), air=air), tmp_path / name)
    told, lossy, bursty = ([bool(frame["heard"]) for frame in frames(tmp_path / name)] for name in airs)
    assert all(told) and not all(lossy) and not all(bursty) and lossy != bursty


def test_the_same_seed_gives_the_same_run_and_another_seed_does_not(tmp_path):
    for name, seed in [("a", 1), ("b", 1), ("c", 2)]:
        simulated(replace(line(5, radio=Radio(loss=0.3)), air=Air(burst_ms=200)), tmp_path / name, seed)
    assert frames(tmp_path / "a") == frames(tmp_path / "b") != frames(tmp_path / "c")


@pytest.mark.parametrize("kind", ["crash", "pause", "wipe", "rollback"])
def test_a_node_that_is_down_samples_nothing_then_or_later(run, kind):
    simulated(line(seconds=60, faults=[fault(kind, 15, 45, 2)]), run)
    assert saved_s(run, 2) == [2, 12, 52]
    assert arrivals_s(run, 2) == {2: 2, 12: 12, 52: 52}


@pytest.mark.parametrize("kind", ["sleep", "partition"])
def test_a_node_that_is_cut_off_goes_on_logging_and_delivers_afterwards(run, kind):
    simulated(line(seconds=40, faults=[fault(kind, 15, 35, 2)]), run)
    assert saved_s(run, 2) == [2, 12, 22, 32]
    assert arrivals_s(run, 2) == {2: 2, 12: 12, 22: 35, 32: 35}


def test_nodes_on_the_same_side_of_a_partition_still_hear_each_other(run):
    simulated(line(seconds=20, faults=[fault("partition", 0, None, 1, 2)]), run)
    assert {(f["src"], *f["heard"]) for f in frames(run) if f["heard"]} == {(1, 2), (2, 1)}


@pytest.mark.parametrize(("kind", "logged"), [("crash", 70), ("wipe", 0), ("rollback", 10)])
def test_what_a_node_finds_in_its_flash_when_power_returns(run, kind, logged):
    mesh = Simulation(line(seconds=800, faults=[fault(kind, 695, 696, 2)]), run, software=RELAYS)
    mesh.run_until(697_000)
    assert mesh.nodes[2].logged == logged


@pytest.mark.parametrize(("back_s", "logged"), [(0, 200), (25, 197), (1_900, 10), (5_000, 0)])
def test_a_rollback_may_be_of_any_length(run, back_s, logged):
    faults = [fault("rollback", 1_995, 1_996, 2, back_s=back_s)]
    mesh = Simulation(line(seconds=2_000, faults=faults), run, software=RELAYS)
    mesh.run_until(1_997_000)
    assert mesh.nodes[2].logged == logged


def test_a_rollback_cannot_be_injected_that_goes_further_than_the_history_that_is_kept(run):
    with pytest.raises(ValueError, match="at most 600 s"):
        Simulation(line(), run, software=RELAYS).inject(fault("rollback", 5, 6, 2, back_s=601))


def test_overlapping_faults_hold_a_node_until_the_last_one_ends(run):
    faults = [fault("pause", 5, 25, 2), fault("crash", 15, 35, 2), fault("pause", 30, 45, 2)]
    simulated(line(seconds=70, faults=[*faults, fault("sleep", 40, 65, 2)]), run)
    assert arrivals_s(run, 2) == {2: 2, 52: 65, 62: 65}


def test_a_paused_node_learns_on_waking_that_its_frame_was_not_sent(run):
    mesh = Simulation(line(faults=[fault("pause", 2.01, 70, 2)]), run, software=RELAYS)
    mesh.run_until(70_000)
    assert [entry[:2] for entry in mesh.nodes[2].diary][-3:] == [
        (2_000, "sample"),
        (70_000, "sent"),
        (70_000, "timer"),
    ]
    mesh.finish()
    assert not [frame for frame in frames(run) if frame["src"] == 2 and frame["start_us"] > 2e6]


def test_a_sample_comes_before_anything_else_at_its_time(run):
    mesh = Simulation(line(faults=[fault("crash", 12, None, 2)]), run, software=RELAYS)
    mesh.run_until(20_000)
    mesh.finish()
    assert saved_s(run, 2) == [2, 12]


def test_power_that_fails_as_a_reading_is_due_tears_its_record(run):
    mesh = Simulation(line(faults=[fault("crash", 11.9, 15, 2)]), run, software=RELAYS)
    mesh.run_until(16_000)
    assert any(mesh.nodes[2].flash.read(8, 8))
    assert mesh.nodes[2].logged == 1
    mesh.finish()
    assert saved_s(run, 2) == [2]


def test_queries_wait_for_a_base_that_is_down_and_keep_their_own_times(run):
    queries = [ScheduledQuery("a", "A", 0, 25_000), ScheduledQuery("b", "B", 20_000)]
    simulated(line(faults=[fault("crash", 10, 30, 0)], queries=queries), run)
    assert noted(run, "boot") == [(0,), (30_000,)]
    assert noted(run, "submit") == [(0, "A", 0), (30_000, "B", 20_000)]
    assert noted(run, "drop") == [(30_000, "a", 25_000)]


def test_the_relay_empties_its_battery_first_and_is_recorded_as_crashed_for_good(run):
    simulated(line(battery_j=0.03), run)
    relay, leaf = table(run / "outages.csv")
    assert (relay["kind"], relay["nodes"], relay["end_s"], leaf["nodes"]) == ("crash", "1", "", "2")
    assert max(saved_s(run, 1)) < float(relay["start_s"]) < float(leaf["start_s"])


def test_the_forecast_adds_the_idle_draw_to_the_radio(run):
    simulated(line(gauges=1, seconds=50), run)
    (account,) = table(run / "energy.csv")
    assert float(account["radio_j"]) > 5 * 0.0122 * 67 / 1000
    draw_w = float(account["radio_j"]) / 50 + 0.00033
    assert float(account["days"]) == pytest.approx(21_600 / draw_w / 86_400, rel=0.01)


def test_injected_faults_and_hostile_frames_are_recorded_across_reboots(run):
    mesh = Simulation(line(), run, software=RELAYS)
    forged = Frame(2, 1, 0, b"", b"evil")
    mesh.inject_frame(1, forged)
    assert mesh.run_until(50_000, or_when=lambda: bool(mesh.nodes[1].queue))
    mesh.inject(fault("crash", 0, 5, 1))
    mesh.run_until(6_000)
    mesh.inject_frame(1, forged)
    assert mesh.finish().rejected_frames == 2
    assert table(run / "outages.csv") == [{"start_s": "1", "end_s": "5", "kind": "crash", "nodes": "1"}]
    assert list(table(run / "memory.csv")[0].values()) == ["1", "8", "8", "2"]
    assert json.loads((run / "run.json").read_text())["finished"] is False


def test_a_run_is_replaced_only_on_request_and_nothing_else_ever_is(run, tmp_path):
    simulated(line(), run)
    with pytest.raises(FileExistsError, match="--force"):
        simulated(line(), run)
    with pytest.raises(FileExistsError, match="left alone"):
        clear(tmp_path)
    clear(run)
    simulated(line(), run)


def test_a_simulation_ends_on_a_full_disk_rather_than_go_on_with_a_base_that_cannot_commit(run, monkeypatch):
    room = shutil.disk_usage(run.parent)
    monkeypatch.setattr(virtual, "Simulation", partial(Simulation, software=RELAYS))

    def fill(now_ms):
        monkeypatch.setattr(shutil, "disk_usage", lambda _: room._replace(free=0))

    with pytest.raises(OSError, match=f"No space left on device: '{run}'"):
        virtual.simulate(line(), run, progress=fill)
    assert not json.loads((run / "run.json").read_text())["finished"]
