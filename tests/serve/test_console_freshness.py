"""Whatever the console shows is current or says that it is not, and an act covers only what was asked for."""

import json
from contextlib import closing
from dataclasses import replace

import pytest
from playwright.sync_api import expect

from tests.support.browser import browsing, press, tile
from tests.support.served import WARMUP_S, VirtualMesh, eventually, flood

NAMES = ["Mill", "Upper Mill", "Gauge 1", "Gauge 11"]
HEAVY = "CREATE QUERY heavy AS SELECT node, mm FROM rain WHERE mm > 8 WINDOW TUMBLING (SIZE 30 SECONDS)"


def named(scenario):
    """The Mill is in catchment 1, and all else in 12."""
    names, stations = iter(NAMES), []
    for each in scenario.deployment.stations:
        name = next(names, "Far") if each.kind == "rain" else "Probe"
        static = {**each.static, "name": name, "catchment": 1 if name == "Mill" else 12}
        stations.append(replace(each, static=static))
    return replace(scenario, deployment=replace(scenario.deployment, stations=tuple(stations)))


@pytest.fixture
def mesh(tmp_path):
    with closing(VirtualMesh(tmp_path, change=named)) as mesh:
        yield mesh


@pytest.fixture
def page(mesh):
    with browsing(mesh) as page:
        yield page


def make_alarm(mesh):
    mesh.http("PUT", "/api/v1/alarm-rules/heavy", json={"sql": HEAVY, "place": ["node"]}).raise_for_status()


@pytest.fixture
def alarmed(mesh, page):
    make_alarm(mesh)
    mesh.rain()
    mesh.advance(WARMUP_S + 100)
    page.goto(mesh.access.console_url)
    page.get_by_label("Your name").fill("Ada")
    return mesh


def open_query(page, name):
    page.locator("button.query", has_text=name).click()


def test_a_search_finds_only_what_it_names_and_only_that_is_acknowledged(page, alarmed, client):
    found = page.locator("#places .place .title button")
    for search, name in {
        "gauge 1": "Gauge 1",
        "catch 1": "Mill",
        "upp": "Upper Mill",
        "mill": "Mill",
    }.items():
        page.get_by_label("Search places").fill(search)
        expect(found).to_have_text([name])
    press(page, "Acknowledge all 1")
    assert eventually(lambda: [a.name for a in client.alarms() if a.state == "acknowledged"]) == ["Mill"]


def test_an_open_history_follows_its_alarm(page, alarmed, client):
    page.get_by_role("button", name="History").first.click()
    expect(card := page.locator("#places .place").first).to_contain_text("raised")
    body = {"alarms": [each.alarm for each in client.alarms()], "user": "Bea"}
    alarmed.http("POST", "/api/v1/alarms/acknowledge", json=body).raise_for_status()
    expect(card).to_contain_text("acknowledged by Bea")


def test_a_phones_first_screen_says_that_the_picture_is_incomplete(page, alarmed, client):
    page.set_viewport_size({"width": 360, "height": 640})
    alarmed.cut_off(client.alarms()[0].nodes[0], for_s=1_000)
    alarmed.advance(150)
    expect(page.get_by_text("Picture: incomplete")).to_be_in_viewport()


def test_the_form_says_that_an_alarm_with_one_severity_never_asks_again(page, mesh):
    page.goto(mesh.access.console_url)
    press(page, "New alarm")
    expect(page.get_by_text("It has one severity")).to_be_visible()


def test_calm_is_not_proved_while_an_alarms_query_is_paused(page, mesh, client):
    make_alarm(mesh)
    mesh.advance(WARMUP_S + 100)
    page.goto(mesh.access.console_url)
    expect(tile(page, "Matches")).to_have_text("None")
    client.pause("heavy")
    expect(tile(page, "Matches")).to_have_text("Unknown")
    expect(page.get_by_role("status", name="Picture")).to_contain_text("the alarm heavy is paused")


def test_a_page_that_was_given_a_lasting_token_outlasts_a_restart_without_sending_it_again(page, mesh):
    page.goto(f"{mesh.access.url}/#token={(lasting := mesh.access.viewer_token)}")
    expect(page.locator(".brand")).to_contain_text("viewer")
    sent = set()
    page.on("request", lambda request: sent.add(request.headers.get("authorization")))
    mesh.stop_service()
    mesh.access = mesh.access.resumed(mesh.access.host, mesh.access.port)
    mesh.advance(WARMUP_S + 100)
    mesh.start_service()
    expect(tile(page, "Matches")).to_have_text("None")
    assert sent and f"Bearer {lasting}" not in sent


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_a_page_at_the_printed_address_goes_on_as_a_viewer_after_a_resumption(page, mesh, is_reloaded):
    page.goto(mesh.access.console_url)
    expect(page.locator(".brand")).to_contain_text("operator")
    if is_reloaded:
        page.reload()
        expect(page.locator(".brand")).to_contain_text("operator")
    mesh.stop_service()
    mesh.access = mesh.access.resumed(mesh.access.host, mesh.access.port)
    mesh.advance(WARMUP_S + 100)
    mesh.start_service()
    expect(tile(page, "Matches")).to_have_text("None")
    expect(page.locator(".brand")).to_contain_text("viewer")
    expect(page.locator("#banner")).to_contain_text("To change anything, open the address")
    assert page.evaluate("Object.values(sessionStorage)").count(mesh.access.display_key) == 0


