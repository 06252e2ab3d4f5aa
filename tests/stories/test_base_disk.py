"""A base that returns with an empty or an old store must not take what the mesh remembers for its own."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from meshjoin.scenario.model import ScheduledQuery
from meshjoin.verify.verdict import verify
from tests.support.copies import lose_every_copy
from tests.support.known_issues import limit, promised
from tests.support.mesh import FLASH_FLOOD, STORM, WETTER, columns_of, complete, line_of, query, summary

FIELD = "base", "relay relay relay", "rain soil soil rain", "soil rain soil soil", "rain soil rain soil"


@pytest.mark.parametrize("asleep", [(4, 5), (6, 9), (1, 8, 13)])
def test_an_empty_base_never_publishes_one_nodes_readings_as_anothers(asleep):
    mesh = columns_of(*FIELD, seconds=1200).noisy(tenths=20).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(380).fault("sleep", *asleep, for_s=200)
    first_unreported_ms = mesh.run_to(400).reports()[-1].window_start + 30_000
    mesh.fault("wipe", 0, for_s=10)
    mesh.keeps_every_promise()
    assert mesh.reports()[0].window_start == first_unreported_ms
    assert mesh.reports(900)[0].status == "complete"


@pytest.mark.parametrize("strategy", ["auto", "filter-only"])
def test_silence_within_a_band_that_an_old_store_never_knew_proves_nothing(strategy):
    """The backup is from when the gauge had to report 8 mm. Since then it has been told to report only 20."""
    first = ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=1_200_000)
    downpour = query("downpour", where="r.mm > 20 AND s.saturation >= 95")
    again = ScheduledQuery("again", query("again"), submit_ms=1_605_000)
    mesh = line_of("base", "relay", "soil", "rain", seconds=2400)
    mesh.running(first, downpour, again, strategy=strategy, until_s=1400).measure(**STORM)
    mesh.run_to(1590).fault("sleep", 3, for_s=300)
    mesh.run_to(1600).fault("rollback", 0, for_s=10)
    mesh.keeps_every_promise()
    assert mesh.reports(1080)[0].reported_at >= 1_610_000
    assert sum(r.rows for r in mesh.reports(1890) if r.query == "again") == 9


@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_paths_of_an_earlier_life_change_no_answer(kind):
    mesh = columns_of(*FIELD, seconds=1500).noisy(tenths=100).running(WETTER, strategy="path")
    mesh.measure(rain=8.5, soil=88.0)
    mesh.run_to(890).fault("sleep", 7, 12, for_s=100)
    mesh.run_to(900).fault(kind, 0, for_s=10)
    mesh.keeps_every_promise()
    assert not [r for r in mesh.reports() if 302_000 < r.reported_at < 910_000]


def test_a_query_that_came_and_went_since_the_backup_is_reported_again():
    brief = ScheduledQuery("flash_flood", FLASH_FLOOD, submit_ms=420_000, drop_ms=660_000)
    mesh = line_of("base", "relay", "soil", "rain", seconds=1500).running(brief)
    mesh.measure(**STORM)
    mesh.run_to(900).fault("rollback", 0, for_s=10)
    mesh.keeps_every_promise()
    assert {r.window_start for r in mesh.reports()} == {540_000, 570_000, 600_000, 630_000}
    assert all(r.reported_at >= 910_000 for r in mesh.reports())
    assert mesh.story_of(630) == [complete(rows=9)]


def wiped_at(mesh, at_s, for_s):
    """Returns the reports that are lost with the store."""
    lost = mesh.run_to(at_s).reports()
    mesh.fault("wipe", 0, for_s=for_s)
    return lost


def first_reports_s(reports):
    return [report.window_start // 1000 for report in reports if report.revision == 0]


@pytest.mark.parametrize(
    "harm",
    [
        [("wipe", 400, 10)],
        [("wipe", 400, 900)],
        [("wipe", 200, 100)],
        [("crash", 330, 100), ("wipe", 420, 20)],
        [("wipe", 400, 10), ("wipe", 415, 10)],
        [("wipe", 400, 10), ("wipe", 600, 10)],
        [("wipe", 400, 10), ("crash", 415, 10)],
    ],
    ids=str,
)
def test_after_a_wipe_every_window_is_reported_once_with_all_its_rows(harm):
    mesh = line_of("base", "relay", "soil", "rain", seconds=1200).running(FLASH_FLOOD, until_s=0)
    mesh.measure(**STORM)
    published = {}
    for kind, at_s, for_s in harm:
        published |= {report.report: report for report in mesh.run_to(at_s).reports()}
        mesh.fault(kind, 0, for_s=for_s)
    mesh.keeps_every_promise()
    reports = (published | {report.report: report for report in mesh.reports()}).values()
    assert first_reports_s(reports) == list(range(240, 1440, 30))
    assert {r.window_start // 1000: r.total_rows for r in reports} == dict.fromkeys(range(240, 1440, 30), 9)


@pytest.mark.parametrize("wiped_for_s", [10, 400])
def test_a_text_that_was_replaced_before_a_wipe_still_reports_until_its_successor_begins(wiped_for_s):
    mesh = line_of("base", "relay", "soil", "rain", seconds=960).running(FLASH_FLOOD)
    assert mesh.run_to(320).base.catalog_api.replace(320_000, query(size_s=300)).admitted
    lost = wiped_at(mesh, 400, wiped_for_s)
    mesh.run_to(mesh.deployment.settings.finish_ms / 1000).simulation.finish()
    assert first_reports_s(lost + mesh.reports()) == [*range(240, 600, 30), 600, 900]
    assert verify(mesh.scenario, mesh.folder, mesh.simulation.world.outages, operated=True).violations == ()


def in_the_folder_s(mesh):
    reports = pq.read_table(mesh.folder / "reports.parquet").to_pylist()
    return [report["window_start"] // 1000 for report in reports if not report["revision"]]


@pytest.mark.parametrize(("drop_s", "owed_s"), [(450, []), (500, []), (501, [390, 420, 450])])
def test_a_query_that_is_dropped_by_the_end_of_a_wipe_owes_nothing_more(drop_s, owed_s):
    mesh = line_of("base", "relay", "soil", "rain")
    wiped_at(mesh.running(ScheduledQuery("flash_flood", FLASH_FLOOD, 0, 1000 * drop_s)), 410, for_s=90)
    mesh.keeps_every_promise()
    assert in_the_folder_s(mesh) == owed_s
    assert first_reports_s(mesh.reports()) == owed_s


def test_a_query_that_was_paused_before_a_wipe_still_reports_the_windows_that_had_ended():
    mesh = line_of("base", "relay", "soil", "rain").running(FLASH_FLOOD)
    mesh.run_to(420).base.catalog_api.pause(420_000, "flash_flood")
    wiped_at(mesh, 420, for_s=10)
    assert first_reports_s(mesh.run_to(700).reports()) == [390]


@pytest.mark.parametrize("before", [["pause"], ["pause", "resume"], ["pause", "resume", "pause"]], ids=str)
def test_it_does_so_though_it_is_dropped_just_after_the_return(before):
    mesh = line_of("base", "relay", "soil", "rain").running(FLASH_FLOOD, until_s=420)
    for verb in before:
        getattr(mesh.base.catalog_api, verb)(420_000, "flash_flood")
    wiped_at(mesh, 420, for_s=10)
    mesh.run_to(430.5).base.catalog_api.drop(430_500, "flash_flood")
    assert first_reports_s(mesh.run_to(700).reports()) == [390]


def test_a_window_that_went_with_one_wipe_does_not_come_back_with_the_next():
    mesh = line_of("base", "relay", "soil", "rain").running(FLASH_FLOOD)
    mesh.run_to(420).base.catalog_api.drop(420_000, "flash_flood")
    wiped_at(mesh, 420, for_s=10)
    assert mesh.run_to(440).base.catalog_api.submit(440_000, FLASH_FLOOD).admitted
    wiped_at(mesh, 450, for_s=10)
    assert first_reports_s(mesh.run_to(700).reports())[0] == 570
    mesh.verdict(operated=True)
    assert in_the_folder_s(mesh)[0] == 570


def rolled_back_while(kind):
    """The window from 300 s is complete. Then the gauge is struck, and the base's store is rolled back."""
    mesh = line_of("base", "relay", "soil", "rain", seconds=900).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    assert mesh.run_to(400).story_of(300) == [complete(rows=9)]
    mesh.fault(kind, 3, for_s=200)
    mesh.fault("rollback", 0, for_s=10)
    mesh.keeps_every_promise()
    return mesh


