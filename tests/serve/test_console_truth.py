"""The console says only what is known, and the worst of it first."""

import re
from contextlib import closing
from dataclasses import replace

import pytest
from playwright.sync_api import expect

from tests.support.browser import browsing, map_shows, press, tile
from tests.support.floods import Floods
from tests.support.mesh import summary
from tests.support.served import WARMUP_S, VirtualMesh, eventually

SLOW = "CREATE QUERY slow AS SELECT node, mm FROM rain WHERE mm > 8 WINDOW TUMBLING (SIZE 5 MINUTES)"
FAST = "CREATE QUERY fast AS SELECT node, mm FROM rain WHERE mm > 8 WINDOW TUMBLING (SIZE 30 SECONDS)"
FALLEN = summary("fallen", "SELECT node, sum(mm) AS mm FROM rain GROUP BY node")
PHONE = {"width": 390, "height": 800}
MATCH = 255, 84, 104
RED_NODES = "async () => (await import('/console/map/scene.js')).presentScene().matches.size"


@pytest.fixture
def floods(tmp_path, monkeypatch):
    with closing(Floods(tmp_path, monkeypatch)) as mesh:
        yield mesh


def open_console(page, mesh):
    page.goto(mesh.access.console_url)
    page.locator("button.query").first.wait_for()


def gauges_of(mesh):
    return [each.node for each in mesh.deployment.stations if each.kind == "rain"]


def test_calm_is_told_only_up_to_the_last_window_and_not_while_a_node_is_cut_off(mesh, client):
    client.set_alarm("slow", sql=SLOW, place=["node"], value="mm")
    mesh.advance(640)
    with browsing(mesh) as page:
        open_console(page, mesh)
        expect(places := page.locator("#places")).to_contain_text("No place was in alarm at 22:10:00.")
        expect(page.get_by_role("status", name="Matches")).to_contain_text("proved up to 22:10:00")
        mesh.cut_off(gauges_of(mesh)[0], for_s=600)
        mesh.advance(120)
        assert client.latest("slow")[-1].status == "complete"
        expect(tile(page, "Picture")).not_to_have_text("Complete")
        expect(places).to_contain_text("Not every place is known")


def test_each_flood_shows_its_peak(floods):
    floods.live("wxa")
    with browsing(floods) as page:
        open_console(page, floods)
        expect(card := page.locator("li.place")).to_contain_text("peak 80 at 01:00:00")
        floods.live("..")
        press(page, "Ended")
        expect(card.locator(".title")).to_contain_text("80 peak")
        press(page, "History")
        expect(card).to_contain_text("raised: warning, peak 20")
        expect(card).to_contain_text("escalated: extreme, peak 80")


def test_live_floods_come_before_late_ones_of_which_a_place_has_one_card(floods):
    for window, letters in enumerate(["???", "...", "...", "???", "...", "...", "...w"]):
        floods.report(window, letters)
    floods.report(0, "asw")
    floods.report(3, "xsw")
    with browsing(floods) as page:
        page.set_viewport_size(PHONE)
        open_console(page, floods)
        expect(cards := page.locator("li.place")).to_have_count(4)
        expect(cards).to_have_class([re.compile(each) for each in ("raised", "extreme", "severe", "warning")])
        expect(cards.nth(1).locator(".title")).to_contain_text("80 peak")
        cards.nth(1).get_by_role("button", name="Seen").dblclick(delay=100)
        expect(cards).to_have_count(3)
        page.reload()
        expect(cards).to_have_count(3)
        press(page, "All seen")
        expect(cards).to_have_count(1)


def test_a_summary_that_is_no_alarm_is_not_red_on_the_map(mesh, client):
    client.submit(FALLEN)
    mesh.rain()
    mesh.advance(WARMUP_S + 100)
    with browsing(mesh) as page:
        open_console(page, mesh)
        map_shows(page, MATCH)
        page.locator("button.query", has_text="fallen").click()
        expect(page.locator("#map-overlay")).to_contain_text(re.compile(r"fallen · \d"))
        assert page.evaluate(RED_NODES) == 0  # the canvas itself is painted some frames later


def test_a_query_over_reports_does_not_call_a_calibrated_gauge_bad(mesh, client):
    client.submit(FALLEN)
    window = "HOPPING (SIZE 5 MINUTES, ADVANCE BY 30 SECONDS)"
    client.submit(summary("sums", "SELECT node, sum(mm) AS mm FROM fallen GROUP BY node", window))
    mesh.rain()
    mesh.advance(500)
    client.mark_bad(gauges_of(mesh)[0], 0, note="jug")
    client.calibrate(gauges_of(mesh)[1], 0, offset=2, note="low")
    mesh.advance(160)
    assert [each.cause for each in client.latest("sums")[-1].missing] == ["marked"] * 2
    with browsing(mesh) as page:
        open_console(page, mesh)
        page.locator("button.query", has_text="sums").click()
        expect(page.get_by_role("region", name="Window")).to_contain_text("Marked as bad, or calibrated")