def test_a_page_whose_first_request_fails_tries_again(page, mesh):
    page.route("**/deployment", lambda route: route.abort(), times=1)
    page.goto(mesh.access.console_url)
    expect(page.locator(".brand")).to_contain_text("operator")


def test_a_pinned_window_is_revised_even_after_it_has_left_the_timeline(page, flooded, client):
    def with_a_short_timeline(route):
        script = route.fetch()
        route.fulfill(response=script, body=script.text().replace("KEPT_WINDOWS = 120", "KEPT_WINDOWS = 2"))

    flooded.cut_off(next(client.rows(client.latest()[0].report))["gauge"], for_s=300)
    flooded.advance(150)
    page.route("**/windows.js", with_a_short_timeline)
    page.goto(flooded.access.console_url)
    open_query(page, "flood")
    page.locator(".timeline.large button.incomplete").last.click()
    expect(window := page.get_by_role("region", name="Window")).to_contain_text("Incomplete")
    flooded.advance(600)
    expect(window).to_contain_text("Complete ·")


def test_a_plan_that_hangs_holds_nothing_up_and_what_is_old_does_not_pass_for_current(page, flooded, client):
    page.clock.install()
    page.goto(flooded.access.console_url)
    open_query(page, "flood")
    press(page, "Plan")
    expect(page.get_by_text("days of battery it costs")).to_be_visible()
    page.route("**/plan", lambda route: None)
    with page.expect_request("**/plan"):
        page.clock.fast_forward(31_000)
    expect(page.get_by_text("These figures are from")).to_be_visible()
    press(page, "Windows")
    expect(window := page.get_by_role("region", name="Window")).to_be_visible()
    before = window.locator(".notice").text_content()
    flooded.advance(60)
    expect(window).not_to_contain_text(before, timeout=60_000)  # before the plan is given up
    page.route("**/rows?*", lambda route: route.abort())
    page.locator(".timeline.large button").first.click()
    expect(page.get_by_text("This window could not be read")).to_be_visible()
    expect(window).to_have_count(0)


def test_the_notice_of_a_failed_fetch_goes_once_the_readings_have_come(page, alarmed, client):
    alarmed.cut_off(node := client.alarms()[0].nodes[0], for_s=700)
    alarmed.advance(120)
    page.goto(f"{alarmed.access.url}/#station={node}")
    press(page, "Fetch the rest from its log…")
    press(page, "Fetch")
    expect(readings := page.get_by_role("region", name="Readings")).to_contain_text("Fetching from its log")
    alarmed.advance(480)
    expect(readings).to_contain_text("Not all could be fetched")
    alarmed.advance(400)
    [asked] = alarmed.http("GET", "/api/v1/questions").json()
    again = {"sql": asked["sql"], "from_ms": 0, "to_ms": asked["to_ms"] + 1}
    alarmed.http("POST", "/api/v1/questions", json=again).raise_for_status()
    alarmed.advance(200)
    expect(readings).not_to_contain_text("Not all could be fetched")


def test_one_read_that_was_held_up_does_not_freeze_a_stations_page(page, alarmed, client):
    reads = []

    def slowly_at_first(route):
        if not reads:
            page.evaluate("() => { const now = Date.now; Date.now = () => now() + 60_000; }")
        reads.append(route.continue_())

    page.route("**/readings/*", slowly_at_first)
    page.goto(f"{alarmed.access.url}/#station={client.alarms()[0].nodes[0]}")
    expect(readings := page.get_by_role("region", name="Readings")).to_contain_text("last known")
    before = readings.inner_text()
    alarmed.advance(60)
    expect(readings).not_to_have_text(before, use_inner_text=True)


def test_two_files_with_no_ascii_letter_in_their_names_are_two_layers(page, mesh, client):
    page.goto(mesh.access.console_url)
    page.goto(f"{mesh.access.url}/#layers")
    point = json.dumps({"type": "Point", "coordinates": [-2.5, 51.5]}).encode()
    for count, name in enumerate(("реки.geojson", "城镇.geojson"), start=1):
        field = page.get_by_label("Add a GeoJSON file")
        field.set_input_files({"name": name, "mimeType": "application/geo+json", "buffer": point})
        expect(page.get_by_role("button", name="Remove")).to_have_count(count)
    assert len(client.map_layers()) == 2


def hold_back(page, path):
    """The page goes on being given what it has now."""
    held = []

    def repeat(route):
        held[:] = held or [route.fetch(headers=route.request.headers | {"if-none-match": '"none"'}).json()]
        route.fulfill(json=held[0])

    page.route(f"**/api/v1/{path}", repeat)
    while not held:
        page.wait_for_timeout(50)


