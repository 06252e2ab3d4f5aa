"""A reading goes to its own station, once, and counts in the span that it covers."""

import pyarrow.parquet as pq
import pytest

from meshjoin.emulator.virtual import simulate
from meshjoin.scenario.importer.description import Role, Stamps, StationFrom
from meshjoin.scenario.model import ScenarioError
from tests.support.importing import TWO_GAUGES, imported, measured, said, times


def lines(*cells, before="", day=4, step=15):
    stamps = (f"2026-05-{day:02} {10 + n * step // 60}:{n * step % 60:02}" for n in range(len(cells)))
    return "".join(f"{before}{stamp},{each}\n" for stamp, each in zip(stamps, cells, strict=True))


def totals(folder, files, names=("Mill", "Ridge"), **options):
    stations = TWO_GAUGES.replace("Mill", names[0]).replace("Ridge", names[1])
    scenario = imported(folder, stations, files, **options)[0]
    return [sum(map(float, measured(scenario, node)["mm"])) for node in (1, 2)]


def of_both(header, names):
    return f"{header},time,mm\n" + lines(1, 2, before=f"{names[0]},") + lines(10, 20, before=f"{names[1]},")


@pytest.mark.parametrize("file", ["{}.csv", "all.csv"])
@pytest.mark.parametrize(
    ("header", "names"), [("gauge_no", ("411", "412")), ("Ort", ("Mill", "Ridge")), ("id", ("1", "2"))]
)
def test_a_column_that_names_the_stations_is_known_by_them(tmp_path, header, names, file):
    assert totals(tmp_path, {file.format(names[0]): of_both(header, names)}, names) == [3, 30]


@pytest.mark.parametrize(
    ("text", "names", "skipped"),
    [
        (of_both("x", ("411", "412")), ("411", "412"), []),
        (of_both("x", ("Mill", "Ridge")), ("Mill", "Ridge"), ["x"]),
        (of_both("x", ("", "Ridge")), ("Mill", "Ridge"), []),
        (of_both("x", ("Ridge", "Ridge")), ("Mill", "Ridge"), []),
        (of_both("gauge", "12"), "12", []),
        (of_both("x", ("MILL", "RIDGE")), ("Mill", "Ridge"), ["x"]),
        ("id,time,mm\n1,2026-05-04 10:00,1\n7,2026-05-04 10:15,1\n", "21", []),
        ("id,time,mm\n1,2026-05-04 10:00,1\n2,2026-05-04 10:15,1\n", "12", []),
    ],
)
def test_one_that_may_is_asked_about(tmp_path, text, names, skipped):
    with pytest.raises(ScenarioError, match=r"may be the station.* --role \w+=station"):
        totals(tmp_path, {f"{names[0]}.csv": text}, names, skipped=skipped)


@pytest.mark.parametrize("header", ["id", "ID", "No"])
def test_row_numbers_are_no_stations(tmp_path, header):
    download = [f"{n},{line}" for n, line in enumerate(lines(1, 2, 4).splitlines(), start=1)]
    text = "\n".join([f"{header},time,mm", *download, ""])
    assert totals(tmp_path, {"2.csv": text + text.replace("05-04", "05-05")}, "12", skip_bad_lines=True) == [
        0,
        14,
    ]


def test_a_column_for_each_station_is_not_given_to_one(tmp_path):
    with pytest.raises(ScenarioError, match="names the station Ridge"):
        totals(tmp_path, {"Mill.csv": "time,Mill,Ridge (mm)\n" + lines("1,2", "3,4")})


@pytest.mark.parametrize(
    "title", ["Location:\nRidge", "site name,ridge", "Rainfall at Ridge", "RIDGE,20447102"]
)
def test_a_title_and_a_files_name_must_agree(tmp_path, title):
    files = {"Mill.csv": f"{title}\ntime,mm\n{lines(1, 2)}"}
    with pytest.raises(ScenarioError, match=r"(Ridge or of Mill|Mill or of Ridge).* --station-from"):
        totals(tmp_path, files)
    assert totals(tmp_path, files, station_from=StationFrom.NAME) == [3, 0]


@pytest.mark.parametrize(
    ("name", "title", "names"),
    [
        ("7001234", "Location: Mill", ("Mill", "Ridge")),
        ("Mill", "Mill, 2 km below Ridge", ("Mill", "Ridge")),
        ("Upper Mill", "Rain at Upper Mill", ("Upper Mill", "Mill")),
        ("1", "Channel 2, saved 2/2/2026", "12"),
    ],
)
def test_an_ordinary_title_does(tmp_path, name, title, names):
    assert totals(tmp_path, {f"{name}.csv": f"{title}\ntime,mm\n{lines(1, 2)}"}, names) == [3, 0]


def blocks(title, between):
    return {"Mill.csv": f"{title}time,mm\n{lines(1, 2)}{between}\n{lines(10, 20, day=5)}"}


