"""When a change counts as saved, what is said until then, and how a gateway's journal is kept whole."""

from random import Random
from unittest.mock import patch

import pytest

from meshjoin.alarms import records
from meshjoin.backup.folder import back_up, restore
from meshjoin.base.archiving.schedule import Schedule
from meshjoin.deployment import DAY_MS, Lookup
from meshjoin.gateway import messages as g
from meshjoin.gateway.kept import Kept
from meshjoin.service.changes.saved import ON_ONE_DISK, ON_TOO_FEW
from tests.support.archives import archive_readings
from tests.support.mesh import TOTAL
from tests.support.site_changes import (
    all_that_is_set,
    answer_to,
    change,
    hear,
    load_layer,
    run,
    set_receiver,
    submit,
)
from tests.support.site_snapshots import go_back, snapshot_of
from tests.support.sites import Gateway, life_of, new_site


@pytest.fixture
def site(tmp_path):
    with life_of(site := new_site(tmp_path), 10) as life:
        hear(life)
    return site


def unsaved(life, at_s):
    """What the mesh's alarm names, once a round has ended."""
    life.at(at_s)._speak()
    run(life, at_s, at_s + 65)
    return [each.name for each in life.base.store.read(records.open_alarms) if each.rule == "mesh.one_disk"]


def load_noise(life, name, size):
    lookup = Lookup(("noise",), ((Random(name).randbytes(size).hex(),),))
    assert not life.base.catalog_api.load_table(life.now_ms, name, lookup).reason


def test_with_the_wire_cut_a_change_takes_effect_says_so_and_alarms_until_it_is_copied(site):
    with life_of(site, 20, gateway := Gateway()) as life:
        submit(life, TOTAL)
        assert answer_to(life, "POST", "queries") is None and not unsaved(life, 30)
        life.cut(gateway)
        set_receiver(life, "day", "http://127.0.0.1:9/")
        assert answer_to(life, "PUT", "receivers/day") == ON_ONE_DISK
        assert answer_to(life, "POST", "queries") is None, "a repeat of one that was saved"
        assert unsaved(life, 100) == ["unsaved changes"] and "receiver day are on the base's" in life.warnings
    with life_of(site, 200) as life:
        assert unsaved(life, 210) == ["unsaved changes"]
        life.meet(gateway)
        assert not unsaved(life, 300) and "disk only" not in life.warnings
    with life_of(site, 400) as life:
        assert not unsaved(life, 410), "a restart forgot that they had been copied"


def test_it_is_not_saved_until_the_gateway_has_said_so(site):
    with life_of(site, 20, gateway := Gateway()) as life:
        gateway.is_cut = True  # which the base has yet to notice
        submit(life, TOTAL)
        assert answer_to(life, "POST", "queries") == ON_ONE_DISK
        life.at(60)._speak()
        assert gateway.endings == ["it has not stored or shown its journal"]


@pytest.mark.parametrize("room_bytes", [0, 20_000])
def test_nor_by_one_that_has_no_room_but_a_backup_elsewhere_ends_the_alarm(site, tmp_path, room_bytes):
    with life_of(site, 20, Gateway(room_bytes=room_bytes)) as life:
        load_noise(life, "noise", 30_000)
        assert answer_to(life, "PUT", "tables/noise") == ON_ONE_DISK
        back_up(site, tmp_path / "beside.zip")
        assert unsaved(life, 30) == ["unsaved changes"]
        back_up(site, tmp_path / "away.zip", leaves_disk=True)
        assert not unsaved(life, 100)


def test_a_commit_log_on_a_second_disk_saves_it_at_once(site):
    with patch("meshjoin.service.changes.saved.share_a_disk", return_value=False), life_of(site, 20) as life:
        submit(life, TOTAL)
        assert answer_to(life, "POST", "queries") is None and not unsaved(life, 30)


def test_a_removal_is_saved_by_most_gateways_and_half_of_them_vouch_for_the_users(site):
    a, b, c = gateways = Gateway(), Gateway(60), Gateway(61)
    with life_of(site, 20) as life:
        change(life, lambda fleet: (fleet.add(60, "gateway", (50, 50)), fleet.add(61, "gateway", (0, 50))))
        for each in gateways:
            life.meet(each)
        ada = life.add_user("ada")
    snapshot = snapshot_of(site)
    with life_of(site, 100, a) as life:
        life.access.remove(life.base.store, "ada")
        assert answer_to(life, "DELETE", "users/Ada") == ON_TOO_FEW
        life.meet(b)
        assert answer_to(life, "DELETE", "users/ada") is None
    go_back(site, snapshot)
    for at_s in 400, 500:
        with life_of(site, at_s, c) as life:
            life.at(at_s + 60)._speak()
            life.meet(c)
            assert life.base.catalog_api.may_lack_users and "gateways have connected: 0, 60" in life.warnings
    with life_of(site, 600, c) as life:
        life.meet(b)
        life.at(606)._speak()
        assert not life.base.catalog_api.may_lack_users and not life.admits(ada)


