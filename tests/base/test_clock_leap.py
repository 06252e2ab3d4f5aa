"""A base believes a leap that its gateway bears out, as one with the same machine or time server will."""

import pytest

from meshjoin.base.retention import Keeping
from tests.support.mesh import FLASH_FLOOD, STORM, line_of
from tests.support.wired import WIRED


@pytest.mark.parametrize("has_buffer", [False, True])
def test_a_leap_of_the_clock_that_no_node_shares_removes_nothing(has_buffer):
    mesh = line_of("base", "soil", "rain", seconds=6_000).with_software(WIRED).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    kept, wired = mesh.run_to(1_440).reports(), mesh.base
    if has_buffer:  # of rounds from before the leap, which come after it
        wired.cut()
        mesh.run_to(1_500)
        wired.plug_in(4_500_000)
    for now_ms in range(4_500_000, 4_620_000, 500):  # no node takes a frame from the future, or answers it
        wired.on_timer(now_ms, 0)
    while wired.base.retention.step(now_ms, Keeping(2_000_000)):
        pass
    reports = mesh.reports()
    assert reports[-1].reported_at > 4_500_000
    assert reports[: len(kept)] == kept
