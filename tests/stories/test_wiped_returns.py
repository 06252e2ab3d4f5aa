"""A node that has lost its flash has no plan, and so no round in which to announce its return."""

import pytest

from tests.support.mesh import line_of, summary


@pytest.mark.parametrize("back_s", [1_803, 1_825, 1_886])
def test_a_gauge_that_was_wiped_in_a_long_absence_is_not_named_once_it_is_back(back_s):
    mesh = line_of("base", "relay", "rain", seconds=2_040)
    mesh.running(summary("wet", "SELECT node, ts, mm FROM rain WHERE mm > 8")).measure(rain=9.0)
    mesh.run_to(305).fault("partition", 2, for_s=back_s - 305)
    mesh.run_to(320).fault("wipe", 2, for_s=20)
    firsts = [r for r in mesh.run_to(2_040).reports() if not r.revision and r.window_end > 1000 * back_s]
    assert firsts and not [report.window_end for report in firsts if report.missing]