@pytest.mark.parametrize(
    "spoil",
    [
        lambda kept: Kept(),
        lambda kept: kept._replace(journal=kept.journal[:-1]),
        lambda kept: kept._replace(journal=kept.journal[:50] + b"?" * 4 + kept.journal[54:]),
        lambda kept: kept._replace(deposit=b"rubbish"),
    ],
    ids=["emptied", "cut short", "damaged", "no head"],
)
def test_a_gateway_that_loses_its_journal_is_filled_again(site, spoil):
    snapshot = snapshot_of(site)
    with life_of(site, 20, gateway := Gateway()) as life:
        life.add_user("ada")
        load_noise(life, "noise", 3 * g.PIECE_BYTES)
        life._speak()
        life.cut(gateway)
        life.meet(gateway := Gateway(kept=spoil(gateway.safe.kept)))
        before = all_that_is_set(life)
    go_back(site, snapshot)
    with life_of(site, 400, gateway) as life:
        assert all_that_is_set(life) == before


def test_a_cut_in_the_middle_of_a_write_leaves_the_journal_as_it_was(site):
    snapshot = snapshot_of(site)
    with life_of(site, 20, gateway := Gateway()) as life:
        submit(life, TOTAL)
        life._speak()
        before = all_that_is_set(life)
        load_noise(life, "noise", 9 * g.PIECE_BYTES)
        life._keep_changes()
        assert isinstance(gateway.received[-1], g.Draft)
        life.cut(gateway)
    go_back(site, snapshot)
    with life_of(site, 400, gateway) as life:
        assert all_that_is_set(life) == before


def test_a_change_costs_its_own_size_a_restart_nothing_and_the_journal_stays_bounded(site):
    def written():
        sizes, gateway.received = [len(e.data) for e in gateway.received if isinstance(e, g.Draft)], []
        return sum(sizes)

    with life_of(site, 20, gateway := Gateway()) as life:
        load_noise(life, "noise", 50_000)
    assert written() > 50_000
    with life_of(site, 30, gateway) as life:
        assert not any(isinstance(each, g.Read) for each in gateway.received) and not written()
        submit(life, TOTAL)
        life._speak()
        assert 0 < written() < 1_000
        for number in range(40):
            load_layer(life, "radar", Random(number).randbytes(20_000))
            life._speak()
            assert len(gateway.safe.kept.journal) < 350_000


def test_reports_with_no_copy_for_longer_than_the_logs_last_raise_an_alarm(site, tmp_path):
    def is_alarmed(life, at_ms):
        with patch.object(life, "now_ms", at_ms):
            return not life.base.alarms.is_copied()["reports"]

    brief_logs = patch("meshjoin.service.changes.saved.horizon_ms", return_value=200_000)
    with life_of(site, 20, Gateway()) as life:
        assert not is_alarmed(life, 100 * DAY_MS), "it has none to lose"
        run(life, 20, 400)
        assert life.base.store.last_report and not is_alarmed(life, DAY_MS) and is_alarmed(life, 30 * DAY_MS)
        with brief_logs:
            assert unsaved(life, 600) == ["unsaved reports"]
            back_up(site, tmp_path / "away.zip", leaves_disk=True)
            assert not unsaved(life, 665)
            assert unsaved(life, 900) == ["unsaved reports"]
    restore(tmp_path / "away.zip", tmp_path / "again")
    with life_of(tmp_path / "again", 1_000) as life, brief_logs:
        assert not is_alarmed(life, 800_000), "the backup that it came from is a copy"


def test_so_does_an_archive_that_has_no_report_beside_it(site):
    with life_of(site, 20, Gateway()) as life:
        life.base.archiver.put(20_000, "rain", Schedule("rain", 300_000, 0, 0))
        with patch.object(life, "now_ms", 30 * DAY_MS):
            assert life.base.alarms.is_copied()["reports"], "it has nothing to lose"
            archive_readings(life.base.store, 0, 100)
            assert not life.base.store.last_report and not life.base.alarms.is_copied()["reports"]


def test_a_gateway_whose_flash_takes_nothing_saves_nothing_and_keeps_its_session(site):
    with life_of(site, 20, gateway := Gateway()) as life:
        gateway.safe.note = lambda _: None
        submit(life, TOTAL)
        assert answer_to(life, "POST", "queries") == ON_ONE_DISK
        assert unsaved(life, 100) == ["unsaved changes"] and not gateway.endings
