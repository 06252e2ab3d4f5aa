"""Medium access by sampled listening, for a radio that collides and pays for all the time that it is on.

A sender wakes its receiver with a *tone*, a bare preamble on the wake-up channel, and sends the frame itself
on another, as in SCP-MAC. Only a tone's energy counts, so tones cannot collide.

- A unicast's tone is a *knock*: it covers its receiver's next sample, and goes on for a random time. When the
  last knock ends, a receiver whose own channel is clear *invites* its sender with a short tone. Only that
  sender is listening at the right moment, so the receiver picks one of several that cannot hear each other,
  much as in Strawman. The others knock again: see `net/contention`.
- The receiver lingers after each frame, so that a train needs one knock. Both ends then stay *warm*: for a
  moment they sample in every slot, so that a reply or a retry need not wait for a period.
- A broadcast's tone lasts a whole period, so that every neighbour meets it. They become *alert*, and the
  frame goes in one of the next slots, chosen at random, since carrier sense cannot part senders that are
  hidden from each other. A broadcast keeps them alert, so the next needs no tone.
- A gateway has mains power. It is always warm, and listens between its samples too. Only node 0 is known for
  one, and so only it is sent frames with no knock.
- Phases go by the node's own reckoning of the time. A node that has none is always alert, and a frame by
  which it may learn the time has a preamble of a whole slot, so that it meets a sample of any phase.

The MAC knows the settings, its node's id, and what its `Phy` tells it, the time included. It does one task at
a time: a generator that yields the time at which it wants to go on.
"""

from collections import deque
from collections.abc import Callable, Generator
from random import Random

from meshjoin.deployment import BASE, Settings
from meshjoin.listening import (
    BACKOFF_STEPS,
    BROADCAST_CHANNEL,
    GUARD_US,
    LINGER_STEPS,
    TURN_US,
    WAKE_UP_CHANNEL,
    WARM_SLOTS,
    channel_of,
    next_sample_us,
)
from meshjoin.net.contention import Contention
from meshjoin.net.phy import Phy
from meshjoin.net.ports import NEVER
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.time_frames import is_aloud, is_awaited

SPREAD_SLOTS = 6  # among which a broadcast chooses
ALERT_US = 6_000_000  # after a broadcast, so that the repeats of a flood need no tone
LONGEST_TRAIN_FRAMES = 12
TRAIN_MISSES = 2  # in a row, after which a receiver that has answered is taken to have gone

Task = Generator[int, None, None]


