"""What exactly to ask a source for, and how large its answer is likely to be."""

from meshjoin.base.ledger import Ledger, Span
from meshjoin.base.muster import Muster
from meshjoin.base.steering import Steering
from meshjoin.node.source import ANSWER_BYTES
from meshjoin.planner.energy import full_bits
from meshjoin.wire.band import NOTHING, contains
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import Ask

SHORT_ASK_MS = 150_000  # readings for this long are not much dearer than their bounds
LONGEST_ASK_MS = 1_200_000
NOTE_BITS = 45
CLAIM_BITS = 25
FIRST_DENSITY = 0.7  # of the planner's cautious size for a series, until some have been measured
DENSITY_WEIGHT = 0.05


class Asks:
    def __init__(self, steering: Steering, ledger: Ledger) -> None:
        deployment = steering.mesh.deployment
        self._steering = steering
        self._rollout = steering.rollout
        self._ledger = ledger
        self._tick_ms = Cadence.of(deployment.settings).tick_ms
        self._tick_bits = full_bits(deployment, self._tick_ms)
        self._density = FIRST_DENSITY

    def word(self, station: int, spans: list[Span], is_urgent: bool, in_a_rush: bool, muster: Muster) -> Ask:
        """One span of whole ticks. Of a long absence, the newest part comes first."""
        band, anything = self._rollout.bands[station], self._ledger.anything[station]
        untold = [span for span in spans if span.unseen is anything]
        # Bounds or the usual claim will do, unless the source has given those already.
        futile = not untold and (
            band is None or muster.answered[station] or any(contains(band, span.unseen) for span in spans)
        )
        is_short = max(span.end_ms for span in spans) - min(span.start_ms for span in spans) <= SHORT_ASK_MS
        exact = futile or (is_urgent and is_short and (in_a_rush or band is None))
        spans = spans if exact else untold or spans
        end_ms = -(-max(span.end_ms for span in spans) // self._tick_ms) * self._tick_ms
        start_ms = min(span.start_ms for span in spans if span.end_ms > end_ms - LONGEST_ASK_MS)
        start_ms = max(start_ms, end_ms - LONGEST_ASK_MS) // self._tick_ms * self._tick_ms
        if exact or start_ms < muster.end_ms - muster.round_ms:
            return Ask(start_ms, end_ms, exact)
        return Ask(muster.end_ms - muster.round_ms, muster.end_ms, exact=False)

    def answer_bits(self, station: int, ask: Ask | None) -> float:
        if ask is None:
            return 0
        is_round = ask.end_ms - ask.start_ms <= self._rollout.round_ms
        if is_round and not ask.exact and self._rollout.bands[station] != NOTHING:
            return max(CLAIM_BITS, self._steering.sent_bits[station])
        tick_bits = max(
            self._density * self._tick_bits[station],
            self._steering.sent_bits[station] * self._tick_ms / self._rollout.round_ms,
        )
        return NOTE_BITS + min(tick_bits * (ask.end_ms - ask.start_ms) / self._tick_ms, 8 * ANSWER_BYTES)

    def note_series(self, station: int, span_ms: int, bits: int) -> None:
        """What answers have weighed is the best guess at what the next will."""
        if span_ms >= self._tick_ms and self._tick_bits[station]:
            density = bits * self._tick_ms / span_ms / self._tick_bits[station]
            self._density += DENSITY_WEIGHT * (density - self._density)
