"""Files import as loggers, agencies and spreadsheets save them. All these samples are made up."""

import pytest

from meshjoin.scenario.importer import sheets
from meshjoin.scenario.importer.sources import Gaps
from meshjoin.scenario.model import ScenarioError
from tests.support.importing import TWO_GAUGES, at_the_mill, imported, measured, said, times

TOA5 = """\
"TOA5","Mill","CR1000X","7001","CR1000X.Std.05","CPU:mill.CR1X","40111","Quarter"
"TIMESTAMP","RECORD","Rain_Tot","AirT(1)"
"TS","RN","mm","°C"
"","","Tot","Avg"
"2026-01-17 15:15:00",8,0.2,4.5
"2026-01-17 15:30:00",9,1.4,"NAN"
""".replace("\n", "\r\n")
HOBO = """\ufeff"Plot Title: Mill"
"#","Date Time, GMT-05:00","Temp, °C (LGR S/N: 21, SEN S/N: 21)","Host Connected (LGR S/N: 21)"
1,01/17/26 10:15:00 AM,4.512,
2,01/17/26 10:30:00 AM,4.623,
3,01/17/26 10:31:07 AM,,Logged
"""
ZENTRA = """\
z6-01234,Port1,Port2
# Records: 2,TEROS 12 Moisture/Temp/EC,TEROS 12 Moisture/Temp/EC
Timestamps, m³/m³ Water Content, m³/m³ Water Content
01/17/2026 03:15:00 PM,0.312,0.401
01/17/2026 03:30:00 PM,0.315,#N/A
"""
RDB = """\
# Times are given with their "zone
#
agency_cd\tsite_no\tdatetime\ttz_cd\t31_00065\t31_00065_cd
5s\t15s\t20d\t6s\t14n\t10s
USGS\t01230000\t2026-01-17 10:15\tEST\t3.51\tA
USGS\t01230000\t2026-01-17 10:30\tEST\t3.62\tP
USGS\t01230000\t2026-01-17 10:45\tEST\tIce\tP
"""
DWD = """\
STATIONS_ID;MESS_DATUM;  QN;RWS_10;eor
         44;202601171515;    3;   0.10;eor
         44;202601171530;    3;   1.25;eor
         44;202601171545;    3;-999;eor
"""
SCAN = """

Nevada (PST) SCAN Site Dry Flat - Provisional Data - as of Sat Jul 04 09:00:00 GMT-07:00 2026

Site Id,Date,Time,SMS.I-1:-2 (pct)  (loam),STO.I-1:-2 (degC) ,
2999,2026-01-17,07:15,    31.2,     4.0,
2999,2026-01-17,07:30,   -99.9,     4.1,
"""
MEASURE = "http://example.org/id/measures/ab12-cd34-rainfall-t-900-mm-qualified"
AGENCY = f"""\
"measure","dateTime","date","value","completeness","quality","qcode"
"{MEASURE}","2026-01-17T15:15:00","2026-01-17","0.2","","Good",""
"{MEASURE}","2026-01-17T15:30:00","2026-01-17","1.4","","Unchecked",""
"{MEASURE}","2026-01-17T15:45:00","2026-01-17","","","Missing",""
"""
WATER = "Port{}_m3_m3_Water_Content"
SAMPLES = {
    "Campbell TOA5": ("Mill", TOA5.encode("cp1252"), {"Rain_Tot": ["0.2", "1.4"], "AirT_1": ["4.5", None]}),
    "HOBO": ("Mill", HOBO, {"Temp_C": ["4.512", "4.623"]}),
    "METER ZENTRA": (
        "z6-01234",
        ZENTRA,
        {WATER.format(1): ["0.312", "0.315"], WATER.format(2): ["0.401", None]},
    ),
    "USGS RDB": ("01230000", RDB, {"_00065": ["3.51", "3.62"]}),
    "DWD": ("00044", DWD, {"RWS_10": ["0.10", "1.25"]}),
    "SCAN": ("2999", SCAN, {"SMS_I_1_2_pct": ["31.2", None], "STO_I_1_2_degC": ["4.0", "4.1"]}),
    "Environment Agency": ("ab12-cd34", AGENCY, {"value": ["0.2", "1.4"]}),
}


@pytest.mark.parametrize("name", SAMPLES)
def test_an_export_imports_as_it_was_saved(tmp_path, name):
    station, export, values = SAMPLES[name]
    scenario, remarks = imported(tmp_path, TWO_GAUGES.replace("Mill", station), export, gaps=Gaps.FLAG)
    has_totals = name in ("Campbell TOA5", "DWD", "Environment Agency")
    clocks = ["15:14:59.999000", "15:29:59.999000"] if has_totals else ["15:15:00.000000", "15:30:00.000000"]
    assert times(scenario, layout="%F %T.%f") == [f"2026-01-17 {each}" for each in clocks]
    assert measured(scenario) == values
    assert f'format = "{name}"' in said(remarks) and not remarks.unused


def test_each_site_of_an_rdb_file_has_a_header_of_its_own(tmp_path):
    second = RDB.replace("01230000", "01240000").replace("31_", "58_").replace("3.51", "7.01")
    stations = TWO_GAUGES.replace("Mill", "01230000").replace("Ridge", "01240000")
    scenario, _ = imported(tmp_path, stations, RDB + second)
    assert [measured(scenario, node) for node in (1, 2)] == [
        {"_00065": [v, "3.62"]} for v in ("3.51", "7.01")
    ]


