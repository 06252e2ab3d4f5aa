"""A restored base takes changes of the fleet back from its gateway, after an operator has made others."""

from contextlib import nullcontext
from functools import partial
from itertools import pairwise
from random import Random
from unittest.mock import Mock, patch

import pytest

from meshjoin.backup.folder import back_up, restore
from meshjoin.base.catalog.fleet import as_lookup
from meshjoin.base.fleet_change import Proposal
from meshjoin.deployment import DAY_MS, Lookup, Station
from meshjoin.gateway import messages as g
from meshjoin.gateway.messages import DEPOSIT_BYTES
from meshjoin.serve.questions import Asking
from meshjoin.serve.routes import past
from meshjoin.service.deposit import Deposit
from meshjoin.service.folder import Folder
from meshjoin.service.lost_fleet import changes_in
from meshjoin.service.rollback import Receipt
from meshjoin.store.errors import AwaitsGateway
from meshjoin.store.store import NUMBERS_PER_MS
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import TOTAL, summary
from tests.support.site_changes import LIMITED, change, hear, load, node_4, order, run, submit, times_s
from tests.support.sites import Gateway, life_of, new_site

PROBES = summary("probes", "SELECT count(*) AS n FROM soil")


@pytest.fixture
def gateway():
    return Gateway()


@pytest.fixture
def has_heard():
    """Otherwise it waits for no gateway, since it may have none yet."""
    return False


@pytest.fixture
def restored(tmp_path, gateway, has_heard):
    """It lacks a move of node 4 at 100 s, and has yet to meet its gateway."""
    with life_of(site := new_site(tmp_path), 10, gateway) as life:
        if has_heard:
            hear(life)
    back_up(site, tmp_path / "backup.zip")
    with life_of(site, 100, gateway) as life:
        change(life, lambda fleet: fleet.move(4, (300, -40)))
    restore(tmp_path / "backup.zip", tmp_path / "again")
    with life_of(tmp_path / "again", 400) as life:
        yield life


def test_a_new_battery_says_nothing_of_where_a_node_is(restored, gateway):
    change(restored, lambda fleet: fleet.fit_battery(4, 30_000))
    (second := Gateway()).deposit = gateway.deposit
    for each in gateway, second, gateway:
        restored.meet(each)
        node = node_4(restored)
        assert (node.x, node.y, node.fitted_ms, node.fitted_j) == (300, -40, 400_000, 30_000)
        assert times_s(restored) == [400, 100]


def test_nor_does_it_after_a_second_restore(restored, gateway, tmp_path):
    change(restored, lambda fleet: fleet.fit_battery(4, 30_000))
    restored.meet(other := Gateway())
    restore(tmp_path / "backup.zip", tmp_path / "third")
    with life_of(tmp_path / "third", 500, gateway) as life:
        life.meet(other)
        assert (node_4(life).x, node_4(life).fitted_j) == (300, 30_000)


def ask(life):
    backend = Mock(change=lambda function, _: function(life.base, life.now_ms))
    with patch.object(past, "_described"):
        past.ask_question(
            Mock(), backend, Asking(sql="SELECT node FROM rain", from_ms=300_000, to_ms=330_000)
        )


def test_a_move_back_overrules_it_though_the_store_has_the_node_there(restored, gateway):
    old = node_4(restored)
    order(restored, {"do": "move", "node": 4, "x": old.x, "y": old.y})
    restored.meet(gateway)
    assert node_4(restored) == old


@pytest.mark.parametrize("heirs", [[61], [61, 62]], ids=str)
def test_a_node_that_has_replaced_it_since_is_moved_too(restored, gateway, heirs):
    for pair in pairwise([4, *heirs]):
        change(restored, lambda fleet, pair=pair: fleet.replace(*pair))
    for _ in range(2):
        restored.meet(gateway)
        new = restored.deployment.stations[-1]
        assert (new.node, new.x, new.y, new.is_absent, new.fitted_ms) == (heirs[-1], 300, -40, False, 400_000)
        assert node_4(restored).is_absent and len(times_s(restored)) == len(heirs) + 1


