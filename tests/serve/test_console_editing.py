"""Editing in the console: beside a colleague, over a bad network, and on a phone."""

import pytest
from playwright.sync_api import expect

from tests.support.browser import browsing, press
from tests.support.served import eventually, flood


@pytest.fixture
def page(flooded):
    with browsing(flooded) as page:
        page.goto(flooded.access.console_url)
        yield page


def edit(page, mm):
    page.locator("button.query").click()
    press(page, "Replace")
    page.get_by_label("SQL").fill(flood(mm=mm))
    expect(page.get_by_text("It would be admitted")).to_be_visible()


def test_a_colleagues_text_is_shown_before_it_can_be_replaced(page, client):
    edit(page, 12)
    client.replace("flood", flood(mm=30))
    expect(page.locator(".notice pre")).to_contain_text("r.mm > 30")
    expect(page.get_by_role("button", name="Replace")).to_be_disabled()
    press(page, "I have read it: go on with mine")
    client.pause("flood")
    expect(page.get_by_text("It is paused")).to_be_visible()
    press(page, "Replace")
    expect(page.locator("#panel .state")).to_have_text("paused")
    assert client.query("flood").sql == flood(mm=12)


def test_the_old_texts_windows_are_marked(page, flooded, client):
    client.replace("flood", flood(mm=30))
    page.locator("button.query").click()
    window = page.get_by_role("region", name="Window")
    expect(window).to_contain_text("Of an earlier text")
    expect(page.locator("button.query")).to_contain_text("earlier text")
    expect(page.locator("#panel .window:not(.outdated)")).to_have_count(0)
    flooded.advance(240)
    expect(window).not_to_contain_text("Of an earlier text")
    expect(page.locator("button.query")).to_contain_text("No matches")


def test_a_draft_outlives_a_click_and_a_reload_until_it_is_discarded(page):
    edit(page, 12)
    page.reload()
    expect(page.get_by_label("SQL")).to_have_value(flood(mm=12))
    page.locator("button.query").click()
    for sql, last in ((flood(mm=12), "Discard"), (flood(), "Close")):
        expect(page.get_by_label("SQL")).to_have_count(0)
        press(page, "Replace")
        expect(page.get_by_label("SQL")).to_have_value(sql)
        press(page, last)


def test_the_editor_asks_again_after_the_network_was_lost(page):
    page.route("**/preview", lambda route: route.abort(), times=1)
    press(page, "New query")
    expect(page.get_by_text("It would be admitted")).to_be_visible()
    page.get_by_label("SQL").fill("x" * 20_000)
    expect(page.locator("#panel .notice")).to_have_text("The text should have at most 16384 characters")


def test_a_double_click_on_pause_does_not_resume(page):
    page.locator("button.query").click()
    press(page, "Pause")
    (resume := page.get_by_role("button", name="Resume")).wait_for()  # the pause is sent again with a ticket
    asked = []
    page.on("request", lambda request: request.method == "POST" and asked.append(request))
    resume.dispatch_event("click", {"detail": 2})
    press(page, "SQL")
    expect(page.locator("pre")).to_be_visible()
    assert not asked


def test_a_new_query_says_when_its_first_result_is_due(page, client):
    client.submit(flood("daily").replace("30 SECONDS", "1 HOUR"))
    page.locator("button.query", has_text="daily").click()
    expect(page.locator("#panel")).to_contain_text("ends at 00:00:00, and is reported by 00:01:00")


def test_on_a_phone(page):
    page.set_viewport_size({"width": 360, "height": 640})
    page.locator("button.query").click()
    expect(page.locator("#panel h2")).to_be_in_viewport()
    (canvas := page.locator("canvas")).scroll_into_view_if_needed()
    canvas.click(position=page.evaluate(MIDDLE_NODE))
    card = page.locator(".card").bounding_box()
    assert 0 <= card["x"] <= 360 - card["width"]

    touch, scale = page.context.new_cdp_session(page), page.evaluate(SCALE)
    touch.send("Emulation.setTouchEmulationEnabled", {"enabled": True, "maxTouchPoints": 2})
    y = canvas.bounding_box()["y"] + canvas.bounding_box()["height"] / 2

    def swipe(*steps):
        for number, points in enumerate([*steps, []]):
            kind = "touchEnd" if not points else "touchMove" if number else "touchStart"
            fingers = [{"x": x, "y": y, "id": n} for n, (x, y) in enumerate(points)]
            touch.send("Input.dispatchTouchEvent", {"type": kind, "touchPoints": fingers})

    swipe(*([(180 - px, y), (180 + px, y)] for px in (30, 60, 90)))
    eventually(lambda: page.evaluate(SCALE) > 2 * scale)
    before = page.evaluate("scrollY")
    swipe(*([(180, y - px)] for px in range(0, 120, 20)))
    eventually(lambda: page.evaluate("scrollY") > before)


SCALE = "async () => (await import('/console/map/view.js')).view.scale"
MIDDLE_NODE = """async () => {
  const { view } = await import("/console/map/view.js");
  const { state } = await import("/console/state.js");
  const away = ([x, y]) => Math.hypot(x - view.width / 2, y - view.height / 2);
  const pixels = state.deployment.stations.map((each) => view.pixelOf(each));
  const [[x, y]] = pixels.sort((a, b) => away(a) - away(b));
  return { x, y };
}"""
