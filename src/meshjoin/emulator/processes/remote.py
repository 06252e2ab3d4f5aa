"""A program in another process, as a `Device` of the world.

A fault of the scenario first lets the process answer what it was already told, then sends a real
signal. A mishap goes the other way: a process that is killed, falls silent or raises an exception
becomes an outage of the world, so that the mesh and the run folder agree with what really happened.
"""

import logging
from typing import Any

from meshjoin.deployment import Values
from meshjoin.emulator.board import Usage
from meshjoin.emulator.field import Field
from meshjoin.emulator.mote import Mote, Reading
from meshjoin.emulator.processes.context import Context
from meshjoin.emulator.processes.host import Audit, Died, Freeze, Host, Kill, Spoil, Spoilt, Start
from meshjoin.emulator.processes.switchboard import Event, Line
from meshjoin.emulator.processes.worker import Answer
from meshjoin.scenario.model import Fault
from meshjoin.wire.frame import BROADCAST, Frame

# How far mesh time may pass an unanswered event. A frame waits out the hop latency anyway, so only
# the excess over that is visible, as a slow CPU. A sample waits for a real disk, and starts nothing urgent.
SLOW_CPU_MS = 30
SLOW_FLASH_MS = 500
RESTART_AFTER_MS = 1_000
MOST_FAILURES = 10  # of one program: by then, restarting it is plainly no cure
SAMPLES = ("sample", "sample_as_power_fails")

log = logging.getLogger(__name__)


class RemoteDevice:
    def __init__(self, mote: Mote, host: Host, context: Context[Field], patience_s: float) -> None:
        self.node, self.failures = mote.node, 0
        self._mote, self._host, self._context, self._patience_s = mote, host, context, patience_s
        self._agenda, self._switchboard = context.world.agenda, context.switchboard
        self._lookahead_us = (context.world.settings.radio.hop_latency_ms + SLOW_CPU_MS) * 1000
        self._life = 0
        self._line: Line | None = None
        self.past_lives, self._since_boot = Usage(), tuple(Usage())
        self._silence: int | None = None  # the number of the outage that stands for it
        self._frozen = False

    @property
    def settled(self) -> bool:
        """No answer is worth waiting for."""
        return self._line is None or self._line.silent or not self._line.unanswered

    @property
    def silent(self) -> bool:
        """By itself, and not along with its machine."""
        return self._silence is not None

    def excuse(self, excused: bool) -> None:
        """Sets whether mesh time goes on without this process, as it does while its machine is in trouble."""
        if self._line and not self.silent:
            self._line.silent = excused
            self._line.restart_wait()

    def boot(self, now_ms: int) -> None:
        self._life, self._frozen = self._life + 1, False
        self._line = Line(self.node, self._life, self, self._patience_s)
        self._switchboard.connect(self._line)
        self._host.post(Start(self.node, self._life))
        self.call("boot", now_ms)

    def call(self, method: str, now_ms: int, *args: Any) -> None:
        if method != "on_frame":
            self._send(method, now_ms, args, self._lookahead_us)
        elif self._switchboard.holds_time or args[0].dst != BROADCAST:
            self._send(method, now_ms, tuple(args[0]), self._lookahead_us)
        elif self._line:
            self._switchboard.hold_broadcast(self._line, self._agenda.now_us, args[0])

    def sample(self, now_ms: int, values: Values | None) -> None:
        self._send("sample", now_ms, (values,), SLOW_FLASH_MS * 1000)

    def cut_power(self, while_writing: Reading | None) -> None:
        if while_writing:
            self.call("sample_as_power_fails", *while_writing)
        self._context.wait_until(lambda: self.settled)
        self.kill()

    def kill(self) -> None:
        self._host.post(Kill(self.node))
        self._end_life()

    def audit(self, times: list[int]) -> None:
        """Note as saved those of these readings that are in its flash. The process must be dead."""
        self._host.post(Audit(self.node, times))

    def spoil_flash(self, fault: Fault) -> None:
        """Wipes the flash or rolls it back. That is not done again when a run resumes inside the fault: by
        then the log may have been put back."""
        if Spoilt.by(self.node, fault) not in self._context.world.spoilt_flashes:
            self._host.post(Spoil(self.node, fault))

    def freeze(self, frozen: bool) -> None:
        """A process that owes an answer is never stopped, or the clock would wait for it before waking it."""
        frozen = frozen and self.come_to_rest()
        if frozen != self._frozen:
            self._frozen = frozen
            self._host.post(Freeze(self.node, frozen))

    def come_to_rest(self) -> bool:
        self._context.wait_until(lambda: self.settled)
        return self._line is not None and not self._line.unanswered

    def usage(self) -> Usage:
        return self.past_lives.followed_by(Usage(*self._since_boot))

    def answered(self, event: Event, answer: Answer) -> None:
        outbox, wake_at_ms, self._since_boot, found, result = answer
        self._context.world.note_found(found)
        self._mote.take_effects(event.sent_us, [Frame(*fields) for fields in outbox], wake_at_ms)
        if isinstance(result, list) and self._mote.clock:
            for dated in result:
                self._mote.note_saved(*dated)
        elif result and event.method in SAMPLES:
            self._mote.note_saved(event.now_ms)

    def silence_changed(self, silent: bool) -> None:
        world = self._context.world
        if silent:
            self._silence = self._suffer(Fault(self._agenda.now_ms, None, "pause", (self.node,)))
        elif self._silence is not None:
            world.end(self._silence)
            self._silence = None

    def died(self, death: Died) -> None:
        if self._line is None or death.life != self._life:
            return
        if death.exit_code >= 0:
            raise ChildProcessError(f"the process of node {self.node} could not run: see the error above")
        self._crash()

    def failed(self, traceback: str) -> None:
        """Records a bug in the node's program, and resets the node as a real board's watchdog would."""
        now_ms, error = self._agenda.now_ms, traceback.strip().splitlines()[-1]
        path = self._context.world.log_failure(self.node, now_ms, traceback)
        self.failures += 1
        if self.failures >= MOST_FAILURES:
            raise ChildProcessError(f"the program of node {self.node} keeps failing ({error}): see {path}")
        log.warning("At %.0f s, node %d failed and is restarted: %s", now_ms / 1000, self.node, error)
        self._crash()

    def _crash(self) -> None:
        self._end_life()
        now_ms = self._agenda.now_ms
        self._suffer(Fault(now_ms, now_ms + RESTART_AFTER_MS, "crash", (self.node,)))

    def _suffer(self, fault: Fault) -> int:
        return self._context.world.inject(fault)

    def _send(self, method: str, now_ms: int, args: tuple[Any, ...], lookahead_us: int) -> None:
        if self._line:
            now_us = self._agenda.now_us
            self._switchboard.send(self._line, Event(now_us, now_us + lookahead_us, method, now_ms, args))

    def _end_life(self) -> None:
        line, self._line = self._line, None
        if line is None:
            return
        self._switchboard.disconnect(line)
        self.past_lives, self._since_boot = self.usage(), tuple(Usage())
        self.silence_changed(False)
        if in_doubt := [event.now_ms for event in line.unanswered if event.method in SAMPLES]:
            self.audit(in_doubt)
