"""The console reads neither the past by today's fleet, nor today by the first season."""

from contextlib import closing
from dataclasses import replace
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect

from meshjoin.scenario.write import write_scenario
from meshjoin.serve.access import Access
from meshjoin.serve.client import Client
from tests.support.browser import browsing
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers
from tests.support.mesh import summary
from tests.support.served import WARMUP_S, VirtualMesh, flood

HELD = "async () => (await import('/console/windows.js')).windowsOf('flood').map((each) => each.report)"


def test_a_page_that_is_opened_after_many_revisions_has_the_newest_windows(mesh, client):
    assert client.submit(flood()).admitted
    mesh.rain()
    mesh.advance(WARMUP_S + 200)
    mesh.cut_off(client.matches()[0].nodes[0], for_s=3_900)
    mesh.advance(4_200)
    last = {each.window_end_ms: each for each in client.reports()}
    newest = [last[end_ms] for end_ms in sorted(last)[-120:]]
    assert sum(each.revision > 0 for each in newest) > 100
    with browsing(mesh) as page:
        with page.expect_request("**/stream?*"):
            page.goto(mesh.access.console_url)
        assert page.evaluate(HELD) == [each.report for each in newest]


def test_batteries_are_held_against_the_season_that_is_running(tmp_path):
    def short_seasons(scenario):
        settings = replace(scenario.deployment.settings, season_days=0.004)
        return replace(scenario, deployment=replace(scenario.deployment, settings=settings))

    with closing(VirtualMesh(tmp_path, change=short_seasons)) as mesh, browsing(mesh) as page:
        mesh.advance(1_050)  # just into the fourth
        status = mesh.http("GET", "/api/v1/status").json() | {"days_left": 0.001}
        page.route("**/status*", lambda route: route.fulfill(json=status))
        page.goto(mesh.access.console_url)
        expect(page.get_by_role("status", name="Batteries")).to_contain_class("incomplete")


@pytest.mark.slow
def test_a_gauge_that_has_been_moved_brings_no_rain_to_its_new_station(tmp_path):
    scenario, site = showers(tmp_path / "plain"), tmp_path / "site"
    stations = tuple(replace(s, static={"station": f"Mill {s.node}"}) for s in scenario.deployment.stations)
    folder, named = tmp_path / "named", replace(scenario.deployment, stations=stations)
    write_scenario(replace(scenario, folder=folder, deployment=named))
    meshjoin("init", site, "--scenario", folder, "--clock", "emulated", *ports())
    with commands(tmp_path / "log") as start, Client.for_run(site) as client:
        start("serve", site)
        emulator = start("emulate", folder, "--base", site, "--speed", 20)
        once(client.status)
        client.submit(summary("total", "SELECT node, sum(mm) AS mm FROM rain GROUP BY node"))
        once(lambda: client.latest("total"))
        from_ms = client.change_fleet(
            {"do": "move", "node": 3, "static": {"station": "Weir"}}
        ).applies_from_ms
        once(lambda: client.latest("total")[-1].window_end_ms >= from_ms)
        emulator.terminate()
        with browsing(served := SimpleNamespace(access=Access.load(site))) as page:
            page.goto(served.access.console_url)
            page.locator("button.query", has_text="total").click()
            lines = page.locator("section[aria-label=Chart] table button")
            expect(lines).to_have_text(["Weir", "Mill 3"])
            with page.expect_response("**/readings/rain?*") as asked:
                lines.first.click()
            assert {row["name"] for row in asked.value.json()} == {"Weir"}
            expect(page.get_by_role("region", name="Readings")).to_contain_text("was Mill 3")
