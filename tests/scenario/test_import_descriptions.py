"""An import saves how it read its files, obeys that when given it, and stops where files contradict it."""

import tomllib
from dataclasses import replace

import pytest

from meshjoin.scenario.importer.build import import_scenario
from meshjoin.scenario.importer.description import DateOrder, Order, Role, StationFrom
from meshjoin.scenario.importer.saved import saved_text, with_saved
from meshjoin.scenario.importer.sources import Gaps, Sources
from meshjoin.scenario.model import ScenarioError
from tests.support.importing import TWO_GAUGES, measured, times

MAY = "time;mm;note\n12/05/2026 10:00;0,2;a\n13/05/2026 10:00;-999;\n13/05/2026 14:00;1,4;b\n"
JUNE = "time;mm;note\n01/06/2026 10:00;1,250;\n02/06/2026 10:00;-999;\n03/06/2026 10:00;2;\n"
OPTIONS = {"zone": "Europe/Berlin", "skipped": ["note"]}


def sources_in(folder, files, **options):
    (folder / "in").mkdir(parents=True)
    (folder / "stations.csv").write_text(TWO_GAUGES)
    for name, text in ({"Mill.csv": files} if isinstance(files, str) else files).items():
        (folder / "in" / name).write_text(text)
    return Sources(folder / "stations.csv", {"rain": folder / "in"}, **options)


def description(folder, files=MAY, **options):
    sources = sources_in(folder / "first", files, **options)
    return saved_text(sources, import_scenario(sources, folder)[1])


def obeying(folder, text, files, **options):
    (folder / "import.toml").write_text(text)
    sources = with_saved(sources_in(folder / "second", files, **options), folder / "import.toml")
    return import_scenario(sources, folder)[0]


def test_it_states_how_the_file_was_read(tmp_path):
    saved = tomllib.loads(description(tmp_path, **OPTIONS))
    assert saved["codes"] == {"rain": {"mm": ["-999"]}}
    assert saved["layout"] == [
        {
            "files": [f"{tmp_path}/first/in/Mill.csv"],
            "format": "a table",
            "station_from": "either",
            "zone": "Europe/Berlin",
            "dates": "dmy",
            "order": "oldest-first",
            "stamps": "moment",
            "decimal": "comma",
            "columns": {"time": "time", "mm": "value", "note": "unused"},
        }
    ]


def test_it_settles_what_the_next_download_leaves_open(tmp_path):
    june = obeying(tmp_path, description(tmp_path, **OPTIONS), {"Ridge.csv": JUNE})
    assert (times(june, 2), measured(june, 2)) == (
        ["2026-06-01 08:00", "2026-06-03 08:00"],
        {"mm": ["1.25", "2.00"]},
    )


@pytest.mark.parametrize(
    ("text", "options"),
    [
        (MAY, OPTIONS),
        ({"Mill.csv": MAY, "Weir.csv": "time,c\n2026-05-04 10:00,1\n"}, OPTIONS | {"skip_bad_lines": True}),
        ('Zeit,"Regen ""ü"" (mm)"\n2026-05-04 10:00,1\n2026-05-04 10:15,2\n', {"roles": {"Zeit": Role.TIME}}),
        ("Time (CET),mm\n2026-05-04 10:00,1\n2026-05-04 10:00,1\n2026-05-04 10:15,2\n", {"summed": ["mm"]}),
        ("Time (CST),mm\n2026-05-04 10:00,1\n2026-05-04 10:15,2\n", {"zone": "Asia/Shanghai"}),
        (
            "In local time\ntime,mm,c\n2026-05-04 10:00,1,\n2026-05-04 10:15,2,3\n",
            {"zone": "UTC", "gaps": Gaps.FLAG},
        ),
        (
            "Site: Ridge\ntime,mm\n2026-05-04 10:00,1\n2026-05-04 10:15,2\n",
            {"station_from": StationFrom.NAME},
        ),
        ("time,mm\n2026-05-04 23:30,1\n2026-05-04 23:45,2\n2026-05-04 00:00,3\n", {}),
    ],
)
def test_given_again_it_gives_the_same_readings_and_the_same_description(tmp_path, text, options):
    sources = sources_in(tmp_path, text, **options)
    first, remarks = import_scenario(sources, tmp_path)
    (tmp_path / "import.toml").write_text(saved := saved_text(sources, remarks))
    sources = with_saved(Sources(sources.stations, sources.readings), tmp_path / "import.toml")
    second, remarks = import_scenario(sources, tmp_path)
    assert (times(second), measured(second), saved_text(sources, remarks)) == (
        times(first),
        measured(first),
        saved,
    )


