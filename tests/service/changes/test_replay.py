"""A base whose disk is lost, or has gone back, takes what operators have set from its gateways."""

import json
from contextlib import ExitStack, nullcontext
from random import Random
from unittest.mock import patch

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.register import Cause
from meshjoin.base.catalog import Orders
from meshjoin.base.fleet_change import Proposal
from meshjoin.base.results.published import Published
from meshjoin.deployment import DAY_MS
from meshjoin.gateway import messages as g
from meshjoin.service.changes.history import STAMPS, History
from meshjoin.service.changes.saved import ON_ONE_DISK, UNVOUCHED
from meshjoin.service.changes.sealed import Seal
from meshjoin.service.folder import Folder
from meshjoin.store import paths
from meshjoin.store.errors import StoreError
from meshjoin.store.store import NUMBERS_PER_MS, Store
from tests.support.mesh import TOTAL, query, summary
from tests.support.site_changes import (
    LIMITED,
    all_that_is_set,
    answer_to,
    change,
    hear,
    load,
    load_layer,
    node_4,
    order,
    run,
    set_receiver,
    set_rule,
    submit,
    times_s,
)
from tests.support.site_losses import (
    PROBES,
    WIDE_TABLE,
    by_a_restore,
    by_a_snapshot,
    by_an_empty_start,
    change_everything,
    move,
)
from tests.support.sites import Gateway, life_of, new_site


@pytest.fixture
def gateway():
    return Gateway()


@pytest.fixture
def site(tmp_path, gateway):
    with life_of(site := new_site(tmp_path), 10, gateway) as life:
        hear(life)
    return site


LOSSES = pytest.mark.parametrize("prepare", [by_a_restore, by_a_snapshot, by_an_empty_start])


@LOSSES
def test_everything_comes_back_with_the_same_ids_times_and_decisions(site, gateway, prepare):
    with life_of(site, 20, gateway) as life:
        ada, bea = life.add_user("ada"), life.add_user("bea")
        set_rule(life, "flash_flood", place=("gauge",))
        set_receiver(life, "night", "http://127.0.0.1:9/night")
        load_layer(life, "roads", b"dry")
    lose = prepare(site)
    with life_of(site, 100, gateway) as life:
        cal, before = change_everything(life), all_that_is_set(life)
    for at_s in 400, 500:
        lose()
        with life_of(site, at_s, gateway) as life:
            life.at(at_s + 6)._speak()
            assert all_that_is_set(life) == before
            assert [life.admits(token) for token in (ada, bea, cal)] == [False, True, True]
            assert "query limited" in life.notices and "Not put back" not in life.notices
            assert not life.base.catalog_api.may_lack_fleet and not life.base.catalog_api.may_lack_users
            run(life, at_s + 6, at_s + 70)
    with life_of(site, 600, gateway) as life:
        assert all_that_is_set(life) == before and life.notices.count("Put back") == 1
        order(life, {"do": "replace", "node": 5, "by": 55}, WIDE_TABLE)
        assert all_that_is_set(life) == before, "a repeat of a change that has come back changes nothing"


@pytest.mark.parametrize("prepare", [by_a_restore, by_a_snapshot])
def test_so_it_does_for_a_copy_from_before_the_first_start(tmp_path, gateway, prepare):
    lose = prepare(site := new_site(tmp_path))
    with life_of(site, 100, gateway) as life:
        assert life.base.catalog_api.replace(life.now_ms, query(where="r.mm > 2")).admitted
        before = all_that_is_set(life)
    lose()
    with life_of(site, 400, gateway) as life:
        assert all_that_is_set(life) == before


@LOSSES
def test_a_stolen_gateway_shows_no_token_address_or_text(site, gateway, prepare):
    lose = prepare(site)
    with life_of(site, 100, gateway) as life:
        token = life.add_user("adelheid")
        set_receiver(life, "day", "http://127.0.0.1:9/secret-path")
        submit(life, TOTAL)
    flash = b"".join(gateway.safe.kept[1:])
    assert gateway.safe.kept.journal
    assert not any(each.encode() in flash for each in (token, "secret-path", "adelheid", "total", "127.0"))
    with life_of(new_site(site.parent / "other"), 200, Gateway(kept=gateway.safe.kept)) as other:
        assert not other.access.users and not other.base.catalog.latest("total")
    lose()
    with life_of(site, 400, gateway) as life:
        assert all_that_is_set(life)["receivers"]["day"][0].endswith("secret-path")


