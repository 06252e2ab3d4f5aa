import pytest

from meshjoin.scenario.alarm_rules import ALARMS_NAME, read_alarm_rules, write_alarm_rules
from meshjoin.scenario.model import ScenarioError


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
