"""When a radio that pays to listen does so. Every node works this out from the settings alone.

A node *samples* a channel: it wakes its radio, senses for energy, and sleeps again. It samples the wake-up
channel once in each period, at a phase that follows from its id. While it is alert, it also samples the
broadcast channel as each slot begins. journal/decisions/sampled-radio.md says how the figures were chosen.
"""

from typing import NamedTuple

WAKE_UP_CHANNEL, BROADCAST_CHANNEL = 0, 1
CHANNELS = 4  # the other two carry unicasts
PERIOD_US = 192_000  # about. It is much of a battery's drain, and most of a hop's wait
HOP_PERIODS = 0.45  # that timers allow for a hop's wait: a reply or a retry finds its receiver warm
LEAST_SLOT_US = 16_000
LEAST_SLOT_SAMPLES = 8  # a slot is as long as so many samples, or an alert radio would hardly sleep
GUARD_US = 1_000  # by which a neighbour's clock may differ, either way
TURN_US = 200  # to change the channel, or between sending and listening
SENSE_BITS, LEAST_SENSE_US = 8, 128  # as in IEEE 802.15.4
BACKOFF_STEPS = 8  # among which the senders of broadcasts contend
CALM_STEPS, CONTESTED_STEPS = 3, 6  # by which a knock may outlast the sample that it is for
INVITATIONS = 8  # moments after a knock, among which ids divide the neighbours that it may have woken
WARM_SLOTS = 2  # after a unicast, in each of which both its ends sample the wake-up channel
LINGER_STEPS = 3  # in which the next frame of a train begins
STATE_BYTES = 128  # that the MAC keeps: its timers, and the backoffs of a few links
_GOLDEN = 0x9E3779B1  # spreads consecutive ids evenly over 32 bits


class Listening(NamedTuple):
    wake_us: int
    sense_us: int
    slot_us: int  # holds one usual frame, and the contention for it
    period_us: int  # a whole number of slots

    @classmethod
    def of(cls, bitrate: int, wake_ms: float, frame_us: int) -> "Listening":
        wake_us, sense_us = round(1000 * wake_ms), max(SENSE_BITS * 1_000_000 // bitrate, LEAST_SENSE_US)
        slot_us = frame_us + (BACKOFF_STEPS + 2) * (sense_us + TURN_US) + 2 * GUARD_US
        slot_us = max(slot_us, LEAST_SLOT_US, LEAST_SLOT_SAMPLES * (wake_us + sense_us))
        return cls(wake_us, sense_us, slot_us, slot_us * max(round(PERIOD_US / slot_us), 1))

    @property
    def sample_us(self) -> int:
        """For which one sample keeps the radio on."""
        return self.wake_us + self.sense_us

    @property
    def duty(self) -> float:
        """The share of its time for which a radio is on, if nobody speaks."""
        return self.sample_us / self.period_us

    @property
    def step_us(self) -> int:
        """Of two senders that start a step apart, the later senses the earlier."""
        return self.sense_us + TURN_US

    @property
    def contention_us(self) -> int:
        """From a sample until any knock for it has ended, however the two clocks differ."""
        return 2 * GUARD_US + (CONTESTED_STEPS + 1) * self.step_us

    @property
    def tone_us(self) -> int:
        """It covers one sample, however the two clocks differ."""
        return 2 * GUARD_US + self.sense_us

    @property
    def inviting_us(self) -> int:
        return self.sense_us * 5 // 4

    def invitation_us(self, node: int) -> int:
        """From the end of a knock until that node, having sensed its own channel, invites the sender."""
        return self.step_us + TURN_US + node // 2 % INVITATIONS * self.sense_us

    def meeting_mj(self, tx_mw: float, rx_mw: float) -> tuple[float, float]:
        """What the sender and the receiver of a unicast spend around its frames, on average."""
        extra_us = CALM_STEPS * self.step_us // 2
        both_us = self.invitation_us(0) + INVITATIONS * self.sense_us // 2 + WARM_SLOTS * self.sample_us
        sender_nj = (self.tone_us + extra_us) * tx_mw + (both_us + 2 * self.step_us) * rx_mw
        lingering_us = GUARD_US + extra_us + (LINGER_STEPS + 2) * self.step_us
        return sender_nj / 1e6, (self.inviting_us * tx_mw + (both_us + lingering_us) * rx_mw) / 1e6

    def phase_us(self, node: int) -> int:
        """Of its samples of the wake-up channel. They keep clear of those of the broadcast channel."""
        clear_us = self.sample_us + TURN_US
        room_us = self.slot_us - 2 * clear_us
        place_us = (node * _GOLDEN & 0xFFFF_FFFF) * room_us * (self.period_us // self.slot_us) >> 32
        return place_us // room_us * self.slot_us + clear_us + place_us % room_us


def channel_of(node: int) -> int:
    """On which unicasts to it are sent."""
    return 2 + node % 2


def next_sample_us(from_us: int, phase_us: int, period_us: int) -> int:
    """The first that is no earlier."""
    return from_us + (phase_us - from_us) % period_us