@pytest.mark.parametrize("is_stale_first", [True, False])
def test_the_longest_journal_counts_whenever_it_comes(site, gateway, is_stale_first):
    with life_of(site, 20, gateway) as life:
        change(life, lambda fleet: fleet.add(60, "gateway", (50, 50)))
    lose, stale = by_a_restore(site), Gateway(60)
    with life_of(site, 100, gateway) as life:
        life.meet(stale)
        load(life, 8)
        life._speak()
        life.cut(stale)
        submit(life.at(110), LIMITED)
        move(life.at(120))
        before = all_that_is_set(life)
    lose()
    first, second = (stale, gateway) if is_stale_first else (gateway, stale)
    with life_of(site, 400, first) as life:
        life.at(406)._speak()
        run(life, 406, 500)
    with life_of(site, 500, second) as life:
        assert all_that_is_set(life) == before and times_s(life) == [20, 120]


def test_a_gateway_that_is_itself_behind_changes_nothing(site, gateway):
    with life_of(site, 20, gateway) as life:
        ada = life.add_user("ada")
    away = Gateway(kept=gateway.safe.kept)
    with life_of(site, 30, gateway) as life:
        life.access.remove(life.base.store, "ada")
        bea, before = life.add_user("bea"), all_that_is_set(life)
    paths.remove(site / "base.sqlite")
    with life_of(site, 40, away) as life:
        assert all_that_is_set(life) == before and [life.admits(ada), life.admits(bea)] == [False, True]
        assert "gone back" not in life.notices and "lacked" not in life.notices


def test_only_a_name_that_has_been_changed_meanwhile_stays_and_its_lost_change_is_listed(site, gateway):
    with life_of(site, 20, gateway) as life:
        ada = life.add_user("ada")
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        life.access.remove(life.base.store, "ada")
        bea = life.add_user("bea")
        load(life, 8)
        submit(life, LIMITED)
        submit(life, lost_probes := summary("probes", "SELECT count(*) + 1 AS n FROM soil"))
        set_receiver(life, "day", "http://127.0.0.1:9/lost")
        set_receiver(life, "night", "http://127.0.0.1:9/night")
    lose()
    with life_of(site, 400) as life:
        life.at(410)._speak()
        submit(life, PROBES)
        set_receiver(life, "day", "http://127.0.0.1:9/later")
        cal, own = life.add_user("cal"), all_that_is_set(life)
        for _ in range(2):
            life.meet(gateway)
        now = all_that_is_set(life)
        assert now["queries"][:-1] == own["queries"] and now["queries"][-1].sql == LIMITED
        assert [each.lookup.rows for each in now["tables"]] == [((8,),)]
        assert [url.rpartition("/")[2] for url, _ in now["receivers"].values()] == ["later", "night"]
        assert [life.admits(token) for token in (ada, bea, cal)] == [False, True, True]
        assert life.notices.count("here: query probes, receiver day.") == 1
    [lost] = (json.loads(path.read_text()) for path in site.glob("lost-changes-*.json"))
    assert [each["sql"] for each in lost["queries"]] == [lost_probes] and not lost["tables"]
    lose()
    with life_of(site, 500, gateway) as life:
        assert all_that_is_set(life) == now


def test_a_removal_after_a_restore_overrules_the_journal(site, gateway):
    with life_of(site, 20, gateway) as life:
        first = life.add_user("ada")
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        life.access.remove(life.base.store, "ada")
        second = life.add_user("ada")
    lose()
    with life_of(site, 400) as life:
        assert life.access.remove(life.base.store, "ada")
        life.meet(gateway)
        life.at(406)._speak()
        assert not life.admits(first) and not life.admits(second)


def test_the_open_alarms_of_a_rule_that_was_removed_are_withdrawn(site, gateway):
    with life_of(site, 20, gateway) as life:
        set_rule(life, "flash_flood")
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        life.base.alarms.remove_rule(Cause(life.now_ms), "flash_flood")
    lose()
    with life_of(site, 400) as life, patch.object(life.base.alarms, "remove_rule") as remove:
        life.meet(gateway)
        assert remove.call_args.args[1] == "flash_flood" and not life.base.store.read(records.rules)


def test_a_gateway_of_an_earlier_release_names_what_is_lost_and_shuts_out_removed_users(site):
    with life_of(site, 20, old := Gateway(room_bytes=0)) as life:
        ada, bea = life.add_user("ada"), life.add_user("bea")
    lose = by_a_snapshot(site)
    with life_of(site, 100, old) as life:
        for name in "ada", "bea":
            life.access.remove(life.base.store, name)
        life.add_user("bea")
        submit(life, TOTAL)
    lose()
    with life_of(site, 400, old) as life:
        assert not life.admits(ada) and not life.admits(bea) and not life.base.catalog.latest("total")
        assert "before you repeat any: queries, tables, alarm rules or the fleet, user bea" in life.notices


