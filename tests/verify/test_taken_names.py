"""A scheduled query is rightly refused if an operator's has its name, in whichever spelling."""

import json

import pytest

from meshjoin.scenario.model import ScheduledQuery
from meshjoin.verify.verdict import verify
from tests.support.mesh import line_of, summary

FIRST = summary("WET", "SELECT node, ts FROM rain WHERE mm > 8")
LATER = ScheduledQuery("wet", summary("wet", "SELECT node, ts FROM rain WHERE mm > 1"), 300_000)


@pytest.mark.parametrize("is_paused", [True, False])
def test_a_name_that_an_operator_holds_excuses_the_refusal(is_paused):
    mesh = line_of("base", "rain").running(LATER, until_s=10)
    mesh.base.catalog_api.submit(10_000, FIRST)
    if is_paused:
        mesh.run_to(280).base.catalog_api.pause(280_000, "WET")
    assert mesh.verdict(operated=True).violations == ()


def test_but_the_base_is_not_believed_if_it_was_the_scenario_that_dropped_the_other():
    mesh = line_of("base", "rain").running(ScheduledQuery("WET", FIRST, 0, 280_000), LATER)
    mesh.verdict()
    decisions = json.loads((path := mesh.folder / "admission.json").read_text())
    refusal = {"query": "wet", "admitted": False, "reason": "a query named WET is paused"}
    path.write_text(json.dumps([*decisions, refusal]))
    assert any(
        "is paused" in each.detail for each in verify(mesh.scenario, mesh.folder, operated=True).violations
    )
