"""Starting a fresh interpreter that cannot outlive us, with a private pipe to it.

A child gets its own session, so Ctrl-C reaches only the medium, which then winds the run up in
order. Secrets go down the pipe, never on a command line.
"""

import os
import subprocess
import sys
from contextlib import suppress
from multiprocessing.connection import Connection, Pipe

from meshjoin.emulator.processes.worker import die_with


def spawn(module: str) -> tuple["subprocess.Popen[bytes]", Connection]:
    ours, theirs = Pipe()
    with theirs:
        process = subprocess.Popen(
            [sys.executable, "-m", module, str(os.getpid()), str(theirs.fileno())],
            stdin=subprocess.DEVNULL,
            pass_fds=[theirs.fileno()],
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            start_new_session=True,
        )
    return process, ours


def tell(pipe: Connection, message: object) -> None:
    """A child that has died is found out by watching it, not here."""
    with suppress(OSError):
        pipe.send(message)


def attach() -> Connection:
    """In the child: the other end of the pipe."""
    parent_pid, descriptor = map(int, sys.argv[1:])
    die_with(parent_pid)
    return Connection(descriptor)
