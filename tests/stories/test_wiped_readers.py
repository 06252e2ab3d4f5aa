"""After a wipe of the base, the windows on which a reader may lack the last word are reported afresh."""

import json
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from meshjoin.base.results import windows
from meshjoin.emulator.readers import unsettled
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.serve.cursors import CLIENTS_NAME, EVERY_QUERY, ClientCursors, Cursors
from meshjoin.verify.verdict import verify
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import FLASH_FLOOD, STORM, TOTAL, complete, line_of


def in_a_storm(*queries, seconds=900):
    mesh = line_of("base", "relay", "soil", "rain", seconds=seconds).running(*queries)
    mesh.measure(**STORM)
    return mesh


def read(mesh, query=EVERY_QUERY, is_silent=False):
    """A client takes all the reports so far, and says so unless it is silent."""
    cursors, last = ClientCursors(mesh.folder), max((report.report for report in mesh.reports()), default=0)
    cursors.note_said(query, 0 if is_silent else last)
    cursors.save()


def firsts_s(mesh, query="flash_flood"):
    return [r.window_start // 1000 for r in mesh.reports() if r.revision == 0 and r.query == query]


def test_a_run_whose_readers_are_caught_up_goes_on_from_its_first_window_without_a_report():
    mesh = in_a_storm(FLASH_FLOOD, ScheduledQuery("total", TOTAL, drop_ms=600_000))
    read(mesh.run_to(590))
    mesh.fault("wipe", 0, for_s=40)
    mesh.keeps_every_promise()
    assert (firsts_s(mesh), firsts_s(mesh, "total")) == (list(range(570, 1_140, 30)), [])


@pytest.mark.parametrize(
    ("later", "later_s"), [(None, 0), ("wipe", 615), ("wipe", 900), ("crash", 615), ("rollback", 900)]
)
def test_every_window_comes_again_for_a_client_that_has_said_nothing(later, later_s):
    mesh = in_a_storm(FLASH_FLOOD, TOTAL)
    read(mesh.run_to(600), is_silent=True)
    mesh.fault("wipe", 0, for_s=10)
    if later:
        mesh.run_to(later_s).fault(later, 0, for_s=10)
    mesh.keeps_every_promise()
    assert firsts_s(mesh) == firsts_s(mesh, "total") == list(range(240, 1_140, 30))
    assert {r.window_start: r.total_rows for r in mesh.reports() if r.query != "total"} == dict.fromkeys(
        range(240_000, 1_140_000, 30_000), 9
    )


@pytest.mark.parametrize("wipes_s", [[600], [570], [570, 640], [600, 900]], ids=str)
def test_a_query_that_is_dropped_by_a_wipes_end_goes_on_for_a_reader_that_is_behind(wipes_s):
    mesh = in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=600_000))
    read(mesh.run_to(560), is_silent=True)
    for at_s in wipes_s:
        mesh.run_to(at_s).fault("wipe", 0, for_s=40)
    mesh.keeps_every_promise()
    assert firsts_s(mesh) == list(range(240, 600, 30))
    assert mesh.story_of(570)[-1] == complete(rows=9)


@known_issue("wipe-ends-a-dropped-query")
def test_a_reader_that_is_caught_up_gets_the_last_window_of_a_query_that_is_dropped_by_a_wipes_end():
    mesh = in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=600_000))
    read(mesh.run_to(590))
    assert firsts_s(mesh)[-1] == 540
    mesh.run_to(600).fault("wipe", 0, for_s=40)
    mesh.keeps_every_promise()
    promised(firsts_s(mesh) == [570], firsts_s(mesh))


def test_a_later_wipe_brings_back_no_query_that_ended_before_there_were_readers():
    mesh = in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=450_000))
    mesh.run_to(400).fault("wipe", 0, for_s=60)
    read(mesh.run_to(800))
    mesh.fault("wipe", 0, for_s=10)
    mesh.keeps_every_promise()
    assert not mesh.reports()


def test_the_verifier_demands_the_windows_of_a_query_that_outlived_the_wipe():
    mesh = in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=450_000))
    [entry] = mesh.base.catalog.owing
    mesh.run_to(400).fault("wipe", 0, for_s=60)
    mesh.keeps_every_promise()
    facts = json.loads((path := mesh.folder / "run.json").read_text())
    path.write_text(json.dumps(facts | {"outlived_wipe": [entry.record.id]}))
    violations = verify(mesh.scenario, mesh.folder, mesh.simulation.world.outages).violations
    assert any("never reported" in violation.detail for violation in violations)


@pytest.mark.parametrize(("gauges", "count"), [(1, 6_000), (900, 200)], ids=["many windows", "many readings"])
def test_a_client_that_has_long_been_silent_misses_no_window(tmp_path, gauges, count):
    """The reports are made up, since a mesh would take minutes over so many."""
    deployment = line_of("base", "rain").running().scenario.deployment
    base, gauge = deployment.stations
    deployment = Mock(settings=deployment.settings, stations=[base, *[gauge] * gauges])
    newest_first = [
        SimpleNamespace(report=n, query="q", final=True, window_end=30_000 * n, reported_at=30_000 * n)
        for n in range(count, 0, -1)
    ]
    noted = {"said": {"": 0}, "streams": {"": 0}, "sent": {"": count}, "glanced": {}}  # as a52fd728 did
    (tmp_path / CLIENTS_NAME).write_text(json.dumps(noted))
    archive = Mock(last_words=lambda since_ms: (r for r in newest_first if r.window_end >= since_ms))
    assert len(list(unsettled(archive, Cursors.of_run(tmp_path), deployment, 30_000 * count))) == count


