"""A write that fails changes nothing, and the base goes on when there is room."""

import pytest

from meshjoin.scenario.model import ScheduledQuery
from meshjoin.store.errors import StoreError
from meshjoin.verify.violation import Promise
from tests.support.known_issues import promised
from tests.support.mesh import FLASH_FLOOD, STORM, line_of, query

CHANGES = {
    "submit": lambda catalog_api: catalog_api.submit(305_000, query("other")),
    "replace": lambda catalog_api: catalog_api.submit(305_000, query(size_s=60), replace=True),
    "drop": lambda catalog_api: catalog_api.drop(305_000, "flash_flood"),
    "pause": lambda catalog_api: catalog_api.pause(305_000, "flash_flood"),
}


def stormy_mesh(*queries, until_s=305):
    mesh = line_of("base", "rain", "soil", seconds=360).running(FLASH_FLOOD, *queries, until_s=0)
    mesh.measure(**STORM)
    return mesh.run_to(until_s)


def outcome(mesh):
    """By query and window: its last status, and how many rows it got in all."""
    windows = {}
    for report in mesh.run_to(720).reports():
        _, rows = windows.get(key := (report.query, report.window_start // 1000), (None, 0))
        assert (key in windows) == (report.revision > 0)
        windows[key] = report.status, rows + len(mesh.archive.rows(report))
    return windows


def in_full(name, from_s, until_s):
    return {(name, start_s): ("complete", 9) for start_s in range(from_s, until_s, 30)}


def test_a_query_that_is_submitted_again_when_there_is_room_is_on_the_disk(disk):
    mesh = stormy_mesh()
    disk.fill()
    with pytest.raises(StoreError):
        mesh.base.catalog_api.submit(305_000, query("second"))
    disk.make_room()
    assert all(mesh.base.catalog_api.submit(305_000, query(name)).admitted for name in ("second", "third"))
    mesh.fault("crash", 0, for_s=1)
    assert [record.name for record in mesh.archive.queries()] == ["flash_flood", "second", "third"]
    later = in_full("second", 450, 600) | in_full("third", 450, 600)
    assert outcome(mesh) == in_full("flash_flood", 240, 600) | later


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_that_cannot_be_written_has_no_effect(disk, change):
    mesh = stormy_mesh()
    before = mesh.archive.queries()
    disk.fill()
    with pytest.raises(StoreError):
        CHANGES[change](mesh.base.catalog_api)
    disk.make_room()
    assert outcome(mesh) == in_full("flash_flood", 240, 600)
    assert mesh.archive.queries() == before


def test_the_disk_may_fill_at_each_commit_of_a_run_in_turn(disk):
    damp = ScheduledQuery("damp", query("damp"), 250_000, 500_000)
    mesh, before = stormy_mesh(damp, until_s=0), disk.commits
    mesh.run_to(560)
    commits = disk.commits - before
    assert commits > 0
    for commit in range(commits):
        mesh, refusals = stormy_mesh(damp, until_s=0), disk.refusals
        disk.fill(after_commits=commit)
        mesh.run_until(lambda refusals=refusals: disk.refusals > refusals, within_s=560)
        mesh.run_to(mesh.now_s + 45)
        disk.make_room()
        assert outcome(mesh) == in_full("flash_flood", 240, 600) | in_full("damp", 390, 480), commit


def test_a_notice_that_finds_no_room_is_shown_at_once_and_written_later(disk):
    mesh = stormy_mesh()
    disk.fill()
    for _ in range(2):
        mesh.base.store.note_lost("node 2 follows a plan that this store does not hold")
    [notice] = mesh.base.store.notices()
    assert mesh.archive.notices() == []
    disk.make_room()
    assert mesh.run_to(400).archive.notices() == [notice]


def test_the_verifier_excuses_reports_that_waited_for_room(disk):
    mesh = stormy_mesh()
    disk.fill()
    mesh.run_to(420)
    disk.make_room()
    verdict = mesh.verdict(operated=True)
    assert verdict.delivery.complete_at_last == 12
    promised(verdict.ok, verdict.violations)
    assert "could not write to its store" in verdict.caveats[0]


def test_but_not_in_a_run_whose_disk_no_operator_could_have_filled(disk):
    mesh = stormy_mesh()
    disk.fill()
    mesh.run_to(420)
    disk.make_room()
    assert list(mesh.verdict().broken()) == [Promise.ON_TIME]


def test_nor_reports_that_come_late_though_there_is_room_again(disk):
    mesh = stormy_mesh()
    disk.fill()
    mesh.run_to(340)
    disk.make_room()
    mesh.run_to(400).base.windows.open_ended = lambda *_: None
    del mesh.run_to(500).base.windows.open_ended
    assert Promise.ON_TIME in mesh.verdict(operated=True).broken()
