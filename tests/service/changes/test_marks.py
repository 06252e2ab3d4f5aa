"""Marks come back from the gateways' journal, like any table."""

from datetime import timedelta

import pyarrow.parquet as pq
import pytest

from meshjoin.base.marks import edits
from meshjoin.query.marks import Mark, marks_of
from meshjoin.serve.client import Client
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers
from tests.support.site_changes import change, hear, run, submit
from tests.support.site_losses import PROBES, by_a_restore, by_a_snapshot, by_an_empty_start
from tests.support.sites import Gateway, life_of, new_site


@pytest.mark.parametrize(
    ("prepare", "has_gone_on"),
    [(by_a_restore, False), (by_an_empty_start, False), (by_a_snapshot, False), (by_a_snapshot, True)],
)
def test_the_queries_honour_a_mark_again_once_a_lost_disk_is_made_good(tmp_path, prepare, has_gone_on):
    with life_of(site := new_site(tmp_path), 10, gateway := Gateway()) as life:
        hear(life)
    lose = prepare(site)
    with life_of(site, 100, gateway) as life:
        gauge = next(each.node for each in life.deployment.stations if each.kind == "rain")
        edit = edits.make(Mark(gauge, 0, "", 0, note="blocked"), life.base.deployment, life.now_ms)
        assert life.base.catalog_api.load_table(life.now_ms, edit.name, edit.lookup).first_windows_ms
        before = marks_of(life.base.catalog.deployment_with(None))
        life._speak()
    lose()
    with life_of(site, 400) as life:
        if has_gone_on:
            life.at(410)._speak()
            submit(life, PROBES)
            run(life, 410, 500)
        life.meet(gateway)
        assert "Not put back" not in life.notices
        text = life.base.catalog.entry(life.base.catalog.latest("flash_flood").id)
        assert marks_of(text.deployment) == before != []


def marks_at(life):
    return marks_of(life.base.catalog.deployment_with(None))


def mark_gauge(life, start_ms, end_ms):
    edit = edits.make(Mark(3, 0, "", start_ms, end_ms), life.base.catalog.deployment_with(None), life.now_ms)
    assert not life.base.catalog_api.load_table(life.now_ms, edit.name, edit.lookup).reason
    life._speak()


def let_marks_expire(life, from_s):
    with life._keeper.history.asked(False):
        for at_s in range(from_s, from_s + 700, 20):
            run(life, at_s, at_s + 1)
        once(lambda: life.base._expiry.step(life.now_ms) or marks_at(life)[0].as_of_ms > 1000 * from_s)


@pytest.mark.parametrize("order", ["late", "lost again", "lost again, and the late one is first"])
def test_expired_marks_that_are_stored_again_overrule_no_newer_one_at_a_late_gateway(tmp_path, order):
    first, late = Gateway(), Gateway(60)
    with life_of(site := new_site(tmp_path), 10, first) as life:
        hear(life)
        change(life, lambda fleet: fleet.add(60, "gateway", (50, 50)))
        life.meet(late)
        mark_gauge(life, 0, 50_000)
    lose, lose_again = by_a_snapshot(site), by_a_restore(site)
    with life_of(site, 100, late) as life:
        life.at(110)._speak()
        mark_gauge(life, 60_000, 3_000_000)
        newer = marks_at(life)
    lose()
    with life_of(site, 400, first) as life:
        life.at(410)._speak()
        let_marks_expire(life, 410)
        if order == "late":
            life.meet(late)
            assert marks_at(life) == newer and "Not put back" not in life.notices
            return
    lose_again()
    with life_of(site, 1_400) as life:
        for gateway in (first, late) if order == "lost again" else (late, first):
            life.meet(gateway)
        assert marks_at(life) == newer and "Not put back" not in life.notices


@pytest.mark.slow
def test_a_deployment_keeps_its_marks_and_its_archive_through_the_loss_of_its_store(tmp_path):
    scenario = showers(tmp_path / "scenario")
    meshjoin(
        "init", site := tmp_path / "site", "--scenario", scenario.folder, "--clock", "emulated", *ports()
    )
    gauge = next(each.node for each in scenario.deployment.stations if each.kind == "rain")
    with commands(tmp_path / "log") as start, Client.for_run(site) as client:
        base = start("serve", site)
        start("emulate", scenario.folder, "--base", site, "--speed", 20)
        once(client.status)
        made = client.mark_bad(gauge, 0, note="blocked").mark
        client.set_archive("rain", timedelta(minutes=5), start=0)
        once(lambda: client.archives()[0].home == 1)
        first = pq.read_table(site / "archive" / "rain")
        base.kill()
        base.wait()
        for path in [*site.glob("base.sqlite*"), *site.glob("base.commits*")]:
            path.unlink()
        start("serve", site, "--start-empty")
        once(lambda: client.marks() == [made])
        once(lambda: len(pq.read_table(site / "archive" / "rain")) > len(first))
        once(lambda: any(each.cause == "marked" for each in client.latest()[-1].missing))
    rows = pq.read_table(site / "archive" / "rain", columns=["node", "ts"]).to_pylist()
    home = [row["ts"] for row in rows if row["node"] == gauge]
    assert home == scenario.readings[gauge].ts[: len(home)].tolist()
