from meshjoin.emulator.processes.overtime import finish_ms, note_stuck
from meshjoin.emulator.virtual import Simulation
from tests.support.programs import RELAYS
from tests.support.scenarios import line


def test_a_base_that_hangs_while_it_only_serves_does_not_reopen_the_run(tmp_path):
    simulation = Simulation(line(), tmp_path, software=RELAYS)
    simulation.run_until(ended_ms := finish_ms(simulation.world))
    assert simulation.finish().ended_ms == ended_ms
    note_stuck(simulation.world, "process does not answer")
    assert finish_ms(simulation.world) == ended_ms
