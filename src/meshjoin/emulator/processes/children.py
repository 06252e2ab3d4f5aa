"""Starting a fresh interpreter that cannot outlive us, with a private pipe to it.

A child gets its own session, so Ctrl-C reaches only the medium, which then winds the run up in
order. Secrets go down the pipe, never on a command line. A pipe holds little, so a thread tends each
direction: neither side can wait for the other to read, and a child that is frozen holds nobody up.
"""

import os
import subprocess
import sys
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from queue import Empty, SimpleQueue
from threading import Thread
from typing import Any

from meshjoin import disk
from meshjoin.lifeline import die_with


class Child:
    """Runs a module. Messages are anything but None."""

    def __init__(self, module: str, is_compiled: bool = False, descriptors: Sequence[int] = ()) -> None:
        self._pipe, theirs = Pipe()
        modules = ["meshjoin.compiled"] * is_compiled + [module]
        with theirs:
            self.process = subprocess.Popen(
                [sys.executable, "-P", "-m", *modules, str(os.getpid()), str(theirs.fileno())],
                stdin=subprocess.DEVNULL,
                pass_fds=[theirs.fileno(), *descriptors],
                env=os.environ | {"PYTHONPATH": os.pathsep.join(filter(None, sys.path))},
                start_new_session=True,
            )
        self.has_hung_up = False
        self._unsent, self._unheard = SimpleQueue[Any](), SimpleQueue[Any]()
        self._threads = [Thread(target=tend, daemon=True) for tend in (self._send, self._receive)]
        for thread in self._threads:
            thread.start()

    def tell(self, message: object) -> None:
        self._unsent.put(message)

    def hear(self, patience_s: float = 0) -> list[Any]:
        """Its messages, until it hangs up or has been silent that long."""
        messages = []
        with suppress(Empty):
            while not self.has_hung_up:
                if (message := self._unheard.get(timeout=patience_s)) is None:
                    self.has_hung_up = True
                else:
                    messages.append(message)
        return messages

    def reap(self) -> int:
        """Waits for a process that is ending, or has been killed. Returns its exit code."""
        exit_code = self.process.wait()
        self._unsent.put(None)
        for thread in self._threads:
            thread.join()
        self._pipe.close()
        return exit_code

    def _send(self) -> None:
        with suppress(OSError):  # a child that has died is found out by watching it, not here
            while (message := self._unsent.get()) is not None:
                self._pipe.send(message)

    def _receive(self) -> None:
        with suppress(EOFError, OSError):
            while True:
                self._unheard.put(self._pipe.recv())
        self._unheard.put(None)


def note_pid(path: Path, pid: int) -> None:
    """For people to read, so it is not worth waiting for."""
    disk.if_there_is_room(partial(disk.put, path, b"%d\n" % pid, durably=False))


def attach() -> Connection:
    """In the child: the other end of the pipe."""
    parent_pid, descriptor = map(int, sys.argv[1:])
    die_with(parent_pid)
    return Connection(descriptor)
