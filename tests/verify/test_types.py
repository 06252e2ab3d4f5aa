"""Columns of every kind: the engine's rows must pass, and rows with another value or type must not."""

import os
import subprocess
import sys
from dataclasses import replace
from decimal import Decimal

import pytest

from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.generate.build import generate
from meshjoin.scenario.generate.recipe import PRESETS
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.verify.verdict import verify
from meshjoin.verify.violation import Promise

AS_TEXT = (
    "json_object('mm', mm), [epoch_ms(ts)], epoch_ms(ts)::TIMESTAMP(0), epoch_ms(ts)::TIMESTAMP_NS, "
    "md5(node::VARCHAR)::UUID, node::BIT, node::BIGNUM, union_value(a := node), array_value(node, 2), "
    "[to_seconds(node)], [], {'a': NULL}, [node::UHUGEINT], map([node], [mm]), to_timestamp(ts / 1000), "
    "INTERVAL 1 DAY AS a_day"
)
AS_THEY_ARE = "[json_object('mm', mm)], [row(node, mm)], {'a': [mm], 'b': kind}, node::HUGEINT, pos, NULL"
WHOLE_ROWS = "r, to_json(r), (r).mm, concat(*COLUMNS(*))"


@pytest.mark.parametrize("items", [AS_TEXT, AS_THEY_ARE, WHOLE_ROWS], ids=["text", "plain", "whole rows"])
def test_an_honest_run_of_the_engine_holds(tmp_path, items):
    selects = {
        "listing": f"SELECT {items} FROM rain r",
        "summary": f"SELECT {items} FROM rain r ORDER BY r.node, r.ts LIMIT 3",
        "pairs": "SELECT r, s, soil.pos FROM rain r, soil s, nodes soil WHERE soil.node = s.node",
    }
    queries = tuple(
        ScheduledQuery(name, f"CREATE QUERY {name} AS {select} WINDOW TUMBLING (SIZE 60 SECONDS)")
        for name, select in selects.items()
    )
    recipe = replace(PRESETS["small"], nodes=8, queries=1, warmup_s=200, duration_s=330)
    scenario = replace(generate(recipe, tmp_path / "scenario"), queries=queries)
    simulation = Simulation(scenario, tmp_path / "run")
    simulation.run_until(scenario.deployment.settings.finish_ms)
    simulation.finish()
    assert verify(scenario, tmp_path / "run").violations == ()
    assert {file.stem for file in (tmp_path / "run" / "rows").iterdir()} == set(selects)


@pytest.mark.parametrize(
    ("item", "true", "false"),
    [
        ("json_object('node', node)", '{"node":7}', '{"node":8}'),
        ("[epoch_ms(node)]", "['1970-01-01 00:00:00.007']", "['1970-01-01 00:00:00.008']"),
        ("array_value(node, 2)", "[7, 2]", [7, 2]),
        ("[node, 2]", [7, 2], "[7, 2]"),
        ("{'kind': kind}", {"kind": "rain"}, "{'kind': rain}"),
        ("mm", Decimal("9.5"), "9.5"),
        ("r.mm > 9", True, "true"),
        ("to_json(r) ->> 'node'", "7", "8"),
        ("len(json_keys(to_json(r)))", 8, 9),
    ],
)
def test_another_value_or_type_is_still_false(run, item, true, false):
    select = f"SELECT DISTINCT {item} FROM rain r"
    assert run.asking(select, [(true,)]).holds()
    assert Promise.EXACT in run.asking(select, [(false,)]).verdict().broken()


def test_a_column_goes_before_a_table_of_its_name(run):
    assert run.asking("SELECT DISTINCT kind FROM rain kind", [("rain",)]).holds()


def test_the_truth_does_not_depend_on_the_time_zone_of_the_machine(tmp_path):
    """In a process of its own, since the zone is read only once."""
    check = (
        "import pathlib, sys; from tests.support.handmade import Handmade; "
        "Handmade(pathlib.Path(sys.argv[1])).asking("
        "'SELECT hour(to_timestamp(min(ts) / 1000)) FROM rain', [(0, False)], is_summary=True).holds()"
    )
    environment = os.environ | {"TZ": "Asia/Tokyo", "PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([sys.executable, "-c", check, tmp_path], env=environment, check=True)
