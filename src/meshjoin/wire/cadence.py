"""The rhythm that base and nodes share, worked out by each from the settings alone.

Time is cut into ticks. A round is one to four ticks long and ends at a multiple of its length.
At the end of each round, sources speak.
"""

from dataclasses import dataclass

from meshjoin.deployment import Radio, Settings

MAX_ROUND_TICKS = 4
LONGEST_TICK_MS = 30_000
SHORTEST_TICK_MS = 5_000

PACKET_LIFE_MS = 40_000
"""Nothing waits longer than this in one node. Times on the wire are sent modulo a longer span."""

FIRST_WAIT_FRAMES = 9
WAIT_FRAMES_PER_HOP = 4
SLOT_FRAMES = 3.2  # for a hop of a round that is sent on trust, and a prod or two
LATEST_DUE_SHARE = 0.3  # of a tick
LONGEST_WAIT_MS = 14_000
LONGEST_RETRY_PAUSE_MS = 300
LONG_SPELL_MS = 250

GRADIENT_MS = 12_000
"""Time for routes to spread from the base to the edge, after the survey of links."""


@dataclass(frozen=True)
class Cadence:
    tick_ms: int
    short_round_ms: int  # half the deadline. Only where bad spells are long is a tick any shorter
    period_ms: int  # of the first table: series of its shape have the shortest code
    columns: int
    survey_ms: int  # from time 0, every node counts its neighbours' beacons
    hello_ms: int  # then, over this long, each tells the base whom it heard
    frame_ms: int
    is_bursty: bool  # links fail for a spell at a time

    @classmethod
    def of(cls, settings: Settings) -> "Cadence":
        table = next(iter(settings.tables.values()))
        short_round_ms = _clamp(settings.deadline_ms // 2000 * 1000, SHORTEST_TICK_MS, LONGEST_TICK_MS)
        has_half_ticks = (
            settings.radio.loss_burst_ms >= LONG_SPELL_MS and short_round_ms >= 2 * SHORTEST_TICK_MS
        )
        return cls(
            tick_ms=short_round_ms // 2 if has_half_ticks else short_round_ms,
            short_round_ms=short_round_ms,
            period_ms=table.period_ms,
            columns=len(table.columns),
            survey_ms=_clamp(settings.warmup_ms // 15, 10_000, 40_000),
            hello_ms=_clamp(settings.warmup_ms // 5, 15_000, 240_000),
            frame_ms=frame_ms(settings.radio),
            is_bursty=settings.radio.loss_burst_ms > 0,
        )

    def patience_ms(self, height: int) -> int:
        """How long to wait for word from so many hops away, before taking it that something has failed."""
        return min((FIRST_WAIT_FRAMES + height * WAIT_FRAMES_PER_HOP) * self.frame_ms, LONGEST_WAIT_MS)

    def due_ms(self, height: int) -> int:
        """How long after a round's end a node with so many hops below it should have spoken."""
        return int((height + 1) * SLOT_FRAMES * self.frame_ms)

    @property
    def latest_due_ms(self) -> int:
        return int(LATEST_DUE_SHARE * self.tick_ms)

    @property
    def hellos_from_ms(self) -> int:
        return self.survey_ms + GRADIENT_MS

    @property
    def hellos_until_ms(self) -> int:
        return self.hellos_from_ms + self.hello_ms


def frame_ms(radio: Radio) -> int:
    """How long one acknowledged frame takes to cross a link, on average."""
    success = max(1 - radio.loss, 0.5) ** 2
    try_ms = radio.hop_latency_ms + (radio.airtime_us(radio.payload_bytes) + radio.airtime_us(0)) / 1000
    return round(try_ms / success + 1.5 * radio.loss_burst_ms * min(radio.loss, 0.5))


def retry_pause_ms(radio: Radio) -> int:
    """Between tries of one frame, so that all of them together outlast a bad spell."""
    return min(-(-radio.loss_burst_ms // 8), LONGEST_RETRY_PAUSE_MS)


def next_multiple(after_ms: int, of_ms: int) -> int:
    return (after_ms // of_ms + 1) * of_ms


def unwrap(residue: int, bits: int, latest: int) -> int:
    """The largest number up to `latest` whose low `bits` are `residue`."""
    return latest - (latest - residue) % (1 << bits)


def _clamp(number: int, low: int, high: int) -> int:
    return max(low, min(number, high))
