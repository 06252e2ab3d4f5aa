"""A node that has lost its flash has no plan, and so no round in which to announce its return."""

import pytest

from tests.support.known_issues import known_issue, promised
from tests.support.mesh import line_of, summary


def named_after_its_return(back_s, window_s):
    """The ends of the windows whose first reports name a gauge that was wiped in a long absence."""
    wet = summary("wet", "SELECT node, ts, mm FROM rain WHERE mm > 8", f"TUMBLING (SIZE {window_s} SECONDS)")
    mesh = line_of("base", "relay", "rain", seconds=2_040).running(wet)
    mesh.measure(rain=9.0)
    mesh.run_to(305).fault("partition", 2, for_s=back_s - 305)
    mesh.run_to(320).fault("wipe", 2, for_s=20)
    firsts = [r for r in mesh.run_to(2_040).reports() if not r.revision and r.window_end > 1000 * back_s]
    assert firsts
    return [report.window_end for report in firsts if report.missing]


@pytest.mark.parametrize("back_s", [1_803, 1_886])
def test_a_gauge_that_was_wiped_in_a_long_absence_is_not_named_once_it_is_back(back_s):
    assert not named_after_its_return(back_s, window_s=30)


@known_issue("wiped-node-returns-unnoticed")
def test_nor_is_it_where_rounds_are_shorter():
    promised(not (named := named_after_its_return(1_833, window_s=20)), named)