def test_a_mark_is_sent_once_in_utc_and_says_that_it_is_on_its_way(mesh, client):
    mesh.advance(WARMUP_S + 100)
    with browsing(mesh) as page:
        page.context.new_cdp_session(page).send("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Tokyo"})
        open_console(page, mesh)
        page.goto(f"{mesh.access.url}/#station={gauges_of(mesh)[0]}")
        press(page, "Mark readings…")
        region, held, made = page.get_by_role("region", name="Marks"), [], []
        expect(start := region.get_by_label("From")).to_have_value("2026-03-01 22:00:00+00:00")
        region.get_by_label("Note").fill("jug")
        start.fill("some day")
        press(page, "Save the mark")
        expect(refusal := region.locator(".notice.problem")).to_be_visible()
        start.fill("-2m")
        page.on("response", lambda it: it.request.method == "POST" and it.ok and made.append(it))
        page.route(
            "**/marks", lambda it: it.continue_() if held or it.request.method == "GET" else held.append(it)
        )
        page.get_by_role("button", name="Save the mark").dblclick()
        expect(region).to_contain_text("Waiting for the base…")
        expect(refusal).to_have_count(0)
        [route] = eventually(lambda: region.inner_text() and held)
        route.continue_()
        expect(region).to_contain_text("jug (")
        expect(region).not_to_contain_text("Waiting")
        assert len(made) == 1


def test_the_preview_refuses_grades_that_are_out_of_order(mesh):
    mesh.advance(WARMUP_S)
    with browsing(mesh) as page:
        open_console(page, mesh)
        press(page, "New alarm")
        page.get_by_label("Severe at").fill("5")
        expect(page.locator("#panel")).to_contain_text(
            "severe, 5, must lie above the threshold of warning, 10"
        )
        expect(page.get_by_role("button", name="Submit")).to_be_disabled()
        page.get_by_label("Severe at").fill("50")
        expect(page.get_by_role("button", name="Submit")).to_be_enabled()


def test_a_rules_draft_survives_a_reload(floods):
    with browsing(floods) as page:
        open_console(page, floods)
        page.locator("button.query", has_text="wet").click()
        press(page, "Alarm")
        (field := page.get_by_label("Windows to raise it")).fill("7")
        expect(page.get_by_role("button", name="Discard")).to_be_visible()
        page.reload()
        expect(field).to_have_value("7")
        press(page, "Discard")
        expect(field).to_have_value("1")


def test_the_health_panels_tables_fit_and_give_a_batterys_size(tmp_path):
    def named(scenario):
        name = "Llanfair Caereinion upper bridge"
        stations = (replace(s, static={**s.static, "name": name}) for s in scenario.deployment.stations)
        return replace(scenario, deployment=replace(scenario.deployment, stations=tuple(stations)))

    with closing(VirtualMesh(tmp_path, change=named)) as mesh, browsing(mesh) as page:
        mesh.client().set_alarm("slow", sql=SLOW, place=["node"])
        mesh.advance(WARMUP_S)
        behind = [{"node": gauges_of(mesh)[0], "home": 0.505, "lost": 0.125, "wraps_ms": 10**9}]
        archive = {"table": "rain", "every_ms": 3_600_000, "home": 0.9, "stations": behind}
        page.route("**/archives", lambda route: route.fulfill(json=[archive]))
        page.set_viewport_size({"width": 1280, "height": 1400})
        open_console(page, mesh)
        expect(body := page.locator("#panel .body")).to_contain_text("log may wrap")
        assert body.evaluate("(it) => it.scrollWidth <= it.clientWidth")
        expect(body).to_contain_text(re.compile(r"% of [\d.]+\skJ"))


def test_a_base_that_has_just_started_calls_no_node_dormant(mesh):
    mesh.rain()
    mesh.advance(WARMUP_S + 100)
    mesh.strike_base("crash", for_s=5)
    with browsing(mesh) as page:
        open_console(page, mesh)
        expect(page.locator(".legend-table tr", has_text="dormant").locator("td").nth(1)).to_have_text("0")
        mesh.advance(90)
        expect(page.locator(".legend-table tr", has_text="unheard").locator("td").nth(1)).to_have_text("0")


def test_calm_is_not_told_of_a_time_at_which_a_faster_rule_was_in_alarm(mesh, client):
    client.set_alarm("slow", sql=SLOW.replace("> 8", "> 900"), place=["node"], value="mm")
    client.set_alarm("fast", sql=FAST, place=["node"], value="mm", clear_after=1)
    mesh.advance(530)
    mesh.rain(for_s=100)
    mesh.advance(270)
    assert not client.alarms() and any(each.alarm.rule == "fast" for each in client.alarm_events())
    with browsing(mesh) as page:
        open_console(page, mesh)
        expect(places := page.locator("#places")).to_contain_text("The time since")
        assert "Every alarm has ended. The time since 22:10:00 has yet" in places.inner_text()
        expect(page.get_by_role("status", name="Matches")).to_contain_text("in the newest windows")
        mesh.advance(150)
        expect(places).to_contain_text("No place was in alarm at 22:15:00.")


def test_a_draft_of_a_first_rule_does_not_overwrite_one_that_was_set_meanwhile(mesh, client):
    client.submit(SLOW)
    mesh.advance(WARMUP_S)
    with browsing(mesh) as page:
        open_console(page, mesh)
        page.locator("button.query", has_text="slow").click()
        press(page, "Alarm")
        (field := page.get_by_label("Windows to raise it")).fill("7")
        expect(page.get_by_role("button", name="Discard")).to_be_visible()
        client.set_alarm("slow", place=["node"], severity="extreme")
        expect(warning := page.get_by_text("Its rule has been changed since you began")).to_be_visible()
        field.fill("8")
        page.reload()
        expect(field).to_have_value("8")
        assert warning.is_visible() and page.get_by_role("button", name="Save the alarm").is_disabled()
