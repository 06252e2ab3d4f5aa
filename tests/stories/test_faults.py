"""A fault may cost time, never a right answer."""

import pytest

from meshjoin.deployment import Hardware, Radio
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.verify.violation import Promise
from meshjoin.wire.messages import Beacon, Chunk
from tests.support.mesh import DRY, FLASH_FLOOD, STORM, columns_of, complete, line_of, query

ONLY_DELAY = {Promise.ON_TIME, Promise.NOT_LOST}
"""What the verifier holds against a run that meets trouble which no fault of its scenario explains."""


def stormy_line(**options):
    mesh = line_of("base", "relay", "soil", "rain", **options).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    return mesh


SOIL, RAIN = 2, 3  # in that line


def test_a_storm_is_reported_complete_and_dry_weather_empty():
    mesh = stormy_line().run_to(330)
    mesh.measure(**DRY)
    mesh.keeps_every_promise()
    assert mesh.story_of(270) == [complete(rows=9)]
    assert mesh.story_of(390) == [complete(rows=0)]


@pytest.mark.parametrize("relay", [1, 2, 3, 4])
def test_a_dead_relay_is_routed_around(relay):
    mesh = columns_of("base", "relay relay", "relay relay", "rain soil").running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(359).fault("crash", relay)
    mesh.keeps_every_promise()
    assert [mesh.story_of(start_s) for start_s in range(300, 720, 30)] == [[complete(rows=9)]] * 14


def test_a_dead_probe_under_dry_gauges_is_not_named_until_it_rains():
    mesh = line_of("base", "relay", "rain", "soil").running(FLASH_FLOOD)
    mesh.fault("crash", 3)
    mesh.run_to(420).measure(rain=9.0)
    mesh.keeps_every_promise()
    assert mesh.story_of(360) == [complete(rows=0)]
    assert mesh.story_of(480) == [(0, {3: "unreachable"})]


def test_catching_up_adds_only_the_rows_that_were_lacking():
    mesh = columns_of("base", "relay", "rain soil soil", seconds=900).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(300).fault("sleep", 4, for_s=200)
    mesh.keeps_every_promise()
    assert mesh.story_of(330) == [(9, {4: "unreachable"}), complete(rows=9)]
    assert set(mesh.archive.rows(mesh.reports(330)[1])["probe"].to_pylist()) == {4}


@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_a_node_never_vouches_for_readings_that_its_flash_has_lost(kind):
    mesh = stormy_line(seconds=900).run_to(300)
    mesh.fault("sleep", RAIN, for_s=120)
    mesh.run_to(410).fault(kind, RAIN, for_s=20)
    mesh.keeps_every_promise()
    assert all(named.keys() == {RAIN} for _, named in mesh.story_of(330))
    assert mesh.story_of(900) == [complete(rows=9)]


def test_corrupt_flash_is_said_to_be_a_hole_and_spoils_only_its_own_window():
    mesh = stormy_line(seconds=900).run_to(300)
    mesh.fault("sleep", RAIN, for_s=120)
    chip = mesh.run_to(350).simulation.world.motes[RAIN].device._chip
    chip.write(chip.peak_bytes - 5, b"\xff")
    chip.sync()
    assert mesh.verdict().broken().keys() <= ONLY_DELAY
    assert mesh.story_of(330)[-1] == (6, {RAIN: "hole"})
    assert mesh.story_of(360)[-1] == complete(rows=9)


def test_a_log_overwritten_past_its_horizon_is_said_to_be_a_hole():
    mesh = stormy_line(seconds=1500, hardware=Hardware(flash_bytes=720)).run_to(300)  # ten minutes of log
    mesh.fault("sleep", RAIN, for_s=700)
    assert mesh.verdict().broken().keys() <= ONLY_DELAY
    assert mesh.story_of(330)[-1] == (0, {RAIN: "hole"})
    assert mesh.story_of(870)[-1] == complete(rows=9)


def test_a_window_with_a_hole_is_closed_for_good_even_if_the_base_restarts():
    mesh = stormy_line(seconds=1500).run_to(300)
    mesh.fault("crash", RAIN, for_s=120)
    mesh.run_to(1400).fault("crash", 0, for_s=5)
    assert mesh.run_to(1406).base.windows.incomplete_windows == 0
    mesh.keeps_every_promise()
    assert mesh.story_of(330) == [(0, {RAIN: "unreachable"}), (0, {RAIN: "hole"})]


