"""The time of a wave, against waves that really climb the road."""

import numpy as np
import pytest

from meshjoin.emulator.virtual import Simulation
from meshjoin.planner.energy import Traffic, spread_mj
from meshjoin.planner.waves import air_ms, crowded_mj, wave_ms
from tests.planner.twins import measured, twins


@pytest.mark.parametrize("point", [{"gauges": 4, "probes": 12}, {"distance_m": 400}, {}])
def test_a_wave_takes_about_as_long_as_foreseen(point, tmp_path):
    simulation = Simulation(twins(duration_s=600, **point), tmp_path, "ship-all")
    simulation.run_until(480_000)
    steering, ledger = simulation.base.steering, simulation.base.reporter.ledger
    sources = np.flatnonzero(steering.rollout.watching).tolist()
    simulation.run_until(510_000, lambda: all(ledger.readings_of(s, 470_000, 480_000) for s in sources))
    foreseen_ms = wave_ms(steering.mesh, np.array(steering.rollout.parent), steering.sent_bits)
    assert simulation.now_ms - 480_000 == pytest.approx(foreseen_ms, rel=0.35)


def test_waves_in_the_same_air_slow_each_other():
    mesh, demand = measured(twins())
    parent, bits = mesh.tree(0, mesh.tries)[1], 100.0 * demand.join.sources
    together_ms = wave_ms(mesh, parent, bits, busy_ms=2 * air_ms(mesh, parent, bits))
    assert together_ms == pytest.approx(wave_ms(mesh, parent, 2 * bits))
    assert together_ms > 1.5 * wave_ms(mesh, parent, bits)


def test_a_crowd_next_to_the_base_costs_about_what_was_foreseen(tmp_path):
    simulation = Simulation(twins(duration_s=1500, distance_m=200), tmp_path, "ship-all")
    steering, radios = simulation.base.steering, simulation.world.medium.transceivers

    def spent_mj_by(time_ms):
        simulation.run_until(time_ms)
        return sum(radio.spent_mj for node, radio in radios.items() if node)

    before_mj = spent_mj_by(630_000)
    round_mj = (spent_mj_by(1_230_000) - before_mj) * steering.rollout.round_ms / 600_000
    traffic = Traffic(steering.sent_bits, steering.sent_bits > 0)
    assert spread_mj(steering.mesh, traffic).sum() < 0.85 * round_mj
    assert spread_mj(steering.mesh, traffic, wave_mj=crowded_mj).sum() == pytest.approx(round_mj, rel=0.15)
