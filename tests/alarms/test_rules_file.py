import pytest

from meshjoin.alarms.reader import Columns
from meshjoin.alarms.rules_file import read_rules
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.scenario.model import RULES_NAME, ScenarioError
from meshjoin.scenario.read import read_scenario
from tests.cli.test_scenario import meshjoin


@pytest.mark.slow
def test_the_rules_of_the_demo_fit_its_queries(tmp_path):
    assert meshjoin("scenario", "new", tmp_path / "demo", "--preset=demo", "--nodes=60").returncode == 0
    scenario, rules = read_scenario(tmp_path / "demo"), read_rules(tmp_path / "demo")
    texts, deployment = {query.name: query.sql for query in scenario.queries}, scenario.deployment
    assert rules["flash_flood"].raise_after == 1
    for rule in rules.values():
        assert Columns(rule, Answerer(plan_query(texts[rule.query], deployment), deployment)).of_nodes


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("[rules.a", "line 1|end of document"),
        ("[channels.a]", "only sections such as"),
        ('[rules.a]\nquery = "q"', "rules.a.place: Field required"),
        ('[rules.a]\nquery = "q"\nplace = []\nclear_afer = 2', "rules.a.clear_afer"),
        ('[rules.silent_node]\nquery = "q"\nplace = []', "cannot be the name"),
    ],
)
def test_a_mistake_is_named(tmp_path, text, complaint):
    (tmp_path / RULES_NAME).write_text(text)
    with pytest.raises(ScenarioError, match=complaint):
        read_rules(tmp_path)