def test_a_warning_that_has_turned_severe_unseen_is_not_acknowledged(page, alarmed, client):
    hold_back(page, "alarms")
    alarmed.http("PUT", "/api/v1/alarm-rules/heavy", json={"place": ["node"], "severity": "severe"})
    alarmed.advance(60)
    page.get_by_role("button", name="Acknowledge", exact=True).first.click()
    expect(page.locator("#banner")).to_contain_text("got worse")
    assert {(each.state, each.severity) for each in client.alarms()} == {("raised", "severe")}


def test_a_rule_that_was_changed_unseen_is_not_overwritten(page, alarmed):
    hold_back(page, "alarm-rules")
    open_query(page, "heavy")
    press(page, "Alarm")
    page.get_by_label("Windows to raise it").fill("3")
    alarmed.http("PUT", "/api/v1/alarm-rules/heavy", json={"place": ["node"], "clear_after": 9})
    press(page, "Save the alarm")
    expect(page.locator("#banner .alarm")).to_contain_text("heavy")
    [rule] = alarmed.http("GET", "/api/v1/alarm-rules").json()
    assert (rule["raise_after"], rule["clear_after"]) == (1, 9)


@pytest.mark.parametrize("news", ["a flood", "another rule"])
def test_a_rule_is_not_removed_if_news_has_come_while_that_was_confirmed(page, mesh, client, news):
    def confirm(dialog):
        if news == "a flood":
            mesh.rain()
            mesh.advance(WARMUP_S + 100)
        else:
            client.set_alarm("heavy", place=["node"], clear_after=9)
        dialog.accept()

    make_alarm(mesh)
    page.on("dialog", confirm)
    page.goto(mesh.access.console_url)
    open_query(page, "heavy")
    press(page, "Alarm")
    with page.expect_response(
        lambda answer: answer.request.method == "DELETE" and answer.status != 428
    ) as it:
        press(page, "Remove the alarm")
    assert it.value.status == 409 and client.alarm_rules() and not client.ended_alarms()
    expect(page.locator("#banner")).to_contain_text("nothing has changed")


def test_a_text_that_was_replaced_unseen_is_not_dropped(page, mesh, client):
    page.on("dialog", lambda dialog: (client.replace("flood", flood(mm=9)), dialog.accept()))
    page.goto(mesh.access.console_url)
    open_query(page, "flood")
    press(page, "Drop")
    expect(page.locator("#banner")).to_contain_text("another text")
    assert client.query("flood").state == "running"


def test_a_short_pause_shows_as_a_gap_and_is_not_said_to_go_on(page, mesh, client):
    sql = HEAVY.replace("TUMBLING (SIZE 30 SECONDS)", "HOPPING (SIZE 5 MINUTES, ADVANCE BY 30 SECONDS)")
    mesh.http("PUT", "/api/v1/alarm-rules/heavy", json={"sql": sql, "place": ["node"]}).raise_for_status()
    mesh.rain()
    mesh.advance(WARMUP_S + 380)
    client.pause("heavy")
    mesh.advance(60)
    client.resume("heavy")
    mesh.advance(60)
    page.goto(mesh.access.console_url)
    expect(page.locator("#places .place").first).to_contain_text("no window since it began again")
    mesh.advance(120)
    expect(page.locator("button.query", has_text="heavy").locator("i.window.nodata")).to_have_count(1)


def test_nothing_is_green_while_the_base_knows_of_an_unreachable_node(mesh, page):
    """A report names it only when its window is due."""

    def with_one_cut_off(route):
        status = mesh.http("GET", "/api/v1/status").json() | {"mark": ""}
        status["nodes"][0]["state"] = "unreachable"
        route.fulfill(json=status)

    mesh.advance(WARMUP_S + 100)
    page.goto(mesh.access.console_url)
    green = page.locator(".tile.clear small")
    expect(green).to_have_text(["Matches", "Picture", "Batteries"])
    page.route("**/api/v1/status*", with_one_cut_off)
    expect(green).to_have_text(["Batteries"])
    for name in "Matches", "Picture":
        expect(page.get_by_role("status", name=name)).to_contain_text("1 node cannot be reached now")
    page.unroute_all(behavior="ignoreErrors")
    expect(green).to_have_count(3)


def test_the_battery_list_has_the_nodes_that_run_out_first(tmp_path):
    def unequal(scenario):
        stations = [replace(each, fitted_j=20_000 - 500 * each.node) for each in scenario.deployment.stations]
        return replace(scenario, deployment=replace(scenario.deployment, stations=tuple(stations)))

    with closing(VirtualMesh(tmp_path, change=unequal)) as mesh, browsing(mesh) as page:
        mesh.advance(WARMUP_S + 100)
        nodes = mesh.http("GET", "/api/v1/status").json()["nodes"]
        weakest = [each["node"] for each in sorted(nodes, key=lambda each: each["days_left"])[:6]]
        assert weakest != [each["node"] for each in sorted(nodes, key=lambda each: -each["radio_mw"])[:6]]
        page.goto(mesh.access.console_url)
        listed = page.locator("section", has=page.get_by_role("heading", name="First to run out")).last
        expect(listed.get_by_role("button")).to_have_text(list(map(str, weakest)))
