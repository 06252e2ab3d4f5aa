from dataclasses import replace
from decimal import Decimal

import pytest

from meshjoin.deployment import Lookup
from meshjoin.query.model import QueryError
from meshjoin.query.pushdown.driver import plan_query
from tests.support.catchments import BASIN

STATIONS = tuple(
    replace(each, static={"station": f"1.{5 * each.node}", "serial": str(each.node), "zone": 1})
    for each in BASIN.stations
)
LOOKUPS = {
    "whole": Lookup(("station", "serial"), ((1, 1), (2, 2))),
    "parts": Lookup(("gauge",), ((Decimal("1.100"),),)),
    "words": Lookup(("gauge",), (("1.10",), ("none",))),
}


def plan(select):
    sql = f"CREATE QUERY q AS {select} WINDOW TUMBLING (SIZE 1 MINUTE)"
    return plan_query(sql, replace(BASIN, stations=STATIONS, lookups=LOOKUPS))


@pytest.mark.parametrize(
    "rest",
    [
        "rain r JOIN whole w ON r.station = w.station",
        "rain JOIN whole USING (station)",
        "rain NATURAL JOIN whole",
        "rain r JOIN whole w ON r.station::TEXT = w.station",
        "rain r JOIN whole w ON CAST(r.station AS VARCHAR) = w.station",
        "(SELECT serial FROM rain UNION ALL SELECT station FROM soil) WHERE serial = 2",
        "rain r LEFT JOIN parts p ON p.gauge = r.station",
        "rain r JOIN words w ON w.gauge = r.zone",
        "rain WHERE station = 1.1",
        "rain WHERE station IN (1, 2)",
        "rain WHERE trim(station) <> 2",
        "(SELECT node, station AS code FROM rain) WHERE code = 2",
        "(SELECT node, station AS serial FROM rain) WHERE serial = 2",
        "rain r WHERE EXISTS (FROM parts WHERE gauge = r.station)",
        "rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200) AND s.station = r.zone",
        "rain r JOIN words w ON ST_Contains(w.gauge, r.pos) AND r.station = 2",
    ],
)
def test_a_code_with_a_point_is_not_taken_for_a_number_unasked(rest):
    with pytest.raises(QueryError, match=r"is text, and a code such as 1\."):
        plan(f"SELECT count(*) FROM {rest}")


@pytest.mark.parametrize(
    "rest",
    [
        "rain r JOIN words w ON w.gauge = r.station",
        "rain JOIN whole USING (serial)",
        "(SELECT station::DOUBLE AS v FROM rain WHERE v > 1)",
        "rain WHERE strftime(epoch_ms(ts), '%H') = 0",
        "(SELECT * FROM rain) WHERE serial = 7",
        "rain WHERE station = '1.10' AND mm > '2.5' AND serial = 3",
        "rain WHERE station::DOUBLE = 1.1 AND CAST(station AS INT) = 1 AND TRY_CAST(station AS INT) = 1",
    ],
)
def test_but_it_may_be_compared_with_text_or_be_cast_and_other_codes_are_left_alone(rest):
    assert plan(f"SELECT count(*) FROM {rest}")
