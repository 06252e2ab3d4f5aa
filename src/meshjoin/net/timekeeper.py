"""Learns the time from the neighbours, and tells it to them. It lies beside the MAC, and has only ticks.

The asker notes the tick at which its `When` ends, and is told what time that was, so no queue adds an error.

Time comes down from the gateways in *pulses*. In each, a node asks one of the neighbours that are fewest hops
from a gateway, a moment after those have asked theirs. So errors do not build up on the way, as in PulseSync.
It takes only a time of a better `Standing` than its own, so none goes round in a circle, and a district that
is cut off keeps together. A node whose rate is still poor asks sooner.

    a node that                                  does
    has its turn in a pulse                      asks a neighbour by address, up to ASKS times
    has had no answer, or has no time            *calls*: asks all its neighbours, aloud
    has had only old time in answer              calls once, and waits for its next turn
    has learnt what others must lack             *offers* it, aloud. Whoever is behind then asks

What is said *aloud* reaches a neighbour that is out of step. See journal/decisions/clocks.md.
"""

from collections.abc import Callable
from random import Random
from typing import NamedTuple

from meshjoin.deployment import Settings
from meshjoin.listening import GUARD_US
from meshjoin.net.ports import NEVER
from meshjoin.net.reckoning import Reckoning, worst_ppb
from meshjoin.net.timing import Timing
from meshjoin.wire import time_frames as t
from meshjoin.wire.frame import BROADCAST, Frame

STATE_BYTES = 200  # of RAM: the reckoning, the timers, and the two tables below
MOST_SOURCES, MOST_OWED = 6, 4
LONGEST_PULSE_S = 900
PULSE_BOUND_US = 150_000  # by which the bound may grow in one, so that several can be missed with no doubt
SAMPLED_PULSE_S, SAMPLED_PULSE_PPM = 120, 40  # in which wander takes a quarter of the MAC's guard
LOOSE_US = 20_000  # that neighbours may differ by, where no MAC cares
ASKS = 6
MISSES_PER_LEVEL, MOST_MISSES = 4, 6  # of a source: that count as one hop more; after which it is forgotten
ASK_TRIES, LEAST_PATIENCE_US = 7, 700_000  # for which an answer is awaited
SPREAD_TRIES = 8  # over which the neighbours spread what they say aloud
LEVEL_ASKS = 4  # for which each level has time, before the next asks it
URGENT_CALL_US, CALL_US, STALE_TURN_US = 10_000_000, 30_000_000, 120_000_000
FAR_OUT_US = 700_000  # a bound from which stamps will soon be in doubt, and frames may be turned away
MOST_GUESSES = 8  # wrong tags, after which a question is given up
ANSWER_EVERY_US, ANSWERS_AT_ONCE = 1_000_000, 64  # so that recorded questions cannot drain a battery