@pytest.mark.parametrize("moved", [4, 61])
def test_but_not_if_either_has_been_given_a_place_since(restored, gateway, moved):
    steps = [lambda fleet: fleet.move(moved, (310, 5)), lambda fleet: fleet.replace(4, 61)]
    for step in steps if moved == 4 else steps[::-1]:
        change(restored, step)
    restored.meet(gateway)
    assert restored.deployment.stations[-1].x == 310


def test_numbers_that_a_wrong_clock_has_put_ahead_are_not_used_twice_and_overrule_no_move(tmp_path, gateway):
    with life_of(site := new_site(tmp_path), 10, gateway) as life:
        life.base.store.first_number += NUMBERS_PER_MS * DAY_MS
        change(life, lambda fleet: fleet.move(4, (310, 5)))
    back_up(site, tmp_path / "backup.zip")
    for at_s in 100, 200:
        with life_of(site, at_s, gateway) as life:
            change(life, lambda fleet, at_s=at_s: fleet.move(4, (at_s + 100, -40)))
            given_out = life.base.store.next_table_version
    restore(tmp_path / "backup.zip", tmp_path / "again")
    with life_of(tmp_path / "again", 400) as life:
        assert life.base.store.first_number > given_out
        life.meet(gateway)
        assert node_4(life).x == 300


@pytest.mark.parametrize("has_kept_it", [True, False])
def test_a_gateway_that_was_added_after_the_backup_may_show_that_it_was(tmp_path, gateway, has_kept_it):
    with life_of(site := new_site(tmp_path), 10, gateway):
        pass
    back_up(site, tmp_path / "backup.zip")
    with life_of(site, 100, gateway) as life:
        change(life, lambda fleet: fleet.add(60, "gateway", (50, 50)))
    hello = g.Hello(g.VERSION, 1, 60, 1, 0, 400_000, Folder.open(site).credentials_of(60).token.encode())
    restore(tmp_path / "backup.zip", tmp_path / "again")
    with life_of(tmp_path / "again", 400) as life:
        assert isinstance(life.judge(hello._replace(node=61)), g.Goodbye)
        assert isinstance(life.judge(hello), g.Welcome)
        life._take((session := Mock(), hello))
        life._take((session, g.Ping()))
        life._take((session, g.Keeps(gateway.deposit * has_kept_it)))
        session.end.assert_called_once()
        assert (60 in life.deployment.index_of) == isinstance(life.judge(hello), g.Welcome) == has_kept_it
        if has_kept_it:
            change(life, lambda fleet: fleet.retire(60))
            assert isinstance(life.judge(hello), g.Goodbye)


@pytest.mark.parametrize("has_heard", [True])
def test_no_window_is_reported_by_the_old_fleet_however_late_the_gateway_comes(restored, gateway):
    change(restored, lambda fleet: fleet.fit_battery(4))  # which rebuilds the base
    run(restored, 400, 600)
    assert not restored.base.store.last_report and restored.base.windows.next_deadline_ms is None
    assert "until a gateway" in restored.warnings
    restored.meet(gateway)
    restored.at(606)._speak()  # another might have dialled until then
    assert times_s(restored) == [400, 100] and "until a gateway" not in restored.warnings
    run(restored, 606, 635)
    assert restored.base.windows.next_deadline_ms > 640_000


def test_a_change_that_would_put_it_off_is_refused_until_then_even_after_a_restart(tmp_path, gateway):
    with life_of(site := new_site(tmp_path), 10, gateway) as life:
        hear(life)
    back_up(site, tmp_path / "backup.zip")
    restore(tmp_path / "backup.zip", again := tmp_path / "again")
    for at_s, is_met in (400, False), (500, False), (600, True), (700, True):
        with life_of(again, at_s, gateway if at_s == 600 else None) as life:
            life.at(at_s + 11)._speak()  # the gateways that have been added never dial
            order(life, {"do": "battery", "node": 4})
            order(life, {"do": "add", "node": at_s, "kind": "gateway", "x": at_s, "y": 0})
            for how in (
                partial(order, life, {"do": "move", "node": 3, "x": at_s / 10, "y": 0}),
                partial(load, life, at_s),
                partial(ask, life),
                partial(life.base.desk.pause, life.now_ms, "flash_flood"),
            )[::-1]:
                with nullcontext() if is_met else pytest.raises(AwaitsGateway):
                    how()


