"""A station's page: what was measured, what lies in a band, what is unknown, and fetching the rest."""

import re

import pytest
from playwright.sync_api import expect

from meshjoin.node.source import SAMPLED_READINGS
from tests.serve.console.browser import SCREENS, browsing, fits_its_screen, press
from tests.serve.meshes import eventually

LINE = "(chart) => chart.chart.series[0].values"


@pytest.mark.slow
@pytest.mark.parametrize("screen", SCREENS)
def test_what_stayed_in_a_nodes_log_is_fetched_only_once_its_cost_has_been_seen(basin, storm, screen):
    with browsing(basin, screen) as page, basin.client() as client:
        page.goto(f"{basin.access.console_url}&station={basin.gauges[1].node}")
        known, chart = page.get_by_role("list", name="What is known"), page.get_by_role("img", name="of mm")
        expect(known.locator("b")).to_contain_text(["Measured for 2 min", "In a band for"])
        line = chart.evaluate(LINE)  # before the storm, it has at most the sample that came with its hello
        before, during = line[: line.index(30)], line[line.index(30) :]
        assert set(during) == {30} and set(before) <= {0, None} and before.count(0) <= SAMPLED_READINGS

        press(page, "Fetch the rest…")
        expect(page.locator("#panel")).to_contain_text(
            re.compile(r"Up to \d+ readings.*costs the mesh [\d.]+ J")
        )
        assert not client.questions() and fits_its_screen(page)
        press(page, "Fetch")
        expect(page.locator("#panel")).to_contain_text("Fetching from the node's log")
        eventually(lambda: basin.advance(30) or client.questions()[0].state == "complete")
        expect(page.locator("#panel")).to_contain_text("Fetched all of 03:30")
        expect(known).not_to_contain_text("In a band")
        line = chart.evaluate(LINE)
        assert 30 in line and line.count(0) > SAMPLED_READINGS


@pytest.mark.slow
def test_no_line_is_drawn_across_a_time_that_was_not_measured(basin, storm):
    basin.advance(755)
    basin.rain_on(basin.gauges[1], 15, for_s=600)
    basin.advance(120)
    with browsing(basin) as page:
        page.goto(f"{basin.access.console_url}&station={basin.gauges[1].node}")
        values = page.get_by_role("img", name="of mm").evaluate(LINE)
    assert None in values[values.index(30) : values.index(15)]
