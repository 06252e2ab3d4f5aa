"""Whichever gateways an old copy knows, those that vouch for its users include one that knows better."""

from itertools import combinations, product

import pytest

from meshjoin.service.changes.saved import ON_TOO_FEW
from meshjoin.service.changes.trust import is_quorum, saves_a_removal
from tests.support.known_issues import limit, promised
from tests.support.site_changes import answer_to, change, hear, load, load_layer
from tests.support.site_losses import by_a_restore, by_a_snapshot
from tests.support.sites import Gateway, life_of, new_site


def subsets(nodes):
    return [set(each) for size in range(len(nodes) + 1) for each in combinations(nodes, size)]


def test_a_quorum_that_misses_a_saved_removal_has_only_gateways_that_were_retired_since():
    for old, today in product([{0, *each} for each in subsets([1, 2, 3, 4])], repeat=2):
        assert saves_a_removal(today, [old, today])
        for holders, vouchers in product(subsets(today), subsets(old)):
            if saves_a_removal(holders, [old, today]) and is_quorum(vouchers, old) and not holders & vouchers:
                assert not vouchers & today and len(vouchers) >= 2


def add_two(life):
    change(life, lambda fleet: (fleet.add(60, "gateway", (50, 50)), fleet.add(61, "gateway", (0, 50))))


def test_gateways_that_were_added_since_a_backup_do_not_save_a_removal_by_themselves(tmp_path):
    with life_of(new_site(tmp_path), 10, first := Gateway()) as life:
        life.add_user("ada")
        life._speak()
        life.cut(first)
        add_two(life)
        for node in 60, 61:
            life.meet(Gateway(node))
        life.access.remove(life.base.store, "ada")
        assert answer_to(life, "DELETE", "users/ada") == ON_TOO_FEW
        life.meet(first)
        assert answer_to(life, "DELETE", "users/ada") is None


@pytest.mark.parametrize(
    ("prepare", "are_cut_off"),
    [
        (by_a_restore, False),
        (by_a_restore, True),
        (by_a_snapshot, False),
        pytest.param(by_a_snapshot, True, marks=limit("retired-gateways-vouch")),
    ],
)
def test_most_of_a_fleet_vouches_for_nobody_once_it_is_retired(tmp_path, prepare, are_cut_off):
    first, retired = Gateway(), [Gateway(60), Gateway(61)]
    with life_of(site := new_site(tmp_path), 10, first) as life:
        hear(life)
        add_two(life)
        ada = life.add_user("ada")
        for each in retired:
            life.meet(each)
    lose = prepare(site)
    with life_of(site, 100, first) as life:
        for each in [] if are_cut_off else retired:
            life.meet(each)
        change(life, lambda fleet: (fleet.retire(60), fleet.retire(61)))
        life.access.remove(life.base.store, "ada")
        assert answer_to(life, "DELETE", "users/ada") is None
    lose()
    with life_of(site, 400) as life:
        for each in retired:
            life.meet(each)
        life.at(406)._speak()
        is_let_in = life.admits(ada) and not (
            prepare is by_a_snapshot and life.base.catalog_api.may_lack_users
        )
        life.meet(first)
        assert not life.admits(ada)
        promised(not is_let_in, "she was let in")


def test_a_gateway_that_is_retired_while_it_is_written_to_still_gives_back_what_it_alone_has(tmp_path):
    first, retired = Gateway(), Gateway(60)
    with life_of(site := new_site(tmp_path), 10, first) as life:
        hear(life)
        add_two(life)
    lose = by_a_restore(site)
    with life_of(site, 100, retired) as life:
        life.at(110)._speak()
        load(life, 8)
        assert answer_to(life, "PUT", "tables/limits") is None
        load_layer(life, "rivers", b"wet")
        life._keep_changes()  # whose answer is still on its way
        change(life, lambda fleet: fleet.retire(60))
    lose()
    with life_of(site, 400, first) as life:
        life.meet(retired)
        assert life.base.catalog.deployment_with(None).lookups["limits"].rows == ((8,),)
