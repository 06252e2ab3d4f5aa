"""The console says what a window lacks of a node that was retired in it."""

from playwright.sync_api import expect

from meshjoin.base.fleet_change import carry_out
from meshjoin.serve.fleet_edits import Edits
from tests.support.browser import browsing
from tests.support.served import WARMUP_S

TOTAL = "CREATE QUERY total AS SELECT sum(mm) AS mm FROM rain WINDOW TUMBLING (SIZE 5 MINUTES)"


def test_a_retired_nodes_readings_are_lacking_until_it_is_heard_again(mesh, client):
    gauge = next(each.node for each in mesh.deployment.stations if each.kind == "rain")

    def retire(base, now_ms):
        (edits := Edits(base.deployment, now_ms)).retire(gauge)
        carry_out(base, now_ms, edits.lookup)
        base.rebuild(now_ms)

    client.submit(TOTAL, override_energy=True)
    mesh.rain()
    mesh.advance(WARMUP_S + 300)
    mesh.advance(330 - mesh.now_ms // 1000 % 300)
    mesh.cut_off(gauge, for_s=480)
    mesh.advance(30)
    mesh.call(retire)
    mesh.advance(310)
    with browsing(mesh) as page:
        page.goto(mesh.access.console_url)
        page.locator("button.query", has_text="total").click()
        page.locator("#panel button.window.incomplete").first.click()
        window = page.get_by_role("region", name="Window")
        expect(window).to_contain_text(
            "Retired since this window began: some of what they measured until then"
        )
        expect(window.get_by_role("button", name=str(gauge), exact=True).first).to_be_visible()
        mesh.advance(900)
        expect(window).to_contain_text("Every source is accounted for")
        expect(window).not_to_contain_text("Retired since")
