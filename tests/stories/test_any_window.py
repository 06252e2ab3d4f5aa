"""Flags, sums and listings are joined in the mesh in short, sliding and long windows, as relays fail."""

import pytest

from meshjoin.wire.messages import Wave
from meshjoin.wire.plan import Mode
from tests.stories.mesh import FLAGS, STORM, TOTAL, WETTER, columns_of
from tests.stories.test_path_join import way_up

FIELD = "base", "relay relay", "relay relay", "rain soil", "rain soil"
SENSORS, FAR_GAUGE, DRY_PROBE = range(5, 9), 7, 8
QUERIES = {Mode.FLAGS: FLAGS, Mode.TOTALS: TOTAL, Mode.MATCHES: WETTER}
WINDOWS = {
    "10 seconds": ("TUMBLING (SIZE 10 SECONDS)", 530, 540),
    "sliding": ("HOPPING (SIZE 5 MINUTES, ADVANCE BY 1 MINUTE)", 360, 660),
    "an hour": ("TUMBLING (SIZE 1 HOUR)", 3_600, 7_200),
}
"""The clause, and the start and the end of the window that a story is about."""

each_window = pytest.mark.parametrize(("window", "start_s", "end_s"), WINDOWS.values(), ids=WINDOWS)
each_query = pytest.mark.parametrize("mode", QUERIES, ids=lambda mode: mode.name.lower())


def storm_until_due(mode, window, end_s):
    """It has rained for up to six minutes, on one wet probe and one dry."""
    sql = QUERIES[mode].replace("TUMBLING (SIZE 30 SECONDS)", window)
    mesh = columns_of(*FIELD, seconds=end_s - 180).noisy(9).running(sql, strategy="path")
    mesh.run_to(max(end_s - 360, 240)).measure(at=[5, 6, 7], **STORM)
    [fragment] = mesh.run_to(end_s - 0.1).base.controller.edition.plan.running.values()
    assert fragment.mode == mode and not fragment.is_at_base
    return mesh


def assert_is_complete_at_once(mesh, start_s):
    mesh.keeps_every_promise()
    [report] = mesh.reports(start_s)
    assert report.status == "complete" and report.rows > 0


@pytest.mark.slow_after(1)
@each_window
@each_query
def test_only_results_and_the_readings_of_a_listing_reach_the_base(mode, window, start_s, end_s):
    mesh = storm_until_due(mode, window, end_s)
    mesh.run_until(lambda: mesh.reports(start_s))
    reached = {node for node in SENSORS if mesh.has_reached_base(node, start_s, end_s)}
    assert reached == ({5, 6, 7} if mode == Mode.MATCHES else set())
    assert_is_complete_at_once(mesh, start_s)


@pytest.mark.slow_after(1)
@pytest.mark.parametrize("hops_from_base", [1, 2])
@each_window
@each_query
def test_a_relay_that_crashes_in_the_due_round_costs_no_match(mode, window, start_s, end_s, hops_from_base):
    mesh = storm_until_due(mode, window, end_s)
    victim, said = way_up(mesh, FAR_GAUGE)[-hops_from_base], mesh.transcript()
    mesh.run_until(lambda: any(isinstance(m, Wave) and f.dst == victim for f, m in said), within_s=10)
    assert not mesh.reports(start_s)
    mesh.fault("crash", victim, for_s=20)
    assert_is_complete_at_once(mesh, start_s)
