"""Forty gauges all hear each other perfectly. A hello lists only some neighbours, and none lists the last."""

from meshjoin.deployment import Radio
from tests.support.lateness import placed
from tests.support.mesh import STORM, summary

LAST = 40


def test_a_gauge_that_dies_is_called_unreachable():
    places = [("base", 0, 0), *(("rain", 20 + n % 7 * 20, n // 7 * 20) for n in range(1, LAST + 1))]
    mesh = placed(places, seconds=900, radio=Radio(loss=0, payload_bytes=255))
    mesh.running(summary("all", "SELECT node, ts, mm FROM rain", "TUMBLING (SIZE 5 MINUTES)")).measure(
        **STORM
    )
    mesh.run_to(500).fault("crash", LAST)
    [(_, causes)] = mesh.run_to(970).story_of(600)
    assert causes == {LAST: "unreachable"}
