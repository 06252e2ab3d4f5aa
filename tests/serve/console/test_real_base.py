"""The console of `meshjoin serve`, which is on the wall clock, never ends, and has no emulator."""

import re
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pytest
from playwright.sync_api import expect

from tests.serve.console.browser import browsing, press, tile
from tests.serve.meshes import PATIENCE_S
from tests.station.commands import Serve
from tests.station.test_real_gateway import ZONE, init


@pytest.mark.slow
def test_it_shows_the_time_of_the_basin_and_no_emulator(tmp_path):
    assert init(tmp_path).returncode == 0
    with Serve(tmp_path / "basin") as base, browsing(base.once_up()) as page:
        page.goto(f"{base.access.console_url}&station=1")
        expect(page.locator("#panel h2")).to_have_text("Alder Ford")
        expect(page.get_by_role("list", name="What is known")).to_contain_text("Unknown for")
        expect(page.locator("#banner")).to_contain_text("gateway")
        expect(tile(page, "Alarms")).to_have_text("Not set up")
        now = datetime.now(ZoneInfo(ZONE))
        soon = (f"{now + timedelta(seconds=ahead):%H:%M:%S}" for ahead in range(PATIENCE_S))
        expect(page.locator(".clock b")).to_have_text(re.compile("|".join(soon)))
        press(page, "Mesh")
        expect(page.locator("#list")).to_contain_text("Mesh health")
        expect(page.get_by_text("emulator")).to_have_count(0)
