"""What an operator does to the queries of a running mesh."""

import pytest

from meshjoin.base.catalog import NoSuchQuery
from tests.support.mesh import FLASH_FLOOD, STORM, line_of, query

NEVER_MATCHES = query(where="r.mm > 50 AND s.saturation >= 95")
BROKEN = query(where="r.inches > 8")


@pytest.fixture
def mesh():
    mesh = line_of("base", "rain", "soil", seconds=600).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    return mesh.run_to(305)


def rows_by_window(mesh):
    """From the second window on, to the end of the run."""
    return [(report.window_start // 1000, report.rows) for report in mesh.run_to(960).reports()[1:]]


def windows(from_s, until_s, rows):
    return [(start_s, rows) for start_s in range(from_s, until_s, 30)]


@pytest.mark.parametrize("ending", ["", ";\n"])
def test_submitting_a_running_query_again_changes_nothing(mesh, ending):
    assert mesh.base.catalog_api.submit(305_000, FLASH_FLOOD + ending).admitted
    assert len(mesh.archive.queries()) == 1
    assert rows_by_window(mesh) == windows(270, 840, rows=9)


@pytest.mark.parametrize("name", ["flash_flood", "Flash_Flood"])
def test_a_name_that_is_in_use_is_refused(mesh, name):
    decision = mesh.base.catalog_api.submit(305_000, NEVER_MATCHES.replace("flash_flood", name))
    assert not decision.admitted and "already running" in decision.reason


@pytest.mark.parametrize("restart", [False, True])
def test_a_replacement_takes_over_with_no_window_lost_or_repeated(mesh, restart):
    assert mesh.base.catalog_api.submit(305_000, NEVER_MATCHES, replace=True).admitted
    if restart:
        mesh.fault("crash", 0, for_s=1)
    assert rows_by_window(mesh) == windows(270, 450, rows=9) + windows(450, 840, rows=0)


def test_a_replacement_of_a_replacement_leaves_no_window_reported_twice(mesh):
    mesh.base.catalog_api.submit(305_000, NEVER_MATCHES, replace=True)
    mesh.run_to(335).base.catalog_api.submit(335_000, FLASH_FLOOD, replace=True)
    assert rows_by_window(mesh) == windows(270, 450, 9) + windows(450, 480, 0) + windows(480, 840, 9)


@pytest.mark.parametrize("restart", [False, True])
def test_to_replace_with_longer_windows_and_back_at_once_reports_no_window_twice(mesh, restart):
    mesh.base.catalog_api.submit(305_000, query(size_s=600), replace=True)
    mesh.base.catalog_api.submit(305_000, FLASH_FLOOD, replace=True)
    if restart:
        mesh.fault("crash", 0, for_s=1)
    assert rows_by_window(mesh) == windows(270, 840, rows=9)


def test_a_replacement_leaves_no_moment_out_when_its_windows_do_not_line_up_with_the_old(mesh):
    mesh.base.catalog_api.submit(305_000, query(size_s=20), replace=True)
    spans_ms = sorted((report.window_start, report.window_end) for report in mesh.run_to(540).reports())
    assert spans_ms[6:8] == [(420_000, 450_000), (440_000, 460_000)]


def test_a_replacement_that_is_refused_leaves_the_old_query_running(mesh):
    decision = mesh.base.catalog_api.submit(305_000, BROKEN, replace=True)
    assert not decision.admitted and "inches" in decision.reason
    assert rows_by_window(mesh) == windows(270, 840, rows=9)


def test_a_paused_query_reports_the_windows_that_had_ended_and_resumes_like_a_new_one(mesh):
    mesh.run_to(335).base.catalog_api.pause(335_000, "flash_flood")
    mesh.fault("crash", 0, for_s=1)
    assert mesh.run_to(480).base.catalog_api.resume(480_000, "flash_flood").admitted
    assert rows_by_window(mesh) == windows(270, 330, rows=9) + windows(600, 840, rows=9)


def test_a_dropped_query_cannot_be_resumed_but_its_name_is_free(mesh):
    catalog_api = mesh.base.catalog_api
    catalog_api.drop(305_000, "FLASH_FLOOD")
    for name in ("flash_flood", "nobody"):
        with pytest.raises(NoSuchQuery):
            catalog_api.resume(305_000, name)
    assert catalog_api.submit(305_000, NEVER_MATCHES).admitted
    assert rows_by_window(mesh) == windows(270, 300, rows=9) + windows(450, 840, rows=0)


def test_a_preview_changes_nothing(mesh):
    assert mesh.base.catalog_api.begin_preview(305_000, query("other"))()["admitted"]
    assert "inches" in mesh.base.catalog_api.begin_preview(305_000, BROKEN)()["error"]["problem"]
    assert [record.name for record in mesh.archive.queries()] == ["flash_flood"]
