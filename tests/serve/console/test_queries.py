"""Queries, windows and plans in the console, in headless Chromium, against a mesh of real processes."""

import re

import pytest
from playwright.sync_api import expect

from tests.serve.console.browser import (
    MATCH,
    MISSING,
    PATH,
    browsing,
    has_pixel,
    map_shows,
    open_query,
    press,
    tile,
)
from tests.serve.meshes import WARMUP_S, flood
from tests.serve.summaries import Peaks


@pytest.fixture
def page(live):
    with browsing(live) as page:
        yield page


def strike(page, action, node, radius_m, for_s=""):
    press(page, action)
    page.get_by_label("At node").fill(str(node))
    page.get_by_label("Radius").fill(str(radius_m))
    page.get_by_label("For, s").fill(str(for_s))
    press(page, "Apply")


@pytest.mark.slow
def test_a_storm_night(live, page):
    page.goto(live.access.console_url)
    expect(tile(page, "Matches")).to_have_text("None")
    assert "token" not in page.url
    assert not has_pixel(page, MATCH)

    press(page, "Queries")
    press(page, "New query")
    page.get_by_label("SQL").fill(flood("tonight").replace("r.mm >", "r.inches >"))
    expect(page.locator("mark")).to_have_text("r.inches")
    expect(page.get_by_role("button", name="Submit")).to_be_disabled()
    page.get_by_label("SQL").fill(flood("tonight"))
    expect(page.get_by_text("days of battery it costs")).to_be_visible()
    press(page, "Submit")
    expect(page.locator("#panel h2")).to_have_text("tonight")

    strike(page, "Start a storm", node=0, radius_m=10_000, for_s=20_000)
    window = page.get_by_role("region", name="Window")
    expect(window).to_contain_text(re.compile(r"Complete · [\d,]+ rows"))
    expect(tile(page, "Matches")).to_have_text("2 of 2 queries")
    map_shows(page, MATCH)

    gauge = window.locator(".rows td").first.inner_text()
    strike(page, "Cut off an area", node=gauge, radius_m=100)
    expect(tile(page, "Picture")).to_have_text("Incomplete")
    page.locator("#panel button.window.partial").first.click()
    expect(window).to_contain_text("Incomplete")
    expect(window.locator(".chip").get_by_text(gauge, exact=True)).to_be_visible()
    map_shows(page, MISSING)

    press(page, "Heal")
    expect(window).to_contain_text(re.compile(r"Complete · [\d,]+ rows.*first.*missing.*complete"))
    expect(page.locator("#panel .window.revised[aria-pressed=true]")).to_be_visible()
    expect(tile(page, "Picture")).to_have_text("Complete")
    with page.expect_download() as download:
        press(page, "CSV")
    assert re.fullmatch(r"tonight-.*-r[1-9]\d*-complete.csv", download.value.suggested_filename)


@pytest.mark.slow
def test_a_query_is_paused_resumed_replaced_and_dropped(live, page):
    page.goto(live.access.console_url)
    open_query(page)
    press(page, "Plan")
    expect(page.locator("#panel")).to_contain_text("filter-only")
    expect(page.locator("#panel")).to_contain_text("tuples in")
    expect(page.locator("#panel")).to_contain_text(re.compile(r"Why\. .*bits a round.*✓"))
    expect(page.locator("#panel")).to_contain_text(re.compile(r"Measured at the base.*results\s*\d"))
    map_shows(page, PATH)
    for action, state in (("Pause", "paused"), ("Resume", "running")):
        press(page, action)
        expect(page.locator("#panel .state")).to_have_text(state)
    press(page, "Replace")
    page.get_by_label("SQL").fill(flood(mm=12))
    press(page, "Replace")
    press(page, "SQL")
    expect(page.locator("pre")).to_contain_text("r.mm > 12")
    page.once("dialog", lambda dialog: dialog.accept())
    press(page, "Drop")
    expect(page.locator("#panel .state")).to_have_text("dropped")
    expect(tile(page, "Matches")).to_have_text("Unknown")


@pytest.mark.slow
def test_a_viewer_cannot_act_and_never_takes_a_dead_base_for_a_dry_night(live, page):
    page.goto(live.access.url)
    page.get_by_label("Token").fill("guess")
    press(page, "Sign in")
    expect(page.get_by_text("That token is not valid")).to_be_visible()
    page.get_by_label("Token").fill(live.access.viewer_token)
    press(page, "Sign in")
    press(page, "Queries")
    expect(page.get_by_role("button", name="New query")).to_be_disabled()
    expect(tile(page, "Matches")).to_have_text("None")

    with live.client() as client:
        client.inject("crash", [0], duration_s=300)
        expect(page.get_by_text("No contact with the base station")).to_be_visible()
        expect(tile(page, "Matches")).to_have_text("Unknown")
        expect(tile(page, "Matches")).to_have_text("None")
        open_query(page)
        expect(page.locator("#panel .window").nth(len(list(client.reports())))).to_be_visible()
        expect(page.locator("#panel .window.nodata")).to_have_count(0)


@pytest.mark.slow
def test_a_summary_shows_its_doubts_and_then_its_final_answer(mesh):
    mesh.advance(WARMUP_S + 110)
    peaks = Peaks(mesh)
    peaks.publish(is_complete=False)
    with browsing(mesh) as page:
        page.goto(mesh.access.console_url)
        open_query(page, "peaks")
        window = page.get_by_role("region", name="Window")
        expect(window).to_contain_text("Incomplete · 2 rows, 1 provisional")
        expect(window).to_contain_text("Left out of this answer")
        expect(window.locator("tr.provisional td").nth(1)).to_have_text("NULL")
        expect(window.locator(".rows tbody tr").first).to_contain_text("[9,6.5]")
        peaks.publish(is_complete=True)
        expect(window).to_contain_text("Complete · 2 rows")
        expect(window).not_to_contain_text("provisional")
        expect(tile(page, "Matches")).to_have_text("See summaries")
