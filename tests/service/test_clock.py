import time

import pytest

from meshjoin.service.clock import WallClock

YEAR_MS = 365 * 86_400_000


class Machine:
    unix_ms, uptime_ms = 500_000, 77

    def wait(self, for_ms, leap_ms=0):
        self.unix_ms, self.uptime_ms = self.unix_ms + for_ms + leap_ms, self.uptime_ms + for_ms


@pytest.fixture
def machine(monkeypatch):
    machine = Machine()
    monkeypatch.setattr(time, "time_ns", lambda: machine.unix_ms * 1_000_000)
    monkeypatch.setattr(time, "clock_gettime_ns", lambda _: machine.uptime_ms * 1_000_000)
    monkeypatch.setattr("meshjoin.service.clock._is_synchronised", lambda: False)
    return machine


def test_it_follows_small_corrections_and_never_goes_back(machine):
    clock, shown = WallClock(400_000), []
    for leap_ms in (0, 3_000, -5_000, 0, 0, 0, 0):
        machine.wait(1_000, leap_ms)
        shown.append(clock.now_ms() // 1000)
    assert shown == [101, 105, 105, 105, 105, 105, 105] and clock.warnings == []
    machine.wait(1_000)
    assert clock.now_ms() == 106_000


@pytest.mark.parametrize("leap_ms", [YEAR_MS, -60_000])
def test_a_leap_that_no_gateway_bears_out_changes_nothing(machine, leap_ms):
    clock = WallClock(400_000)
    machine.wait(1_000, leap_ms)
    clock.note_stamp(101_000)
    assert clock.now_ms() == 101_000 and "has leapt" in clock.warnings[0]
    machine.wait(1_000, -leap_ms)
    assert clock.now_ms() == 102_000 and clock.warnings == []


def test_it_takes_two_to_move_it(machine):
    clock = WallClock(400_000)
    clock.note_stamp(YEAR_MS)
    assert clock.now_ms() == 100_000
    machine.wait(1_000, 3_600_000)
    clock.note_stamp(3_700_500)
    assert clock.now_ms() == 3_701_000 and clock.warnings == []


@pytest.mark.parametrize("for_ms", [60_000, 3 * 86_400_000])
def test_after_an_absence_it_goes_on_from_where_it_was_until_a_gateway_tells_the_time(machine, for_ms):
    machine.wait(for_ms)
    clock = WallClock(400_000, known_ms=100_000)
    assert clock.now_ms() == 100_000 and clock.warnings
    clock.note_stamp(clock.machine_ms())
    assert clock.now_ms() == clock.machine_ms() and not clock.warnings


def test_on_a_machine_that_starts_an_hour_ahead_it_keeps_the_gateways_time(machine):
    machine.wait(60_000, leap_ms=3_600_000)
    clock = WallClock(400_000, known_ms=100_000)
    clock.note_stamp(160_000)
    machine.wait(1_000)
    assert clock.now_ms() == 161_000 and clock.warnings


def test_a_restart_on_a_machine_that_has_not_booted_again_knows_how_long_it_was_away(machine):
    (before := WallClock(400_000)).now_ms()
    machine.wait(200_000)
    clock = WallClock(400_000, 100_000, before.anchor)
    assert (clock.now_ms(), clock.may_lag, clock.warnings) == (300_000, False, [])
    machine.wait(1_000, YEAR_MS)
    clock = WallClock(400_000, 100_000, before.anchor)
    assert (clock.now_ms(), clock.may_lag) == (301_000, True)


@pytest.mark.parametrize("witness", ["gateway", "gateway that differs", "time server"])
def test_after_a_boot_it_may_lag_until_it_has_a_witness(machine, monkeypatch, witness):
    machine.wait(3_600_000)
    clock = WallClock(400_000, 100_000, ("another boot", 500_000))
    clock.note_stamp(0)
    assert (clock.now_ms(), clock.may_lag, clock.anchor) == (100_000, True, None)
    true_ms = 300_000 if witness == "gateway that differs" else 3_700_000
    if witness == "time server":
        monkeypatch.setattr("meshjoin.service.clock._is_synchronised", lambda: True)
    else:
        clock.note_stamp(true_ms)
    assert (clock.now_ms(), clock.may_lag) == (true_ms, False)


@pytest.mark.parametrize("true_ms", [300_000, 120_000])
def test_a_restart_whose_clock_and_uptime_differ_dates_nothing_until_a_gateway_says_which(machine, true_ms):
    (before := WallClock(400_000)).now_ms()
    machine.wait(200_000, -180_000)
    clock = WallClock(400_000, 100_000, before.anchor)
    clock.note_stamp(0)
    assert (clock.now_ms(), clock.may_lag, clock.anchor) == (120_000, True, None) and clock.warnings
    clock.note_stamp(true_ms)
    assert (clock.now_ms(), clock.may_lag) == (true_ms, False)


@pytest.mark.parametrize("witness", ["gateway", "time server"])
def test_nor_does_one_whose_only_gateway_says_that_it_is_later(machine, monkeypatch, witness):
    clock = WallClock(400_000, 100_000, ("another boot", 500_000))
    clock.note_stamp(280_000)
    assert (clock.now_ms(), clock.may_lag) == (100_000, True)
    if witness == "time server":
        monkeypatch.setattr("meshjoin.service.clock._is_synchronised", lambda: True)
    else:
        clock.note_stamp(100_000)
    clock.note_stamp(280_000)
    assert (clock.now_ms(), clock.may_lag) == (100_000, False)
