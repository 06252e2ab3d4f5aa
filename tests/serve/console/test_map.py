"""The user's own map under the stations, and a summary on it and in a chart."""

import math
from contextlib import closing
from dataclasses import replace

import pytest
from playwright.sync_api import expect

from meshjoin.scenario.generate.places import ORIGIN, write_map
from meshjoin.scenario.generate.queries import RAIN_BY_CATCHMENT
from tests.serve.console.browser import WATER, browsing, has_pixel, map_shows, named, open_query, press
from tests.serve.mapped import write_layer, write_tiles
from tests.serve.meshes import WARMUP_S, VirtualMesh

GROUND = "#ground canvas"
GREEN = (0, 128, 0)
PIXEL_OF = """async (node) => {
  const { view } = await import("/console/map/view.js");
  const { state } = await import("/console/state.js");
  return view.pixelOf(state.stations.get(node));
}"""
HAS_LINE = """([{ chart }, name, values]) =>
  `${chart.series.find(({ label }) => label === name).values}` === `${values}`"""
WRITTEN = """const fillText = CanvasRenderingContext2D.prototype.fillText;
window.written = new Set();
CanvasRenderingContext2D.prototype.fillText = function (text, ...rest) {
  written.add(text);
  fillText.call(this, text, ...rest);
};"""


def map_says(page, text):
    page.wait_for_function("(text) => written.has(text)", arg=text, polling=200)


def tile_under(origin, zoom):
    """As an MBTiles file numbers it."""
    north = math.asinh(math.tan(math.radians(origin.latitude))) / math.pi
    return zoom, int((origin.longitude + 180) / 360 * 2**zoom), int((1 + north) / 2 * 2**zoom)


def test_the_users_rivers_and_tiles_lie_under_the_stations_and_a_bad_file_is_named(tmp_path):
    with closing(VirtualMesh(tmp_path, change=lambda s: replace(named(s), origin=ORIGIN))) as mesh:
        write_map(tmp_path, mesh.deployment.stations, 250)
        write_tiles(tmp_path, {tile_under(ORIGIN, 14): GREEN})
        write_layer(tmp_path, "grid", {"type": "Point", "coordinates": [365_000, 178_000]})
        with browsing(mesh) as page:
            page.add_init_script(WRITTEN)
            page.goto(mesh.access.console_url)
            map_shows(page, WATER, GROUND)
            map_shows(page, GREEN, GROUND)
            map_says(page, "River Tarrow")
            expect(page.locator("#map")).to_contain_text("© Survey")
            expect(page.locator("#banner")).to_contain_text("grid.geojson is left off the map")


@pytest.mark.slow
@pytest.mark.parametrize("origin", [ORIGIN, None], ids=["in degrees", "in metres"])
def test_pointing_at_a_station_shows_its_reading_and_a_click_opens_it(tmp_path, origin):
    with closing(VirtualMesh(tmp_path, change=lambda s: replace(named(s), origin=origin))) as mesh:
        mesh.rain()
        mesh.advance(WARMUP_S + 110)
        gauge = next(station for station in mesh.deployment.stations if station.kind == "rain")
        with browsing(mesh) as page:
            page.add_init_script(WRITTEN)
            page.goto(mesh.access.console_url)
            map_says(page, gauge.static["name"])
            at = dict(zip("xy", page.evaluate(PIXEL_OF, gauge.node), strict=True))
            page.locator("#ground").hover(position=at)
            expect(page.get_by_role("tooltip")).to_contain_text("mm: 25")
            page.locator("#ground").click(position=at)
            expect(page.locator("#panel h2")).to_have_text(gauge.static["name"])


@pytest.mark.slow
def test_a_summary_by_catchment_is_a_table_a_chart_and_a_map(tmp_path):
    def by_catchment(scenario):
        return replace(named(scenario), origin=ORIGIN, queries=(RAIN_BY_CATCHMENT,))

    with closing(VirtualMesh(tmp_path, change=by_catchment)) as mesh:
        write_map(tmp_path, mesh.deployment.stations, 250)
        gauge = next(station for station in mesh.deployment.stations if station.kind == "rain")
        catchment = gauge.static["catchment_name"]
        mesh.advance(WARMUP_S + 119)
        mesh.rain_on(gauge, 17, for_s=600)
        mesh.advance(150)
        with browsing(mesh) as page:
            page.add_init_script(WRITTEN)
            page.goto(mesh.access.console_url)
            open_query(page, "rain_by_catchment")
            expect(page.locator(".rows tbody tr").first.locator("td")).to_contain_text([catchment, "17"])
            map_says(page, f"{catchment} 17")
            chart = page.get_by_role("img", name="highest_mm over time")
            page.wait_for_function(
                HAS_LINE, arg=[chart.element_handle(), catchment, [0, 0, 17, 17]], polling=200
            )
            assert has_pixel(page, (143, 227, 255), "time-chart canvas")
            press(page, "mean_mm")
            expect(page.get_by_role("img", name="mean_mm over time")).to_be_visible()
