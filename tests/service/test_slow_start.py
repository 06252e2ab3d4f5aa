"""A base with hundreds of queries takes half a minute to start."""

from contextlib import closing

from meshjoin.service.folder import Folder
from meshjoin.service.loop import Loop
from tests.support.commands import meshjoin
from tests.support.deployments import ports, showers


def test_the_time_that_a_start_takes_puts_no_deadline_off(tmp_path, monkeypatch):
    meshjoin("init", folder := tmp_path / "base", "--scenario", showers(tmp_path / "s", 1).folder, *ports())
    monkeypatch.setattr("meshjoin.service.loop.DIALLING_MS", 1)
    (loop := Loop(Folder.open(folder))).start()
    with closing(loop):
        now_ms, windows = loop._clock.now_ms, loop._base.windows
        monkeypatch.setattr(loop._clock, "now_ms", lambda: now_ms() + 30_000)
        loop.run_until(iter([False, True]).__next__)
        assert windows.deadlines.stalls.lost_since_ms(windows.back_ms) < 30_000
