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
from meshjoin.net.learning import Learner
from meshjoin.net.ports import NEVER
from meshjoin.net.reckoning import Reckoning, worst_ppb
from meshjoin.net.timing import Timing
from meshjoin.net.trust import MARK_BYTES, Ration, Rival, agree, mark_of
from meshjoin.wire import time_frames as t
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.keyring import Key

STATE_BYTES = 400  # of RAM: the reckoning, the timers, the ration, and the two tables below
MOST_SOURCES, MOST_OWED = 8, 4
LOOSE_US = 40_000  # that neighbours may differ by, where no MAC cares
ASKS, OLD_ANSWERS = 8, 4  # in one turn: that may go unanswered; that may bring only the last pulse's time
LOST_ASKS = 4  # in place of ASKS, for a node that is likely to be out of step
OFFERS = 3  # of one piece of news, unless a neighbour shows that it has taken it
FRAMES_PER_MISS, FRAMES_PER_LEVEL = 8, 30  # of a source's load, that weigh as much
EAGER_ASKS = 10  # out of turn, with each of which the least pause between them doubles
MISSES_PER_LEVEL = 4  # of a source, that count as one hop more. After ASKS it is forgotten
ASK_TRIES, LEAST_PATIENCE_US = 7, 700_000  # for which an answer is awaited
SPREAD_TRIES = 8  # over which the neighbours spread what they say aloud
LEVEL_ASKS = 7  # for which each level has time, before the next asks it
TURN_ASKS = 3  # over which a level spreads its questions, where they can collide
URGENT_CALL_US, CALL_US, STALE_TURN_US = 8_000_000, 30_000_000, 120_000_000
FAR_OUT_US = 700_000  # a bound from which stamps will soon be in doubt, and frames may be turned away
MOST_GUESSES = 8  # wrong tags, after which a question is given up
PREVAILING_PULSES = 3  # for which a node that has changed its mind has others take its word for it


