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


def test_the_hours_before_an_imports_first_reading_are_not_waited_for(monkeypatch):
    real_s = [0.0]
    monkeypatch.setattr(module.time, "monotonic", lambda: real_s[0])
    pace = Pace(SPEED, steady_from_ms=14 * 3_600_000)
    paced_from_ms = 14 * 3_600_000 - 900_000
    for real_s[0], now_ms in [(50, 3_600_000), (100, paced_from_ms - 1)]:
        pace.charge("base", 0, now_ms)
        assert pace.due_us == paced_from_ms * 1000
    real_s[0] = 101
    pace.charge("idle", 1, paced_from_ms + SPEED * 1000)
    assert (pace.due_us, pace.achieved_speed) == ((paced_from_ms + SPEED * 1000) * 1000, SPEED)
