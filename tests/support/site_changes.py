"""What an operator does to a deployment's base in this process."""

from functools import partial
from threading import Lock
from unittest.mock import Mock, patch

import numpy as np

from meshjoin.alarms import records
from meshjoin.alarms.model import Choice, Rule
from meshjoin.base.catalog.fleet import FLEET
from meshjoin.base.fleet_change import carry_out
from meshjoin.deployment import Lookup
from meshjoin.serve.fleet_edits import Edits
from meshjoin.serve.fleet_schemas import FleetOrder
from meshjoin.serve.routes import fleet as routes
from meshjoin.store import map_layers
from meshjoin.store.lookups import every_table_version
from tests.support.deployments import PATIENCE_S
from tests.support.mesh import summary

LIMITED = summary("limited", "SELECT count(*) AS n FROM soil s, limits l WHERE s.saturation > l.most")


def change(life, how):
    how(edits := Edits(life.base.deployment, life.now_ms))
    carry_out(life.base, life.now_ms, edits.lookup)
    life._rebuild()


def load(life, most):
    assert not life.base.catalog_api.load_table(life.now_ms, "limits", Lookup(("most",), ((most,),))).reason


def submit(life, sql):
    assert life.base.catalog_api.submit(life.now_ms, sql).admitted


def hear(life):
    life.base.store.add_readings(np.array([[4, 5_000, 1]], np.int64))


def node_4(life):
    return next(each for each in life.deployment.stations if each.node == 4)


def times_s(life):
    return [each.loaded_ms // 1000 for each in life.base.store.table_versions() if each.name == FLEET]


def order(life, *steps):
    def call(function):
        return function(life.base, life.now_ms)

    with patch.multiple(routes, LULL_AWAITED_S=0, misfits_on=lambda _: {}):
        backend = Mock(
            judging=Lock(), change=call, change_first=call, host=Mock(call=call, deployment=life.deployment)
        )
        routes.change_fleet(backend, FleetOrder(steps=list(steps)))
    if life.base.is_outgrown:
        life._rebuild()


def run(life, from_s, to_s):
    """Its clock waits for the answers, which come from threads."""
    for at_s in range(from_s, to_s):
        life.at(at_s).base.step(life.now_ms)
        windows = life.base.windows
        windows._publisher.wait_for(list(windows._answering), 1000 * PATIENCE_S)


def set_rule(life, name, **fields):
    life.base.alarms.set_rule(life.now_ms, name, Rule(**fields))


def set_receiver(life, name, url):
    life.base.alarms.receivers.put(life.now_ms, name, url, Choice(kind="webhook"))


def load_layer(life, name, data):
    map_layers.put(life.base.store, life.now_ms, {"name": name}, map_layers.packed(data))


def all_that_is_set(life):
    """By the base's own readers, and not the journal's."""
    store, receivers = life.base.store, life.base.alarms.receivers
    layers = store.read(map_layers.entries)
    return {
        "queries": life.base.catalog.records,
        "tables": store.read(every_table_version),
        "fleet": life.deployment.stations,
        "rules": store.read(records.rules),
        "receivers": {name: (receivers.url_of(each), each.kind) for name, each in receivers.current.items()},
        "users": {user.name: user for user in life.access.users},
        "layers": {e["name"]: store.read(partial(map_layers.shapes, name=e["name"])) for e in layers},
    }


def answer_to(life, method, path):
    """Why the request, which has been carried out, is not saved. None if it is."""
    life._speak()
    life.call = lambda function: (function(life.base, life.now_ms), life._speak())[0]
    with patch("meshjoin.service.changes.saved.COPYING_S", 0):
        return life.await_copy(method, f"/api/v1/{path}")
