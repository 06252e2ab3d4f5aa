"""Virtual time on several cores: the very same run, with the battery nodes' programs in other processes.

No frame starts sooner than the hop latency after it is handed over. So within a *slice* of that length,
nothing that a battery node does can reach any other program. Each slice has three steps:

1. The first process runs the medium, the faults, the gateways and the base, and notes what befalls the nodes.
2. Each worker runs its own nodes through that, along with their timers and samples.
3. The first process books all the frames that were handed over, in the order of a run in one process.
"""

import signal
from multiprocessing.connection import Connection

from meshjoin import compiled
from meshjoin.lifeline import STOP_SIGNALS, die_with


def work(pipe: Connection, parent_pid: int, is_compiled: bool) -> None:
    """A worker's whole life. It must choose the build before it loads any of the emulator."""
    die_with(parent_pid)
    for number in STOP_SIGNALS:  # they may reach the whole group, and its nodes' flash has yet to be saved
        signal.signal(number, signal.SIG_IGN)
    if is_compiled:
        compiled.use()
    from meshjoin.emulator.parallel.worker import serve

    serve(pipe)