@pytest.mark.parametrize(
    ("old", "new", "first"),
    [
        ('"Europe/Berlin"', '"+10:00"', "06-01 00:00"),
        ('"dmy"', '"mdy"', "01-06 09:00"),
        ('"moment"', '"end"', "06-01 07:59"),
    ],
)
def test_an_edit_is_obeyed(tmp_path, old, new, first):
    june = obeying(tmp_path, description(tmp_path, **OPTIONS).replace(old, new), JUNE)
    assert times(june, layout="%m-%d %H:%M")[0] == first


def test_an_option_comes_before_it(tmp_path):
    june = obeying(
        tmp_path,
        description(tmp_path, **OPTIONS),
        JUNE.replace("note", "c"),
        dates=DateOrder.MDY,
        skipped=["c"],
    )
    assert times(june)[0] == "2026-01-06 09:00"


@pytest.mark.parametrize(
    ("text", "problem"),
    [
        (JUNE.replace("note", "temp"), r"Mill\.csv:1: the column 'temp' has no role"),
        (JUNE.replace("time", "time (UTC)"), r"the column 'time \(UTC\)' has no role"),
        (JUNE.replace("03/06", "06/13"), r"Mill\.csv:4: .*dates are dmy"),
        (JUNE.replace("1,250", "1.25"), r"Mill\.csv:2: mm must be a number"),
        (JUNE.replace("03/06/2026 10", "02/06/2026 09"), r"Mill\.csv:4: .* run oldest-first"),
        (
            "time;mm\n03/06/2026 10:00;1\n02/06/2026 10:00;1\n01/06/2026 10:00;1\n",
            r"csv:3: .* run oldest-first",
        ),
        (f"Station: Ridge\n{JUNE}", "Ridge or of Mill"),
    ],
)
def test_a_file_that_contradicts_it_stops_the_import(tmp_path, text, problem):
    with pytest.raises(ScenarioError, match=problem):
        obeying(tmp_path, description(tmp_path, **OPTIONS), text)


def test_a_zone_that_was_only_assumed_does_not_overrule_a_title(tmp_path):
    with pytest.raises(ScenarioError, match="speaks of a zone"):
        obeying(tmp_path, description(tmp_path, skipped=["note"]), f"All times are local time\n{JUNE}")


def test_layouts_with_the_same_columns_are_chosen_by_their_files(tmp_path):
    layout = '[[layout]]\nfiles = ["*/{}.csv"]\nzone = "{}"\ncolumns = {{ time = "time", mm = "value" }}\n'
    text, lines = (
        layout.format("Mill", "+01:00") + layout.format("Ridge", "+02:00"),
        "time,mm\n2026-05-04 10:00,1\n2026-05-04 11:00,1",
    )
    both = obeying(tmp_path, text, {"Mill.csv": lines, "Ridge.csv": lines})
    assert [times(both, node)[0] for node in (1, 2)] == ["2026-05-04 09:00", "2026-05-04 08:00"]
    sources = with_saved(
        sources_in(tmp_path / "third", {"a.csv": f"Site: Mill\n{lines}"}), tmp_path / "import.toml"
    )
    with pytest.raises(ScenarioError, match="two layouts fit this file, and differ in zone"):
        import_scenario(sources, tmp_path)
    assert (
        times(import_scenario(replace(sources, zone="UTC", order=Order.ANY), tmp_path)[0])[0]
        == "2026-05-04 10:00"
    )


@pytest.mark.parametrize(
    ("old", "new", "problem"),
    [
        ('"dmy"', '"british"', r"import\.toml: layout\.1\.dates: .*'dmy'"),
        ("dates =", "datse =", r"import\.toml: layout\.1\.datse"),
        ("skipped =", "skip =", r"import\.toml: skip is none of"),
        ('"dmy"', "dmy", r"import\.toml: cannot be read .* line"),
        ('time = "time"', 'time = "value"', "one column must be the time"),
        ("Europe/Berlin", "Berlin", "must be a zone .* not 'Berlin'"),
    ],
)
def test_a_mistake_in_it_is_named(tmp_path, old, new, problem):
    with pytest.raises(ScenarioError, match=problem):
        obeying(tmp_path, description(tmp_path, **OPTIONS).replace(old, new), JUNE)
