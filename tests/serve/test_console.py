"""The console in headless Chromium, against a mesh of real processes."""

import re

import pytest
from playwright.sync_api import expect

from tests.serve.summaries import Peaks
from tests.support.browser import HAS_PIXEL, browsing, map_shows, press, tile
from tests.support.served import WARMUP_S, eventually, flood

MATCH, MISSING, PATH = (255, 84, 104), (255, 178, 36), (61, 219, 196)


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


def test_a_storm_night(live, page):
    page.goto(live.access.console_url)
    expect(tile(page, "Matches")).to_have_text("None")
    assert "token" not in page.url
    assert not page.evaluate(HAS_PIXEL, list(MATCH))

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
    page.locator("#panel button.window.incomplete").first.click()
    expect(window).to_contain_text("Incomplete")
    expect(window.get_by_role("button", name=gauge, exact=True)).to_be_visible()
    map_shows(page, MISSING)

    press(page, "Heal")
    expect(window).to_contain_text(re.compile(r"Complete · [\d,]+ rows.*first.*missing.*complete"))
    expect(page.locator("#panel .window.revised[aria-pressed=true]")).to_be_visible()
    expect(tile(page, "Picture")).to_have_text("Complete")
    with page.expect_download() as download:
        press(page, "CSV")
    assert re.fullmatch(r"tonight-.*-r[1-9]\d*-complete.csv", download.value.suggested_filename)


def test_typing_does_not_turn_the_button_that_submits_into_the_one_that_discards(live, page):
    page.goto(live.access.console_url)
    page.locator("button.query").click()
    press(page, "Replace")
    submits = page.locator("[data-key=editor] button.primary").element_handle()
    discards = page.get_by_role("button", name="Discard")
    expect(discards).to_have_count(0)
    page.get_by_label("SQL").fill(flood(mm=12))
    expect(discards).to_be_visible()
    assert submits.inner_text() == "Replace"


def test_a_query_is_paused_resumed_replaced_and_dropped(live, page):
    page.goto(live.access.console_url)
    page.locator("button.query").click()
    press(page, "Plan")
    expect(page.locator("#panel")).to_contain_text("filter-only")
    expect(page.locator("#panel")).to_contain_text("tuples in")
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


def test_a_viewer_cannot_act_and_never_takes_a_dead_base_for_a_dry_night(live, page):
    page.goto(live.access.url)
    page.get_by_label("Token").fill("guess")
    press(page, "Sign in")
    expect(page.get_by_text("That token is not valid")).to_be_visible()
    page.get_by_label("Token").fill(live.access.viewer_token)
    press(page, "Sign in")
    expect(page.get_by_role("button", name="New query")).to_be_disabled()
    expect(tile(page, "Matches")).to_have_text("None")

    with live.client() as client:
        client.inject("crash", [0], duration_s=300)
        expect(page.get_by_text("No contact with the base station")).to_be_visible()
        expect(tile(page, "Matches")).to_have_text("Unknown")
        expect(tile(page, "Matches")).to_have_text("None")
        page.locator("button.query").click()
        expect(page.locator("#panel .window").nth(len(list(client.reports())))).to_be_visible()
        expect(page.locator("#panel .window.nodata")).to_have_count(0)


def test_a_summary_shows_its_doubts_and_then_its_final_answer(mesh):
    mesh.advance(WARMUP_S + 110)
    peaks = Peaks(mesh)
    peaks.publish(is_complete=False)
    with browsing(mesh) as page:
        page.goto(mesh.access.console_url)
        page.locator("button.query", has_text="peaks").click()
        window = page.get_by_role("region", name="Window")
        expect(window).to_contain_text("Incomplete · 2 rows, 1 provisional")
        expect(window).to_contain_text("Left out of this answer")
        expect(window.locator("tr.provisional td").nth(1)).to_have_text("NULL")
        expect(window.locator(".rows tbody tr").first).to_contain_text("[9,6.5]")
        peaks.publish(is_complete=False, has_gap=True)
        expect(window).to_contain_text("Only these spans are left out")
        expect(window).not_to_contain_text("None of their readings count")
        peaks.publish(is_complete=True)
        expect(window).to_contain_text("Complete · 2 rows")
        expect(window).not_to_contain_text("provisional")
        expect(tile(page, "Matches")).to_have_text("See summaries")


@pytest.mark.parametrize(("old_mm", "later_s"), [(50, 1), (50, 600), (8, 600)])
def test_a_dropped_text_does_not_speak_for_the_next_of_its_name(flooded, client, old_mm, later_s):
    client.submit(flood("tonight", old_mm))
    flooded.advance(240)
    assert client.latest("tonight")[0].status == "complete"
    client.drop("tonight")
    client.submit(flood("tonight").replace("30 SECONDS", "1 HOUR"))
    flooded.advance(later_s)
    with browsing(flooded) as page:
        page.goto(flooded.access.console_url)
        expect(page.locator("button.query", has_text="flood")).to_contain_text("rows")
        assert "No data yet" in page.locator("button.query", has_text="tonight").inner_text()


@pytest.mark.parametrize(("tab", "asked"), [("Windows", "**/rows?*"), ("Plan", "**/plan")])
def test_a_base_that_freezes_over_the_details_of_a_query_is_missed(mesh, tab, asked):
    mesh.advance(WARMUP_S + 170)
    with browsing(mesh) as page:
        page.goto(mesh.access.console_url)
        expect(tile(page, "Matches")).to_have_text("None")
        held = []
        page.route(asked, lambda route: held.append(route))
        page.locator("button.query").click()
        press(page, tab)
        eventually(lambda: page.wait_for_timeout(50) or held)
        page.wait_for_timeout(3_000)  # for the page to ask again by itself
        page.route("**/status*", lambda route: held.append(route))
        expect(page.get_by_text("No contact with the base station")).to_be_visible(timeout=60_000)
        expect(tile(page, "Matches")).to_have_text("Unknown")
        for route in held:
            route.abort()


def test_a_request_for_rows_that_is_never_answered_is_soon_given_up(mesh):
    mesh.advance(WARMUP_S + 170)
    with browsing(mesh) as page:
        page.goto(mesh.access.console_url)
        expect(tile(page, "Matches")).to_have_text("None")
        held = []
        page.route("**/rows?*", lambda route: held.append(route))
        with page.expect_event("requestfailed", lambda request: "/rows?" in request.url, timeout=60_000):
            page.locator("button.query").click()


@pytest.mark.parametrize("is_opened_late", [False, True])
def test_windows_whose_revisions_a_rollback_took_are_filled_in_again(mesh, client, is_opened_late):
    def open_console():
        page.goto(mesh.access.console_url)
        page.click("button.query")

    def shows_every_window():
        starts_ms = {report.window_start_ms for report in client.reports()}
        expect(page.locator(".timeline.large > *")).to_have_count(len(starts_ms))

    mesh.advance(WARMUP_S + 100)
    with browsing(mesh) as page:
        is_opened_late or open_console()
        mesh.rain()
        mesh.cut_off(1, for_s=500)
        mesh.advance(800)
        is_opened_late and open_console()
        shows_every_window()
        assert sum(report.revision > 0 for report in client.reports()) > 10
        mesh.strike_base("rollback", for_s=20)
        mesh.advance(700)
        shows_every_window()


def test_more_tabs_than_a_browser_has_connections_all_stay_live(flooded):
    with browsing(flooded) as page:
        window = page.context.browser.new_context()
        tabs = [window.new_page() for _ in range(7)]
        for tab in tabs:
            tab.goto(flooded.access.console_url)
            expect(tile(tab, "Matches")).to_have_text("1 of 1 query")