@pytest.mark.parametrize("title", ["", "Mill,20447101\n", "Station: Mill\n"])
@pytest.mark.parametrize(
    "second",
    [
        "Weir,20447102",
        "Station: Weir",
        "Weir",
        "--- Weir ---",
        "rain at Ridge",
        "Summit,20447102,54.6,-3.1",
        "20447102,Weir",
    ],
)
def test_a_second_title_is_never_left_out(tmp_path, title, second):
    with pytest.raises(ScenarioError, match=r"Mill\.csv:[45]: this title differs"):
        totals(tmp_path, blocks(title, second), skip_bad_lines=True)


@pytest.mark.parametrize("title", ["", "Mill,20447101\n"])
@pytest.mark.parametrize(
    "line", ["Battery changed", "2026-05-0", ",5", "2026-05-04 25:00,NAN", "Total for the 4th,3"]
)
def test_a_remark_or_a_damaged_line_may_be(tmp_path, title, line):
    assert totals(tmp_path, blocks(title, line), skip_bad_lines=True) == [33, 0]


@pytest.mark.parametrize("between", ["Total,0\ntime,mm", "Sum:,3\nMill,20447101\nTime,MM", "Page 1 of 2"])
def test_totals_and_a_repeated_head_need_no_option(tmp_path, between):
    scenario, remarks = imported(tmp_path, TWO_GAUGES, blocks("Mill,20447101\n", between))
    assert measured(scenario) == {"mm": ["1", "2", "10", "20"]}
    assert "totals and page breaks are left out (lines: 1)" in said(remarks)


def toa5(table, body, column="mm", process="Tot"):
    title = f'"TOA5","Mill","CR300","5150","CR300.Std.10","CPU:rain.CR300","4242","{table}"'
    return f'{title}\n"TIMESTAMP","{column}"\n"TS","mm"\n"","{process}"\n{body}'


@pytest.mark.parametrize("mark", ["", "\ufeff"])
def test_a_loggers_downloads_may_be_joined(tmp_path, mark):
    text = mark + toa5("Min15", lines(1, 2)) + mark + toa5("Min15", lines(4, 8, day=5))
    assert totals(tmp_path, {"a.dat": text}) == [15, 0]


MEASURE = "http://example.org/id/measures/Mill-rainfall-t-{}-mm-qualified,"
TIPS = "time,mm\n2026-05-04 06:12,1\n2026-05-04 17:48,2\n2026-05-05 03:21,2\n"


@pytest.mark.parametrize(
    ("files", "problem"),
    [
        (
            {"a": toa5("Tips", lines(1, 2)), "b": toa5("Daily", lines(3, day=5))},
            "b:5: Daily is a second table",
        ),
        ({"Mill/a": TIPS, "Mill/b": "time,mm\n2026-05-05,3\n2026-05-06,2\n"}, "b:2: .* at other times"),
        (
            {"Mill/a": "time,mm\n" + lines(1, 2), "Mill/b": "date,mm\n2026-05-05,3\n2026-05-06,0\n"},
            "at other times",
        ),
        ({"Mill/a": of_both("gauge", ("Weir", "Ford"))}, "Ford is a second gauge"),
        (
            {"Mill/a": "time,mm\n" + lines(*[0] * 9), "Mill/b": "time,mm\n" + lines(0, 0, 0, 5, step=60)},
            "at other times",
        ),
        (
            {
                f"{s}": "measure,dateTime,value\n" + lines(1, 2, before=MEASURE.format(s), day=day)
                for s, day in ((900, 4), (86400, 2))
            },
            "second measure",
        ),
        (
            {"Mill/a": "period,time,mm\n" + lines(1, 2, before="tip,") + lines(3, before="day,", day=5)},
            "second period",
        ),
    ],
)
def test_two_series_of_a_station_are_not_merged_unasked(tmp_path, files, problem):
    options = {"drop_duplicates": True, "skip_bad_lines": True, "skipped": ["period", "gauge"]}
    with pytest.raises(ScenarioError, match=f"{problem}.* --merge-series"):
        imported(tmp_path, TWO_GAUGES, files, **options)
    assert times(imported(tmp_path, TWO_GAUGES, files, merge_series=True, **options)[0])


def test_downloads_that_overlap_or_fill_a_gap_are_one_series(tmp_path):
    day = {n: lines(1, 2, 3, day=n) for n in range(1, 6)}
    parts = {"a": day[1] + day[3], "b": day[2], "c": day[3] + day[4], "d": day[5]}
    files = {f"Mill/{name}": f"time,mm\n{text}" for name, text in parts.items()}
    assert totals(tmp_path, files, drop_duplicates=True) == [30, 0]


