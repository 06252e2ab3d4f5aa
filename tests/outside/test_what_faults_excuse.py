"""The faults that a client noted reach the verifier's oracle excusing no more, and no less, than they should.

base 0 --- gauge 7 --- probe 30 --- probe 31
"""

import math

import pytest

from tests.outside.outages import BASE, Outages
from tests.outside.record import Record
from tests.verify.handmade import EVERY_PAIR, FAR_PROBE, GAUGE, PROBE, scenario_asking


@pytest.fixture
def after(tmp_path):
    """One fault, which began between 300 s and 305 s, and ended between 340 s and 345 s."""
    (tmp_path / "scenario.toml").write_text("deadline_s = 60")

    def outages(kind, node, as_of_ms=math.inf, **more):
        noted = {"kind": kind, "nodes": [node], "start_ms": [300_000, 305_000], "end_ms": [340_000, 345_000]}
        return Outages(
            Record(tmp_path, {"outage": [noted | more]}, {}), scenario_asking(EVERY_PAIR), as_of_ms
        )

    return outages


def test_a_fault_counts_at_its_widest_and_two_seconds_more(after):
    outages = after("sleep", PROBE)
    assert outages.cut_off(0, 298_000) == outages.cut_off(346_999, 900_000) == {PROBE, FAR_PROBE}
    assert outages.cut_off(0, 297_999) == outages.cut_off(347_000, 900_000) == set()


def test_a_fault_may_never_end(after):
    assert after("pause", FAR_PROBE, end_ms=[math.inf] * 2).cut_off(900_000, 930_000) == {FAR_PROBE}


def test_a_stop_that_the_clock_waited_for_excuses_nothing(after):
    assert after("delay", GAUGE).cut_off(0, 900_000) == set()


def test_a_wipe_of_the_base_is_no_excuse_for_the_windows_before_it(after):
    outages = after("wipe", BASE)
    assert (outages.due_ms(150_000), outages.cut_off(150_000, 210_000)) == (210_000, set())
    assert outages.due_ms(300_000) == 407_000


def test_a_rollback_of_the_base_excuses_what_it_forgot_only_once_it_has_happened(after):
    assert after("rollback", BASE, as_of_ms=290_000, back_ms=200_000).due_ms(150_000) == 210_000
    assert after("rollback", BASE, as_of_ms=400_000, back_ms=200_000).due_ms(150_000) == 407_000


def test_a_rollback_of_a_node_leaves_a_hole_only_once_it_has_happened(after):
    outages = after("rollback", PROBE, back_ms=200_000)
    assert outages.holed({GAUGE, PROBE}, 120_000, 150_000, as_of_ms=290_000) == set()
    assert outages.holed({GAUGE, PROBE}, 120_000, 150_000, as_of_ms=400_000) == {PROBE}
    assert outages.in_doubt(PROBE, 120_000, 150_000) and not outages.in_doubt(PROBE, 30_000, 60_000)
