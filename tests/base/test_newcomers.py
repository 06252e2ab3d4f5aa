"""A node may be enrolled before it is installed. Until it is heard, admission goes by the map."""

import pytest

from tests.support.admission import PROBES, RAIN, behind_six_gauges, submit
from tests.support.fleet import change


def add_a_probe(edits):
    edits.add(100, "soil", (900, 0), {})


def move_a_probe(edits):
    edits.move(42, (900, 0), {})


def replace_the_relays(edits):
    for node in range(1, 7):
        edits.retire(node)
        edits.add(100 + node, "rain", (180, 5 * node), {})


@pytest.mark.parametrize("how", [add_a_probe, move_a_probe, replace_the_relays])
def test_a_node_that_has_yet_to_be_heard_blocks_no_query(how):
    change(mesh := behind_six_gauges(heard=6).running(RAIN), how)
    assert mesh.base.catalog_api.begin_preview(mesh.simulation.now_ms, PROBES)()["admitted"]
    assert submit(mesh, PROBES).admitted
    assert not mesh.base.catalog_api.misfits().result()


def test_nor_is_it_counted_on_to_relieve_a_relay():
    mesh = behind_six_gauges(heard=1).running(RAIN)
    change(mesh, lambda edits: [edits.add(100 + n, "rain", (180, 5 * n), {}) for n in range(6)])
    assert str(submit(mesh, PROBES).reason).startswith("energy: node 1 would need")