def test_a_storm_too_large_for_the_air_is_reported_on_time_as_late_and_completed_afterwards():
    mesh = columns_of(
        "base", "relay", "rain " * 12 + "soil", seconds=1200, burst=20, radio=Radio(bitrate=2_400)
    )
    mesh.bursting(300, 420).noisy(5_000).running(FLASH_FLOOD).run_to(300).measure(**STORM)
    mesh.noisy(0).run_to(420).measure(**DRY)
    verdict = mesh.verdict()
    assert verdict.broken().keys() <= ONLY_DELAY
    assert verdict.delivery.delay_max_ms <= 60_000
    assert verdict.delivery.complete_at_last == verdict.delivery.windows
    assert {cause for report in mesh.reports() for cause in report.causes} == {"late"}


TOO_LONG_FOR_A_BEACON = "".join(f" AND r.mm <> {mm}" for mm in range(100, 3_000, 77))


def the_new_plan_is_announced(frame, message, victim):
    return isinstance(message, Beacon) and message.version.stamp_s >= 300


def it_fetches_or_serves_the_plan(frame, message, victim):
    """Or hears a chunk that a neighbour has fetched."""
    return isinstance(message, Chunk) and (frame.src + 1) // 2 >= (victim - 1) // 2


@pytest.mark.parametrize("strategy", ["auto", "path"])
@pytest.mark.parametrize("victim", [0, 1, 3, 5])
@pytest.mark.parametrize(
    ("is_moment", "padding"),
    [(the_new_plan_is_announced, ""), (it_fetches_or_serves_the_plan, TOO_LONG_FOR_A_BEACON)],
    ids=["announced", "fetched"],
)
def test_a_crash_in_the_middle_of_a_plan_change_costs_no_answer(is_moment, padding, victim, strategy):
    damp = ScheduledQuery("damp", query("damp", where="r.mm >= 0 AND s.saturation < 50" + padding), 300_000)
    mesh = columns_of("base", "relay relay", "relay relay", "rain soil soil")
    mesh.running(FLASH_FLOOD, damp, strategy=strategy).run_to(300)
    said = mesh.transcript()
    mesh.fault("crash", victim, for_s=5, when=lambda: any(is_moment(f, m, victim) for f, m in said))
    mesh.keeps_every_promise()
    assert {(r.rows, r.status) for r in mesh.reports() if r.query == "damp"} == {(18, "complete")}


def test_copies_of_an_old_batch_do_not_stop_the_base_from_asking():
    mesh = columns_of("base", "relay", *["rain " * 4 + "soil " * 5] * 4)
    mesh.running(query(size_s=120), until_s=540)
    mesh.run_until(lambda: mesh.node(1).collection.round.sent is not None, 25)
    old = mesh.node(1).collection.round.sent.packed()
    mesh.run_to(580).measure(**STORM)
    mesh.run_to(600)
    for _ in range(3):
        mesh.node(1)._detours.post(mesh.simulation.now_ms, [old])
    named = mesh.run_to(661).reports(480)[0].missing
    assert not named


@pytest.mark.parametrize("outage_s", [200, 1_000])
def test_a_query_submitted_while_the_base_is_down_gets_every_window_that_it_owes(outage_s):
    mesh = line_of("base", "relay", "soil", "rain", seconds=outage_s + 780)
    mesh.running(ScheduledQuery("flash_flood", FLASH_FLOOD, 310_000)).measure(**STORM)
    mesh.run_to(300).fault("crash", 0, for_s=outage_s)
    mesh.keeps_every_promise()
    assert mesh.reports(450)[-1].total_rows == 9


def test_a_source_that_has_only_rebooted_is_called_late_and_not_unreachable(monkeypatch):
    mesh = line_of("base", "relay", "soil", "rain", radio=Radio(loss=0)).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(329).fault("crash", 3, for_s=0.5)
    mesh.run_to(330)
    source = mesh.node(3)._source  # as if it were always just too slow:
    monkeypatch.setattr(source, "end_round", lambda *_: (None, []))
    monkeypatch.setattr(source, "answer", lambda *_: [])
    mesh.run_until(lambda: mesh.reports(330))
    assert mesh.story_of(330) == [(0, {3: "late"})]
