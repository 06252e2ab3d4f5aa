"""The swarm's readers find out a base that does not tell them of a loss."""

from meshjoin.base.results.epochs import Epochs
from meshjoin.lab.readers import Reader
from meshjoin.store.store import Store
from tests.support.epochs import catch_up, in_a_storm, read, reader_at, struck
from tests.support.mesh import FLASH_FLOOD


def silence(monkeypatch):
    monkeypatch.setattr(Store, "begin_epoch", lambda *_: None)
    monkeypatch.setattr(Epochs, "shown_by", lambda *_: None)


def test_a_second_answer_is_found(monkeypatch):
    silence(monkeypatch)
    reader = reader_at(mesh := in_a_storm(FLASH_FLOOD, seconds=1_200), 1_000)
    read(reader, struck(mesh, "rollback", 1_000).run_to(1_200))
    assert "second answer" in reader.problems[0]


def test_so_is_a_window_that_is_missed(monkeypatch):
    silence(monkeypatch)
    quick = reader_at(mesh := in_a_storm(FLASH_FLOOD), 320)
    slow = catch_up(Reader(), struck(mesh, "wipe", 320).run_to(600))
    assert [end_ms for _, end_ms in slow.missed(catch_up(quick, mesh).held)] == [270_000, 300_000]
