"""A node that is not told the time: it is driven by ticks, and gives its `Node` a clock.

Until its radio has learnt the time there is no `Node`. Readings go to the log *undated*, under their ticks.
They are then dated where they lie, newest first, and the `Node` starts on a log that has no hole. If power
fails before that, a later life dates them, with more doubt: see `node/undated`.

Nobody tells the time to a node that lacks the newest key. So meanwhile a bare `Transport` runs on ticks, and
fetches that: first the key, then the time.

If the time *leaps*, the old one or the new is false. The program then starts again, and the log sets aside
what does not fit the new one. A first time that the log refutes must insist: see `net/trust`.
"""

from collections.abc import Callable
from random import Random

from meshjoin.deployment import Settings, Station, Values
from meshjoin.net.pools import Memory
from meshjoin.net.ports import NEVER, Flash, Outbox
from meshjoin.net.reckoning import EXCHANGES_US, Reckoning, worst_ppb
from meshjoin.net.transport import Transport
from meshjoin.net.trust import LEEWAY_US, Rival, agree
from meshjoin.node import undated
from meshjoin.node.footprint import fixed_bytes
from meshjoin.node.log import Log, logged_doubt_ms
from meshjoin.node.program import Node
from meshjoin.node.stamps import Stamps
from meshjoin.wire.frame import Frame
from meshjoin.wire.keyring import Keyring

Witness = Callable[[int, int, int], None]
"""Is told a reading's tick in ms, its stamp, and its doubt or 0, just before those are written."""


