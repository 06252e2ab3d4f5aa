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


def test_one_that_died_before_it_was_retired_is_tried_ever_more_rarely(monkeypatch):
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)
    mesh = columns_of("base", "relay", "rain", seconds=5_000)
    mesh.running(summary("q", "SELECT node, sum(mm) FROM rain GROUP BY node", "TUMBLING (SIZE 4 MINUTES)"))
    mesh.run_to(500).fault("crash", 2)
    change(mesh.run_to(900), lambda fleet: fleet.retire(2))
    said = mesh.run_to(2_400).transcript()
    mesh.run_to(5_000)
    assert 0 < sum(frame.dst == 2 for frame, _ in said) <= 2
