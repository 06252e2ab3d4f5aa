from meshjoin.emulator.processes import pace as module
from meshjoin.emulator.processes.pace import Pace

SPEED, WARMUP_S, TURN_S = 8, 360, 0.125


def test_time_that_was_lost_in_the_warm_up_is_not_made_up_by_rushing_through_the_results(monkeypatch):
    real_s = [0.0]
    monkeypatch.setattr(module.time, "monotonic", lambda: real_s[0])
    pace, now_ms, reached_s = Pace(SPEED, steady_from_ms=WARMUP_S * 1000), 0, {}
    while real_s[0] < 600:
        real_s[0] += TURN_S
        pace.charge("medium", 0, now_ms)
        now_ms = 0 if real_s[0] < 100 else pace.due_us // 1000  # a machine that was busy for 100 s
        reached_s[real_s[0]] = now_ms / 1000
    assert reached_s[100] == WARMUP_S
    assert SPEED * 30 <= reached_s[130] - reached_s[100] <= 1.3 * SPEED * 30
    assert reached_s[600] == SPEED * 600
