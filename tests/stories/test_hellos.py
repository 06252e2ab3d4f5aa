"""A wiped base asks for every node's hello, and those give way to windows."""

from meshjoin.base.repair.needs import Lacking, Need
from meshjoin.deployment import Radio
from tests.support.admission import PROBES
from tests.support.mesh import columns_of


def test_hellos_pause_while_a_window_lacks_a_crowd_and_then_all_come():
    mesh = columns_of("base", *["soil " * 10] * 14, seconds=300, radio=Radio(hop_latency_ms=250))
    mesh.running(PROBES).run_to(275).fault("wipe", 0, for_s=5)
    mesh.run_to(281).run_until(lambda: mesh.base.repair.is_calling_roll)
    now_ms = mesh.run_to(mesh.now_s + 20).simulation.now_ms
    needs = dict.fromkeys(range(1, 61), Need(240_000, 270_000, frozenset()))
    mesh.base.repair.step(now_ms, Lacking(needs, needs, now_ms + 40_000, {}), dict)
    known = len(mesh.run_to(mesh.now_s + 15).base.topology.hellos)
    assert len(mesh.run_to(mesh.now_s + 14).base.topology.hellos) < known + 5 < 100  # or 25 more would come
    mesh.run_until(lambda: not mesh.base.repair.is_calling_roll, 300)
    assert mesh.base.topology.is_known.all()
