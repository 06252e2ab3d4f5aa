"""What whoever comes on duty must see, and what a reload must not take from them."""

import json
import re
from contextlib import closing
from datetime import timedelta
from graphlib import TopologicalSorter

import pytest
from playwright.sync_api import expect
from typer.testing import CliRunner

from meshjoin.cli.main import app
from meshjoin.serve.app import CONSOLE
from meshjoin.serve.callouts.wording import sentence
from tests.support.browser import browsing, press
from tests.support.served import WARMUP_S, VirtualMesh, eventually

HEAVY = "CREATE QUERY heavy AS SELECT node, mm FROM rain WHERE mm > 8 WINDOW TUMBLING (SIZE 30 SECONDS)"


@pytest.fixture
def mesh(tmp_path):
    with closing(VirtualMesh(tmp_path)) as mesh:
        rule = {"sql": HEAVY, "place": ["node"], "value": "mm"}
        mesh.http("PUT", "/api/v1/alarm-rules/heavy", json=rule).raise_for_status()
        mesh.advance(WARMUP_S + 100)
        yield mesh


@pytest.fixture
def page(mesh):
    with browsing(mesh) as page:
        yield page


def test_a_flood_that_came_and_went_in_a_cut_stays_on_top_until_it_is_seen(mesh, page):
    client = mesh.client()
    gauge = next(each.node for each in client.deployment().stations if each.kind == "rain")
    mesh.cut_off(gauge, for_s=280)
    mesh.rain(for_s=60)
    mesh.advance(600)
    late = [alarm for alarm in client.ended_alarms() if alarm.late]
    assert gauge in {alarm.nodes[0] for alarm in late}
    assert not client.alarms() and client.ended_alarms() != late
    assert f"mm 25 at its last match, ended {late[0].ended:%Y-%m-%d %H:%M:%S}" in sentence(late[0])
    page.goto(mesh.access.console_url)
    expect(cards := page.locator("li.place")).to_have_count(len(late))
    expect(cards.first).to_contain_text("learnt of late")
    cards.first.get_by_role("button", name="Seen").click()
    expect(cards).to_have_count(len(late) - 1)
    page.reload()
    expect(page.get_by_role("heading", name="Places")).to_be_visible()
    expect(cards).to_have_count(len(late) - 1)


def test_an_act_that_the_base_has_yet_to_answer_says_so(mesh, page):
    mesh.rain()
    mesh.advance(70)
    page.goto(mesh.access.console_url)
    page.get_by_label("Your name").fill("Ada")
    held, card = [], page.locator("li.place").first
    page.route("**/alarms/acknowledge", lambda route: held.append(route), times=1)
    card.get_by_role("button", name="Acknowledge").click()
    expect(page.get_by_text("Waiting for the base…")).to_have_count(1)
    eventually(lambda: page.wait_for_timeout(50) or held)[0].continue_()
    expect(page.get_by_text("Acknowledged by Ada")).to_have_count(1)
    expect(page.get_by_text("Waiting for the base…")).to_have_count(0)


def test_a_reload_keeps_the_chosen_query_and_what_was_dismissed(mesh, page):
    mesh.call(lambda base, _: base.store.note_lost("something for the record"))
    page.goto(mesh.access.console_url)
    expect(page.locator("#banner")).to_contain_text("something for the record")
    press(page, "Dismiss")
    page.locator("button.query", has_text="heavy").click()
    expect(window := page.get_by_role("region", name="Window")).to_be_visible()
    page.reload()
    expect(window).to_be_visible()
    expect(page.locator("#banner")).not_to_contain_text("something for the record")


def test_the_batteries_that_will_run_out_are_listed_with_their_dates(mesh, page):
    def due(*options):
        env = {"MESHJOIN_RUN": mesh.access.url, "MESHJOIN_TOKEN": mesh.access.viewer_token}
        return CliRunner().invoke(app, ["fleet", "due", *options], env=env, catch_exceptions=False).output

    status, start = mesh.client().status(), mesh.client().deployment().start
    days = sorted(node.days_left for node in status.nodes)
    first = f"{start + timedelta(days[0], milliseconds=status.now_ms):%Y-%m-%d}"
    work = json.loads(due("--within", str(days[4]), "--json"))
    assert [each["days_left"] for each in work] == [each for each in days if each <= days[4]]
    assert work[0]["empty_on"] == first and first in due("--within", "1e9").splitlines()[1]
    assert due().startswith("No battery will run out within 180 days")
    page.goto(mesh.access.console_url)
    expect(page.get_by_role("cell", name=first).first).to_be_visible()


def test_a_place_has_one_card_with_its_worst_alarm_first(mesh, page):
    rule = {"sql": HEAVY.replace("heavy", "worse"), "place": ["node"], "value": "mm", "severity": "severe"}
    mesh.http("PUT", "/api/v1/alarm-rules/worse", json=rule).raise_for_status()
    mesh.rain()
    mesh.advance(200)
    alarms = mesh.http("GET", "/api/v1/alarms").json()
    page.goto(mesh.access.console_url)
    expect(cards := page.locator("li.place")).to_have_count(len(alarms) // 2)
    expect(cards.first).to_contain_class("severe")
    expect(cards.first.locator(".also")).to_contain_text("heavy")
    page.get_by_label("Your name").fill("Ada")
    cards.first.get_by_role("button", name="Acknowledge").first.click()
    expect(cards.filter(has_text="Acknowledged by Ada")).to_contain_class("raised")


def test_the_form_says_before_submit_that_a_young_mesh_leaves_a_days_alarm_blind(mesh, page):
    page.goto(mesh.access.console_url)
    press(page, "New alarm")
    expect(page.get_by_text("It would be admitted")).to_be_visible()
    expect(blind := page.get_by_text("It sees nothing until")).to_have_count(0)
    page.get_by_role("combobox", name="Over the last", exact=True).select_option("24 hours")
    expect(blind).to_be_visible()
    with mesh.client() as client:
        until_ms = client.preview(page.get_by_label("SQL").input_value()).blind_until_ms
        press(page, "Submit")
        [added] = eventually(lambda: [each for each in client.queries() if each.name == "rain_alarm"])
    assert added.first_window_end_ms == until_ms


def test_a_small_screen_shows_three_whole_queries_below_the_places(mesh, page):
    with mesh.client() as client:
        assert client.submit(HEAVY.replace("heavy", "heavier")).admitted
    page.set_viewport_size({"width": 1280, "height": 800})
    page.goto(mesh.access.console_url)
    expect(page.get_by_role("region", name="Places")).to_be_visible()
    expect(queries := page.locator("button.query")).to_have_count(3)
    for query in queries.all():
        expect(query).to_be_in_viewport(ratio=1)


def test_no_module_of_the_console_imports_itself_through_others():
    imports = {
        path: {(path.parent / name).resolve() for name in re.findall(r'from "(\.[^"]+)"', path.read_text())}
        for path in CONSOLE.resolve().rglob("*.js")
    }
    assert len([*TopologicalSorter(imports).static_order()]) == len(imports)
