"""A report has to list a stopped sensor only if its query needs it."""

from tests.support.mesh import line_of, summary


def test_a_query_that_rules_out_every_station_needs_no_sensor():
    none = summary("none", "SELECT count(*) AS n FROM rain WHERE false")
    mesh = line_of("base", "rain", seconds=300).not_sampling(1, 250, 900)
    mesh.running(none, summary("every", "SELECT count(*) AS n FROM rain")).keeps_every_promise()
