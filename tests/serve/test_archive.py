"""The archive through the API, the client, the command and the console."""

from datetime import timedelta

import pyarrow.parquet as pq
import pytest
from playwright.sync_api import expect

from meshjoin.serve.errors import NotFound, Refused
from tests.support.browser import browsing, press
from tests.support.commands import meshjoin
from tests.support.served import flood, wipe

MINUTE = timedelta(minutes=1)


def test_a_schedule_is_priced_and_outlives_a_lost_disk(mesh, client):
    mesh.advance(200)
    cost = client.set_archive("SOIL", 5 * MINUTE, start=0, dry_run=True).cost
    assert not client.archives() and cost.backlog_readings and cost.days_left < cost.days_left_without
    assert client.set_archive("soil", 5 * MINUTE, start=0).cost == cost
    wipe(mesh)
    mesh.advance(400)
    [archive] = client.archives()
    assert (archive.table, archive.home, archive.failure) == ("soil", 1, None)
    rows = pq.read_table(archive.folder)
    assert rows.column_names == ["node", "ts", "time", "saturation"]
    assert {*rows["node"].to_pylist()} == {each.node for each in archive.stations}
    assert len(rows) == pytest.approx(cost.daily_readings * 600 / 86_400, rel=0.02)
    client.set_archive("soil", 10 * MINUTE)
    assert [(each.every_ms, each.start_ms) for each in client.archives()] == [(600_000, 0)]
    client.stop_archive("soil")
    assert not client.archives() and not client.tables() and pq.read_table(archive.folder) == rows


@pytest.mark.parametrize(
    ("asked", "error", "reason"),
    [
        ({"table": "soi"}, NotFound, "did you mean soil"),
        ({"every": 7 * MINUTE}, Refused, "must divide a day"),
        ({"every": MINUTE}, Refused, "at least 5 minutes"),
        ({"step": 7 * MINUTE}, Refused, "a step must"),
        ({"start": "2031-01-01"}, Refused, "in the future"),
        ({"start": "soon"}, Refused, "soon is none of"),
    ],
)
def test_a_mistake_is_refused(client, asked, error, reason):
    with pytest.raises(error, match=reason):
        client.set_archive(**{"table": "soil"} | asked)
    assert not client.archives()


def test_one_that_a_battery_cannot_afford_needs_an_override(mesh, client, monkeypatch):
    mesh.advance(200)
    monkeypatch.setattr("meshjoin.base.archiving.schedule.ENERGY_MARGIN", 1_000)
    with pytest.raises(Refused, match=r"energy: node \d+ would spend .* J a day"):
        client.set_archive("soil")
    assert client.set_archive("soil", override_energy=True).overridden


def test_a_later_query_must_fit_beside_what_the_archives_will_spend(mesh, client, monkeypatch):
    mesh.advance(200)
    assert client.preview(flood("other")).admitted
    client.set_archive("soil")
    monkeypatch.setattr("meshjoin.base.archiving.archiver.season_j", lambda *_: 16_400)
    assert client.preview(flood("other")).reason.startswith("energy: ")
    client.stop_archive("soil")
    assert client.preview(flood("other")).admitted


def test_the_shares_are_worked_out_once_for_all_who_poll(mesh, client, monkeypatch):
    mesh.advance(200)
    client.set_archive("soil", 5 * MINUTE, start=0)
    mesh.advance(300)
    first = client.archives()
    with monkeypatch.context() as patch:
        patch.delattr("meshjoin.base.archiving.collector.Collector.shares")
        assert client.archives() == first and first[0].home == 1


def test_the_commands_set_show_and_stop_it(mesh, monkeypatch):
    monkeypatch.setenv("MESHJOIN_RUN", mesh.access.url)
    monkeypatch.setenv("MESHJOIN_TOKEN", mesh.access.operator_token)
    mesh.advance(200)
    (blocker := mesh.store_path.parent / "archive").write_text("")
    said = meshjoin("archive", "set", "rain", "--every", "5m", "--step", "1m", "--from", "0").stdout
    assert "The first battery lasts" in said and said.endswith("archive/rain-1m.\n")
    mesh.advance(300)
    failed = meshjoin("archive", "status")
    assert failed.returncode == 1 and "rain-1m cannot be written: Not a directory" in failed.stderr
    blocker.unlink()
    mesh.advance(400)
    assert "100% home" in meshjoin("archive", "status").stdout
    assert meshjoin("archive", "set", "rain", "--every", "soon").returncode == 2
    meshjoin("archive", "stop", "rain")
    assert meshjoin("archive", "status").stdout == "No table is archived.\n"


def test_the_console_prices_a_schedule_and_shows_who_is_behind(mesh, client):
    mesh.advance(200)
    probe = next(each.node for each in client.deployment().stations[::-1] if each.kind == "soil")
    with browsing(mesh) as page:
        page.goto(mesh.access.console_url)
        region = page.get_by_role("region", name="Archive of soil")
        region.get_by_role("button", name="Archive it…").click()
        region.get_by_label("Fetch every").select_option("15 min")
        expect(region).to_contain_text("J a day")
        press(page, "Archive")
        expect(region).to_contain_text("nothing is due yet")
        mesh.cut_off(probe, for_s=10_000)
        mesh.advance(1_100)
        region.get_by_role("row").filter(has_text="0%").get_by_role("button", name=str(probe)).click()
        expect(page.locator(".page")).to_contain_text("Archive0% home")
        press(page, "Close")
        page.on("dialog", lambda dialog: dialog.accept())
        region.get_by_role("button", name="Stop").click()
        expect(region).to_contain_text("stays in the nodes' logs")
