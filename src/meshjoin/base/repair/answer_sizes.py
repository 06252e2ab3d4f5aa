"""How many bytes a source's answer will take, by the answers that have lately come.

The channel carries bytes, not sources. The same hundred answers may take one second of it, or thirty.
"""

from meshjoin.deployment import Deployment
from meshjoin.net.pools import Budget
from meshjoin.net.timing import Timing
from meshjoin.node.source import answer_bytes
from meshjoin.wire import facts
from meshjoin.wire.messages import DIGESTS, Digested, Fact, Logged

FIRST_DIGESTS_BYTES = 16  # until any have come
LONG_ROUNDS = 4  # longer spans count as one length: their answers are cut, or have few windows due
BURST_SWELL = 4  # times the usual size of an answer. Noise alone may double it
MEMORY = 8  # answers


class AnswerSizes:
    def __init__(self, deployment: Deployment) -> None:
        settings = deployment.settings
        self._deployment, self._round_ms = deployment, Timing.of(settings).longest_round_ms
        queue_bytes = Budget.of(settings.hardware.ram_bytes).queue_bytes
        self._most_bytes = answer_bytes(queue_bytes, settings.radio.frame_bytes)
        self._swell = dict.fromkeys(settings.tables, 1.0)  # times the size at the usual rate
        self._digests_bytes = dict.fromkeys(range(1, LONG_ROUNDS + 1), float(FIRST_DIGESTS_BYTES))  # by span

    def note(self, index: int, fact: Fact) -> None:
        """In a cloudburst, gauges sample many times faster."""
        if isinstance(fact, Logged):
            kind = self._deployment.stations[index].kind
            swell = facts.size_bytes(fact) / self._usual_bytes(index, fact.end_ms - fact.start_ms)
            self._swell[kind] += (max(swell, 1) - self._swell[kind]) / MEMORY
        elif isinstance(fact, Digested):
            rounds = self._rounds(fact.end_ms - fact.start_ms)
            self._digests_bytes[rounds] += (facts.size_bytes(fact) - self._digests_bytes[rounds]) / MEMORY

    def expected_bytes(self, index: int, span_ms: int, asks: int) -> int:
        readings_bytes = self._usual_bytes(index, span_ms) * self._swell_of(index)
        digests_bytes = self._digests_bytes[self._rounds(span_ms)] * bool(asks & DIGESTS)
        return int(min(readings_bytes, self._most_bytes) + digests_bytes)

    def is_bursting(self, index: int) -> bool:
        return self._swell_of(index) > BURST_SWELL

    def _swell_of(self, index: int) -> float:
        return self._swell[self._deployment.stations[index].kind]

    def _rounds(self, span_ms: int) -> int:
        return min(max(-(-span_ms // self._round_ms), 1), LONG_ROUNDS)

    def _usual_bytes(self, index: int, span_ms: int) -> int:
        table = self._deployment.settings.tables[self._deployment.stations[index].kind]
        return 3 + len(table.columns) * span_ms // table.period_ms * 2 // 3