class TimedNode:
    def __init__(
        self,
        station: Station,
        settings: Settings,
        key: Keyring,
        flash: Flash,
        seed: int,
        witness: Witness,
        later_witness: undated.Witness = lambda *_: None,
    ) -> None:
        self.node: Node | None = None
        self.outbox, self.wake_at_us = Outbox(), NEVER
        self._station, self._settings, self._key, self._flash, self._seed = (
            station,
            settings,
            key,
            flash,
            seed,
        )
        self._witness, self._worst = witness, worst_ppb(settings.drift_ppm)
        self._later_witness = later_witness
        table = settings.tables.get(station.kind)
        self._log = Log(flash, table, settings.hardware.flash_bytes, None) if table else None
        self._stamps: Stamps | None = None
        self._sampled_us = self._booted_us = self._peak_bytes = 0
        self._reckoning: Reckoning | None = None
        self._rival = Rival(self._worst)  # to what the log says
        memory, random = Memory(settings.hardware.ram_bytes, fixed_bytes(settings)), Random(~seed)
        self._bare = Transport(station.node, settings, key, self.outbox, memory, random)
        self._rearm(0)

    @property
    def peak_ram_bytes(self) -> int:
        return max(
            self._peak_bytes, self._bare.memory.peak_bytes, self.node.peak_ram_bytes if self.node else 0
        )

    @property
    def undated_position(self) -> int | None:
        """In the ring, of the next sample's record, if that will be undated."""
        return self._log.next_position if self._log and not self.node else None

    def on_reckoning(self, ticks_us: int, reckoning: Reckoning) -> None:
        before, self._reckoning = self._reckoning, reckoning
        has_leapt = before is not None and not agree(before, reckoning, self._worst)
        if self._stamps and not has_leapt:
            self._stamps.correct(ticks_us, reckoning)
        else:
            if self._stamps:
                self._stop(ticks_us)
            latest_ms = (
                reckoning.time_at(ticks_us) + reckoning.bound_us(ticks_us, self._worst) + LEEWAY_US
            ) // 1000
            is_refuted = self._log is not None and self._log.surely_past_ms > latest_ms
            if not is_refuted or has_leapt or self._rival.insists(reckoning, False):
                self._start(ticks_us, reckoning, latest_ms)
        self._rearm(ticks_us)

    def on_sample(self, ticks_us: int, values: Values | None) -> None:
        node, stamps = self.node, self._stamps
        assert self._log
        if not (node and stamps):
            self._sampled_us = ticks_us
            self._log.append_undated(ticks_us // 1000, values)
            return
        self._record(stamps.stamp(ticks_us))
        self._log.doubt_ms = logged_doubt_ms(stamps.bound_ms(ticks_us, stamps.now_ms))
        if values:
            self._witness(ticks_us // 1000, stamps.now_ms, self._log.doubt_ms)
        node.on_sample(stamps.now_ms, values)
        self._rearm(ticks_us)

    def on_timer(self, ticks_us: int, battery_mj: float) -> None:
        if self.node:
            self.node.on_timer(self._now_ms(ticks_us, self.node.wake_at_ms), battery_mj)
        else:
            self._bare.on_timer(ticks_us // 1000)
        self._rearm(ticks_us)

    def on_frame(self, ticks_us: int, frame: Frame) -> None:
        if self.node:
            self.node.on_frame(self._now_ms(ticks_us, NEVER), frame)
        elif self._key.accepted(frame.key) is None:
            self._bare.on_frame(ticks_us // 1000, frame)
        self._rearm(ticks_us)

    def on_sent(self, ticks_us: int, dst: int, acked: bool) -> None:
        if self.node:
            self.node.on_sent(self._now_ms(ticks_us, NEVER), dst, acked)
        else:
            self._bare.on_sent(ticks_us // 1000, dst, acked)
        self._rearm(ticks_us)

    def _stop(self, ticks_us: int) -> None:
        """As if it were booting again."""
        self._peak_bytes, self._seed, self._booted_us = self.peak_ram_bytes, self._seed + 1, ticks_us
        self.node = self._stamps = None
        if self._log:
            flash_bytes = self._settings.hardware.flash_bytes
            self._log = Log(self._flash, self._log.table, flash_bytes, None, is_leap=True)

    def _start(self, ticks_us: int, reckoning: Reckoning, latest_ms: int) -> None:
        log = self._log
        self._stamps = stamps = Stamps(
            reckoning, ticks_us, log.table.period_ms if log else NEVER, self._worst
        )
        if log:
            stamps.follow(self._sampled_us, self._date(log, stamps, reckoning, latest_ms))
            log.find_undated_lives(self._worst, self._later_witness)
        for blank_ms in stamps.advance(ticks_us, NEVER):
            assert log
            log.append(blank_ms, None)
        self.node = Node(
            self._station, self._settings, self._key, self._flash, stamps.now_ms, self._seed, log
        )
        self.outbox = self.node.outbox

    def _date(self, log: Log, stamps: Stamps, reckoning: Reckoning, latest_ms: int) -> int:
        """Returns the newest stamp. The boot is put as late as it can have been, since an earlier life may
        have vouched for all the time before it, and a wipe leaves no trace of that."""
        boot_us = self._booted_us
        booted_ms = (
            reckoning.time_at(boot_us) + reckoning.own_bound_us(boot_us, self._worst) + EXCHANGES_US
        ) // 1000
        log.go_by(booted_ms, latest_ms)
        floor_ms = max(booted_ms, log.dated_until_ms + 1, 0)
        newest_ms = next_ms = next_us = NEVER
        for position, ticks_ms, is_reading in log.undated():
            ticks_us = max(1000 * ticks_ms, boot_us)
            if next_ms == NEVER:
                newest_ms = next_ms = max(reckoning.time_at(ticks_us) // 1000, floor_ms + position)
            else:
                next_ms = max(stamps.backdate(ticks_us, next_us, next_ms), floor_ms + position)
            next_us, doubt_ms = ticks_us, logged_doubt_ms(stamps.bound_ms(ticks_us, next_ms))
            if is_reading:
                self._witness(ticks_ms, next_ms, doubt_ms)
            log.date(position, next_ms, doubt_ms)
            if doubt_ms:
                log.doubts.renew(next_ms, reckoning.time_us // 1000)
        return floor_ms if newest_ms == NEVER else newest_ms

    def _now_ms(self, ticks_us: int, timer_ms: int) -> int:
        assert self._stamps
        self._record(self._stamps.advance(ticks_us, timer_ms))
        return self._stamps.now_ms

    def _record(self, blanks_ms: list[int]) -> None:
        for blank_ms in blanks_ms:
            assert self.node
            self.node.on_sample(blank_ms, None)

    def _rearm(self, ticks_us: int) -> None:
        if self.node and self._stamps:
            self.wake_at_us = self._stamps.ticks_at(self.node.wake_at_ms, ticks_us)
        else:
            self.wake_at_us = NEVER if self._bare.wake_at_ms == NEVER else 1000 * self._bare.wake_at_ms
