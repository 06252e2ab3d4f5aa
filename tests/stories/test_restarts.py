"""A base that has just started reads the mesh at once, and one that started deaf finds it later."""

import pytest

from meshjoin.base.evidence.intake import Intake
from meshjoin.deployment import Radio
from meshjoin.net.dissemination import Dissemination
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.wire.messages import Chunk, Dispatch, Fetch
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of, complete, query

FIELD = "base", "relay relay", "relay relay", "rain soil"
GAUGE, PROBE = 5, 6


def test_a_restarted_base_reads_the_first_wave_and_asks_for_nothing():
    mesh = columns_of(*FIELD, radio=Radio(loss=0)).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    said = mesh.run_to(405).transcript()
    mesh.fault("crash", 0, for_s=5)
    mesh.run_to(440)
    assert mesh.story_of(390) == [complete(rows=9)]
    assert not any(isinstance(message, Dispatch) and message.branch.wants_reply for _, message in said)
    mesh.keeps_every_promise()


def test_nor_does_it_ask_for_a_wave_that_sets_out_before_it_has_made_its_plan():
    mesh = columns_of("base", *["relay relay"] * 4, *["rain soil " * 4] * 8, radio=Radio(loss=0))
    mesh.running(FLASH_FLOOD).measure(**STORM)
    mesh.run_to(380).fault("crash", 0, for_s=39.5)
    said = mesh.run_to(419.5).transcript()
    mesh.run_to(424)
    assert not any(isinstance(message, Dispatch) and message.branch.wants_reply for _, message in said)
    assert not mesh.run_to(480).reports(390)[0].missing


def test_a_restarted_base_reads_the_batches_of_a_plan_that_is_half_replaced(monkeypatch):
    """The new plan is long, and gets no further than the base's neighbour, as when the air is full."""
    long = "r.mm > 3" + "".join(f" AND r.mm <> {mm}" for mm in range(100, 3_000, 31))
    mesh = columns_of("base", *["relay"] * 6, "rain soil rain soil")
    mesh.running(FLASH_FLOOD, ScheduledQuery("later", query("later", where=long), 300_000), until_s=299)
    before, read, serve, take = mesh.base.controller.log, [], Dissemination.serve, Intake.take_batch

    def serve_at_the_base_only(plans, now_ms):
        return None if plans._transport.node else serve(plans, now_ms)

    def watched(intake, now_ms, batch, *others):
        read.append(bool(batch.covered))
        return take(intake, now_ms, batch, *others)

    monkeypatch.setattr(Dissemination, "serve", serve_at_the_base_only)
    mesh.run_until(lambda: mesh.node(1)._version.size_bytes > len(before))
    mesh.fault("crash", 0, for_s=5)
    mesh.run_to(mesh.now_s + 20)
    monkeypatch.setattr(Intake, "take_batch", watched)
    assert mesh.run_to(mesh.now_s + 100).node(7)._version.size_bytes == len(before)
    assert any(read), "three rounds were thrown away"


def test_a_wiped_base_fetches_the_plan_that_the_mesh_runs_instead_of_spreading_another():
    """A query that has been dropped makes that plan differ from any that a new store would make."""
    dropped = ScheduledQuery("damp", query("damp", where="r.mm < s.saturation - 80"), 0, 300_000)
    mesh = columns_of(*FIELD, seconds=900, radio=Radio(loss=0)).running(dropped, FLASH_FLOOD)
    mesh.measure(**STORM)
    log, said = mesh.run_to(500).base.controller.log, mesh.transcript()
    mesh.fault("wipe", 0, for_s=10)
    mesh.run_to(700)
    assert mesh.base.controller.log.startswith(log)
    assert {frame.src for frame, message in said if isinstance(message, Fetch)} == {0}
    assert 0 not in {frame.src for frame, message in said if isinstance(message, Chunk)}
    mesh.keeps_every_promise()


@pytest.mark.parametrize("kind", ["crash", "wipe"])
def test_a_restarted_base_knows_that_the_air_is_bursty_from_its_store_or_its_neighbours(kind):
    mesh = columns_of(*FIELD, radio=Radio(loss=0)).running(FLASH_FLOOD)
    for node in range(1, 7):
        mesh.base.monitor.burst(mesh.simulation.now_ms, node)
    assert mesh.run_to(305).base.monitor.bursts.is_bursty
    mesh.fault(kind, 0, for_s=10)
    assert mesh.run_to(345).base.monitor.bursts.is_bursty
    assert mesh.node(GAUGE)._transport.is_bursty(mesh.simulation.now_ms), "its roll call has said otherwise"


@pytest.mark.parametrize("deaf_s", [130, 400, 1_500])
def test_a_base_that_hears_no_hello_in_its_first_minutes_finds_the_mesh_later_and_loses_no_row(deaf_s):
    mesh = columns_of(*FIELD, seconds=2_400).running(FLASH_FLOOD, until_s=0)
    mesh.fault("partition", 0, for_s=deaf_s)
    mesh.measure(**STORM)
    mesh.keeps_every_promise()
    for start_s in range(240, 2_640, 30):
        assert (mesh.reports(start_s)[-1].status, mesh.reports(start_s)[-1].total_rows) == ("complete", 9)
    assert all(mesh.story_of(start_s) == [complete(rows=9)] for start_s in range(1_560, 2_640, 30))


@pytest.mark.parametrize(
    "sleepers", [(GAUGE,), (PROBE,), (3, 4), (1, 2)], ids=["gauge", "probe", "bridge", "gate"]
)
def test_a_node_that_sleeps_through_the_survey_and_the_roll_call_is_found_and_given_a_parent(sleepers):
    mesh = columns_of(*FIELD, seconds=1_200).running(FLASH_FLOOD, until_s=0)
    mesh.fault("sleep", *sleepers, for_s=605)
    mesh.measure(**STORM)
    mesh.keeps_every_promise()
    assert {mesh.reports(start_s)[-1].total_rows for start_s in range(240, 1_440, 30)} == {9}
    assert all(mesh.node(node).collection.parent is not None for node in (*sleepers, GAUGE, PROBE))


@pytest.mark.parametrize("wakes_s", [391, 400, 409, 418])
def test_a_sleeper_whose_only_link_is_not_on_the_map_makes_itself_known_before_it_is_named(wakes_s):
    unlike_the_map = {(GAUGE, 3): 0.0, (GAUGE, 4): 0.0, (GAUGE, PROBE): 0.0, (GAUGE, 1): 0.85}
    mesh = columns_of(*FIELD).with_links(
        unlike_the_map | {(b, a): pdr for (a, b), pdr in unlike_the_map.items()}
    )
    mesh.running(FLASH_FLOOD, until_s=0).fault("sleep", GAUGE, for_s=wakes_s)
    mesh.measure(**STORM)
    mesh.keeps_every_promise()
