"""What is done in the console touches only what was meant, and worse news asks again."""

import re
from contextlib import closing
from dataclasses import replace
from itertools import cycle

import pytest
from playwright.sync_api import expect

from tests.support.browser import browsing, press
from tests.support.floods import Floods

SITES = ("Mill", "A"), ("Upper Mill", "B"), ("Weir", "Ash")


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    def named(scenario):
        sites = cycle({"name": name, "catchment": catchment} for name, catchment in SITES)
        others = {"name": "Other", "catchment": "Z"}
        stations = (
            replace(each, static={**each.static, **(next(sites) if each.kind == "rain" else others)})
            for each in scenario.deployment.stations
        )
        return replace(scenario, deployment=replace(scenario.deployment, stations=tuple(stations)))

    with closing(Floods(tmp_path, monkeypatch, change=named)) as mesh:
        yield mesh


@pytest.fixture
def page(mesh):
    with browsing(mesh) as page:
        page.goto(mesh.access.console_url)
        page.get_by_label("Your name").fill("Ada")
        yield page


@pytest.mark.parametrize("search", ["catchment A warning", "warning mill", "catch a warn"])
def test_a_name_among_other_words_finds_only_what_has_that_name(page, mesh, search):
    mesh.report(0, "www")
    expect(found := page.locator("#places .place .title button")).to_have_count(3)
    page.get_by_label("Search places").fill(search)
    expect(page.locator("#places .chips")).to_be_visible()
    assert found.all_inner_texts() == ["Mill"]
    page.get_by_label("Search places").fill("upper m")
    expect(found).to_have_text(["Upper Mill"])


@pytest.mark.parametrize("button, state", [("Acknowledge", "Acknowledged"), ("Shelve 1 h", "Shelved")])
def test_an_alarm_that_was_answered_when_it_had_eased_asks_again(page, mesh, button, state):
    mesh.live("sw")
    expect(card := page.locator("#places .place")).to_contain_text("was severe")
    press(page, button)
    expect(card).to_contain_text(f"{state} by Ada")
    mesh.live("s")
    expect(card.get_by_role("button", name="Acknowledge")).to_be_visible()


def test_a_new_alarm_does_not_overwrite_one_that_a_colleague_has_just_made(page, mesh):
    def overtaken(route):
        mesh.api.set_alarm("rain_alarm", sql=route.request.post_data_json["sql"], severity="extreme")
        route.continue_()

    page.route("**/alarm-rules/rain_alarm", overtaken, times=1)
    press(page, "New alarm")
    with page.expect_response(lambda answer: answer.request.method == "PUT" and answer.status != 428) as it:
        press(page, "Submit")
    assert it.value.status == 409
    assert [each.severity for each in mesh.api.alarm_rules() if each.query == "rain_alarm"] == ["extreme"]


def test_the_form_grades_an_alarm_so_that_a_worse_flood_asks_again(page, mesh):
    page.goto(mesh.access.console_url)
    press(page, "New alarm")
    page.get_by_label("Extreme at").fill("90")
    page.get_by_label("Clears at").fill("4")
    expect(page.get_by_label("SQL")).to_have_value(re.compile('WHERE "mm" >= 4'))
    expect(page.get_by_text("days of battery it costs")).to_be_visible()
    press(page, "Submit")
    expect(page.get_by_role("form", name="Alarm")).to_contain_text("It is an alarm")
    page.get_by_label("Severe at").fill("50")
    press(page, "Save the alarm")
    expect(page.get_by_role("button", name="Save the alarm")).to_be_disabled()
    [rule] = (each for each in mesh.api.alarm_rules() if each.query == "rain_alarm")
    assert (rule.thresholds, rule.clear_at) == ({"warning": 10, "severe": 50, "extreme": 90}, 4)