def test_a_complete_window_that_a_rollback_took_is_complete_again_once_its_source_is_back():
    assert rolled_back_while("sleep").story_of(300) == [(0, {3: "unreachable"}), complete(rows=9)]


@limit("lost-store-takes-back-complete-windows")
def test_a_complete_window_stays_complete_though_its_source_and_the_store_both_lose_it():
    story = rolled_back_while("wipe").story_of(300)
    promised(story == [complete(rows=9)], story)


def test_a_complete_window_stays_complete_if_all_stop_just_after_it_and_the_store_is_put_back():
    """Each gauge's next sample is still to come, so the gap in its log would begin inside the window."""
    total = summary("total", "SELECT count(*) AS n FROM rain")
    mesh = line_of("base", "relay", "relay", "relay", "relay", "rain", "rain", seconds=900).running(total)
    mesh.run_to(329).run_until(lambda: mesh.reports(300), within_s=60)
    before = mesh.answers(300)
    mesh.fault("crash", 5, 6, for_s=10)
    mesh.fault("rollback", 0, for_s=10)
    mesh.keeps_every_promise()
    assert mesh.answers(300)[-1] == before[-1] == ([(6, False)], ())
    assert mesh.reports(300)[-1].status == "complete"


def test_windows_that_are_reported_again_after_the_store_was_deleted_by_hand_are_not_called_late():
    """To the base and to the run's records, a stop and a resumption are a crash."""
    mesh = line_of("base", "relay", "soil", "rain", seconds=900).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(500).fault("crash", 0, for_s=10)
    lose_every_copy(mesh.run_to(505).folder)
    verdict = mesh.verdict(operated=True)
    assert first_reports_s(mesh.reports()) == list(range(240, 1140, 30))
    assert mesh.reports(240)[0].reported_at > 510_000
    assert {r.window_start: r.total_rows for r in mesh.reports()} == dict.fromkeys(
        range(240_000, 1_140_000, 30_000), 9
    )
    assert verdict.ok, "\n".join(map(str, verdict.violations))