class SampledMac:
    def __init__(
        self,
        node: int,
        settings: Settings,
        has_mains: bool,
        phy: Phy,
        random: Random,
        on_frame: Callable[[Frame], None],
        on_sent: Callable[[int, bool], None],
    ) -> None:
        self._phy, self._random, self._on_frame, self._on_sent = phy, random, on_frame, on_sent
        self._times = times = settings.radio.listening
        self._node, self._channel, self._has_mains = node, channel_of(node), has_mains
        self._longest_us = settings.radio.airtime_us(settings.radio.frame_bytes) + times.slot_us
        self._queues: dict[int, deque[Frame]] = {}  # by addressee, as is the next
        self._ready_us: dict[int, int] = {}  # when its backoff ends
        self._links = Contention(times, random)
        self._task: Task | None = None
        self._next_dst, self._next_us = 0, NEVER
        self._is_catching = self._has_caught = self._is_acked = self._is_invited = False
        self._heard: Frame | None = None
        self._warmup_us, self._drifts = 1000 * settings.warmup_ms, settings.drift_ppm > 0
        self._woken_until_us = 0  # for which the neighbours are known to be alert
        self._alert_until_us, self._toned_us = 0, -ALERT_US
        phy.sample(
            WAKE_UP_CHANNEL, times.phase_us(node), times.slot_us if has_mains else times.period_us, NEVER
        )
        self.on_clock()
        self._rest()

    def on_clock(self) -> None:
        """All are alert while the mesh is commissioned, since that is mostly broadcasts."""
        phy, was_alert = self._phy, self._alert_until_us == NEVER
        self._alert_until_us, self._woken_until_us = 0, (self._warmup_us - phy.lead_us()) * phy.has_time()
        until_us = max(self._woken_until_us, (phy.now_us() + ALERT_US) * was_alert)
        self._stay_alert(NEVER if self._has_mains or not phy.has_time() else until_us)

    def transmit(self, frame: Frame) -> None:
        if frame.dst not in self._queues:
            self._queues[frame.dst] = deque([frame])
            self._back_off(frame.dst)
        else:
            self._queues[frame.dst].append(frame)
        if self._task is None:
            self._plan()

    def on_alarm(self) -> None:
        if self._task is None:
            self._begin(self._serve(self._next_dst, self._next_us))
        else:
            self._go_on()

    def on_energy(self, channel: int) -> None:
        """A sample has sensed some."""
        self._begin(self._receive_broadcast() if channel == BROADCAST_CHANNEL else self._follow_tone())

    def on_quiet(self, frame: Frame | None, is_ack: bool) -> None:
        """The channel that it listens on has fallen quiet, perhaps with a frame for this node."""
        if self._is_catching:
            self._has_caught, self._is_acked, self._heard = True, is_ack, None if is_ack else frame
            self._go_on()
        elif self._task is None and frame and not is_ack:
            self._begin(self._take(frame))

    def _begin(self, task: Task) -> None:
        self._task = task
        self._go_on()

    def _go_on(self) -> None:
        assert self._task is not None
        at_us = next(self._task, NEVER)
        if at_us == NEVER:
            self._task = None
            self._rest()
        else:
            self._phy.set_alarm(at_us)

    def _rest(self) -> None:
        self._phy.rest(self._channel if self._has_mains else None)
        self._plan()

    def _plan(self) -> None:
        """Chooses the queue whose chance comes first, and wakes in time for it."""
        times, now_us = self._times, self._phy.now_us()
        start_us, zero_us = NEVER, -self._phy.lead_us()
        for dst, ready_us in self._ready_us.items():
            at_us, lead_us = max(ready_us, now_us), 0
            if dst != BROADCAST and self._links.needs_knock(dst, at_us):
                lead_us = self._waking_us + GUARD_US
                at_us = next_sample_us(at_us + lead_us, zero_us + times.phase_us(dst), times.slot_us)
                if not self._links.may_be_warm(dst, at_us):
                    at_us = next_sample_us(at_us, zero_us + times.phase_us(dst), times.period_us)
            elif dst == BROADCAST and not self._needs_tone(at_us):
                lead_us = self._waking_us + GUARD_US + (BACKOFF_STEPS + 1) * times.step_us
                at_us = next_sample_us(at_us + lead_us, zero_us, times.slot_us)
            if at_us - lead_us < start_us:
                start_us, self._next_dst, self._next_us = at_us - lead_us, dst, at_us
        self._phy.set_alarm(start_us)

    @property
    def _waking_us(self) -> int:
        return max(self._times.wake_us, TURN_US)

    def _needs_tone(self, at_us: int) -> bool:
        if is_awaited(self._queues[BROADCAST][0]):
            return False
        return at_us + 2 * self._times.slot_us + self._waking_us > self._woken_until_us

    def _serve(self, dst: int, at_us: int) -> Task:
        if self._has_mains and self._phy.is_busy():  # the frame that is arriving may be for this node
            yield from self._catch(0)
        elif dst != BROADCAST:
            yield from self._unicast(dst, at_us)
        elif at_us > self._phy.now_us():
            yield from self._broadcast(at_us)
        else:
            yield from self._wake_neighbours()

    def _unicast(self, dst: int, sample_us: int) -> Task:
        if sample_us > self._phy.now_us():
            yield from self._knock(dst, sample_us)
            if not self._is_invited:
                self._links.on_turned_away(self._phy.now_us(), dst)
                if not self._links.gives_up(dst):
                    self._back_off(dst)
                    return
                # Node 0 may be listening all the same, and so may a neighbour that cannot be heard.
                if dst != BASE and self._queues[dst][0].wants_ack:
                    self._finish(dst, False)
                    self._back_off(dst)
                    return
        yield from self._send_train(dst)
        self._stay_warm()
        self._links.on_unicast(self._phy.now_us(), dst)
        self._back_off(dst)

    def _knock(self, dst: int, sample_us: int) -> Task:
        phy, times = self._phy, self._times
        yield sample_us - GUARD_US - self._delay_us
        end_us = phy.send(WAKE_UP_CHANNEL, self._links.knock_us(dst), None)
        yield end_us
        yield phy.listen(WAKE_UP_CHANNEL) + times.sense_us
        is_last = not phy.is_busy()
        if is_last:
            yield end_us + times.invitation_us(dst) + times.sense_us
        self._is_invited = is_last and phy.is_busy()

    def _send_train(self, dst: int) -> Task:
        phy, times, channel = self._phy, self._times, channel_of(dst)
        yield phy.listen(channel) + times.sense_us
        misses = TRAIN_MISSES - 1
        for _ in range(LONGEST_TRAIN_FRAMES):
            if phy.is_busy():
                self._links.on_turned_away(phy.now_us(), dst)
                break
            frame = self._queues[dst][0]
            # Node 0 leaves its channel for a moment in each slot.
            yield phy.send(channel, (times.step_us + TURN_US) * (dst == BASE), frame)
            is_acked = False
            if frame.wants_ack:
                yield from self._catch(phy.listen(channel) + times.sense_us)
                is_acked = self._is_acked
                misses = 0 if is_acked else misses + 1
            self._finish(dst, is_acked)
            if dst not in self._queues or misses >= TRAIN_MISSES:
                break
            yield phy.listen(channel) + times.step_us

    @property
    def _delay_us(self) -> int:
        """From the order to send until the first bit."""
        return TURN_US if self._has_mains else self._waking_us

    def _wake_neighbours(self) -> Task:
        """The tone outlasts any knock that the last neighbour could take it for."""
        times = self._times
        yield self._phy.send(WAKE_UP_CHANNEL, times.period_us + times.contention_us + 3 * times.step_us, None)
        self._toned_us = self._phy.now_us()
        self._woken_until_us = self._toned_us + self._slots_us
        self._stay_alert(self._woken_until_us)
        self._back_off(BROADCAST)

    @property
    def _slots_us(self) -> int:
        """After a tone, in which its broadcast will have gone."""
        return (SPREAD_SLOTS + 4) * self._times.slot_us

    def _broadcast(self, slot_us: int) -> Task:
        """The longest preamble starts first, and so wins the slot."""
        phy, times = self._phy, self._times
        early_us = GUARD_US + self._random.randrange(BACKOFF_STEPS) * times.step_us
        yield slot_us - early_us - times.step_us - self._delay_us
        yield phy.listen(BROADCAST_CHANNEL) + times.sense_us
        if phy.is_busy():
            yield from self._receive_broadcast()
            self._back_off(BROADCAST)
        else:
            frame = self._queues[BROADCAST][0]
            preamble_us = times.sense_us + (
                times.slot_us if self._drifts and is_aloud(frame) else early_us + GUARD_US
            )
            yield phy.send(BROADCAST_CHANNEL, preamble_us, frame)
            self._stay_alert(phy.now_us() + ALERT_US)
            self._woken_until_us = max(self._woken_until_us, self._toned_us + ALERT_US)
            self._finish(BROADCAST, False)

    def _follow_tone(self) -> Task:
        """One that outlasts any knock is for a broadcast."""
        phy, times = self._phy, self._times
        if phy.is_busy():
            self._begin_catching()
            yield phy.now_us() + times.contention_us
            self._is_catching = False
        if phy.is_busy():
            self._stay_alert(phy.now_us() + times.period_us + self._slots_us)
        else:
            yield from self._invite()
        self._stay_warm()

    def _invite(self) -> Task:
        phy, times = self._phy, self._times
        at_us = phy.now_us() + times.invitation_us(self._node)
        yield phy.listen(self._channel) + times.sense_us
        if not phy.is_busy():
            yield at_us - TURN_US
            yield phy.send(WAKE_UP_CHANNEL, times.inviting_us, None)
            while True:
                yield from self._catch(phy.listen(self._channel) + LINGER_STEPS * times.step_us)
                if not self._has_caught:
                    break

    def _receive_broadcast(self) -> Task:
        yield from self._catch(0)
        self._stay_alert(self._phy.now_us() + ALERT_US)

    def _catch(self, until_us: int) -> Task:
        """Listens until then for a transmission to begin, and to its end. Takes it if it is for this node."""
        self._begin_catching()
        if until_us:
            yield until_us
        if not self._has_caught and self._phy.is_busy():
            yield self._phy.now_us() + self._longest_us
        self._is_catching = False
        if self._heard:
            yield from self._take(self._heard)

    def _begin_catching(self) -> None:
        """Apart from its task, in which compiled code would take these values to stand across a `yield`."""
        self._is_catching, self._has_caught, self._is_acked, self._heard = True, False, False, None

    def _take(self, frame: Frame) -> Task:
        is_answered = frame.wants_ack and frame.dst != BROADCAST
        end_us = self._phy.acknowledge(frame) if is_answered else 0
        self._links.on_heard(frame.src)
        if frame.dst != BROADCAST:
            self._links.on_unicast(self._phy.now_us(), frame.src)
        self._on_frame(frame)
        if is_answered:
            yield end_us

    def _stay_warm(self) -> None:
        times = self._times
        until_us = self._phy.now_us() + WARM_SLOTS * times.slot_us + 2 * GUARD_US
        if times.slot_us < times.period_us and not self._has_mains:
            self._phy.sample(WAKE_UP_CHANNEL, times.phase_us(self._node), times.slot_us, until_us)

    def _stay_alert(self, until_us: int) -> None:
        if until_us > self._alert_until_us:
            self._alert_until_us = until_us
            self._phy.sample(BROADCAST_CHANNEL, 0, self._times.slot_us, until_us)

    def _finish(self, dst: int, is_acked: bool) -> None:
        frame = self._queues[dst].popleft()
        if dst != BROADCAST:
            self._links.on_tried(self._phy.now_us(), dst, frame.wants_ack, is_acked)
        if not self._queues[dst]:
            del self._queues[dst], self._ready_us[dst]
        self._on_sent(dst, is_acked)

    def _back_off(self, dst: int) -> None:
        if dst not in self._queues:
            return
        times, now_us = self._times, self._phy.now_us()
        if dst == BROADCAST:
            spread_us = 0 if self._needs_tone(now_us) else (SPREAD_SLOTS - 1) * times.slot_us
            wait_us = int(self._random.random() * spread_us)
        elif self._links.is_waiting(dst):
            sample_us = next_sample_us(now_us, times.phase_us(dst) - self._phy.lead_us(), times.period_us)
            wait_us = self._links.pause_us(sample_us - now_us)
        else:
            wait_us = self._links.backoff_us(dst)
        self._ready_us[dst] = now_us + wait_us