def test_but_does_not_keep_anothers_journal_from_counting(site, gateway):
    with life_of(site, 20, gateway) as life:
        change(life, lambda fleet: fleet.add(60, "gateway", (50, 50)))
    lose = by_a_snapshot(site)
    with life_of(site, 100, old := Gateway(60, room_bytes=0)) as life:
        life.meet(gateway)
        life.add_user("ada")
        submit(life, TOTAL)
        before = all_that_is_set(life)
    lose()
    with life_of(site, 400, old) as life:
        life.meet(gateway)
        assert all_that_is_set(life) == before


def test_a_layer_with_no_room_is_named_and_takes_nothing_else_with_it(site):
    lose, small = by_a_restore(site), Gateway(room_bytes=100_000)
    with life_of(site, 100, small) as life:
        load_layer(life, "contours", Random(1).randbytes(60_000))
        load_layer(life, "rivers", Random(2).randbytes(40_000))
        move(life)
    lose()
    with life_of(site, 400, small) as life:
        assert list(all_that_is_set(life)["layers"]) == ["rivers"] and node_4(life).x == 300
        assert "before you repeat any: map layer contours" in life.notices


def test_a_backup_of_an_earlier_release_is_behind_the_store_that_was_upgraded(site, gateway):
    def as_an_earlier_release(at_s, how):
        with patch.object(History, "_stamp"), life_of(site, at_s) as life:
            result = how(life)
            with life.base.store.transaction(life.now_ms):
                life.base.store.write("DELETE FROM state WHERE key = ?", [STAMPS])
        return result

    ada = as_an_earlier_release(20, lambda life: life.add_user("ada"))
    lose = by_a_restore(site)
    as_an_earlier_release(30, lambda life: (life.access.remove(life.base.store, "ada"), submit(life, TOTAL)))
    with life_of(site, 100, upgraded := Gateway()) as life:
        before = all_that_is_set(life)
    lose()
    with life_of(site, 400, upgraded) as life:
        life.at(406)._speak()
        assert all_that_is_set(life) == before and not life.admits(ada)


def test_a_replay_that_finds_no_room_leaves_the_journal_alone_and_is_made_later(site, gateway):
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        change_everything(life)
        before = all_that_is_set(life)
    lose()
    with life_of(site, 400) as life:
        kept = gateway.safe.kept
        with patch.object(Store, "restore", side_effect=StoreError("full")):
            life.meet(gateway)
        life.at(500)._speak()
        assert gateway.safe.kept == kept and gateway.endings and life.base.catalog_api.may_lack_fleet
        life.meet(gateway)
        life.at(506)._speak()
        assert all_that_is_set(life) == before


def test_numbers_that_a_wrong_clock_has_put_ahead_are_not_used_twice(site, gateway):
    with life_of(site, 20, gateway) as life:
        life.base.store.first_number += NUMBERS_PER_MS * DAY_MS
        change(life, lambda fleet: fleet.move(4, (310, 5)))
    lose = by_a_restore(site)
    for at_s in 100, 200:
        with life_of(site, at_s, gateway) as life:
            change(life, lambda fleet, at_s=at_s: fleet.move(4, (at_s + 100, -40)))
            given_out = life.base.store.next_table_version
    lose()
    with life_of(site, 400) as life:
        assert life.base.store.first_number > given_out
        life.meet(gateway)
        assert node_4(life).x == 300


@pytest.mark.parametrize("has_kept_it", [True, False])
def test_a_gateway_that_was_added_after_the_backup_may_show_that_it_was(site, gateway, has_kept_it):
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        change(life, lambda fleet: fleet.add(60, "gateway", (50, 50)))
    hello = g.Hello(g.VERSION, 1, 60, 1, 0, 400_000, Folder.open(site).credentials_of(60).token.encode())
    lose()
    with life_of(site, 400) as life:
        assert isinstance(life.judge(hello._replace(node=61)), g.Goodbye)
        assert isinstance(life.judge(hello), g.Welcome)
        life.meet(added := Gateway(60, kept=gateway.safe.kept if has_kept_it else None))
        assert len(added.endings) == 1
        assert (60 in life.deployment.index_of) == isinstance(life.judge(hello), g.Welcome) == has_kept_it
        assert has_kept_it or life.base.catalog_api.may_lack_fleet, "a stranger vouches for nothing"
        if has_kept_it:
            change(life, lambda fleet: fleet.retire(60))
            assert isinstance(life.judge(hello), g.Goodbye)


