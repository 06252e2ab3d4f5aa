"""Files as scripts, platforms and weather services write them."""

import pytest

from meshjoin.scenario.lookups import read_lookups
from meshjoin.scenario.model import ScenarioError
from tests.support.importing import TWO_GAUGES, imported, measured, times

ONE_GAUGE = TWO_GAUGES.replace("Ridge,rain,60.004,10\n", "")


def of_the_mill(folder, text, **options):
    scenario, _ = imported(folder, ONE_GAUGE, {"Mill.csv": text}, **options)
    return times(scenario), *measured(scenario).values()


@pytest.mark.parametrize(
    "text",
    [
        "Year,Month,Day,Hour,Minute,mm\n2026,5,4,9,5,0.6\n2026,5,5,10,0,14.8\n",
        "Year,Month,Day,Hour,Min,mm\n2026,5,4,9,5,0.6\n2026,5,5,10,0,14.8\n",
        "YYYY,MO,DD,Hours,Minutes,Seconds,mm\n2026,5,4,9,5,0,0.6\n2026,5,5,10,0,0,14.8\n",
        "mm;Day;Month;Year;Time\n0.6;04;05;2026;09:05\n14.8;05;05;2026;10:00\n",
        '"","time","mm"\n"1","2026-05-04 09:05",0.6\n"2","2026-05-05 10:00",14.8\n',
        ",time,mm\n0,2026-05-04 09:05,0.6\n7,2026-05-05 10:00,14.8\n",
        "time,mm\n2026-05-04 09:05,0.6000000000000001\n2026-05-05 10:00,14.799999999999999\n",
        "time,mm\n04.05.26 09:05,0.6\n05.05.26 10:00,14.8\n",
        "Date Time;mm;Host Connected;End Of File\n2026-05-04 09:05;0.6;;\n2026-05-05 10:00;14.8;Logged;\n",
        "Date Time;mm LGR S/N: 7;Stopped LGR S/N: 7\n2026-05-04 09:05;0.6;\n2026-05-05 10:00;14.8;Logged\n",
    ],
)
def test_each_gives_the_same_readings(tmp_path, text):
    assert of_the_mill(tmp_path, text) == (["2026-05-04 09:05", "2026-05-05 10:00"], ["0.6", "14.8"])


def test_a_date_in_three_columns_needs_no_time(tmp_path):
    text = "Year,Month,Day,mm\n2026,05,04,0.2\n2026,05,05,11.4\nTotal,,,11.6\n"
    assert of_the_mill(tmp_path, text) == (["2026-05-04 00:00", "2026-05-05 00:00"], ["0.2", "11.4"])


def test_min_beside_max_is_a_measurement(tmp_path):
    text = "Year,Month,Day,Hour,Min,Max\n2026,5,4,9,5,7\n2026,5,5,10,0,14\n"
    assert of_the_mill(tmp_path, text)[0] == ["2026-05-04 09:00", "2026-05-05 10:00"]


def test_a_midnight_may_be_written_as_its_date_alone(tmp_path):
    text = "time,mm\n2026-05-04 23:00,0.2\n2026-05-05,0.4\n2026-05-05 01:00,0.6\n"
    assert of_the_mill(tmp_path, text)[0] == ["2026-05-04 23:00", "2026-05-05 00:00", "2026-05-05 01:00"]


TOTALLED = "".join(
    f"2026-05-0{day} 06:12,1.5\n2026-05-0{day} 17:48,2.5\n2026-05-0{day},4\n" for day in (4, 5)
)
KEYED = [
    f"2026-05-04 10:0{at}:{second},{key}\n"
    for at in range(4)
    for second, key in ((10, "rain,0"), (30, "volts,3"))
]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (f"time,mm\n{TOTALLED}", r"Mill.csv:4: '2026-05-04' has no time of day.*the day's total"),
        ("time,mm\n26.05.04 23:00,1\n26.05.05 00:00,2\n", "--dates dmy or --dates ymd"),
        ("time,mm\n05.04.2026 23:00,1\n05.05.2026 00:00,2\n", "--dates dmy or --dates mdy"),
        (",mm\n2026-05-04 10:00,1\n2026-05-04 11:00,2\n", "Mill.csv:1: the column of times has no header"),
        (",time,mm\n41,2026-05-04 10:00,1\n17,2026-05-04 11:00,2\n", "stands in a column that has no name"),
        (
            "time,mm\n2026-05-04 10:00,0.20000000000000284\n2026-05-04 11:00,14.8\n",
            "Mill.csv:2: .*--round mm",
        ),
        ("time,what,value\n" + "".join(KEYED), "volts is a second what with this station's value"),
    ],
)
def test_the_import_stops_with_the_true_cause(tmp_path, text, cause):
    with pytest.raises(ScenarioError, match=cause):
        of_the_mill(tmp_path, text, skipped=["what"])


@pytest.mark.parametrize("above", ["Warning levels for 2026,\n,\n", "Warning levels\n", "\n"])
def test_a_lookup_table_under_a_title_is_refused_for_that(tmp_path, above):
    (tmp_path / "limits.csv").write_text(f"{above}station,warning_mm\nMill,6.5\n")
    with pytest.raises(ScenarioError, match=r"limits\.csv:1: this is a title"):
        read_lookups(tmp_path, ())
