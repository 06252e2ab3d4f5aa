"""An operator begins a new season, by a later `commissioned` in service.toml."""

from contextlib import closing
from types import SimpleNamespace

import pytest

from meshjoin.serve.client import Client
from meshjoin.serve.routes import exports
from meshjoin.service.folder import Folder
from meshjoin.service.restored import start_empty_store
from tests.support.commands import meshjoin
from tests.support.copies import lose_every_copy
from tests.support.deployments import commands, once, ports, showers
from tests.support.releases import KILLED_MS, unpack
from tests.support.seasons import commission, next_start_ms
from tests.support.sites import Gateway, life_of, new_site


def test_running_queries_owe_the_same_windows(tmp_path):
    next_start_ms(site := new_site(tmp_path), 1)
    owed_ms = next_start_ms(site, 1_000)
    commission(site, 2_000)
    assert next_start_ms(site, 2_000) == next_start_ms(site, 3_000) == owed_ms


def test_so_they_do_if_the_date_is_edited_in_the_same_stop_as_an_upgrade(tmp_path):
    def owed_ms(name, is_edited):
        unpack("a52fd72", tmp_path / name)
        site = tmp_path / name / "site"
        if is_edited:
            commission(site, KILLED_MS // 1000 + 3_000)
        owed = []
        for _ in range(2):
            with life_of(site, KILLED_MS // 1000 + 3_000) as life:
                entries = life.base.catalog.owing
                owed.append({each.record.name: each.next_start_ms for each in entries})
        return owed

    assert owed_ms("edited", True) == owed_ms("left", False)


def test_a_warm_up_that_has_not_ended_can_still_be_put_off(tmp_path):
    next_start_ms(site := new_site(tmp_path), 1)
    commission(site, 3_000)
    assert next_start_ms(site, 2) >= Folder.open(site).deployment.settings.warmup_ms > 3_000_000


def test_an_export_still_reaches_back_to_the_first_season(tmp_path, monkeypatch):
    commission(site := new_site(tmp_path), 100)
    for at_s in 101, 1_100:
        next_start_ms(site, at_s)
    commission(site, 2_000)
    monkeypatch.setattr(exports, "_now_ms", lambda _: (3_000_000, True))
    with life_of(site, 3_000) as life:
        backend = SimpleNamespace(host=life, results=life.deployment.settings)
        assert exports._span_ms(backend) == (100_000, 3_000_000)


def test_a_date_that_has_not_come_leaves_the_running_season_in_force(tmp_path):
    def season_s(at_s):
        with life_of(site, at_s) as life:
            return life.base.deployment.settings.switched_on_ms // 1000

    next_start_ms(site := new_site(tmp_path), 1)
    owed_ms = next_start_ms(site, 1_000)
    commission(site, 2_000)
    assert [season_s(1_500), season_s(2_000)] == [0, 2_000]
    commission(site, 9_000)
    assert season_s(3_000) == 2_000 and next_start_ms(site, 3_000) == owed_ms


@pytest.mark.slow
def test_a_running_base_takes_that_date_up_when_it_comes_and_misses_no_window(tmp_path):
    def is_past(at_s):
        return any(each.window_end_ms >= 1000 * at_s for each in client.latest("flash_flood"))

    scenario, site, log = showers(tmp_path / "scenario"), tmp_path / "site", tmp_path / "log"
    meshjoin("init", site, "--scenario", scenario.folder, "--clock", "emulated", *ports())
    with commands(log) as start, Client.for_run(site) as client:
        base = start("serve", site)
        mesh = start("emulate", scenario.folder, "--base", site, "--speed", 40)
        once(lambda: is_past(0))
        for process in mesh, base:
            process.terminate()
            process.wait()
        with closing(Folder.open(site).open_store()) as store:
            commission(site, date_s := store.written_ms // 1000 + 1_200)
        start("serve", site)
        once(lambda: log.read_text().count("Commands meshjoin status") == 2)
        start("emulate", scenario.folder, "--base", site, "--speed", 40)
        once(lambda: is_past(date_s + 300))
        assert log.read_text().count("Commands meshjoin status") == 3
        ends_ms = [each.window_end_ms for each in client.reports(query="flash_flood") if not each.revision]
        assert ends_ms == list(range(ends_ms[0], ends_ms[-1] + 1, 30_000))


def test_a_base_that_starts_empty_does_not_wait_for_the_next_season(tmp_path):
    next_start_ms(site := new_site(tmp_path), 1_000)
    commission(site, 90_000)
    lose_every_copy(site)
    start_empty_store(Folder.open(site))
    with life_of(site, 2_000, Gateway()) as life, life.base.store.transaction(life.now_ms):
        owed_ms = life.base.catalog.owing[0].next_start_ms
    assert next_start_ms(site, 3_000) == owed_ms < 2_200_000


def test_nor_does_it_skip_the_running_seasons_windows(tmp_path):
    first_ms = next_start_ms(site := new_site(tmp_path), 1_000)
    commission(site, 90_000)
    lose_every_copy(site)
    start_empty_store(Folder.open(site))
    with life_of(site, 2_000, Gateway()) as life:
        assert life.base.catalog.owing[0].next_start_ms <= first_ms