def test_no_window_is_reported_by_the_old_fleet_however_late_the_gateway_comes(site, gateway):
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        move(life)
    lose()
    with life_of(site, 400) as life:
        run(life, 400, 600)
        assert not life.base.store.last_report and life.base.windows.next_deadline_ms is None
        assert "until a gateway" in life.warnings
        life.meet(gateway)
        life.at(606)._speak()  # another might have dialled until then
        assert times_s(life) == [100] and "until a gateway" not in life.warnings
        run(life, 606, 635)
        assert life.base.windows.next_deadline_ms > 640_000


def test_a_change_that_was_planned_before_the_numbers_leapt_is_planned_again(site, gateway, monkeypatch):
    objection, versions = Proposal.objection, []

    def as_a_gateway_dials(proposal):
        if not versions:
            life.base.store.skip_to(life.base.store.next_table_version + 1000)
        versions.append(proposal.deployment.fleet.version)
        return objection(proposal)

    monkeypatch.setattr(Proposal, "objection", as_a_gateway_dials)
    with life_of(site, 400, gateway) as life:
        order(life, {"do": "add", "node": 77, "kind": "rain", "x": 40, "y": 40})
        assert versions[-1] == life.deployment.fleet.version


def test_a_change_that_comes_late_keeps_its_time_and_the_windows_since_are_no_longer_the_old_texts(
    site, gateway
):
    lose = by_a_snapshot(site)
    with life_of(site, 200, gateway) as life:
        move(life)
    lose()
    with life_of(site, 400) as life:
        life.at(410)._speak()
        run(life, 410, 600)
        [old] = life.base.catalog.records
        assert life.base.store.last_window_start(old.id) >= 500_000
        life.meet(gateway)
        run(life, 600, 700)
        old, new = life.base.catalog.records
        assert (times_s(life), old.dropped_ms) == ([200], 300_000)
        reported = [(each.query_id, each.window_start // 1000) for each in life.base.store.open_reports(0)]
        assert [start for id_, start in reported if id_ == new.id][:3] == [300, 330, 360]
        assert life.base.windows.incomplete_windows == len({start for _, start in reported})


@pytest.mark.parametrize("has_met_one", [True, False])
def test_users_wait_after_a_snapshot_from_before_any_node_was_heard(tmp_path, gateway, has_met_one):
    with life_of(site := new_site(tmp_path), 10, gateway if has_met_one else None) as life:
        ada = life.add_user("ada")
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        life.access.remove(life.base.store, "ada")
    lose()
    with life_of(site, 400) as life:
        assert life.base.catalog_api.may_lack_fleet == has_met_one
        life.at(500)._speak()
        assert life.base.catalog_api.may_lack_users
        life.meet(gateway)
        assert not life.admits(ada) and not life.base.catalog_api.may_lack_users


def test_a_request_that_changes_no_row_is_not_undone_by_a_lost_change_or_says_that_it_may_be(site, gateway):
    with life_of(site, 20, gateway) as life:
        load_layer(life, "Roads", b"dry")
        life.add_user("eve")
        life.access.remove(life.base.store, "eve")
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        tokens = life.add_user("eve"), life.add_user("fay")
        load_layer(life, "Roads", b"wet")
        submit(life, TOTAL)
    lose()
    with life_of(site, 400) as life:
        life.at(410)._speak()
        load_layer(life, "Roads", b"dry")
        for request in ("DELETE", "users/Eve"), ("DELETE", "users/fay"), ("PUT", "map-layers/Roads"):
            assert answer_to(life, *request) == ON_ONE_DISK
        assert answer_to(life, "POST", "queries/flash_flood/resume") == UNVOUCHED
        life.meet(gateway)
        assert not any(map(life.admits, tokens)) and all_that_is_set(life)["layers"] == {"Roads": [b"dry"]}
        assert life.base.catalog.latest("total")


def test_a_journal_that_lacks_one_of_its_records_does_not_pass(site, gateway):
    with life_of(site, 20, gateway) as life:
        life.add_user("ada")
        life._speak()
        before = gateway.safe.kept.journal
        life.access.remove(life.base.store, "ada")
        life._speak()
        removed_bytes = len(gateway.safe.kept.journal)
        submit(life, TOTAL)
    seal, journal = Seal(Folder.open(site).tls_path.read_bytes()), gateway.safe.kept.journal
    assert seal.open_journal(journal) and not seal.open_journal(before + journal[removed_bytes:])


def test_after_an_upgrade_users_do_not_wait_for_a_gateway_that_is_down(tmp_path):
    with life_of(site := new_site(tmp_path), 10) as life:
        hear(life)
        life.add_user("ada")
        change(life, lambda fleet: fleet.add(60, "gateway", (50, 50)))
    for at_s, gateway in zip((100, 200), [Gateway()] * 2, strict=True):
        with life_of(site, at_s, gateway) as life:
            life.at(at_s + 6)._speak()
            assert not life.base.catalog_api.may_lack_users


def test_a_removed_user_stays_out_through_restores_from_before_and_after_she_was_added(site, gateway):
    early = by_a_restore(site)
    with life_of(site, 20, gateway) as life:
        ada = life.add_user("ada")
    late = by_a_restore(site)
    with life_of(site, 30, gateway) as life:
        life.access.remove(life.base.store, "ada")
    for at_s, lose in (100, early), (200, late), (300, late):
        lose()
        with life_of(site, at_s, gateway) as life:
            life.at(at_s + 6)._speak()
            assert not life.admits(ada)


def test_the_bases_own_texts_give_way_even_when_they_have_reported(site, gateway):
    with life_of(site, 100, gateway) as life:
        assert life.base.catalog_api.replace(life.now_ms, later := query(where="r.mm > 2")).admitted
    by_an_empty_start(site)()
    with life_of(site, 400, Gateway()) as life:
        life.at(406)._speak()
        run(life, 406, 600)
        [given], reported = life.base.catalog.records, life.base.store.last_report
        life.meet(gateway)
        run(life, 600, 700)
        assert reported and [each.record.sql for each in life.base.catalog.running] == [later]
        assert life.base.catalog.latest("flash_flood").sql == later
        reports = (archive := Published(life.store_path, life.deployment)).reports()
        assert all(archive.answerer(each.query_id) for each in reports)
        assert all(each.report <= reported for each in reports if each.query_id == given.id)
        ends_ms = {each.window_end for each in reports if each.query_id != given.id}
        assert life.base.windows.incomplete_windows == len(ends_ms)


@pytest.mark.parametrize(
    "abandoned",
    [lambda life: submit(life, TOTAL), lambda life: load(life, 8), move],
    ids=["a query", "a table", "the fleet"],
)
def test_a_copy_whose_last_changes_were_lost_once_does_not_overrule_later_ones(site, gateway, abandoned):
    first = by_a_restore(site)
    with life_of(site, 100) as life:
        abandoned(life)
    second = by_a_restore(site)
    first()
    with life_of(site, 200, gateway) as life:
        submit(life, PROBES)
    second()
    with life_of(site, 300, gateway) as life:
        assert "query probes" in life.notices
        assert life.base.catalog.latest("probes"), life.notices


def test_a_gateway_that_has_been_retired_since_the_backup_vouches_for_nobody(site, gateway):
    with life_of(site, 20, gateway) as life:
        change(life, lambda fleet: fleet.add(60, "gateway", (50, 50)))
        ada = life.add_user("ada")
        life.meet(retired := Gateway(60))
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        change(life, lambda fleet: fleet.retire(60))
        life.access.remove(life.base.store, "ada")
        assert answer_to(life, "DELETE", "users/ada") is None
    lose()
    with life_of(site, 400, retired) as life:
        life.at(406)._speak()
        assert not life.admits(ada)


@pytest.mark.parametrize(
    ("is_planned", "dials_s"),
    [(False, 400), (True, 400), (True, 700)],
    ids=["while it is planned", "once it runs", "once it has reported"],
)
def test_a_query_that_is_new_in_the_folder_runs_on_when_the_journal_comes(site, gateway, dials_s, is_planned):
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        move(life)
    lose()
    with (site / "deployment" / "queries.sql").open("a") as file:
        file.write(f"\n{TOTAL};\n")
    with ExitStack() as stack:
        with nullcontext() if is_planned else patch.object(Orders, "_planned", return_value=None):
            life = stack.enter_context(life_of(site, 400, *[Gateway()] * (dials_s > 400)))
        life.at(400 + 6 * (dials_s > 400))._speak()
        run(life, 406, dials_s)
        assert any(each.query == "total" for each in life.base.store.open_reports(0)) == (dials_s > 400)
        life.meet(gateway)
        life.base.orders.carry_out(life.now_ms)
        assert node_4(life).x == 300
        assert sorted(each.record.name for each in life.base.catalog.running) == ["flash_flood", "total"]
