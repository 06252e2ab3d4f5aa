"""`serve` is stopped before it is up."""

import signal
import subprocess
import sys

import pytest

from tests.support.deployments import PATIENCE_S

STOPPED_AS_IT_OPENS = """
import signal, sys
from meshjoin.cli.main import main
from meshjoin.service.folder import Folder

number = int(sys.argv.pop())
Folder.open = lambda path: signal.raise_signal(number)
main()
"""


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_base_that_is_stopped_while_it_starts_exits_with_0(tmp_path, number):
    command = [sys.executable, "-c", STOPPED_AS_IT_OPENS, "serve", tmp_path, str(number.value)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert (done.returncode, done.stderr) == (0, "")
