"""A radio chip that pays for all the time that it is on, and what reaches its aerial.

It sleeps, listens on one channel, or sends. Each stretch of listening or sending is a *span*: it is billed
from `start_us`, has woken or turned by `ready_us`, and is logged when it ends. While it rests it takes
samples by itself. Nearly all of those sense nothing, so they are no events: they are counted, and logged with
the next span as `sampled_us`. Only a sample that meets a transmission is played.

There is no capture: whenever two transmissions that it can hear overlap on a channel, both are noise.
"""

from collections import deque
from typing import Protocol

from meshjoin.deployment import Radio
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.medium import LoggedSpan, Transceiver
from meshjoin.listening import CHANNELS, GUARD_US, TURN_US, next_sample_us
from meshjoin.net.ports import NEVER
from meshjoin.net.sampled import SampledMac
from meshjoin.wire.frame import Frame

ASLEEP, LISTENING, SENDING = 0, 1, 2


class Sampling:
    """Of one channel."""

    def __init__(self, channel: int, phase_us: int, period_us: int) -> None:
        self.channel, self.phase_us, self.period_us = channel, phase_us, period_us
        self.from_us = self.until_us = 0  # of the samples that have not been counted yet
        self.played_us = -1  # the latest that has been put on the agenda

    def next_us(self, from_us: int) -> int:
        return next_sample_us(max(from_us, self.from_us), self.phase_us, self.period_us)

    def count(self, until_us: int) -> int:
        return max((min(until_us, self.until_us) - self.next_us(0)) // self.period_us + 1, 0)


class Ether(Protocol):
    def radiate(
        self, sender: "SampledRadio", from_us: int, start_us: int, frame: Frame | None, is_ack: bool
    ) -> int:
        """A preamble, and from `start_us` perhaps a frame. Returns when that ends."""

    def log_span(self, span: LoggedSpan) -> None: ...

    def on_switched(self, chip: "SampledRadio") -> None: ...


class SampledRadio(Transceiver):
    """The methods that `net.phy.Phy` names are its MAC's."""

    def __init__(
        self, node: int, links: dict[int, float], radio: Radio, has_mains: bool, agenda: Agenda, ether: Ether
    ) -> None:
        super().__init__(node, links)
        self.on = False
        self._last_sent: Frame | None = None
        self.mac: SampledMac | None = None
        self.queued_us: dict[int, deque[int]] = {}  # by addressee: when each frame was handed over
        self.has_mains, self.channel = has_mains, 0
        self._agenda, self._ether = agenda, ether
        self._tx_mw, self._rx_mw = float(radio.tx_mw), float(radio.rx_mw)
        self._wake_us, self._sense_us = radio.listening.wake_us, radio.listening.sense_us
        self._state, self._is_resting = ASLEEP, True
        self._start_us = self._ready_us = 0  # of the span
        self._tuned_us = 0  # since when it has listened on this channel, over any number of spans
        self._samplings: list[Sampling] = []
        self._sampled_us = 0  # that has been billed, but not logged
        self._noise_until_us = [-NEVER] * CHANNELS
        self._clash_until_us = [-NEVER] * CHANNELS  # until when two transmissions overlap
        self._alarm_us, self._alarms = NEVER, 0
        self._lead_us, self._has_time = 0, True

    # What the MAC may do.

    def now_us(self) -> int:
        return self._agenda.now_us

    def lead_us(self) -> int:
        return self._lead_us

    def has_time(self) -> bool:
        return self._has_time

    def set_alarm(self, at_us: int) -> None:
        at_us = max(at_us, self._agenda.now_us)
        if at_us != self._alarm_us:
            self._alarm_us, self._alarms = at_us, self._alarms + 1
            if at_us != NEVER:
                self._agenda.at(at_us, self._ring, self._alarms)

    def sample(self, channel: int, phase_us: int, period_us: int, until_us: int) -> None:
        self._bill_samples(self._agenda.now_us)
        sampling = Sampling(channel, phase_us - self._lead_us, period_us)
        sampling.from_us, sampling.until_us = self._agenda.now_us + self._wake_us, until_us
        self._samplings = [
            each for each in self._samplings if each.channel != channel or each.period_us != period_us
        ]
        self._samplings.append(sampling)

    def rest(self, channel: int | None) -> None:
        now_us = self._agenda.now_us
        if channel is not None:
            self.listen(channel)
        elif self._state != ASLEEP:
            self._enter(ASLEEP, self.channel, now_us, now_us)
        self._is_resting = True
        for sampling in self._samplings:
            sampling.from_us = now_us + (self._wake_us if channel is None else TURN_US)
            self._play(sampling)

    def listen(self, channel: int) -> int:
        self._is_resting = False
        if self._state != LISTENING or self.channel != channel:
            self._switch_to(LISTENING, channel)
        return max(self._tuned_us, self._agenda.now_us)

    def is_busy(self) -> bool:
        return self._state == LISTENING and self._noise_until_us[self.channel] > self._agenda.now_us

    def send(self, channel: int, preamble_us: int, frame: Frame | None) -> int:
        self._switch_to(SENDING, channel)
        self._last_sent = frame
        return self._ether.radiate(self, self._ready_us, self._ready_us + preamble_us, frame, False)

    def acknowledge(self, frame: Frame) -> int:
        if (ack := self.acknowledgement(frame)) is None:
            return self._agenda.now_us
        self._switch_to(SENDING, self.channel)
        return self._ether.radiate(self, self._ready_us, self._ready_us, ack, True)

    # What its node's clock does.

    def keep_time(self, lead_us: int) -> None:
        self._set_clock(lead_us, True)

    def lose_time(self, lead_us: int) -> None:
        self._set_clock(lead_us, False)

    def _set_clock(self, lead_us: int, has_time: bool) -> None:
        now_us, had_time = self._agenda.now_us, self._has_time
        self._bill_samples(now_us)
        for sampling in self._samplings:
            due_us = sampling.next_us(0)
            sampling.phase_us += self._lead_us - lead_us
            if self._state == ASLEEP and due_us + GUARD_US < sampling.next_us(0) <= sampling.until_us:
                self._pay_for_samples(1)  # the one that was due, or a correction would come for free
        self._lead_us, self._has_time = lead_us, has_time
        for sampling in self._samplings:
            self._play(sampling)
        if self.mac is not None and has_time != had_time:
            self.mac.on_clock()

    # What the air does.

    def meet(self, channel: int, end_us: int) -> None:
        """A transmission that it can hear begins."""
        noise_until_us = self._noise_until_us[channel]
        if noise_until_us > self._agenda.now_us:
            self._clash_until_us[channel] = max(self._clash_until_us[channel], min(noise_until_us, end_us))
        if end_us > noise_until_us:
            self._noise_until_us[channel] = end_us
            for sampling in self._samplings:
                if sampling.channel == channel:
                    self._play(sampling)

    def is_listening(self, channel: int) -> bool:
        return self._state == LISTENING and self.channel == channel

    def has_received(self, channel: int, from_us: int, start_us: int) -> bool:
        """Whether it has listened all through the frame that now ends, and met nothing else."""
        if self._tuned_us > start_us or self._clash_until_us[channel] > start_us:
            return False
        if self._is_resting:  # then it leaves for each sample, unless it senses that something has begun
            for sampling in self._samplings:
                left_us = sampling.next_us(start_us - self._sense_us - TURN_US) - TURN_US
                if left_us <= from_us and left_us + TURN_US <= sampling.until_us:
                    return False
        return True

    def fall_quiet(self, frame: Frame | None, is_ack: bool) -> None:
        """A transmission has ended on its channel."""
        if is_ack and not (frame and self._last_sent and self.is_answered(self._last_sent, frame)):
            frame, is_ack = None, False
        if self.mac is not None and not self.is_busy():
            self.mac.on_quiet(frame, is_ack)

    # Power, and the books.

    def switch(self, on: bool, now_us: int) -> None:
        if on != self.on:
            self._enter(ASLEEP, self.channel, now_us, now_us)
            self._samplings, self._alarm_us = [], NEVER
            self.close_books()
            super().switch(on, now_us)
            self._ether.on_switched(self)

    def spent_by_now_mj(self) -> float:
        now_us = self._agenda.now_us
        self._bill_samples(now_us)
        return self.spent_mj + self._power_mw() * (now_us - self._start_us) / 1e6

    def close_books(self) -> None:
        """Logs the span so far, which goes on as another."""
        now_us = self._agenda.now_us
        self._bill_samples(now_us)
        if self._state == ASLEEP and self._sampled_us:
            at_us = now_us - self._wake_us - self._sense_us  # a sample that is under way may yet begin a span
            self._ether.log_span((self.node, at_us, at_us, at_us, self.channel, False, self._sampled_us))
            self._sampled_us = 0
        elif self._state != ASLEEP:
            self._end_span(now_us)
            self._start_us, self._ready_us = now_us, max(self._ready_us, now_us)

    def _power_mw(self) -> float:
        return 0.0 if self._state == ASLEEP else self._tx_mw if self._state == SENDING else self._rx_mw

    def _switch_to(self, state: int, channel: int) -> None:
        now_us = self._agenda.now_us
        delay_us = max(self._wake_us, TURN_US) if self._state == ASLEEP else TURN_US
        self._enter(state, channel, now_us, max(now_us + delay_us, self._ready_us))
        self._is_resting = False

    def _enter(self, state: int, channel: int, start_us: int, ready_us: int) -> None:
        self._bill_samples(start_us)
        self._end_span(start_us)
        self._state, self.channel = state, channel
        self._start_us, self._ready_us, self._tuned_us = start_us, ready_us, ready_us

    def _end_span(self, end_us: int) -> None:
        start_us = self._start_us
        if self._state != ASLEEP and end_us > start_us:
            self.spent_mj += self._power_mw() * (end_us - start_us) / 1e6
            ready_us, sends = min(self._ready_us, end_us), self._state == SENDING
            self._ether.log_span(
                (self.node, start_us, ready_us, end_us, self.channel, sends, self._sampled_us)
            )
            self._sampled_us = 0

    def _bill_samples(self, now_us: int) -> None:
        """Those that have ended."""
        if self._state == ASLEEP:
            until_us = now_us - self._sense_us - 1
            for sampling in self._samplings:
                self._pay_for_samples(sampling.count(until_us))
                sampling.from_us = max(sampling.from_us, until_us + 1)

    def _pay_for_samples(self, count: int) -> None:
        on_us = count * (self._wake_us + self._sense_us)
        self._sampled_us += on_us
        self.spent_mj += self._rx_mw * on_us / 1e6

    def _play(self, sampling: Sampling) -> None:
        """Puts its next sample on the agenda, if that will sense something."""
        noise_until_us, now_us = self._noise_until_us[sampling.channel], self._agenda.now_us
        if self._is_resting and noise_until_us > now_us:
            at_us = sampling.next_us(now_us)
            if sampling.played_us != at_us <= min(noise_until_us - self._sense_us, sampling.until_us):
                sampling.played_us = at_us
                self._agenda.at(at_us + self._sense_us, self._sense, sampling, at_us)

    def _sense(self, sampling: Sampling, at_us: int) -> None:
        if self.mac is None or not self._is_resting or sampling.from_us > at_us:
            return
        if self._state == LISTENING and self._noise_until_us[self.channel] > at_us - TURN_US:
            return
        if sampling in self._samplings:
            start_us = at_us - (self._wake_us if self._state == ASLEEP else TURN_US)
            self._enter(
                LISTENING, sampling.channel, max(start_us, self._start_us), max(at_us, self._start_us)
            )
            self._is_resting = False
            self.mac.on_energy(sampling.channel)

    def _ring(self, number: int) -> None:
        """By its number, since one that was replaced may be for the very time at which a frame ends."""
        if number == self._alarms and self._alarm_us != NEVER and self.mac is not None:
            self._alarm_us = NEVER
            self.mac.on_alarm()