def pulse_us(settings: Settings) -> int:
    """A whole number of rounds, if it is as long as one."""
    whole_ms, round_ms = settings.pulse_ms, Timing.of(settings).longest_round_ms
    return 1000 * (whole_ms // round_ms * round_ms or whole_ms)


class _Source:
    def __init__(self, level: int) -> None:
        self.level, self.misses, self.load = level, 0, 0
        self.has_been_asked = False

    @property
    def cost(self) -> int:
        """A busy one is spared, since its battery will be the first to go."""
        hops = self.level + self.misses // MISSES_PER_LEVEL + (self.load >= FRAMES_PER_LEVEL)
        return (hops << 10) + self.misses % MISSES_PER_LEVEL * FRAMES_PER_MISS + self.load


class _Owed(NamedTuple):
    """An answer. One to a call is dropped if another neighbour gives as good a one first."""

    due_us: int
    heard_us: int
    challenge: bytes
    key: Key


class Timekeeper:
    """All its times are ticks, but for those that it tells and is told. A gateway's ticks are the time."""

    def __init__(
        self,
        node: int,
        settings: Settings,
        is_gateway: bool,
        keys: list[Key],
        random: Random,
        transmit: Callable[[Frame], None],
    ) -> None:
        self.keys = keys
        """The group keys that its node accepts, oldest first. It asks under the newest."""
        self.load = 0
        """Its driver counts each frame that the radio is given. It is halved in each pulse."""
        self.reckoning: Reckoning | None = Reckoning(0, 0, 0, 0) if is_gateway else None
        self._node, self._is_gateway, self._random, self._transmit = node, is_gateway, random, transmit
        self._is_sampled, self._worst = settings.radio.is_sampled, worst_ppb(settings.drift_ppm)
        timing = Timing.of(settings, node)
        self._pulse_us, self._first_turn_us = pulse_us(settings), 500 * timing.longest_round_ms
        self._patience_us = max(1000 * ASK_TRIES * timing.try_ms, LEAST_PATIENCE_US)
        self._spread_us = 1000 * SPREAD_TRIES * timing.crowded_ms
        self._tolerance_us = GUARD_US // 2 if self._is_sampled else LOOSE_US
        self._standing, self._learner = t.NO_STANDING, Learner(self._worst)
        self._sources: dict[int, _Source] = {}
        self._owed: dict[int, _Owed] = {}
        self._challenge, self._asked, self._asked_us, self._guesses = b"", BROADCAST, NEVER, 0
        self._is_asking = self._has_called = False
        self._misses = self._calls = self._old_answers = 0  # in this turn
        self._offerer, self._early_asks, self._offers_left = BROADCAST, 0, 0
        self._ask_at_us = NEVER if is_gateway else random.randrange(self._spread_us)
        self._offer_at_us = self._give_up_at_us = NEVER
        self._needed_until_us = self._prevailed_until_us = 0
        self._ration, self._rival = Ration(), Rival(self._worst)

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
            self._answer(ticks_us, asker, self._owed.pop(asker), True)
        if self._offer_at_us <= ticks_us:
            if self._offers_left:
                self._transmit(
                    t.write_offer(self.keys[-1], self._node, t.Offer(self._standing, self._learner.has_rate))
                )
            self._offers_left = max(self._offers_left - 1, 0)
            self._offer_at_us = ticks_us + 2 * self._spread_us if self._offers_left else NEVER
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
        """As its last bit comes in. Returns whether it was one of these, under a key that it has.

        Any other is the program's, which then finds out whether this node or that one lacks the newest."""
        key, message = next((key for key in self.keys if key.id == frame.key), None), t.read(frame)
        if key is None or message is None:
            return False
        if isinstance(message, t.Now):  # only its asker can tell whether it is genuine
            self._on_now(ticks_us, frame, message, key)
        elif not t.is_genuine(key, frame, b""):
            return False
        elif isinstance(message, t.When):
            self._on_when(ticks_us, frame, message, key)
        else:
            self._on_offer(ticks_us, frame.src, message.standing, True)
            if message.has_rate and not self._learner.has_rate and frame.src in self._learner.compared:
                self._take_up(ticks_us, frame.src, message.standing)
        return True

    # Telling.

    def _standing_at(self, ticks_us: int) -> t.Standing:
        if self._is_gateway and self.reckoning:
            return t.Standing(self.reckoning.time_at(ticks_us) // self._pulse_us, 0)
        return self._standing

    def _error_us(self, ticks_us: int) -> int:
        return 0 if self._is_gateway else self._learner.error_us(ticks_us)

    def _on_when(self, ticks_us: int, frame: Frame, when: t.When, key: Key) -> None:
        if when.asked == self._node and self.reckoning:
            self._answer(
                ticks_us, frame.src, _Owed(ticks_us, ticks_us, when.challenge, key), frame.dst == BROADCAST
            )
        elif when.asked == BROADCAST:
            if when.above == t.NO_STANDING:
                self._sources.pop(frame.src, None)
                self._needed_until_us = 0 if self.reckoning else ticks_us + STALE_TURN_US
            own = self._standing_at(ticks_us)
            # It may be out of step itself. One that lacks the pulse too falls in with it all the same.
            is_no_help = self._has_called and when.above == t.Standing(own.pulse, -t.MOST_LEVELS)
            is_ahead = (
                self.reckoning and when.above.pulse > self.reckoning.time_at(ticks_us) // self._pulse_us + 1
            )
            if ((own > when.above and not is_no_help) or is_ahead) and len(self._owed) < MOST_OWED:
                wait_us = 0 if self._is_gateway else self._random.randrange(self._spread_us)
                self._owed[frame.src] = _Owed(ticks_us + wait_us, ticks_us, when.challenge, key)

    def _answer(self, ticks_us: int, asker: int, owed: _Owed, aloud: bool) -> None:
        _, heard_us, challenge, key = owed
        reckoning, learner, standing = self.reckoning, self._learner, self._standing_at(heard_us)
        assert reckoning
        time_us = max(reckoning.time_at(heard_us), 0)
        age = max(time_us // self._pulse_us - standing.pulse, 0)
        now = t.Now(asker % 256, time_us, age, -standing.height, 0, heard_us, 0, 0)
        if not self._is_gateway:
            if age > t.MOST_AGE or not self._ration.allows(ticks_us, time_us, asker, challenge):
                return
            now = now._replace(has_prevailed=ticks_us < self._prevailed_until_us)
            rate, rate_error = (
                reckoning.rate_ppb / self._worst,
                learner.rate_error(ticks_us) * 1e9 / self._worst,
            )
            now = now._replace(
                error_us=learner.error_us(heard_us), rate=rate, rate_error=rate_error, load=self.load
            )
        self._transmit(t.write_now(key, self._node, BROADCAST if aloud else asker, now, challenge))

    # Asking.

    def _ask(self, ticks_us: int) -> None:
        asked, aloud = self._offerer, self._is_sampled
        apart_us = (
            self._error_us(ticks_us) if self._is_unsure(ticks_us) else self._learner.growth_us(ticks_us)
        )
        most = LOST_ASKS if apart_us > 2 * self._tolerance_us else ASKS
        if asked == BROADCAST and self.reckoning and self._sources and self._misses < most:
            least = min([source.cost for source in self._sources.values()])
            best = [node for node, source in self._sources.items() if source.cost == least]
            if self._is_unsure(ticks_us):  # then one whose crystal it has read before is of the most use
                best = [node for node in self._learner.compared if node in best] or best
            asked, aloud = self._random.choice(best), False
        self._has_called |= asked == BROADCAST
        above = t.Standing(self._standing.pulse, 0) if self._old_answers else self._standing
        if self._pulses_behind(ticks_us) <= 0:  # it is only out of step, which any neighbour can put right
            above = t.Standing(above.pulse, -t.MOST_LEVELS)
        mark = mark_of(self.reckoning.time_at(ticks_us)) if self.reckoning else bytes(MARK_BYTES)
        self._challenge = mark + self._random.randbytes(t.CHALLENGE_BYTES - MARK_BYTES)
        self._asked, self._offerer, self._is_asking, self._guesses = asked, BROADCAST, True, 0
        self._asked_us = self._ask_at_us = self._give_up_at_us = NEVER
        self._transmit(t.write_when(self.keys[-1], self._node, t.When(self._challenge, asked, above), aloud))

    def _give_up(self, ticks_us: int) -> None:
        self._challenge, self._asked_us, self._give_up_at_us = b"", NEVER, NEVER
        if not self._is_asking:
            return
        if source := self._sources.get(self._asked):
            source.misses += 1
            if source.misses >= ASKS:
                del self._sources[self._asked]
        self._is_asking, self._misses = False, self._misses + 1
        if self._offerer != BROADCAST:
            self._ask_soon(ticks_us, self._spread_us)
        elif self._has_called and self._old_answers:
            self._await_turn(ticks_us)
        elif not self._has_called:
            self._ask_soon(ticks_us, self._patience_us * min(self._misses, 3))
        else:
            self._calls += 1
            longest_us = URGENT_CALL_US if self._is_urgent(ticks_us) else CALL_US
            self._ask_soon(ticks_us, min(self._spread_us << min(self._calls // 3, 16), longest_us))

    def _ask_soon(self, ticks_us: int, within_us: int) -> None:
        self._ask_at_us = min(self._ask_at_us, ticks_us + within_us - self._random.randrange(within_us // 2))

    def _is_urgent(self, ticks_us: int) -> bool:
        """Until it is answered, it may be unable to speak with the mesh."""
        return self._is_far_out(ticks_us) or (self._is_sampled and self._pulses_behind(ticks_us) > 1)

    def _is_far_out(self, ticks_us: int) -> bool:
        return not self.reckoning or self.reckoning.bound_us(ticks_us, self._worst) > FAR_OUT_US

    def _await_turn(self, ticks_us: int) -> None:
        """While its rate is poor it asks out of turn too: before it is likely to be out of step."""
        assert self.reckoning
        self._is_asking = self._has_called = False
        self._misses = self._calls = self._old_answers = 0
        self._offerer, every_us = BROADCAST, self._pulse_us
        if self._pulses_behind(ticks_us) > 0:
            every_us = min(every_us, CALL_US if self._is_far_out(ticks_us) else STALE_TURN_US)
        rest_us = every_us // 4  # or a node whose level has risen would have its turn again
        wait_us = rest_us + (self._turn_us - self.reckoning.time_at(ticks_us + rest_us)) % every_us
        spread_us = self._patience_us * (TURN_ASKS if self._is_sampled else 1)
        if self._is_unsure(ticks_us):
            self._early_asks, spread_us = self._early_asks + 1, self._patience_us
            share = 2 if self._early_asks == 1 else 8  # the errors of all the hops above it add up
            sure_us = int(self._tolerance_us / share / self._learner.rate_error(ticks_us))
            wait_us = min(wait_us, max(sure_us, self._patience_us << min(self._early_asks // EAGER_ASKS, 16)))
        self._ask_at_us = ticks_us + wait_us + self._random.randrange(spread_us)

    def _is_unsure(self, ticks_us: int) -> bool:
        return self._learner.rate_error(ticks_us) * self._pulse_us > self._tolerance_us

    @property
    def _turn_us(self) -> int:
        """Into a pulse. The first levels have theirs once the round's wave is in."""
        return self._first_turn_us - self._standing.height * LEVEL_ASKS * self._patience_us

    def _pulses_behind(self, ticks_us: int) -> int:
        """It is 1 from its turn until it is answered."""
        if not self.reckoning:
            return NEVER
        return (self.reckoning.time_at(ticks_us) - self._turn_us) // self._pulse_us - self._standing.pulse

    def _on_offer(self, ticks_us: int, src: int, standing: t.Standing, is_meant: bool) -> None:
        """An answer to another node is as good as one, to a node that has had to call."""
        if self._is_gateway:
            return
        self._note_source(src, standing)
        if standing.pulse >= self._standing.pulse and standing.height <= self._standing.height:
            self._offers_left *= self._offers_left == OFFERS  # the time has gone past this node
        is_needed = self._pulses_behind(ticks_us) > 0 and (is_meant or self._has_called or not self.reckoning)
        if is_needed and standing.pulse > self._standing.pulse:
            self._take_up(ticks_us, src, standing)

    def _take_up(self, ticks_us: int, src: int, standing: t.Standing) -> None:
        known, self._calls = self._sources.get(self._offerer), 0
        if known is None or known.level > -standing.height:
            self._offerer = src
        if not self._is_asking:
            self._ask_at_us = min(self._ask_at_us, ticks_us + self._random.randrange(self._spread_us))

    def _note_source(self, node: int, standing: t.Standing) -> None:
        self._sources.setdefault(node, _Source(0)).level = -standing.height
        if len(self._sources) > MOST_SOURCES:
            del self._sources[max(self._sources, key=lambda each: self._sources[each].cost)]

    def _on_now(self, ticks_us: int, frame: Frame, now: t.Now, key: Key) -> None:
        standing = t.Standing(now.time_us // self._pulse_us - now.age, -now.level)
        is_awaited = self._asked_us <= ticks_us <= self._give_up_at_us and self._guesses < MOST_GUESSES
        if is_awaited and now.asker == self._node % 256:
            if t.is_genuine(key, frame, self._challenge):
                self._on_answer(ticks_us, frame.src, now, standing)
            else:
                self._guesses += 1
        elif frame.dst == BROADCAST:
            is_as_good = standing >= self._standing_at(ticks_us) and now.error_us <= 2 * self._error_us(
                ticks_us
            )
            if is_as_good and self._is_credible(ticks_us, now, standing):
                self._owed = {asker: owed for asker, owed in self._owed.items() if asker % 256 != now.asker}
            self._on_offer(ticks_us, frame.src, standing, False)

    def _on_answer(self, ticks_us: int, src: int, now: t.Now, theirs: t.Standing) -> None:
        """A call may have several."""
        if now.level >= t.MOST_LEVELS - 1:
            return
        if not (self._is_credible(self._asked_us, now, theirs) or self._gives_way(ticks_us, now, theirs)):
            return
        self._note_source(src, theirs)
        if src == self._asked and src in self._sources:
            self._sources[src].has_been_asked = True
        offered, own = t.Standing(theirs.pulse, theirs.height - 1), self._standing
        is_current = offered.pulse >= max((now.time_us - self._turn_us) // self._pulse_us, own.pulse)
        is_nearer = is_current and 2 * now.error_us < self._learner.error_us(self._asked_us)
        if not (offered > own or is_nearer or (self._is_asking and offered == own)):
            return
        if source := self._sources.get(src):
            source.misses = 0
            if offered.pulse > own.pulse and not self._is_unsure(ticks_us):  # or it needs the quickest way
                source.load = now.load or source.load
        behind = self._pulses_behind(ticks_us)
        if is_current or offered.pulse > own.pulse or behind > 1 or self._is_parting_from(now):
            self._adopt(ticks_us, src, now, offered)
        if is_current:
            self._rival.forget()
        if is_current or own == t.NO_STANDING:
            self._await_turn(ticks_us)
        elif self._is_asking:
            self._is_asking, self._old_answers = False, self._old_answers + 1
            if self._has_called or (behind <= 1 and self._old_answers > OLD_ANSWERS):
                self._await_turn(ticks_us)
            else:  # its source may be only late, unless this is not the first pulse that it lacks
                self._misses = ASKS if behind > 1 else 0
                self._ask_soon(ticks_us, LEVEL_ASKS * self._patience_us)

    def _forgive(self, level: int) -> None:
        """What it knows against a source fades, or one bad start would send it to a busy one for good.
        A level that was only overheard may have fallen since. Ids keep two nodes from trying each other."""
        for node, source in self._sources.items():
            source.misses = max(source.misses - 1, 0)
            if not source.has_been_asked and node < self._node:
                source.level = min(source.level, level)

    def _is_parting_from(self, now: t.Now) -> bool:
        """Whether the two clocks may be out of step before its next turn."""
        assert self.reckoning
        return 2 * abs(now.time_us - self.reckoning.time_at(self._asked_us)) > self._tolerance_us

    def _is_credible(self, ticks_us: int, now: t.Now, theirs: t.Standing) -> bool:
        told = Reckoning(ticks_us, now.time_us, 0, theirs.pulse * self._pulse_us)
        return self.reckoning is None or agree(self.reckoning, told, self._worst)

    def _gives_way(self, ticks_us: int, now: t.Now, theirs: t.Standing) -> bool:
        """To a rival time. It then starts again, as with none. One that has just done so holds its ground."""
        told = Reckoning(self._asked_us, now.time_us, 0, theirs.pulse * self._pulse_us)
        is_told_to = now.has_prevailed and ticks_us >= self._prevailed_until_us
        if not (self._rival.insists(told, now.level == 0) or is_told_to):
            return False
        self.reckoning, self._standing, self._learner = None, t.NO_STANDING, Learner(self._worst)
        self._prevailed_until_us = self._needed_until_us = ticks_us + PREVAILING_PULSES * self._pulse_us
        self._early_asks = 0
        self._owed.clear()
        self._rival.forget()
        return True

    def _adopt(self, ticks_us: int, src: int, now: t.Now, standing: t.Standing) -> None:
        before, had_rate, is_needed = self.reckoning, self._learner.has_rate, ticks_us < self._needed_until_us
        is_news = is_needed
        if before and self._pulses_behind(ticks_us) > 1:
            is_far = abs(now.time_us - before.time_at(self._asked_us)) > self._tolerance_us
            is_news |= is_far or self._is_far_out(ticks_us)
        self._learner.learn(self._asked_us, src, now, standing.pulse * self._pulse_us)
        has_news_of_rate = is_needed and self._is_sampled and self._learner.has_rate and not had_rate
        if has_news_of_rate or (is_news and standing.pulse > self._standing.pulse):
            self._offer_at_us, self._offers_left = ticks_us + self._random.randrange(self._spread_us), OFFERS
        if standing.pulse > self._standing.pulse:
            self.load >>= 1
            self._forgive(-standing.height)
        self.reckoning, self._standing = self._learner.reckoning, standing
