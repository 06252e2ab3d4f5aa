"""A window that is reported afresh after a wipe has a deadline, however slowly its readings come."""

from meshjoin.base.results import retelling
from meshjoin.base.results.revisions import Revisions
from tests.support.mesh import FLASH_FLOOD
from tests.support.wiped_readers import firsts_s, in_a_storm, reader_at

DUE_S = 510 + 120 + 60  # the wipe's end, the time to install a query, and its deadline


def starved_after_a_wipe(monkeypatch):
    """The gauge is back, but no air is left for old readings, as when live windows take it all."""
    mesh = in_a_storm(FLASH_FLOOD, seconds=1_200)
    mesh.run_to(290).fault("sleep", 3, for_s=230)
    mesh.run_to(500)
    mesh.fault("wipe", 0, for_s=10)
    monkeypatch.setattr(Revisions, "needs", lambda *_: {})
    reader_at(mesh, 511)
    return mesh.run_to(DUE_S)


def test_it_names_its_sources_by_then_and_is_revised_later(monkeypatch):
    mesh = starved_after_a_wipe(monkeypatch)

    assert all(mesh.story_of(start_s) for start_s in range(270, 480, 30))
    monkeypatch.undo()
    mesh.run_to(1_000)
    assert all(mesh.reports(start_s)[-1].status == "complete" for start_s in range(270, 480, 30))


def test_those_that_are_opened_after_it_still_wait_for_their_sources(monkeypatch):
    monkeypatch.setattr(retelling, "AT_ONCE", 2)
    mesh = starved_after_a_wipe(monkeypatch)
    assert [start_s for start_s in firsts_s(mesh.run_to(DUE_S + 90).reports()) if start_s < 480] == [270, 300]
