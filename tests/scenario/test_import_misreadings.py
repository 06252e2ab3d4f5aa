"""Files that would go in without a word, and wrongly, if each line were only read by itself."""

import os
import subprocess
import sys

import pytest

from meshjoin.scenario.importer.sources import Gaps
from meshjoin.scenario.model import ScenarioError
from tests.support.importing import TWO_GAUGES, at_the_mill, imported, measured, times

HEADER, TIPS = "time,mm\n", "2026-07-01 10:00,0.2\n2026-07-01 10:00,0.2\n2026-07-01 10:07,0.2\n"
FLAGGED = at_the_mill("Rain (mm),Rain flag,Temp (C)", "1,good,10", "2,Suspect,11", "3,good,12")


def of_the_mill(folder, text, **options):
    return imported(folder, TWO_GAUGES, {"Mill.csv": text}, **options)[0]


@pytest.mark.parametrize("between", ["", HEADER])
def test_downloads_that_overlap_within_one_file_are_not_summed(tmp_path, between):
    with pytest.raises(ScenarioError, match=r"Mill\.csv:[56]: .*Mill\.csv:2.* downloads that overlap"):
        of_the_mill(tmp_path, HEADER + TIPS + between + TIPS, summed=["mm"])


def test_tips_are_summed_across_the_lines_of_other_stations(tmp_path):
    rain = "station," + HEADER + "".join(f"Mill,{tip}\nRidge,{tip}\n" for tip in reversed(TIPS.splitlines()))
    scenario, _ = imported(tmp_path, TWO_GAUGES, rain, summed=["mm"])
    assert measured(scenario) == measured(scenario, 2) == {"mm": ["0.4", "0.2"]}


def test_two_tips_in_a_minute_of_the_hour_that_comes_twice_are_not_put_an_hour_apart(tmp_path):
    rain = HEADER + "".join(f"2026-10-25 {at},0.2\n" for at in ("00:31", "01:10", "01:10", "02:04"))
    with pytest.raises(ScenarioError, match=r"Mill\.csv:3: .* came twice"):
        of_the_mill(tmp_path, rain, summed=["mm"], zone="Europe/London")


def test_a_flag_that_names_its_column_without_the_unit_spares_the_others(tmp_path):
    scenario, _ = imported(tmp_path, TWO_GAUGES, FLAGGED, drop_flags=["suspect"], gaps=Gaps.FLAG)
    assert measured(scenario) == {"Rain_mm": ["1", None, "3"], "Temp_C": ["10", "11", "12"]}


def test_the_flag_of_a_column_that_is_left_out_goes_with_it(tmp_path):
    scenario, _ = imported(tmp_path, TWO_GAUGES, FLAGGED, drop_flags=["suspect"], skipped=["Rain_mm"])
    assert measured(scenario) == {"Temp_C": ["10", "11", "12"]}


@pytest.mark.parametrize("headers", [("EC (µS)", "EC (S)"), ("Осадки", "Уровень")])
def test_columns_that_differ_only_in_letters_outside_ascii_do_not_merge(tmp_path, headers):
    mill, ridge = (f"time,{header}\n2026-07-01 10:00,1\n2026-07-01 10:01,2\n" for header in headers)
    with pytest.raises(ScenarioError, match=r"Ridge\.csv:1: .* would both be called"):
        imported(tmp_path, TWO_GAUGES, {"Mill.csv": mill, "Ridge.csv": ridge})


@pytest.mark.parametrize("codes", [["-127"], ["-7777"], ["-327.68"], ["-9998", "-9997"]])
def test_a_code_that_is_on_no_list_is_asked_about(tmp_path, codes):
    with pytest.raises(ScenarioError, match=rf"rain\.csv:4: .* --missing={codes[0]}"):
        imported(tmp_path, TWO_GAUGES, at_the_mill("mm", "0", "-1", *codes, "3"))


def test_values_that_go_far_below_zero_by_steps_are_kept(tmp_path):
    suctions = ["-8", "-35", "-95", "-240", "-700", "-1500"]
    assert measured(imported(tmp_path, TWO_GAUGES, at_the_mill("kpa", *suctions))[0]) == {"kpa": suctions}


@pytest.mark.parametrize(
    ("rain", "complaint"),
    [
        ("date,time,mm\n2026-07-01,10:45,1\n2026-07-01,,5\n2026-07-01,11:15,5", "3: .* no time of day"),
        ("date;time;mm\n1.7.2026;10.05.00;1\n1.7.2026;10.10.00;2", "2: .* not on its date"),
        ("date,time,mm\n2026-07-01,1970-01-01 10:05,1\n2026-07-01,1970-01-01 10:10,2", "2: .* not on its"),
        (f"Saved at 09:00 UTC. Readings are in local time\n{HEADER}{TIPS}", "1: .* speaks of a zone"),
        ("Time (МСК),mm\n2026-07-01 10:00,1\n2026-07-01 10:01,2", "1: .* may name a zone"),  # noqa: RUF001
        ("Pegel\nTime [現地],mm\n2026-07-01 10:00,1\n2026-07-01 10:01,2", "2: .* may name a zone"),
    ],
)
def test_a_time_that_the_rest_of_its_file_contradicts_is_refused(tmp_path, rain, complaint):
    with pytest.raises(ScenarioError, match=rf"Mill\.csv:{complaint}"):
        of_the_mill(tmp_path, rain)


def test_a_file_of_days_needs_no_times(tmp_path):
    scenario = of_the_mill(tmp_path, "date,time,mm\n2026-07-01,,1\n2026-07-02,,5")
    assert times(scenario) == ["2026-07-01 00:00", "2026-07-02 00:00"]


def test_the_summary_escapes_what_the_locale_cannot_show(tmp_path):
    (tmp_path / "stations.csv").write_text(TWO_GAUGES)
    (tmp_path / "rain.csv").write_bytes(at_the_mill("Temp (°C)", "1", "2").encode())
    command = "-m meshjoin.cli.main scenario import out --stations stations.csv --readings rain=rain.csv"
    ascii_only = os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    done = subprocess.run(
        [sys.executable, *command.split()], cwd=tmp_path, env=ascii_only, capture_output=True
    )
    assert (done.returncode, done.stderr) == (0, b"") and rb"Temp (\xb0C)" in done.stdout


@pytest.mark.parametrize(
    "title",
    [
        "Pegel Mühle, alle Angaben in Ortszeit",
        "Relevés en heure d\u2019été",
        "Lluvia (hora local)",
        "Pioggia, ora solare",
        "Tijdzone: Nederland",
        "Opad, czas urzędowy",
        "Осадки, местное время",
        "降雨量 北京时间",
        "雨量 日本標準時",
    ],
)
def test_a_title_that_speaks_of_a_zone_in_another_language_is_asked_about(tmp_path, title):
    with pytest.raises(ScenarioError, match=r"Mill\.csv:1: .* speaks of a zone"):
        of_the_mill(tmp_path, f"{title}\n{HEADER}{TIPS}")
