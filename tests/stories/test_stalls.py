"""The base's loop stands still often, or is starved of processor time, while its gateway goes on."""

from dataclasses import replace

import pytest

from meshjoin.base.results.stalls import Stalls
from meshjoin.emulator.board import MESHJOIN
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of
from tests.support.wired import Wired

PROBE, DIED_S, WATCHED_S = 5, 295, 660


class Stalling(Wired):
    is_stalled = staticmethod(lambda now_ms: False)

    def start_base(self, now_ms, beliefs=b""):
        super().start_base(now_ms, beliefs)
        step = self.base.step
        self.base.step = lambda now_ms: None if self.is_stalled(now_ms) else step(now_ms)

    def _go_on(self, now_ms):
        due_ms = self.base.step_at_ms
        if self.is_stalled(now_ms):
            self.base.step_at_ms = max(due_ms, now_ms // 100 * 100 + 100)
        super()._go_on(now_ms)
        self.base.step_at_ms = due_ms


@pytest.mark.parametrize(("stall_ms", "every_ms"), [(2_500, 30_000), (3_900, 4_000), (14_900, 15_000)])
def test_reports_go_on_and_are_late_by_no_more_than_a_few_stalls(monkeypatch, stall_ms, every_ms):
    mesh = columns_of("base", "relay relay", "rain soil soil")
    mesh.with_software(replace(MESHJOIN, base=f"{__name__}:Stalling")).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(DIED_S).fault("crash", PROBE)
    monkeypatch.setattr(Stalling, "is_stalled", staticmethod(lambda now_ms: now_ms % every_ms < stall_ms))
    mesh.run_to(WATCHED_S)
    most_ms = 60_000 + 4 * stall_ms
    delays_ms = {r.window_end: r.reported_at - r.window_end for r in mesh.reports() if not r.revision}
    assert delays_ms.keys() >= set(range(300_000, 1000 * WATCHED_S - most_ms, 30_000))
    assert max(delays_ms.values()) <= most_ms
    assert all(PROBE in r.missing for r in mesh.reports() if r.window_start >= 300_000)


def test_a_long_stall_leaves_a_window_the_time_that_it_had_whatever_short_ones_follow():
    stalls = Stalls()
    stalls.note(110_000, 150_000)
    stalls.note(149_000, 200_000)
    assert [stalls.lost_since_ms(end_ms) for end_ms in (100_000, 130_000, 200_000)] == [90_000, 70_000, 0]
    for from_ms in range(201_000, 231_000, 3_000):
        stalls.note(from_ms, from_ms + 2_000)
    assert stalls.lost_since_ms(100_000) == 94_000
