from contextlib import closing
from socket import AF_UNIX, socket

from meshjoin.service.drills import has_emulator, socket_in


def test_all_the_bases_on_one_machine_reach_the_deployments_emulator(tmp_path):
    for each in "bases/b", "other/b":
        (tmp_path / each).mkdir(parents=True)
    (tmp_path / "bases/bases.toml").touch()
    with socket_in(tmp_path) as address, closing(socket(AF_UNIX)) as emulator:
        emulator.bind(address)
        emulator.listen()
        assert has_emulator(tmp_path / "bases/b") and not has_emulator(tmp_path / "other/b")
