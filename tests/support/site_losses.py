"""Ways for a deployment's base in this process to lose its disk, and changes to lose with it."""

import shutil

from meshjoin.alarms.register import Cause
from meshjoin.backup.folder import back_up, restore
from meshjoin.service.folder import Folder
from meshjoin.service.restored import start_empty_store
from meshjoin.store import map_layers
from tests.support.copies import lose_every_copy
from tests.support.mesh import summary
from tests.support.site_changes import (
    LIMITED,
    change,
    load,
    load_layer,
    order,
    set_receiver,
    set_rule,
    submit,
)
from tests.support.site_snapshots import go_back, snapshot_of

PROBES = summary("probes", "SELECT count(*) AS n FROM soil")
WIDE_TABLE = {
    "do": "add table",
    "name": "wind",
    "period_s": 60,
    "columns": {"u": "DECIMAL(4,1)", "v": "DECIMAL(4,1)"},
}


def by_a_restore(site):
    back_up(site, backup := site.with_name(f"{len(list(site.parent.iterdir()))}.zip"))
    return lambda: (shutil.rmtree(site), restore(backup, site))


def by_a_snapshot(site):
    snapshot = snapshot_of(site)
    return lambda: go_back(site, snapshot)


def by_an_empty_start(site):
    return lambda: (lose_every_copy(site), start_empty_store(Folder.open(site)))


def move(life):
    change(life, lambda fleet: fleet.move(4, (300, -40)))


def change_everything(life):
    life.access.remove(life.base.store, "ada")
    token = life.add_user("cal")
    load(life, 8)
    submit(life.at(110), LIMITED)
    load(life.at(120), 9)
    assert not life.base.catalog_api.submit(
        life.now_ms, summary("mistake", "SELECT nothing FROM rain")
    ).admitted
    life.base.alarms.remove_rule(Cause(life.now_ms), "flash_flood")
    life.base.catalog_api.pause(life.now_ms, "flash_flood")
    set_rule(life, "limited", value="n", clear_after=5)
    order(life.at(130), {"do": "replace", "node": 5, "by": 55}, WIDE_TABLE)
    life.base.alarms.receivers.remove(life.now_ms, "night")
    set_receiver(life, "day", "http://127.0.0.1:9/secret-path")
    map_layers.remove(life.base.store, life.now_ms, "roads")
    load_layer(life, "rivers", b"wet")
    return token
