"""Corrections that need more places, or a wider range, than the raw column has."""

from dataclasses import replace
from decimal import Decimal

import pytest

from meshjoin.base.marks import edits
from meshjoin.query.marks import Mark, as_lookup
from tests.support.marks import edit, mark
from tests.support.mesh import columns_of, summary
from tests.support.watched import gauge, rain, story, watching

MINUTES_5 = "TUMBLING (SIZE 5 MINUTES)"
PAIRS = "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)"
TIPS = {  # over 30 tips of 0.2 mm at each of the gauges 2 and 3, of which the first has a gain of 1.08
    "SELECT sum(mm), max(mm), min(mm) FROM rain": [("12.48", "0.216", "0.2")],
    "SELECT sum(mm * mm + 1), count(*) FROM rain": [("62.59968", "60")],
    "SELECT node, count(*) FROM rain WHERE mm > 0.21 GROUP BY node": [("2", "30")],
    "SELECT DISTINCT node FROM rain WHERE mm = 0.216": [("2",)],
    "SELECT node, round(avg(mm), 4) FROM rain GROUP BY node": [("2", "0.216"), ("3", "0.2")],
    "SELECT median(mm) FROM rain WHERE node = 2": [("0.216",)],
    f"SELECT DISTINCT r.node, r.mm {PAIRS} WHERE r.mm BETWEEN 0.21 AND 0.22": [("2", "0.216")],
    f"SELECT max(r.mm + s.saturation) {PAIRS}": [("50.216",)],
}


def numbers(found):
    return sorted(tuple(Decimal(str(cell)) for cell in row if not isinstance(cell, bool)) for row in found)


def last_rows(mesh):
    assert [str(each) for each in mesh.verdict(operated=True).violations] == []
    found = mesh.archive.rows(mesh.reports()[-1], True)
    return numbers(zip(*(column.to_pylist() for column in found.columns), strict=True))


def tipping(select):
    mesh = columns_of("base", "relay", "rain rain", "soil", seconds=900).running(
        summary("q", select, MINUTES_5)
    )
    mesh.measure(rain=0.2, soil=50.0)
    return mesh


@pytest.mark.parametrize("select", TIPS)
def test_a_gain_counts_on_tips_that_it_changes_by_less_than_their_last_place(select):
    mark(mesh := tipping(select), 2, 0, gain="1.08")
    assert last_rows(mesh) == numbers(TIPS[select])


def test_a_gain_on_one_gauge_does_not_overflow_a_cubic_rating_at_another():
    mesh = tipping("SELECT max(25.125 * mm * mm * mm) FROM rain WHERE node = 3")
    mesh.measure(rain=4.0)
    mark(mesh, 2, 0, gain="1.025")
    assert last_rows(mesh) == numbers([("1608",)])


def test_a_datum_takes_values_beyond_the_raw_columns_range():
    mark(
        mesh := tipping("SELECT node, max(mm) FROM rain WHERE mm > 4000 GROUP BY node"),
        2,
        0,
        offset="41500.25",
    )
    assert last_rows(mesh) == numbers([(2, "41500.45")])


def test_a_correction_that_an_earlier_release_stored_becomes_exact_by_itself():
    mesh = columns_of("base", "rain", seconds=1_800).running(
        summary("q", "SELECT max(mm) FROM rain", MINUTES_5)
    )
    mesh.measure(rain=0.2)
    old = Mark(1, 1, "rain", 0, column="mm", gain="1.08")
    whole = as_lookup([old])
    short = replace(whole, columns=whole.columns[:-1], rows=(whole.rows[0][:-1],), types=whole.types[:-1])
    edit(mesh, lambda *_: edits.Edit(old, short))
    assert last_rows(mesh) == numbers([("0.216",)])


def test_an_alarm_is_raised_and_held_by_less_than_the_raw_columns_last_place():
    mesh = rain(watching(gauge()), 5, 60)
    mark(mesh, 1, 0, gain="1.004")
    assert story(rain(mesh, 5, 600)) == ["raised"]
    assert story(rain(mesh, 4.9, 300)) == ["raised", "cleared"]