def test_a_loggers_tables_may_hold_different_columns(tmp_path):
    files = {"a": toa5("Rain", lines(1, 2)), "b": toa5("Air", lines(7, 8), "c", "Smp")}
    assert measured(imported(tmp_path, TWO_GAUGES, files)[0]) == {"mm": ["1", "2"], "c": ["7", "8"]}


def rdb(site, *series):
    header = "".join(f"\t{n}_00065\t{n}_00065_cd" for n in series)
    values = "".join(f"\t{n}\tA" for n in series)
    body = "".join(f"USGS\t{site}\t2026-05-04 10:{minute}\tEDT{values}\n" for minute in (15, 30))
    return f"#\nagency_cd\tsite_no\tdatetime\ttz_cd{header}\n5s\t15s\t20d\t6s\n{body}"


def test_a_site_with_two_series_of_one_parameter(tmp_path):
    assert measured(imported(tmp_path / "a", TWO_GAUGES, rdb("Mill", 31, 32))[0]) == {
        "_31_00065": ["31", "31"],
        "_32_00065": ["32", "32"],
    }
    both = rdb("Mill", 31, 32) + rdb("Ridge", 58)
    with pytest.raises(ScenarioError, match=r"csv:2: .* two series of _00065.* --skip-column _32_00065"):
        imported(tmp_path, TWO_GAUGES, both)
    scenario = imported(tmp_path, TWO_GAUGES, both, skipped=["_32_00065"])[0]
    assert [measured(scenario, node) for node in (1, 2)] == [{"_00065": [n, n]} for n in ("31", "58")]


@pytest.mark.parametrize("values", [("10.2", "10.4", "10.4"), ("0.2", "0.4", "0.6", "0.8")])
def test_a_counter_is_not_advised_to_be_summed(tmp_path, values):
    files = {"Mill.csv": f"time,mm\n2026-05-04 10:00,{values[0]}\n{lines(*values[1:])}"}
    with pytest.raises(ScenarioError, match="--running-total mm") as refusal:
        imported(tmp_path, TWO_GAUGES, files)
    assert "--sum" not in str(refusal.value)
    assert measured(imported(tmp_path, TWO_GAUGES, files, running_totals=["mm"])[0]) == {"mm": [*values[1:]]}


BURST = "".join(f"2026-05-04 00:{minute}:00,{14 * (minute == 20)}\n" for minute in range(17, 23))


@pytest.mark.parametrize(
    ("text", "stamps", "minute"),
    [
        (toa5("Min1", BURST), None, 19),
        (f"Time (end of interval),mm\n{BURST}", None, 19),
        (f"time,mm\n{BURST}", Stamps.END, 19),
        (toa5("Min1", BURST, process="Smp"), None, 20),
    ],
    ids=["a logger's total", "a header", "the option", "a sample"],
)
def test_a_total_counts_in_the_window_that_its_time_closes(tmp_path, text, stamps, minute):
    queries = tmp_path / "queries.sql"
    queries.write_text("CREATE QUERY q AS SELECT sum(mm) AS mm FROM rain WINDOW TUMBLING (SIZE 1 MINUTE);")
    stations = TWO_GAUGES.removesuffix("Ridge,rain,60.004,10\n")
    options = {"stamps": stamps, "queries": queries, "range_m": 250, "zone": "UTC"}
    simulate(imported(tmp_path, stations, {"Mill.csv": text}, **options)[0], run := tmp_path / "run")
    starts = {
        each["report"]: each["window_start"] for each in pq.read_table(run / "reports.parquet").to_pylist()
    }
    rows = pq.read_table(run / "rows/q.parquet").to_pylist()
    assert [starts[row["report"]] // 60_000 for row in rows if row["mm"]] == [minute]


@pytest.mark.parametrize(
    "head",
    [
        'Serial Number:70012345 --\n\nDate Time - GMT +02:00,"Rain, (mm)",Host Connect,EOF\n',
        "Date-Time (CEST),Rain (mm),Host Connected,End of File\n",
    ],
)
def test_the_events_of_a_hobo_apps_export_are_left_out(tmp_path, head):
    scenario = imported(tmp_path, TWO_GAUGES, {"Mill.csv": head + lines("1, ,", "2, ,", " ,Logged,Logged")})[
        0
    ]
    assert (times(scenario, layout="%H:%M"), measured(scenario)) == (
        ["08:00", "08:15"],
        {"Rain_mm": ["1", "2"]},
    )


def test_a_role_makes_a_header_in_any_language_do(tmp_path):
    roles = {"Messpunkt": Role.STATION, "Tag": Role.DATE, "Uhr": Role.TIME}
    text = "Messpunkt;Tag;Uhr;mm\nMill;04.05.2026;10:00;0,5\nMill;04.05.2026;10:15;1\n"
    with pytest.raises(ScenarioError, match="--role COLUMN=time"):
        totals(tmp_path, text)
    assert totals(tmp_path, text, roles=roles) == [1.5, 0]
