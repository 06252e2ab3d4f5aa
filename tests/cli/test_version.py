from meshjoin import __version__
from tests.support.commands import meshjoin


def test_the_command_prints_its_version():
    ran = meshjoin("--version")
    assert (ran.returncode, ran.stdout) == (0, f"meshjoin {__version__}\n")
