"""Headless Chromium at the size of a desk or of a phone, and what tests do with the console in it."""

from contextlib import contextmanager
from dataclasses import replace

from playwright.sync_api import expect, sync_playwright

from meshjoin.scenario.generate.places import with_names
from tests.serve.meshes import PATIENCE_S
from tests.serve.programs import program

OFFLINE = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]
SCREENS = {
    "desktop": {"viewport": {"width": 1500, "height": 950}},
    "phone": {"viewport": {"width": 390, "height": 740}, "is_mobile": True, "has_touch": True},
}
MATCH, MISSING, PATH, WATER = (255, 84, 104), (255, 178, 36), (61, 219, 196), (47, 110, 168)
HAS_PIXEL = """([colour, selector]) => [...document.querySelectorAll(selector)].some((canvas) => {
  const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width || 1, canvas.height || 1);
  return data.some((_, at) => at % 4 === 0 && colour.every((channel, i) => data[at + i] === channel));
})"""


@contextmanager
def browsing(mesh, screen="desktop"):
    """Fails the test on any script error, and on any request to another host.

    The browser's own time zone is far from any deployment's."""
    expect.set_options(timeout=PATIENCE_S * 1000)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=program("chromium"), args=OFFLINE)
        page, problems = browser.new_page(**SCREENS[screen], timezone_id="Pacific/Chatham"), []
        page.set_default_timeout(PATIENCE_S * 1000)
        page.on("pageerror", lambda error: problems.append(error))
        page.on("request", lambda request: mesh.access.url in request.url or problems.append(request))
        yield page
        browser.close()
    assert not problems


def named(scenario):
    stations = with_names(scenario.deployment.stations, scenario.seed)
    return replace(scenario, deployment=replace(scenario.deployment, stations=stations))


def press(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def tile(page, name):
    return page.get_by_role("status", name=name).locator("b")


def open_query(page, name="flood"):
    press(page, "Queries")
    page.locator("button.query", has_text=name).click()


def has_pixel(page, colour, canvases="#stations"):
    return page.evaluate(HAS_PIXEL, [list(colour), canvases])


def map_shows(page, colour, canvases="#stations"):
    page.wait_for_function(HAS_PIXEL, arg=[list(colour), canvases], polling=200)


def fits_its_screen(page):
    return page.evaluate("document.documentElement.scrollWidth") <= page.viewport_size["width"]
