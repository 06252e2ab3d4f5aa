"""A serial cable made of two pseudo-terminals, which can be unplugged and can pick up noise."""

import os
import select
import threading
import tty
from contextlib import suppress


class Cable:
    def __init__(self, folder):
        self.ends = str(folder / "tty-base"), str(folder / "tty-gateway")
        self.plug_in()

    def plug_in(self):
        """As with USB, the devices appear anew, under the same names."""
        self._pairs, self._is_plugged_in = [os.openpty() for _ in self.ends], True
        for (master, slave), end in zip(self._pairs, self.ends, strict=True):
            tty.setraw(slave)
            os.set_blocking(master, False)
            os.symlink(os.ttyname(slave), end)
        self._thread = threading.Thread(target=self._carry, daemon=True)
        self._thread.start()

    def unplug(self):
        self._is_plugged_in = False
        self._thread.join()
        for pair, end in zip(self._pairs, self.ends, strict=True):
            os.unlink(end)
            for descriptor in pair:
                os.close(descriptor)

    def add_noise(self, data):
        for master, _ in self._pairs:
            self._write(master, data)

    def _carry(self):
        one, other = (master for master, _ in self._pairs)
        while self._is_plugged_in:
            for ready in select.select([one, other], [], [], 0.05)[0]:
                self._write(one if ready == other else other, os.read(ready, 1_024))

    def _write(self, master, data):
        """What nobody reads for a second is lost. That is counted in steps, since the reader is a thread of
        this process, and a pause of all of it must not pass for that."""
        while data and any(select.select([], [master], [], 0.05)[1] for _ in range(20)):
            with suppress(BlockingIOError):
                data = data[os.write(master, data) :]