def pulse_us(settings: Settings) -> int:
    """A whole number of rounds, if it is as long as one."""
    pulse_s = min(PULSE_BOUND_US * 1000 / (2 * worst_ppb(settings.drift_ppm)), LONGEST_PULSE_S)
    if settings.radio.is_sampled:  # the error of a rate that wanders grows with the square of the time
        pulse_s = min(pulse_s, SAMPLED_PULSE_S * (SAMPLED_PULSE_PPM / settings.drift_ppm) ** 0.5)
    whole_ms, round_ms = round(1000 * pulse_s), Timing.of(settings).longest_round_ms
    return 1000 * (whole_ms // round_ms * round_ms or whole_ms)


class _Source:
    def __init__(self, level: int) -> None:
        self.level, self.misses = level, 0

    @property
    def cost(self) -> int:
        return MISSES_PER_LEVEL * self.level + self.misses


class _Owed(NamedTuple):
    """An answer to a call, unless another neighbour gives as good a one first."""

    due_us: int
    heard_us: int
    challenge: bytes


class Timekeeper:
    """All its times are ticks, but for those that it tells and is told. A gateway's ticks are the time."""

    def __init__(
        self,
        node: int,
        settings: Settings,
        is_gateway: bool,
        key: bytes,
        random: Random,
        transmit: Callable[[Frame], None],
    ) -> None:
        self.keys = [key]
        self.reckoning: Reckoning | None = Reckoning(0, 0, 0, 0) if is_gateway else None
        self._node, self._is_gateway, self._random, self._transmit = node, is_gateway, random, transmit
        self._is_sampled, self._worst = settings.radio.is_sampled, worst_ppb(settings.drift_ppm)
        timing = Timing.of(settings, node)
        self._pulse_us, self._first_turn_us = pulse_us(settings), 500 * timing.longest_round_ms
        self._patience_us = max(1000 * ASK_TRIES * timing.try_ms, LEAST_PATIENCE_US)
        self._spread_us = 1000 * SPREAD_TRIES * timing.crowded_ms
        self._tolerance_us = GUARD_US // 4 if self._is_sampled else LOOSE_US
        self._least_gap_us = self._gap_us = self._tolerance_us * 1_000_000_000 // self._worst
        self._standing = t.NO_STANDING
        self._anchor: Reckoning | None = None  # from which the rate is measured
        self._was_current = False
        self._sources: dict[int, _Source] = {}
        self._owed: dict[int, _Owed] = {}
        self._challenge, self._asked, self._asked_us, self._guesses = b"", BROADCAST, NEVER, 0
        self._is_asking = self._has_source = self._has_called = False
        self._tries, self._offerer = 0, BROADCAST
        self._ask_at_us = NEVER if is_gateway else random.randrange(self._spread_us)
        self._offer_at_us = self._give_up_at_us = NEVER
        self._needed_until_us = self._busy_until_us = 0

    @property
    def wake_at_us(self) -> int:
        return min(
            [
                self._ask_at_us,
                self._give_up_at_us,
                self._offer_at_us,
                *[o.due_us for o in self._owed.values()],
            ]
        )

    def on_timer(self, ticks_us: int) -> None:
        for asker in [asker for asker, owed in self._owed.items() if owed.due_us <= ticks_us]:
            owed = self._owed.pop(asker)
            self._answer(ticks_us, asker, owed.heard_us, owed.challenge, True)
        if self._offer_at_us <= ticks_us:
            self._offer_at_us = NEVER
            self._transmit(t.write_offer(self.keys[0], self._node, self._standing))
        if self._give_up_at_us <= ticks_us:
            self._give_up(ticks_us)
        if self._ask_at_us <= ticks_us:
            self._ask(ticks_us)

    def on_sent(self, ticks_us: int, frame: Frame) -> None:
        """As its last bit goes out."""
        if self._challenge and frame.payload.startswith(self._challenge):
            self._asked_us = ticks_us
            is_aloud = frame.dst == BROADCAST
            self._give_up_at_us = ticks_us + self._patience_us + self._spread_us * is_aloud

    def on_frame(self, ticks_us: int, frame: Frame) -> bool:
        """As its last bit comes in. Returns whether it was one of these."""
        message = t.read(frame)
        if isinstance(message, t.Now):  # only its asker can tell whether it is genuine
            self._on_now(ticks_us, frame, message)
        elif message is None or not self._is_genuine(frame, b""):
            return False
        elif isinstance(message, t.When):
            self._on_when(ticks_us, frame, message)
        else:
            self._on_offer(ticks_us, frame.src, message)
        return True

    def _is_genuine(self, frame: Frame, challenge: bytes) -> bool:
        return any(t.is_genuine(key, frame, challenge) for key in self.keys)

    # Telling.

    def _standing_at(self, ticks_us: int) -> t.Standing:
        return t.Standing(ticks_us // self._pulse_us, 0) if self._is_gateway else self._standing

    def _on_when(self, ticks_us: int, frame: Frame, when: t.When) -> None:
        if when.asked == self._node and self.reckoning:
            self._answer(ticks_us, frame.src, ticks_us, when.challenge, frame.dst == BROADCAST)
        elif when.asked == BROADCAST:
            if when.above == t.NO_STANDING:
                self._sources.pop(frame.src, None)
            if self._standing_at(ticks_us) <= when.above:
                self._needed_until_us = ticks_us + 2 * URGENT_CALL_US
            elif len(self._owed) < MOST_OWED:
                wait_us = 0 if self._is_gateway else self._random.randrange(self._spread_us)
                self._owed[frame.src] = _Owed(ticks_us + wait_us, ticks_us, when.challenge)

    def _answer(self, ticks_us: int, asker: int, heard_us: int, challenge: bytes, aloud: bool) -> None:
        assert self.reckoning
        if self._is_gateway or self._busy_until_us - ticks_us < ANSWERS_AT_ONCE * ANSWER_EVERY_US:
            self._busy_until_us = max(self._busy_until_us, ticks_us) + ANSWER_EVERY_US
            now = t.Now(asker, max(self.reckoning.time_at(heard_us), 0), self._standing_at(ticks_us))
            self._transmit(t.write_now(self.keys[0], self._node, now, challenge, aloud))

    # Asking.

    def _ask(self, ticks_us: int) -> None:
        asked, aloud = self._offerer, self._is_sampled
        if asked == BROADCAST and self.reckoning and self._sources and self._tries < ASKS:
            least = min([source.cost for source in self._sources.values()])
            best = [node for node, source in self._sources.items() if source.cost == least]
            asked, aloud = self._random.choice(best), False
        self._has_called |= asked == BROADCAST
        above = t.Standing(self._standing.pulse, 0) if self._has_source else self._standing
        self._challenge = self._random.randbytes(t.CHALLENGE_BYTES)
        self._asked, self._offerer, self._is_asking, self._guesses = asked, BROADCAST, True, 0
        self._asked_us = self._ask_at_us = self._give_up_at_us = NEVER
        self._transmit(t.write_when(self.keys[0], self._node, t.When(self._challenge, asked, above), aloud))

    def _give_up(self, ticks_us: int) -> None:
        self._challenge, self._asked_us, self._give_up_at_us = b"", NEVER, NEVER
        if not self._is_asking:
            return
        if source := self._sources.get(self._asked):
            source.misses += 1
            if source.misses >= MOST_MISSES:
                del self._sources[self._asked]
        self._try_again(ticks_us)

    def _try_again(self, ticks_us: int) -> None:
        self._is_asking, self._tries = False, self._tries + 1
        if self._offerer != BROADCAST:
            self._ask_at_us = ticks_us + self._random.randrange(self._spread_us)
        elif self._has_called and self._has_source:
            self._await_turn(ticks_us)
        else:
            longest_us = URGENT_CALL_US if self._is_urgent(ticks_us) else CALL_US
            gap_us = min(
                self._patience_us << min(self._tries, 16) >> (2 if self.reckoning else 0), longest_us
            )
            self._ask_at_us = ticks_us + gap_us - self._random.randrange(gap_us // 2)

    def _is_urgent(self, ticks_us: int) -> bool:
        """Until it is answered, it may be unable to speak with the mesh."""
        if not self.reckoning or self.reckoning.bound_us(ticks_us, self._worst) > FAR_OUT_US:
            return True
        return self._is_sampled and self._pulses_behind(ticks_us) > 1

    def _await_turn(self, ticks_us: int) -> None:
        assert self.reckoning
        self._is_asking = self._has_source = self._has_called = False
        self._tries, self._offerer, every_us = 0, BROADCAST, self._pulse_us
        if self._pulses_behind(ticks_us) > 0:
            is_far_out = self.reckoning.bound_us(ticks_us, self._worst) > FAR_OUT_US
            every_us = min(every_us, CALL_US if is_far_out else STALE_TURN_US)
        wait_us = every_us - (self.reckoning.time_at(ticks_us) - self._turn_us) % every_us
        self._ask_at_us = ticks_us + min(wait_us, self._gap_us) + self._random.randrange(self._patience_us)

    @property
    def _turn_us(self) -> int:
        """Into a pulse. The first levels have theirs once the round's wave is in."""
        return self._first_turn_us - self._standing.height * LEVEL_ASKS * self._patience_us

    def _pulses_behind(self, ticks_us: int) -> int:
        assert self.reckoning
        return (self.reckoning.time_at(ticks_us) - self._turn_us) // self._pulse_us - self._standing.pulse

    def _on_offer(self, ticks_us: int, src: int, standing: t.Standing) -> None:
        if self._is_gateway:
            return
        self._note_source(src, standing)
        if standing.pulse > self._standing.pulse and (
            not self.reckoning or self._pulses_behind(ticks_us) > 0
        ):
            known = self._sources.get(self._offerer)
            if known is None or known.level > -standing.height:
                self._offerer = src
            if not self._is_asking:
                self._ask_at_us = min(self._ask_at_us, ticks_us + self._random.randrange(self._spread_us))

    def _note_source(self, node: int, standing: t.Standing) -> None:
        self._sources.setdefault(node, _Source(0)).level = -standing.height
        if len(self._sources) > MOST_SOURCES:
            del self._sources[max(self._sources, key=lambda each: self._sources[each].cost)]

    def _on_now(self, ticks_us: int, frame: Frame, now: t.Now) -> None:
        if now.asker != self._node:
            if now.standing >= self._standing_at(ticks_us):
                self._owed.pop(now.asker, None)
            self._on_offer(ticks_us, frame.src, now.standing)
        elif self._asked_us <= ticks_us <= self._give_up_at_us and self._guesses < MOST_GUESSES:
            if self._is_genuine(frame, self._challenge):
                self._on_answer(ticks_us, frame.src, now)
            else:
                self._guesses += 1

    def _on_answer(self, ticks_us: int, src: int, now: t.Now) -> None:
        self._note_source(src, now.standing)
        offered, own = t.Standing(now.standing.pulse, now.standing.height - 1), self._standing
        is_current = offered.pulse >= (now.time_us - self._turn_us) // self._pulse_us
        if offered.height < -t.MOST_LEVELS or (offered <= own and not self._is_asking):
            return
        if offered < own and not (is_current and offered.pulse == own.pulse):
            return
        if source := self._sources.get(src):
            source.misses = 0
        if is_current or offered.pulse > own.pulse or self._pulses_behind(ticks_us) > 1:
            self._adopt(ticks_us, now.time_us, offered)
        if is_current or own == t.NO_STANDING:
            self._await_turn(ticks_us)
        elif self._is_asking:  # its source may be only late, unless this is not the first pulse that it lacks
            self._has_source = True
            self._tries = ASKS if self._pulses_behind(ticks_us) > 1 else self._tries + 1
            self._try_again(ticks_us)

    def _adopt(self, ticks_us: int, time_us: int, standing: t.Standing) -> None:
        before, anchor, asked_us = self.reckoning, self._anchor, self._asked_us
        is_newer, self._standing = standing.pulse > self._standing.pulse, standing
        rate_ppb = before.rate_ppb if before else 0
        self.reckoning = told = Reckoning(asked_us, time_us, rate_ppb, standing.pulse * self._pulse_us)
        is_current = self._pulses_behind(ticks_us) <= 0
        if anchor is None or (is_newer and not (is_current and self._was_current)):
            self._anchor = told  # its sources may have been corrected meanwhile
        elif 2 * (span_us := asked_us - anchor.ticks_us) >= min(self._gap_us, self._pulse_us):
            error_us = time_us - anchor.time_at(asked_us)
            rate_ppb = min(max(rate_ppb + error_us * 1_000_000_000 // span_us, -self._worst), self._worst)
            self.reckoning = self._anchor = told._replace(rate_ppb=rate_ppb)
            growth = min(max(2 * self._tolerance_us / max(abs(error_us), 1), 0.5), 3.0)
            self._gap_us = max(int(span_us * growth), self._least_gap_us)
        self._was_current = is_current
        is_news = before is not None and (
            abs(time_us - before.time_at(asked_us)) > 3 * self._tolerance_us
            or before.bound_us(ticks_us, self._worst) > FAR_OUT_US
        )
        if is_newer and (is_news or ticks_us < self._needed_until_us):
            self._offer_at_us = ticks_us + self._random.randrange(self._spread_us)
