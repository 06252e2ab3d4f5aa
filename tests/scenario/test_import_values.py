"""An imported value is what was measured. Whatever may be something else stops the import."""

from decimal import Decimal

import pytest

from meshjoin.scenario.importer.sources import DecimalMark, Gaps
from meshjoin.scenario.model import ScenarioError
from tests.support.importing import TWO_GAUGES, at_the_mill, imported, measured, said, static, with_column


def with_semicolons(*cells):
    return "station;time;mm\n" + "".join(f"Mill;2026-03-01 14:0{n};{cell}\n" for n, cell in enumerate(cells))


@pytest.mark.parametrize("code", ["-99.9", "-99.90", "-99.99", "-999.99", "-6999", "-9.999e3", "#N/A"])
def test_a_usual_code_is_no_measurement(tmp_path, code):
    scenario, remarks = imported(tmp_path, TWO_GAUGES, at_the_mill("c", "31.2", code, "-3.6"))
    assert measured(scenario) == {"c": ["31.2", "-3.6"]}
    assert "is taken as no value (cells: 1)" in said(remarks)


@pytest.mark.parametrize(
    "cells",
    [("-80.5", "-99.9", "-120.0"), ("0.2", "999.9", "0.4"), ("0.2", "-99.0", "0.4"), ("0.2", "-9.9", "0.0")],
)
def test_a_number_that_may_be_a_code_is_the_users_to_settle(tmp_path, cells):
    rain = at_the_mill("v", *cells)
    with pytest.raises(ScenarioError, match=r"rain\.csv:3: v is .* --missing=.* --measured v"):
        imported(tmp_path, TWO_GAUGES, rain)
    assert measured(imported(tmp_path / "a", TWO_GAUGES, rain, measured=["v"])[0]) == {"v": list(cells)}
    assert measured(imported(tmp_path / "b", TWO_GAUGES, rain, missing=[cells[1]])[0]) == {
        "v": list(cells[::2])
    }


@pytest.mark.parametrize("cells", [("1001.2", "999.9"), ("85.0", "99.9"), ("-7.5", "-9.9")])
def test_nines_among_their_like_are_a_measurement(tmp_path, cells):
    assert measured(imported(tmp_path, TWO_GAUGES, at_the_mill("v", *cells))[0]) == {"v": list(cells)}


def test_a_code_in_a_stations_column_is_null(tmp_path):
    scenario, _ = imported(tmp_path, with_column("bank_m", "-99.9", "2.5", "3"), at_the_mill("mm", "1", "2"))
    assert static(scenario, "bank_m") == [None, Decimal("2.5"), 3]


@pytest.mark.parametrize("header", ["quality", "Quality Code", "mm_flag", "QC"])
def test_a_flagged_value_is_kept_or_left_out_only_on_request(tmp_path, header):
    rain = at_the_mill(f"mm,{header}", "0.2,Good", "77.4,Suspect", ",Missing", "0.4,")
    with pytest.raises(ScenarioError, match=r"rain\.csv:3: .* is 'Suspect' .* --drop-flag .* --keep-flag"):
        imported(tmp_path, TWO_GAUGES, rain)
    dropped, _ = imported(tmp_path / "a", TWO_GAUGES, rain, drop_flags=["suspect"])
    kept, _ = imported(tmp_path / "b", TWO_GAUGES, rain, keep_flags=["Suspect"])
    assert (measured(dropped), measured(kept)) == ({"mm": ["0.2", "0.4"]}, {"mm": ["0.2", "77.4", "0.4"]})


def test_a_flag_that_names_its_column_spares_the_others(tmp_path):
    rain = at_the_mill("mm,mm_qc,hpa", "1,ok,990", "2,bad,991")
    scenario, _ = imported(tmp_path, TWO_GAUGES, rain, drop_flags=["bad"], gaps=Gaps.FLAG)
    assert measured(scenario) == {"mm": ["1", None], "hpa": ["990", "991"]}


def test_a_column_of_remarks_is_left_out_and_named(tmp_path):
    scenario, remarks = imported(tmp_path, TWO_GAUGES, at_the_mill("mm,Notes", "1,", "2,leaves"))
    assert (measured(scenario), 'Notes = "unused"' in said(remarks)) == ({"mm": ["1", "2"]}, True)


def test_flags_that_are_numbers_are_kept_for_queries_to_test(tmp_path):
    scenario, _ = imported(tmp_path, TWO_GAUGES, at_the_mill("mm,qc", "1,0", "2,3"))
    assert measured(scenario) == {"mm": ["1", "2"], "qc": ["0", "3"]}


TIPS = "station,time,mm\n" + "".join(f"Mill,2026-04-17 10:{minute},0.2\n" for minute in (20, 21, 21, 21, 22))