@pytest.mark.parametrize("kind", ["crash", "pause", "wipe", "rollback"])
def test_no_loss_by_hand_is_noted_where_there_was_none(kind):
    mesh = line_of("base", "soil", "rain", seconds=900).running(FLASH_FLOOD)
    mesh.run_to(700).fault(kind, 0, for_s=10)
    mesh.run_to(715).fault("crash", 0, for_s=10)
    assert [outage.kind for outage in mesh.run_to(800).simulation.world.outages] == [kind, "crash"]


@pytest.mark.parametrize("is_dropped", [False, True])
def test_readings_that_wait_for_a_long_window_outlive_their_source_and_a_crash_of_the_base(is_dropped):
    text = summary("heavy", "SELECT node, ts, mm FROM rain WHERE mm > 8", "TUMBLING (SIZE 15 MINUTES)")
    heavy = ScheduledQuery("heavy", text, drop_ms=1_540_000 if is_dropped else None)
    mesh = line_of("base", "rain", "rain", seconds=1800).running(heavy)
    mesh.measure(**STORM)
    mesh.run_to(1520).fault("crash", 2)
    mesh.run_to(1600).fault("crash", 0, for_s=5)
    stored = np.concatenate(
        [*mesh.run_to(1610).base.store.readings_since(900_000, 1, 1_500_000), np.zeros((0, 3))]
    )
    assert sum((station, 900_000 <= ts < 1_500_000) == (2, True) for station, ts, _ in stored) == 60
    mesh.keeps_every_promise()
    assert is_dropped or mesh.reports(900)[-1].total_rows == 90 + 60
