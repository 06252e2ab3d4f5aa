"""Settings that are edited in a base's folder outlive its disk."""

from contextlib import closing

import pytest

from meshjoin.service.folder import CONFIG_NAME, Folder
from meshjoin.service.settings import DESCRIPTION, follow_store
from tests.support.seasons import commission, next_start_ms
from tests.support.site_changes import hear
from tests.support.site_losses import by_a_restore, by_a_snapshot, by_an_empty_start
from tests.support.sites import Gateway, life_of, new_site


@pytest.fixture
def gateway():
    return Gateway()


@pytest.fixture
def site(tmp_path, gateway):
    with life_of(site := new_site(tmp_path), 10, gateway) as life:
        hear(life)
    return site


def edit(site, days, note):
    config = Folder.open(site).config.model_copy(update={"keep_days": days})
    (site / CONFIG_NAME).write_text(config.as_toml())
    (site / DESCRIPTION).write_text(f"# {note}\n{(site / DESCRIPTION).read_text()}")


@pytest.mark.parametrize("prepare", [by_a_restore, by_a_snapshot])
@pytest.mark.parametrize(("before", "after"), [(2, 400), (None, 400), (2, None)])
def test_they_come_back_and_the_base_begins_again_before_it_reports(site, gateway, prepare, before, after):
    edit(site, before, "first")
    with life_of(site, 20, gateway):
        pass
    lose = prepare(site)
    edit(site, after, "second")
    commission(site, 5_000)
    with life_of(site, 100, gateway) as life:
        edited = life._folder.settings
        assert life.next_season_ms
    lose()
    with life_of(site, 400, gateway) as life:
        life.at(410)._speak()
        assert life.next_season_ms == 0 and life.base.catalog_api.may_lack_fleet
    with life_of(site, 420, gateway) as life:
        life.at(430)._speak()
        assert life._folder.settings == edited and life.next_season_ms
        assert not life.base.catalog_api.may_lack_fleet


def test_an_edit_after_the_restore_stands_and_so_does_one_that_undoes_an_earlier(site, gateway):
    lose = by_a_restore(site)
    edit(site, 30, "lost")
    with life_of(site, 100, gateway):
        pass
    lose()
    for at_s, days in (400, 60), (500, None):
        edit(site, days, "later")
        with life_of(site, at_s, gateway) as life:
            assert life.next_season_ms and Folder.open(site).config.keep_days == days
            assert "lost" not in (site / DESCRIPTION).read_text()


@pytest.mark.parametrize("is_undone", [False, True])
def test_an_edit_that_was_backed_up_before_its_restart_stands_unless_a_later_undid_it(
    site, gateway, is_undone
):
    edit(site, 30, "first")
    lose = by_a_restore(site)
    for at_s, days in [(100, 30), (200, None)] * is_undone:
        edit(site, days, "later")
        with life_of(site, at_s, gateway):
            pass
    lose()
    for at_s in 400, 420:
        with life_of(site, at_s, gateway) as life:
            life.at(at_s + 10)._speak()
    assert Folder.open(site).config.keep_days == (None if is_undone else 30)
    assert ("later" in (site / DESCRIPTION).read_text()) == is_undone


def test_a_folder_that_has_an_edit_of_its_own_keeps_it(site):
    running = Folder.open(site).settings
    edit(site, 30, "own")
    with closing(Folder.open(site).open_store()) as store:
        store.put_state("setting keep_days", [60])
        assert not follow_store(site, running, store) and Folder.open(site).config.keep_days == 30


def test_an_empty_start_after_a_new_season_owes_the_windows_of_the_one_before(site, gateway):
    first_ms = next_start_ms(site, 1_000)
    commission(site, 2_000)
    with life_of(site, 3_000, gateway):
        pass
    by_an_empty_start(site)()
    with life_of(site, 4_000, gateway):
        pass
    assert next_start_ms(site, 4_010) <= first_ms