def test_an_old_window_that_a_client_holds_as_incomplete_is_still_revised():
    mesh = in_a_storm(FLASH_FLOOD)
    mesh.run_to(290).fault("sleep", 3, for_s=300)
    assert mesh.run_to(500).story_of(300) == [(0, {3: "unreachable"})]
    read(mesh)
    mesh.fault("wipe", 0, for_s=10)
    mesh.keeps_every_promise()
    assert mesh.story_of(300)[-1:] == [complete(rows=9)]
    assert not mesh.reports(240)


@pytest.mark.parametrize(
    "harm",
    [
        [("wipe", 900)],
        [("wipe", 900), ("wipe", 915)],
        [("wipe", 900), ("crash", 915)],
        [("wipe", 900), ("wipe", 1_200)],
        [("wipe", 900), ("rollback", 1_200)],
        [("rollback", 900), ("wipe", 1_200)],
    ],
    ids=str,
)
def test_a_client_that_was_away_misses_no_window_and_gets_none_again(harm):
    mesh = in_a_storm(FLASH_FLOOD, TOTAL, seconds=1_500)
    read(mesh.run_to(290))
    for kind, at_s in harm:
        mesh.run_to(at_s).fault(kind, 0, for_s=10)
    mesh.keeps_every_promise()
    assert firsts_s(mesh) == firsts_s(mesh, "total") == list(range(270, 1_740, 30))
    assert {r.window_start: r.total_rows for r in mesh.reports() if r.query != "total"} == dict.fromkeys(
        range(270_000, 1_740_000, 30_000), 9
    )


def test_a_revision_that_nobody_has_read_brings_back_its_own_window_and_no_other():
    mesh = in_a_storm(FLASH_FLOOD)
    mesh.run_to(290).fault("sleep", 3, for_s=200)
    read(mesh.run_to(470))
    mesh.run_until(lambda: mesh.story_of(300)[-1] == complete(rows=9), within_s=600)
    unread_s = {
        r.window_start // 1000 for r in mesh.run_to(mesh.now_s + 5).reports() if r.window_start > 240_000
    }
    mesh.fault("wipe", 0, for_s=10)
    mesh.keeps_every_promise()
    assert firsts_s(mesh)[: len(unread_s)] == sorted(unread_s)
    assert mesh.story_of(300)[-1] == complete(rows=9)


def test_a_client_of_one_query_speaks_for_no_other():
    mesh = in_a_storm(FLASH_FLOOD, TOTAL)
    read(mesh.run_to(290))
    read(mesh.run_to(590), "Total")
    mesh.fault("wipe", 0, for_s=10)
    mesh.keeps_every_promise()
    assert (firsts_s(mesh)[0], firsts_s(mesh, "total")[0]) == (270, 570)


def test_a_query_that_was_dropped_still_owes_the_reports_that_nobody_had_read():
    mesh = in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=390_000))
    read(mesh.run_to(290))
    mesh.run_to(600).fault("wipe", 0, for_s=10)
    mesh.keeps_every_promise()
    assert firsts_s(mesh) == [270, 300, 330, 360]
    assert mesh.story_of(360)[-1] == complete(rows=9)


@pytest.mark.parametrize(
    ("starts_s", "complaint"), [([240, 270, 300], "never reported"), ([300], "not owed")]
)
def test_the_verifier_demands_just_the_windows_that_the_operator_asked_for(starts_s, complaint):
    mesh = in_a_storm(ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=330_000), seconds=600)
    read(mesh.run_to(290))
    mesh.run_to(500).fault("wipe", 0, for_s=10)
    mesh.keeps_every_promise()
    facts = json.loads((path := mesh.folder / "run.json").read_text())
    [[query_id, _]] = facts["owed_again"]
    path.write_text(json.dumps(facts | {"owed_again": [[query_id, [1000 * s for s in starts_s]]]}))
    violations = verify(mesh.scenario, mesh.folder, mesh.simulation.world.outages).violations
    assert any(complaint in violation.detail for violation in violations)


def test_an_hour_of_unread_windows_does_not_all_wait_for_the_mesh_at_once(monkeypatch):
    mesh = in_a_storm(FLASH_FLOOD, seconds=4_200)
    read(mesh.run_to(290))
    mesh.run_to(3_900).fault("wipe", 0, for_s=10)
    waiting, lacking = [], windows.lacking_in
    monkeypatch.setattr(windows, "lacking_in", lambda each: waiting.append(len(each)) or lacking(each))
    mesh.keeps_every_promise()
    assert firsts_s(mesh) == list(range(270, 4_440, 30))
    assert max(waiting) < 2 * windows.REPEATED_AT_ONCE


@known_issue("departed-reader-is-owed-everything")
def test_a_reader_that_left_long_ago_does_not_make_a_wipe_fetch_without_bound():
    mesh = in_a_storm(FLASH_FLOOD, seconds=4_500)
    read(mesh.run_to(290))
    mesh.run_to(4_200).fault("wipe", 0, for_s=10)
    mesh.keeps_every_promise()
    promised(firsts_s(mesh)[0] >= 4_200 - 30 * 6, firsts_s(mesh)[0])
