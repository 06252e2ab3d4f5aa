"""The base's process in `meshjoin run`: the same station as in `meshjoin serve`, set up through a pipe.

It is a fresh interpreter, not a fork, because it needs the heavy libraries that nodes must not
carry. It is started anew after every crash, on the same store.
"""

import os
import threading
import traceback

from meshjoin.emulator.processes.children import attach
from meshjoin.station.loop import BaseStation

if __name__ == "__main__":
    pipe = attach()
    os.set_inheritable(pipe.fileno(), False)  # so that it closes when this process ends
    station = BaseStation(pipe.recv(), fence=0)
    try:
        station.run(threading.Event())
    except Exception:
        pipe.send(traceback.format_exc())
        pipe.poll(None)  # until the emulator kills it
