"""A cell of nodes.csv or of a table is read as it was meant, or refused with its line."""

import re
from dataclasses import replace
from decimal import Decimal

import pytest

from meshjoin.scenario.generate.build import generate
from meshjoin.scenario.generate.recipe import PRESETS
from meshjoin.scenario.lookups import read_lookups
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario


@pytest.fixture
def folder(tmp_path):
    generate(replace(PRESETS["small"], nodes=8), tmp_path / "basin")
    (tmp_path / "basin" / "tables").mkdir()
    return tmp_path / "basin"


def values_of(tmp_path, *cells, delimiter=","):
    lines = (f'{number}{delimiter}"{cell}"\n' for number, cell in enumerate(["v", *cells]))
    (tmp_path / "t.csv").write_text("".join(lines))
    return [value for _, value in read_lookups(tmp_path, ())["t"].rows]


@pytest.mark.parametrize(("file", "prefix"), [("nodes.csv", ""), ("tables/t.csv", "t.")])
@pytest.mark.parametrize(
    ("cells", "problem"),
    [
        (["1.1", "0.0625000005"], "v is 0.0625000005, but a column holds "),
        (["1.1", "1.10"], "v has both 1.1 and 1.10, which are one number"),
    ],
)
def test_nothing_is_rounded_or_merged_and_the_advice_keeps_it_whole(folder, file, prefix, cells, problem):
    header, *rows = (folder / "nodes.csv").read_text().splitlines()
    lines = zip([header, *rows], ["v", *cells, *[""] * len(rows)], strict=False)
    (folder / file).write_text("".join(f"{line},{cell}\n" for line, cell in lines))
    with pytest.raises(
        ScenarioError, match=f'{file}:3: {re.escape(problem)}.*add "{prefix}v" to text_columns'
    ):
        read_scenario(folder)
    toml = folder / "scenario.toml"
    toml.write_text(f'text_columns = ["{prefix}v"]\n{toml.read_text()}')
    write_scenario(replace(read_scenario(folder), folder=folder.with_name("copy")))
    mesh = read_scenario(folder.with_name("copy")).deployment
    read = [row[-1] for row in mesh.lookups["t"].rows] if prefix else [s.static["v"] for s in mesh.stations]
    assert read[:2] == cells


def test_a_fourth_decimal_place_is_refused_for_a_station_and_kept_in_a_lookup_table(folder):
    (folder / "tables/t.csv").write_text("c,d\n8.5123,1.5\n0,2\n,3\n0.000000001,4\n")
    write_scenario(replace(read_scenario(folder), folder=folder.with_name("copy")))
    table = read_scenario(folder.with_name("copy")).deployment.lookups["t"]
    assert table.types == ("precise", "decimal")
    assert [row[0] for row in table.rows] == [Decimal("8.5123"), 0, None, Decimal("1e-9")]
    header, *rows = (folder / "nodes.csv").read_text().splitlines()
    (folder / "nodes.csv").write_text(f"{header},v\n" + "".join(f"{row},0.0625\n" for row in rows))
    with pytest.raises(
        ScenarioError, match=r"v is 0.0625, but a column holds 3 decimal places. Round it to 0.063"
    ):
        read_scenario(folder)


def test_one_number_may_be_written_in_several_ways(tmp_path):
    assert values_of(tmp_path, "5", "5.0", "0.5", ".5", "1.2500") == [5, 5, 0.5, 0.5, 1.25]


@pytest.mark.parametrize("delimiter", [";", "\t"])
def test_cells_may_be_parted_by_semicolons_or_tabs(folder, delimiter):
    stations = read_scenario(folder).deployment.stations
    (folder / "nodes.csv").write_text((folder / "nodes.csv").read_text().replace(",", delimiter))
    (folder / "tables" / "t.csv").write_text(
        "a|place, or area|mm\n1|Ashby, North|6.5\n".replace("|", delimiter)
    )
    mesh = read_scenario(folder).deployment
    assert (mesh.stations, mesh.lookups["t"].rows) == (stations, ((1, "Ashby, North", Decimal("6.5")),))


def test_among_semicolons_a_comma_is_the_decimal_mark(tmp_path):
    assert values_of(tmp_path, "6,5", "-0,125", "7", "1,250", delimiter=";") == [6.5, -0.125, 7, 1.25]
    assert values_of(tmp_path, "6,5", "none", delimiter=";") == ["6,5", "none"]


@pytest.mark.parametrize(
    ("cell", "delimiter"),
    [
        *(
            (cell, ",")
            for cell in ("6,5", "1,250", "1,250.5", "1.25E+03", "\u22123.5", "(3.5)", "3.5-", "\uff17")
        ),
        *((cell, ";") for cell in ("1,250", "1.250", "1.250,5", "1\u00a0250")),
    ],
)
def test_a_number_that_could_be_misread_is_refused(tmp_path, cell, delimiter):
    with pytest.raises(ScenarioError, match=f"t.csv:3: v is {re.escape(repr(cell))}, which could be misread"):
        values_of(tmp_path, "12", cell, delimiter=delimiter)