def test_a_later_move_overrules_it(restored, gateway):
    change(restored, lambda fleet: fleet.move(4, (310, 5)))
    restored.meet(gateway)
    assert (node_4(restored).x, times_s(restored)) == (310, [400])


@pytest.mark.parametrize(
    ("repeat", "changed_s", "new_ms"),
    [
        (lambda life: submit(life, TOTAL), [100], {"total": 540_000}),
        (lambda life: submit(life, PROBES), [100], {"probes": 540_000}),
        (lambda life: load(life, 8), [100], {}),
        (lambda life: (load(life, 8), submit(life, LIMITED)), [100], {"limited": 540_000}),
        (lambda life: change(life, lambda fleet: fleet.add(60, "gateway", (50, 50))), [400, 100], {}),
    ],
)
def test_it_keeps_its_time_whatever_else_has_been_repeated(restored, gateway, repeat, changed_s, new_ms):
    repeat(restored)
    restored.meet(gateway)
    assert times_s(restored) == changed_s
    first_ms = {each.record.name: each.next_start_ms for each in restored.base.catalog.running}
    assert first_ms == {"flash_flood": 240_000} | new_ms
    for each in restored.base.catalog.owing:
        assert "soil" not in each.answerer.tables or each.deployment.stations[4].x == 300


@known_issue("returned-change-waits-for-a-later")
def test_and_so_it_does_for_a_query_whose_table_has_been_loaded_since(restored, gateway):
    load(restored, 8)
    submit(restored, LIMITED)
    load(restored.at(410), 9)
    restored.meet(gateway)
    assert node_4(restored).x == 300
    promised(times_s(restored) == [100], restored.notices)


def test_a_deposit_that_is_full_has_the_latest_changes_and_a_bare_receipt():
    dice = Random(1)
    changes = [(at_ms, Lookup(("a",), ((dice.randbytes(100).hex(),),))) for at_ms in range(400)]
    receipt = Receipt(
        2**62, 2**40, "0123456789abcdef", 2**32, {dice.randbytes(9).hex(): "" for _ in range(2_000)}
    )
    sealed = Deposit(changes, receipt).sealed(b"key")
    kept, bare, left_out = Deposit.opened(sealed, b"key")
    assert 0.8 * DEPOSIT_BYTES < len(sealed) <= DEPOSIT_BYTES and bare == receipt._replace(digests=None)
    assert [at_ms for at_ms, _ in kept] == list(range(left_out, 400))
    assert Deposit.opened(sealed, b"another's") == Deposit()


def test_a_query_that_is_still_being_planned_is_not_forgotten(restored, gateway, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(type(restored.base.orders), "_planned", lambda *_: None)
        assert restored.base.submit(restored.now_ms, TOTAL) is None
    restored.meet(gateway)
    assert {each.record.name for each in restored.base.catalog.running} == {"flash_flood", "total"}


def test_a_change_that_no_deposit_can_hold_does_not_take_the_others_with_it(tmp_path, gateway):
    dice = Random(1)
    many = [Station(node, "relay", node, 0, {"site": dice.randbytes(20).hex()}) for node in range(100, 2_100)]
    with life_of(site := new_site(tmp_path), 10, gateway):
        pass
    back_up(site, tmp_path / "backup.zip")
    with life_of(site, 100, gateway) as life:
        change(life, lambda fleet: fleet.move(4, (300, -40)))
        changes = [*changes_in(life.base.store), (200_000, as_lookup(many, []))]
    gateway.deposit = Deposit(changes).sealed(life._deposit_key)
    restore(tmp_path / "backup.zip", tmp_path / "again")
    with life_of(tmp_path / "again", 400, gateway) as life:
        assert node_4(life).x == 300


def test_a_change_that_was_planned_before_the_numbers_leapt_is_planned_again(restored, monkeypatch):
    objection, versions = Proposal.objection, []

    def as_a_gateway_dials(proposal):
        if not versions:
            restored.base.store.skip_to(restored.base.store.next_table_version + 1000)
        versions.append(proposal.deployment.fleet.version)
        return objection(proposal)

    monkeypatch.setattr(Proposal, "objection", as_a_gateway_dials)
    order(restored, {"do": "add", "node": 77, "kind": "rain", "x": 40, "y": 40})
    assert versions[-1] == restored.deployment.fleet.version
