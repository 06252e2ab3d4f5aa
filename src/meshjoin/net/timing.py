"""The times that follow from the radio's bit rate and latency. How much the channel loses is measured
instead."""

from typing import NamedTuple

from meshjoin.deployment import BASE, Settings
from meshjoin.wire.model import Shape

LONGEST_BURST_MS = 120_000  # a neighbour that fails for longer is dead, and trying it is not worth a battery
PACKET_LIFE_MS = 30_000
"""Nothing waits longer than this in one queue. Times on the wire are sent modulo a longer span."""
LONGEST_ROUND_MS = 300_000
BURSTY_MS = 1_200_000
"""For how long a flood's word holds that links fail in bursts."""
SHORT_BURST_MS, LONG_BURST_MS = 1_400, 7_000
"""How long a working link may stay silent. The base tells which holds, from what nodes have measured."""
PING_MS = 3_500  # on top of that, when a verdict rests on the failure
DETOUR_REST_MS = 5_000  # when every neighbour has failed
ANSWER_TRIES = 8  # before a flood is answered: the first neighbour to pass it on is seldom the best
CROWDED_FRAMES = 3.4  # of air time, that a try takes at least in a flood
TRIES_PER_FRAME = 1.5  # the air time that each frame takes near the base, on its last hops together
CROWD_TRIES = 5  # in which all of a crowd can send a frame
CROWD_FLOOD_TRIES = 12  # the same in a flood, where most keep quiet
CROWD_SURVEY_TURNS = 8  # full frames from each node, that take as long as its short ones of the survey
TURN_TRIES = 3  # for a flood to go one transmission further out, and for the answers to come back from there


class Timing(NamedTuple):
    try_ms: int  # one full frame and its acknowledgement, on a clear channel
    crowded_ms: (
        int  # the same when all the neighbours speak too, as in a flood. No latency is short enough to help
    )
    survey_ms: int  # from `survey_from_ms`, every node counts its neighbours' beacons for this long
    longest_round_ms: int  # of any plan
    is_crowd: bool = False  # all share one channel, so a try is mostly the wait for a turn
    survey_from_ms: int = 0

    @classmethod
    def of(cls, settings: Settings, node: int = BASE) -> "Timing":
        """A crowd's long tries are for its own nodes, and for the base, which has to wait for them."""
        radio = settings.radio
        try_ms = radio.hop_wait_ms + (radio.airtime_us(radio.frame_bytes) + radio.airtime_us(0)) // 1000
        try_ms = max(try_ms, 1)
        crowded_ms = max(try_ms, int(CROWDED_FRAMES * radio.airtime_us(radio.frame_bytes)) // 1000)
        survey_ms = max(10_000, min(settings.age_ms(settings.warmup_ms) // 15, 40_000))
        turn_ms = settings.crowd * radio.usual_airtime_us // 1000
        survey_ms = max(survey_ms, CROWD_SURVEY_TURNS * turn_ms)
        turn_ms *= node == BASE or node in settings.in_crowd or not settings.in_crowd
        try_ms = max(try_ms, turn_ms // CROWD_TRIES)
        crowded_ms = max(crowded_ms, turn_ms // CROWD_FLOOD_TRIES)
        longest_round_ms = round_limits_ms(settings.deadline_ms)[1]
        return cls(try_ms, crowded_ms, survey_ms, longest_round_ms, bool(turn_ms), settings.survey_from_ms)

    @property
    def exchange_ms(self) -> int:
        """A short frame and the frame that answers it."""
        return 2 * self.try_ms

    def live_from_ms(self, now_ms: int) -> int:
        """A window that ended before this has had its deadline, which is two of the longest rounds."""
        return now_ms - 2 * self.longest_round_ms

    def give_up_ms(self, is_bursty: bool, is_ping: bool = False) -> int:
        """About how long it takes to give a neighbour up."""
        burst_ms = LONG_BURST_MS if is_bursty else SHORT_BURST_MS
        return burst_ms + 8 * self.try_ms + (PING_MS + 20 * self.try_ms) * is_ping

    def pause_ms(self, is_bursty: bool) -> int:
        """About the longest that a node sends nothing, although it has a queue and a link that works."""
        return self.give_up_ms(is_bursty) + DETOUR_REST_MS

    def turn_ms(self, farther_etx: int) -> int:
        """From hearing a roll call to answering it, if the mesh reaches so much farther."""
        return (ANSWER_TRIES + TURN_TRIES * max(farther_etx, 0)) * self.crowded_ms

    @property
    def surveyed_ms(self) -> int:
        """By when neighbours have also told each other their counts."""
        return self.survey_from_ms + self.survey_ms * 3 // 2


def round_limits_ms(deadline_ms: int) -> tuple[int, int]:
    """The shortest and the longest round that a plan may have: a third of the deadline, and half of it."""
    shortest_s, longest_s = (max(min(deadline_ms // n, LONGEST_ROUND_MS) // 1000, 1) for n in (3, 2))
    return 1000 * shortest_s, 1000 * longest_s


def usual_shape(settings: Settings) -> Shape:
    """For a series whose table a relay cannot know: the first table's."""
    table = next(iter(settings.tables.values()))
    return Shape(table.period_ms, len(table.columns))


def next_multiple(after_ms: int, of_ms: int) -> int:
    return (after_ms // of_ms + 1) * of_ms
