"""The base of `meshjoin run`: a process that the emulator starts, so that faults can strike it too.

It is reached only through the gateway, like any other. But a crash is a real SIGKILL and a pause a real
SIGSTOP, and a mishap of the process becomes an outage of the world, as a node's does.
"""

import math
import os
import signal
import subprocess
from contextlib import suppress
from multiprocessing.connection import Connection

from meshjoin.deployment import BASE
from meshjoin.emulator.gateway.port import Port
from meshjoin.emulator.gateway.radio import GatewayRadio
from meshjoin.emulator.mote import Reading
from meshjoin.emulator.processes.children import spawn, tell
from meshjoin.emulator.processes.remote import Context, note_crash, note_failure
from meshjoin.scenario.model import Fault
from meshjoin.station.loop import Setup


class OwnBase(GatewayRadio):
    def __init__(self, setup: Setup, port: Port, context: Context, patience_s: float) -> None:
        super().__init__(port, context, patience_s)
        self._setup, self._pid_path = setup, setup.folder / "nodes" / f"{BASE}.pid"
        self._process: tuple[subprocess.Popen[bytes], Connection] | None = None
        self._silence: int | None = None  # the number of the outage that stands for it
        self._frozen = False
        if context.is_paced and not setup.service:
            self._tick_at_s = math.inf  # nobody would have a use for them

    @property
    def pids(self) -> list[int]:
        return [self._process[0].pid] if self._process else []

    def watch(self) -> None:
        """The process says nothing on its pipe but the traceback that it has failed with."""
        if not (self._process and self._process[1].poll()):
            return
        process, pipe = self._process
        try:
            traceback = pipe.recv()
        except (EOFError, ConnectionError):
            if process.wait() >= 0:
                raise ChildProcessError("the base's process could not run: see the error above") from None
        else:
            self.failures += 1
            note_failure(self._world, BASE, traceback, self.failures)
        self._crash()

    def boot(self, now_ms: int) -> None:
        self._process = process, pipe = spawn("meshjoin.emulator.processes.base_process")
        self._pid_path.write_text(f"{process.pid}\n")
        self._frozen = False
        tell(pipe, self._setup)
        super().boot(now_ms)

    def cut_power(self, while_writing: Reading | None) -> None:
        self.come_to_rest()
        self.kill()

    def kill(self) -> None:
        if self._process:
            (process, pipe), self._process = self._process, None
            with suppress(ProcessLookupError):  # its whole group, since the base may have started others
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            pipe.close()
            self._pid_path.unlink(missing_ok=True)
        self._port.dismiss()
        super().kill()

    def freeze(self, frozen: bool) -> None:
        """One that owes an answer to a clock that waits is never stopped, or it would never be woken."""
        frozen = frozen and not self._is_silent and (self.come_to_rest() or not self._context.is_paced)
        if frozen != self._frozen and self._process:
            self._frozen = frozen
            self._process[0].send_signal(signal.SIGSTOP if frozen else signal.SIGCONT)

    def claimed(self) -> None:
        """A second session in one life has missed messages, which only a restart makes good."""
        if self._held is not None:
            super().claimed()
        elif self._process:
            self._crash()

    def lost(self) -> None:
        """`watch` will find out why."""

    def _silence_changed(self) -> None:
        if self._is_silent and not self._frozen:
            self._silence = self._world.inject(Fault(self._agenda.now_ms, None, "pause", (BASE,)))
        elif self._silence is not None:
            self._world.end(self._silence)
            self._silence = None

    def _crash(self) -> None:
        self.kill()
        note_crash(self._world, BASE)
