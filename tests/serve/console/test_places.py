"""The first screen: places in alarm, search, acknowledging and the replay. Time passes when a test says."""

import re

import pytest
from playwright.sync_api import expect

from tests.serve.console.browser import (
    MATCH,
    SCREENS,
    browsing,
    fits_its_screen,
    has_pixel,
    map_shows,
    open_query,
    press,
    tile,
)
from tests.serve.meshes import eventually


def names(page):
    return page.locator(".group .place .name")


@pytest.mark.slow
@pytest.mark.parametrize("screen", SCREENS)
def test_the_worst_places_come_first_with_their_catchments_and_local_times(basin, storm, screen):
    with browsing(basin, screen) as page:
        page.goto(basin.access.console_url)
        expect(names(page)).to_have_text(storm)
        expect(names(page).last).to_be_in_viewport(ratio=1)
        catchment = basin.gauges[1].static["catchment_name"]
        expect(page.locator(".group .place").first).to_contain_text(f"30 mm{catchment} · since 03:35 (2 min)")
        expect(page).to_have_title(re.compile(r"^\(3\) "))
        assert fits_its_screen(page)


@pytest.mark.slow
def test_only_the_alarms_that_a_search_shows_are_acknowledged(basin, storm):
    with browsing(basin) as page:
        page.goto(basin.access.console_url)
        page.get_by_label("Search").fill(storm[1].upper())
        expect(names(page)).to_have_text([storm[1]])
        expect(page.locator("#list")).to_contain_text("The search hides 2 alarms")
        press(page, "Acknowledge")
        expect(page.locator(".group .place")).to_contain_text("✓ administrator")
        assert [alarm.acknowledged_by for alarm in basin.alarms.alarms()] == [None, "administrator", None]

        dry = basin.gauges[-1].static["name"]
        page.get_by_label("Search").fill(dry)
        page.locator(".place", has_text=dry).click()
        expect(page.locator("#panel h2")).to_have_text(dry)
        page.go_back()
        expect(page.locator("#panel")).to_be_hidden()


@pytest.mark.slow
def test_a_link_leads_a_viewer_to_an_alarm_that_they_cannot_acknowledge(basin, storm):
    with browsing(basin) as page:
        page.goto(f"{basin.access.url}/#alarm={basin.alarms.alarms()[0].id}")
        page.get_by_label("Token").fill(basin.access.viewer_token)
        press(page, "Sign in")
        expect(page.locator("#panel h2")).to_have_text(storm[0])
        expect(page.locator("#panel").get_by_role("button", name="Acknowledge")).to_be_disabled()
        press(page, "Sign out")
        expect(page.get_by_label("Password")).to_be_visible()


@pytest.mark.slow
def test_with_no_rule_the_matching_stations_are_listed_and_nothing_is_green(basin, storm):
    basin.alarms.delete_rule("flood")
    with browsing(basin) as page:
        page.goto(basin.access.console_url)
        expect(tile(page, "Alarms")).to_have_text("Not set up")
        expect(page.locator("#list .place", has_text=storm[0])).to_contain_text("flood")
        expect(page.locator("#list .clear")).to_have_count(0)


@pytest.mark.slow
def test_no_alarm_is_not_good_news_while_a_gauge_is_out_of_reach(basin):
    with browsing(basin) as page:
        page.goto(basin.access.console_url)
        expect(tile(page, "Alarms")).to_have_text("None")
        for station in basin.deployment.stations[1:]:
            basin.cut_off(station.node, for_s=600)
        basin.advance(150)
        expect(tile(page, "Picture")).to_have_text("Incomplete")
        expect(tile(page, "Alarms")).to_have_text("Unknown")
        expect(page.locator("#list")).to_contain_text("some places have not been heard from")


@pytest.mark.slow
def test_a_window_with_matches_stays_red_when_it_is_incomplete(basin, storm):
    basin.cut_off(basin.gauges[1].node, for_s=600)
    basin.advance(150)
    with browsing(basin) as page:
        page.goto(basin.access.console_url)
        expect(page.locator(".group .place").first).to_contain_text("Unknown since 03:3")
        open_query(page)
        red = "rgb({}, {}, {})".format(*MATCH)
        verdict = page.get_by_role("region", name="Window").locator(".notice > b")
        expect(verdict).to_contain_text("Incomplete · at least")
        expect(verdict).to_have_css("color", red)
        expect(page.locator("button.query > .verdict")).to_have_css("color", red)


@pytest.mark.slow
def test_the_slider_replays_a_storm_that_has_passed(basin, storm):
    basin.rain_on(basin.gauges[0], 40, for_s=120)
    basin.advance(755)
    eventually(lambda: not basin.alarms.alarms())
    with browsing(basin) as page:
        page.goto(basin.access.console_url)
        expect(page.locator("#list")).to_contain_text("No place is in alarm")
        assert not has_pixel(page, MATCH)

        page.get_by_label("Time", exact=True).fill("10")  # rounds after the warm-up
        expect(page.locator("#banner")).to_contain_text("Replay of 03:38:00")
        expect(names(page)).to_have_text([storm[2], *storm[:2]])
        expect(page.locator(".group .place .value").first).to_have_text("40 mm")
        map_shows(page, MATCH)
        expect(tile(page, "Alarms")).to_have_text("None")
        open_query(page)
        expect(page.get_by_role("region", name="Window")).to_contain_text(
            re.compile(r"rows03:37:30 . 03:38:00")
        )

        press(page, "Replay")
        expect(page.locator("#banner")).to_be_empty()
        expect(page.get_by_role("region", name="Window")).to_contain_text("Complete · no matches")


@pytest.mark.slow
def test_an_alarm_that_the_store_has_lost_is_not_left_on_show(basin, storm):
    with browsing(basin) as page:
        page.goto(f"{basin.access.console_url}&alarm={basin.alarms.alarms()[0].id}")
        expect(page.locator("#panel h2")).to_have_text(storm[0])
        basin.strike_base("wipe", for_s=5)
        expect(page.locator("#panel")).to_contain_text("That does not mean that it cleared")
        expect(tile(page, "Alarms")).not_to_have_text("None")


@pytest.mark.slow
def test_warnings_leave_room_on_a_phone_to_acknowledge_the_worst_alarm(basin, storm):
    for _ in range(3):
        basin.strike_base("crash", for_s=1)
    with browsing(basin, "phone") as page:
        page.goto(basin.access.console_url)
        expect(page.locator("#banner .warning")).to_have_count(2)
        expect(names(page).last).to_be_in_viewport(ratio=1)
        names(page).first.tap()
        expect(page.locator("#panel .notice").first).to_be_in_viewport(ratio=1)
        page.locator("#panel").get_by_role("button", name="Acknowledge").tap()
        expect(page.locator("#panel")).to_contain_text("Acknowledged by administrator")
