"""The base is killed at many moments, in the middle of its writes too."""

from random import Random

import pytest

from meshjoin.base.results import eviction
from meshjoin.deployment import Hardware
from meshjoin.scenario.model import ScheduledQuery
from tests.support.mesh import DRY, FLASH_FLOOD, STORM, columns_of, query

DAMP = ScheduledQuery("damp", query("damp", where="r.mm < s.saturation - 80"), 330_000, 750_000)
WRITES = ["add_readings", "add_evidence", "add_report", "put_state"]


class Killed(BaseException):
    """Ends the base's call where it stands. As after SIGKILL, an open transaction is undone."""


def eventful_mesh(strategy):
    mesh = columns_of("base", "relay relay", "rain rain soil soil", seconds=1_200).noisy(30)
    mesh.running(FLASH_FLOOD, DAMP, strategy=strategy, until_s=0)
    return mesh


def check_record(mesh, published):
    mesh.keeps_every_promise()
    reports = mesh.reports()
    assert all(reports[: len(earlier)] == earlier for earlier in published)
    assert [record.name for record in mesh.archive.queries()] == ["flash_flood", "damp"]
    assert sum(report.rows for report in reports) > 100


@pytest.mark.parametrize("strategy", ["auto", "path"])
@pytest.mark.parametrize("seed", range(4))
def test_no_query_or_report_is_lost_repeated_or_reordered_by_kills_between_events(seed, strategy):
    mesh, random, published = eventful_mesh(strategy), Random(seed), []
    while mesh.now_s < 750:
        mesh.measure(**random.choice([DRY, STORM, STORM]))
        mesh.run_to(mesh.now_s // 30 * 30 + random.choice([30, 60, 90]) + random.expovariate(1 / 3))
        published.append(mesh.reports())
        if random.random() < 0.3:
            mesh.fault("sleep", random.randint(3, 6), for_s=70)
        mesh.fault("crash", 0, for_s=random.choice([0.05, 1, 20]))
    check_record(mesh, published)


@pytest.mark.parametrize("write", WRITES)
def test_nor_by_a_kill_right_after_any_kind_of_write(write):
    mesh, published = eventful_mesh("auto"), []
    mesh.measure(**STORM)
    for from_s in range(250, 700, 140):
        store = mesh.run_to(from_s).base.store
        written = getattr(store, write)

        def write_and_die(*arguments, written=written):
            written(*arguments)
            raise Killed

        setattr(store, write, write_and_die)
        with pytest.raises(Killed):
            mesh.run_to(from_s + 130)
        published.append(mesh.reports())
        mesh.fault("crash", 0, for_s=1)
    check_record(mesh, published)


def test_a_window_that_passes_its_horizon_while_the_base_is_down_gets_its_last_word_from_its_source(
    monkeypatch,
):
    monkeypatch.setattr(eviction, "HORIZON_MS", 300_000)
    hardware = Hardware(flash_bytes=1_200)  # its log holds twelve minutes
    mesh = columns_of("base", "relay", "rain soil", seconds=1_800, hardware=hardware).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(310).fault("sleep", 3, for_s=1_400)
    assert [report.final for report in mesh.run_to(400).reports(300)] == [False]
    mesh.fault("crash", 0, for_s=1_200)
    assert [report.final for report in mesh.run_to(1_700).reports(300)] == [False]
    assert mesh.run_to(2_300).reports(300)[-1].final and mesh.story_of(300)[-1][1] == {3: "hole"}


def test_a_log_that_had_no_power_for_longer_than_the_horizon_is_still_joined(monkeypatch):
    monkeypatch.setattr(eviction, "HORIZON_MS", 300_000)
    hardware = Hardware(flash_bytes=1_200)
    mesh = columns_of("base", "relay", "rain soil", seconds=3_000, hardware=hardware).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(295).fault("sleep", 3, for_s=100)
    mesh.run_to(390).fault("crash", 3, for_s=2_400)
    assert mesh.run_to(2_780).base.windows.evidence.ledger.floor_ms > 1_000_000
    mesh.keeps_every_promise()
    assert mesh.story_of(330) == [(0, {3: "unreachable"}), (9, {})]


def test_a_dormant_partner_is_fetched_before_it_overwrites_what_an_absent_source_will_match(monkeypatch):
    monkeypatch.setattr(eviction, "HORIZON_MS", 300_000)
    hardware = Hardware(flash_bytes=1_200)
    mesh = columns_of("base", "relay", "rain soil soil soil", seconds=3_000, hardware=hardware)
    mesh.running(FLASH_FLOOD).run_to(295).fault("sleep", 2, for_s=100)
    mesh.measure(**STORM)
    mesh.run_to(390).fault("crash", 2, for_s=2_400)
    assert not mesh.has_reached_base(3, 330, 360)
    mesh.keeps_every_promise()
    assert mesh.story_of(330) == [(0, {2: "unreachable"}), (27, {})]


def test_so_too_a_partner_whose_late_samples_fill_its_log_twice_as_fast():
    hardware = Hardware(flash_bytes=2_400)
    mesh = columns_of("base", "relay", "rain soil soil soil", seconds=3_000, hardware=hardware)
    mesh.sampling_late(50).running(FLASH_FLOOD).run_to(295).fault("sleep", 2, for_s=100)
    mesh.measure(**STORM)
    mesh.run_to(390).fault("crash", 2, for_s=2_400)
    assert not mesh.has_reached_base(3, 330, 360)
    mesh.keeps_every_promise()
    assert mesh.story_of(330) == [(0, {2: "unreachable"}), (27, {})]
