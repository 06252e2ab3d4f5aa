import pytest

from meshjoin.emulator.processes.driver import LiveRun
from meshjoin.emulator.run_folder import clear
from meshjoin.emulator.virtual import Simulation
from tests.support.processes import FAST
from tests.support.programs import RELAYS
from tests.support.scenarios import line


def refuses_to_clear(run):
    with pytest.raises(BlockingIOError, match="still going"):
        clear(run)
    assert (run / "mesh.key").exists()


def test_a_run_cannot_be_deleted_while_it_goes_on_nor_while_it_only_serves(tmp_path):
    live = LiveRun(line(seconds=10), run := tmp_path / "run", FAST)

    def linger(summary):
        refuses_to_clear(run)
        live.stop()

    live.world.agenda.at(5_000_000, refuses_to_clear, run)
    live.run(linger=linger)
    clear(run)
    assert not [*run.iterdir()]


def test_nor_can_a_simulation(tmp_path):
    mesh = Simulation(line(), run := tmp_path / "run", software=RELAYS)
    refuses_to_clear(run)
    mesh.finish()
    clear(run)
