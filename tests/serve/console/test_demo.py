"""What a newcomer sees of the demo, which is what `make run` starts."""

from contextlib import closing
from dataclasses import replace

import pytest
from playwright.sync_api import expect

from meshjoin.scenario.generate.alarms import write_alarm_rules
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import PRESETS
from tests.serve.console.browser import SCREENS, browsing
from tests.serve.meshes import VirtualMesh


@pytest.mark.slow_after(1)
@pytest.mark.parametrize("screen", SCREENS)
def test_the_first_result_names_the_three_worst_places_with_no_click_or_scroll(tmp_path, screen):
    demo = build_scenario(replace(PRESETS["demo"], nodes=100, queries=2), tmp_path)
    with closing(VirtualMesh(tmp_path, change=lambda _: demo)) as mesh, mesh.client() as client:
        mesh.stop_service()
        write_alarm_rules(tmp_path, demo.queries)
        mesh.start_service()
        with browsing(mesh, screen) as page:
            page.goto(mesh.access.console_url)
            expect(page.locator("#list")).to_contain_text("The mesh is forming")
            mesh.advance(demo.deployment.settings.warmup_ms // 1000 + 55)
            [first] = client.reports("flash_flood")
            peaks = {
                row["gauge"]: row["mm"] for row in sorted(client.rows(first.report), key=lambda r: r["mm"])
            }
            worst = sorted(peaks, key=peaks.get, reverse=True)[:3]
            for rank, node in enumerate(worst):
                row = page.locator(".group .place").nth(rank)
                expect(row.locator(".name")).to_have_text(demo.deployment.stations[node].static["name"])
                expect(row.locator(".value")).to_have_text(f"{peaks[node]:g} mm")
                expect(row).to_be_in_viewport(ratio=1)
            assert len(worst) == 3
