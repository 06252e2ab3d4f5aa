"""A report has to list a stopped sensor only if its query needs it."""

import pytest

from meshjoin.verify.shape import filters_only_by, parse
from tests.support.mesh import line_of, summary


@pytest.mark.parametrize("where", ["false", "mm > 1 AND 1 = 0"])
def test_a_query_that_rules_out_every_station_needs_no_sensor(where):
    none = summary("none", f"SELECT count(*) AS n FROM rain WHERE {where}")
    mesh = line_of("base", "rain", seconds=300).not_sampling(1, 250, 900)
    mesh.running(none, summary("every", "SELECT count(*) AS n FROM rain")).keeps_every_promise()


@pytest.mark.parametrize("where", ["true", "1", "1 = 1", "abs(-1) > 0", "1 = 1 AND mm > 1"])
def test_a_constant_that_is_true_rules_out_no_station(where):
    assert filters_only_by(parse(f"SELECT node FROM rain WHERE {where}"), {"mm"})