PLAIN = at_the_mill("mm", "0.2", "1.4") + "\n"


@pytest.mark.parametrize(
    "rain",
    [
        *(PLAIN.replace(",", separator) for separator in (";", "\t", "|", " , ")),
        *(PLAIN.replace("\n", end) for end in ("\r\n", "\r", "\n\n", ",,\n", "\n,,\n")),
        "Rainfall, by date and time\nDate,2026-03-02\n\n" + PLAIN,
        "sep=;\n" + PLAIN.replace(",", ";"),
        "".join(f"station,time,mm\n{line}\n" for line in PLAIN.splitlines()[1:]),
    ],
)
def test_a_table_may_be_saved_in_many_ways(tmp_path, rain):
    assert measured(imported(tmp_path, TWO_GAUGES, rain)[0]) == {"mm": ["0.2", "1.4"]}


def test_an_error_names_the_line_of_the_file(tmp_path):
    rain = "Title\n\n" + at_the_mill("mm,note", '1,"two\nlines"', "2,\n", "x,")
    with pytest.raises(ScenarioError, match=r"rain\.csv:8: mm must be a number"):
        imported(tmp_path, TWO_GAUGES, rain, skipped=["note"])


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16"])
def test_a_name_in_another_encoding_needs_that_to_be_named(tmp_path, encoding):
    files = [text.replace("Mill", "Mühle").encode(encoding) for text in (TWO_GAUGES, PLAIN)]
    with pytest.raises(ScenarioError, match=r"stations\.csv:\d: .* --encoding"):
        imported(tmp_path, *files)
    assert (
        imported(tmp_path, *files, encoding=encoding)[0].deployment.stations[1].static["station"] == "Mühle"
    )


def logged(column, *values):
    return f"time,{column}\n" + "".join(f"2026-03-01 14:0{n},{value}\n" for n, value in enumerate(values))


def test_a_folder_has_files_for_each_logger(tmp_path):
    files = {"Mill.csv": logged("mm,c", "1,5", "2,6"), ".hidden": "x"}
    files |= {"Ridge/rain.csv": logged("MM", 3, 4), "Ridge/air.csv": logged("c", 7, 8)}
    scenario, _ = imported(tmp_path, TWO_GAUGES, files)
    assert measured(scenario, 1) == {"mm": ["1", "2"], "c": ["5", "6"]}
    assert measured(scenario, 2) == {"mm": ["3", "4"], "c": ["7", "8"]}


@pytest.mark.parametrize(
    ("station", "files", "expected"),
    [
        ("Mill", {"Weir.csv": logged("mm", 1, 2)}, r"Weir\.csv:1: .* no rain station is called Weir"),
        ("Mill", {"Ridge.dat": TOA5}, r"Ridge\.dat:2: .* Mill or of Ridge"),
        (
            "Mill",
            {"a": TOA5, "b": TOA5.replace("Mill", "Ridge").replace('"mm"', '"in"')},
            "'in' here, but 'mm'",
        ),
        ("Mill", {"a": TOA5.replace('"","","Tot","Avg"\r\n', "")}, "a:4: this is a reading"),
        ("Mill", {"a": "\n".join(sorted(PLAIN.split()))}, "a:1: this looks like a reading"),
        ("Mill", {"a": "station,time,mm"}, "has no usable reading"),
        ("Mill", {"a": HOBO.replace("01/17", "01/02")}, "a:3: .* --dates"),
        ("Mill", {"a": TOA5, "notes.txt": "Serviced in May"}, r"notes\.txt:1: no line is a header"),
        ("01230000", {"a": RDB.replace("3.62\tP", "3.62\tP:e")}, "a:6: _00065_cd is 'P:e'"),
        ("44", {"a": DWD.replace("2026", "1999")}, "a:2: before 2000, .* --zone"),
        ("ab12-cd34", {"a": AGENCY.replace("Good", "Suspect")}, "a:2: quality is 'Suspect'"),
        ("ab12-cd34", {"a": AGENCY.replace("t-900", "t-86400", 1)}, "a:3: .* second measure"),
        (
            "ab12-cd34",
            {"a": AGENCY, "b": AGENCY.replace("rainfall", "level")},
            "'level' here, but 'rainfall'",
        ),
    ],
)
def test_files_that_would_be_mixed_up_are_refused(tmp_path, station, files, expected):
    with pytest.raises(ScenarioError, match=expected):
        imported(tmp_path, TWO_GAUGES.replace("Mill", station), files)


def test_a_column_that_is_skipped_has_no_role_either(tmp_path):
    rain = {"Mill.csv": logged("id,zone,mm", "1,upper,5", "2,upper,6")}
    assert measured(imported(tmp_path, TWO_GAUGES, rain, skipped=["id", "z*"])[0]) == {"mm": ["5", "6"]}


def test_a_long_file_is_gathered_in_parts(tmp_path, monkeypatch):
    monkeypatch.setattr(sheets, "BATCH_ROWS", 2)
    monkeypatch.setattr(sheets, "CHUNK_BATCHES", 2)
    scenario, _ = imported(tmp_path, TWO_GAUGES, {"Mill.csv": logged("mm", *"31415926")})
    assert measured(scenario) == {"mm": list("31415926")}


def test_a_files_name_may_spell_its_accents_apart(tmp_path):
    scenario, _ = imported(
        tmp_path, TWO_GAUGES.replace("Mill", "Mühle"), {"Mu\u0308hle.csv": logged("mm", 1, 2)}
    )
    assert measured(scenario) == {"mm": ["1", "2"]}
