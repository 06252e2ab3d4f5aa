from dataclasses import astuple, replace

import pytest

from meshjoin.base.catalog.fleet import as_lookup, contents_of
from meshjoin.scenario.alarm_rules import ALARMS_NAME, read_alarm_rules, write_alarm_rules
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe
from meshjoin.scenario.manifest import read_manifest, sensor_table
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.write import write_scenario


def test_rules_are_read_as_an_editor_saved_them_and_as_they_were_written(tmp_path):
    (tmp_path / ALARMS_NAME).write_text('[FLOOD]\r\nplace = ["rivière"]\r\nclear_after = 3', "utf-8-sig")
    rules = read_alarm_rules(tmp_path, ["flood"])
    assert rules == {"flood": '{"place":["rivière"],"clear_after":3}'}
    write_alarm_rules(tmp_path, rules, ["flood"])
    assert read_alarm_rules(tmp_path, ["flood"]) == rules


@pytest.mark.parametrize(
    "text, reason",
    [("[flod]", "no query 'flod'"), ("[flood]\nplaces = []", "flood.places"), ("[flood", "alarms.toml")],
)
def test_a_mistake_is_named(tmp_path, text, reason):
    (tmp_path / ALARMS_NAME).write_text(text)
    with pytest.raises(ScenarioError, match=reason):
        read_alarm_rules(tmp_path, ["flood"])


def test_thresholds_are_written_as_they_were_read(tmp_path):
    (tmp_path / ALARMS_NAME).write_text('[flood]\nvalue = "mm"\nthresholds = { severe = 50, warning = 9.5 }')
    write_alarm_rules(tmp_path, rules := read_alarm_rules(tmp_path, ["flood"]), ["flood"])
    assert (
        read_alarm_rules(tmp_path, ["flood"]) == rules and '{"warning":9.5,"severe":50.0}' in rules["flood"]
    )


RIVER = {"period_s": 60, "columns": {"stage": "DECIMAL(5,3)"}, "tips_only": True}


def test_a_tables_limits_are_kept_by_a_scenario_and_by_a_change_of_the_fleet(tmp_path):
    river = sensor_table("river", RIVER | {"limits": {"stage": {"least": 0, "step": 0.5}}})
    assert (river.tips_only, *astuple(river.columns[0])[-3:]) == (True, 0, None, 500)
    assert contents_of(as_lookup([], [river]))[1] == [river]
    scenario = build_scenario(Recipe(nodes=8, distance_m=100, duration_s=960, queries=1), tmp_path / "made")
    settings = scenario.deployment.settings
    deployment = replace(
        scenario.deployment, settings=replace(settings, tables={**settings.tables, "river": river})
    )
    write_scenario(replace(scenario, deployment=deployment))
    assert read_manifest(scenario.folder / "scenario.toml").settings.tables["river"] == river


@pytest.mark.parametrize(
    "limits",
    [
        {"depth": {"most": 1}},
        {"stage": {"max": 1}},
        {"stage": {"least": 2, "most": 1}},
        {"stage": {"step": 0}},
    ],
)
def test_limits_that_make_no_sense_are_refused(limits):
    with pytest.raises(ScenarioError):
        sensor_table("river", RIVER | {"limits": limits})
