"""A retired node that is switched on again completes its windows, though its partners' logs have wrapped."""

from meshjoin.deployment import Hardware
from tests.support.fleet import change
from tests.support.mesh import STORM, columns_of, summary
from tests.support.rolling_joins import NEAR

PAIRS = f"SELECT r.ts, s.ts AS later {NEAR} WHERE r.mm > 8 AND s.saturation > 95"


def test_its_partners_are_fetched_before_its_windows_are_evicted(monkeypatch):
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)
    mesh = columns_of("base", "rain soil", seconds=7_000, hardware=Hardware(flash_bytes=7_200))
    mesh.running(summary("q", PAIRS, "TUMBLING (SIZE 4 MINUTES)"), strategy="path")
    mesh.run_to(650).fault("partition", 1, for_s=200)
    mesh.measure(**STORM)  # of which the probe, being dormant, says nothing
    change(mesh.run_to(800), lambda fleet: fleet.retire(1))
    mesh.run_to(820).fault("crash", 1, for_s=5_000)
    assert not mesh.verdict(operated=True).violations
    last = {each.window_end: each for each in mesh.reports()}
    assert all(last[end_ms].total_rows and not last[end_ms].missing for end_ms in (720_000, 960_000))
