"""Starts an API process, given its parent's id, and then the descriptors of its line and its listeners."""

import gc
import os
import signal
import socket
import sys
from multiprocessing.connection import Connection

from meshjoin.lifeline import die_with

NICENESS = 5  # so that the base comes first on a machine with few cores
THREAD_SWITCH_S = 0.0005  # so that a short request soon has its turn beside a long one

if __name__ == "__main__":
    parent_pid, line, *listeners = map(int, sys.argv[1:])
    die_with(parent_pid)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the whole group, and is for the base
    sys.setswitchinterval(THREAD_SWITCH_S)
    gc.disable()

    from meshjoin.serve.processes.worker import work

    def settle() -> None:
        gc.freeze()  # or each full collection would go through the libraries, and hold up every request
        gc.enable()
        os.nice(NICENESS)

    work(Connection(line), [socket.socket(fileno=each) for each in listeners], settle)
    os._exit(0)  # whatever its threads are still working on is of no use to anyone
