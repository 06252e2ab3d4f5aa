"""Operators are told of every kind of change that is not saved, and the broker of a snapshot's return."""

import pytest

from meshjoin.base.results.epochs import Epochs
from meshjoin.base.results.published import Published
from meshjoin.gateway.messages import Keep
from meshjoin.lab.readers import Reader
from meshjoin.service.changes.saved import ON_ONE_DISK
from tests.support.mesh import query
from tests.support.site_changes import answer_to, hear, load, load_layer, order, run, set_rule
from tests.support.site_snapshots import go_back, snapshot_of
from tests.support.sites import Gateway, life_of, new_site

CHANGES = {
    "PUT tables/limits": lambda life: load(life, 8),
    "PUT alarm-rules/flash_flood": lambda life: set_rule(life, "flash_flood"),
    "POST queries/flash_flood/pause": lambda life: life.base.catalog_api.pause(life.now_ms, "flash_flood"),
    "POST fleet/changes": lambda life: order(life, {"do": "move", "node": 4, "x": 10, "y": 10}),
    "PUT map-layers/river": lambda life: load_layer(life, "river", b"{}"),
    "POST users": lambda life: life.add_user("ada"),
}


@pytest.fixture
def site(tmp_path):
    with life_of(site := new_site(tmp_path), 10) as life:
        hear(life)
    return site


def test_no_kind_of_change_is_called_saved_before_a_gateway_has_it(site):
    with life_of(site, 20, gateway := Gateway()) as life:
        for request, change in CHANGES.items():
            life.cut(gateway)
            change(life)
            assert answer_to(life, *request.split()) == ON_ONE_DISK, request
            life.meet(gateway)
            assert answer_to(life, *request.split()) is None, request


def test_a_gateways_receipt_begins_an_epoch_though_no_query_has_to_be_put_back(site):
    """The broker's cursor goes back with the store, so it proves no loss."""
    with life_of(site, 20, gateway := Gateway()):
        pass
    snapshot = snapshot_of(site)
    with life_of(site, 30, gateway) as life:
        life.add_user("ada")
    go_back(site, snapshot)
    with life_of(site, 40, gateway) as life:
        archive = Published(life.store_path, life.deployment)
        with archive.visit():
            [told] = Epochs(archive).page(0, 10)
        assert told.epoch


def test_so_it_does_if_only_a_minute_of_reports_is_lost(site):
    with life_of(site, 20, gateway := Gateway()) as life:
        run(life, 20, 400)
        life._speak()
        snapshot, kept, gateway.received = snapshot_of(site), life.base.store.last_report, []
        for at_s in range(400, 460):
            run(life, at_s, at_s + 1)
            life._speak()
        assert life.base.store.last_report > kept
        assert sum(isinstance(each, Keep) for each in gateway.received) <= 3, "it wears the flash"
    go_back(site, snapshot)
    with life_of(site, 470, gateway) as life:
        assert life.base.store.epoch.follows == kept > 0


def test_so_does_a_late_journal_whose_text_answers_windows_a_second_time(site):
    with life_of(site, 20, stale := Gateway()):
        pass
    snapshot = snapshot_of(site)
    with life_of(site, 30, stale) as life:
        life.add_user("ada")
        life._speak()
        life.cut(stale)
        life.meet(late := Gateway())
        assert life.base.catalog_api.replace(life.now_ms, query(where="r.mm > 2")).admitted
    go_back(site, snapshot)
    with life_of(site, 40, stale) as life:
        run(life, 46, 400)
        (reader := Reader()).read(archive := Published(life.store_path, life.deployment))
        assert reader.held and len(reader.told) == 1
        life.meet(late)
        reader.read(archive)
        assert len(reader.told) == 2


def test_a_saved_change_that_was_set_aside_is_still_named_after_a_second_loss(site):
    with life_of(site, 20, gateway := Gateway()):
        pass
    snapshot = snapshot_of(site)
    with life_of(site, 30, gateway) as life:
        load(life, 8)
        assert answer_to(life, "PUT", "tables/limits") is None
    go_back(site, snapshot)
    with life_of(site, 40) as life:
        load(life, 9)
        life.meet(gateway)
        assert "table limits" in life.notices.partition("Not put back")[2]
    [listed] = site.glob("lost-changes-*.json")
    listed.unlink()
    go_back(site, snapshot)
    with life_of(site, 50, gateway) as life:
        assert "table limits" in life.notices
    [listed] = site.glob("lost-changes-*.json")
    assert '"limits"' in listed.read_text()