def test_lines_that_share_a_time_are_added_up_or_kept_once_only_on_request(tmp_path):
    with pytest.raises(ScenarioError, match=r"rain\.csv:4: .*rain\.csv:3.* --sum mm .* --drop-duplicates"):
        imported(tmp_path, TWO_GAUGES, TIPS, skip_bad_lines=True)
    summed, _ = imported(tmp_path / "a", TWO_GAUGES, TIPS, summed=["mm"])
    once, _ = imported(tmp_path / "b", TWO_GAUGES, TIPS, drop_duplicates=True)
    assert (measured(summed), measured(once)) == ({"mm": ["0.2", "0.6", "0.2"]}, {"mm": ["0.2"] * 3})


def test_two_values_for_one_time_are_no_duplicates(tmp_path):
    with pytest.raises(ScenarioError, match=r"rain\.csv:7: .* with another value"):
        imported(tmp_path, TWO_GAUGES, TIPS + "Mill,2026-04-17 10:22,0.4", drop_duplicates=True)


def test_tips_in_two_downloads_are_not_counted_twice(tmp_path):
    with pytest.raises(ScenarioError, match=r"b\.csv:2: .* Files that overlap cannot be summed"):
        imported(tmp_path, TWO_GAUGES, {"a.csv": TIPS, "b.csv": TIPS}, summed=["mm"])


@pytest.mark.parametrize(
    ("cells", "mark", "expected"),
    [
        (("0,2", "1,4"), None, ["0.2", "1.4"]),
        (("0,5", "1.234"), None, ["0.5", "1234.0"]),
        (("0.5", "1,234"), None, ["0.5", "1234.0"]),
        (("1.234,5", "\u22122"), None, ["1234.5", "-2.0"]),
        (("0,125", "1,234"), None, ["0.125", "1.234"]),
        (("2", "1,234"), DecimalMark.COMMA, ["2.000", "1.234"]),
        (("2", "1,234"), DecimalMark.POINT, ["2", "1234"]),
    ],
)
def test_the_decimal_mark_is_the_one_that_the_file_shows(tmp_path, cells, mark, expected):
    assert measured(imported(tmp_path, TWO_GAUGES, with_semicolons(*cells), decimal=mark)[0]) == {
        "mm": expected
    }


def test_stations_may_have_decimal_commas(tmp_path):
    stations = with_column("bank_m", "1.250", "2", "").replace(",", ";").replace(".", ",")
    scenario, _ = imported(tmp_path, stations, with_semicolons("1", "2"))
    assert (scenario.deployment.stations[1].y, static(scenario, "bank_m")) == (
        222,
        [Decimal("1.25"), 2, None],
    )


@pytest.mark.parametrize(
    ("stations", "rain", "expected"),
    [
        (TWO_GAUGES, with_semicolons("2", "1,234"), r"rain.csv:3: 1,234 .* --decimal comma"),
        (TWO_GAUGES, with_semicolons("2", "1.234"), r"rain.csv:3: 1.234 .* --decimal comma"),
        (TWO_GAUGES, with_semicolons("0.2", "0,4"), r"rain.csv:3: 0,4 has another decimal mark"),
        (TWO_GAUGES, at_the_mill("mm", "1", "0,4"), r"rain.csv:3: 4 cells for 3 columns"),
        (TWO_GAUGES, at_the_mill("mm", "1", "2", "<0.1"), r"rain.csv:4: mm must be a number, not '<0.1'"),
        (TWO_GAUGES, at_the_mill("mm,sky", "1,", "2,clear"), r"rain.csv:3: .* --skip-column sky"),
        (TWO_GAUGES, at_the_mill("mm,flag", "1,", "2,P"), r"rain.csv:3: flag is 'P'"),
        (TWO_GAUGES, TIPS.replace("Mill", "Mil", 1), r"rain.csv:2: 'Mil' is not a station"),
        (TWO_GAUGES + "Mill,rain,61,11", TIPS, r"stations.csv:5: station 'Mill' is listed twice"),
        (TWO_GAUGES + "Mast,wind,60,10", TIPS, r"stations.csv:5: no readings were given for the kind 'wind'"),
        (
            TWO_GAUGES,
            at_the_mill("total", "214748364.6", "214748364.8"),
            r"rain.csv:3: .* reach 214748364.7. If it is a running",
        ),
    ],
)
def test_what_cannot_be_read_is_refused_with_its_line_and_nothing_is_written(
    tmp_path, stations, rain, expected
):
    with pytest.raises(ScenarioError, match=expected):
        imported(tmp_path, stations, rain)
    assert not (tmp_path / "out").exists()


def test_a_running_total_may_outgrow_16_bits(tmp_path):
    scenario, _ = imported(tmp_path, TWO_GAUGES, at_the_mill("total", "3276.6", "3276.8"))
    assert measured(scenario) == {"total": ["3276.6", "3276.8"]}
