"""The spans of a log whose stamps may be over a second out. The records are the truth, and a boot reads these
from them again. They go to the base with every answer that touches them, and with the rounds while new."""

from typing import NamedTuple

from meshjoin.wire.messages import Doubt, Fact

MOST_SPANS, SPAN_BYTES = 6, 16
NEWS_MS = 600_000  # for which a span that has grown goes with every round


class _Span(NamedTuple):
    start_ms: int
    end_ms: int
    bound_ms: int


class Doubts:
    def __init__(self, period_ms: int) -> None:
        self._period_ms = period_ms
        self._spans: list[_Span] = []  # in order
        self._news_from_ms = self._news_until_ms = 0

    def note(self, stamp_ms: int, bound_ms: int) -> None:
        """Of one record, in any order. With too many spans, the two nearest become one."""
        spans, reach_ms = self._spans, self._period_ms
        for at, (start_ms, end_ms, known_ms) in enumerate(spans):
            if known_ms >= bound_ms and start_ms <= stamp_ms < end_ms:
                return
            if known_ms == bound_ms and start_ms - reach_ms <= stamp_ms < end_ms + reach_ms:
                spans[at] = _Span(min(start_ms, stamp_ms), max(end_ms, stamp_ms + 1), bound_ms)
                return
        spans.append(_Span(stamp_ms, stamp_ms + 1, bound_ms))
        spans.sort()
        if len(spans) > MOST_SPANS:
            at = min(range(MOST_SPANS), key=lambda each: spans[each + 1].start_ms - spans[each].end_ms)
            one, other = spans[at], spans.pop(at + 1)
            spans[at] = _Span(one.start_ms, max(one.end_ms, other.end_ms), max(one.bound_ms, other.bound_ms))

    def bearing_on(self, node: int, start_ms: int, end_ms: int) -> list[Fact]:
        """Those with a reading that may have been taken in that span."""
        return [
            Doubt(node, each.start_ms, each.end_ms, each.bound_ms)
            for each in self._spans
            if each.start_ms - each.bound_ms < end_ms and start_ms < each.end_ms + each.bound_ms
        ]

    def news(self, node: int, now_ms: int) -> list[Fact]:
        return self.bearing_on(node, self._news_from_ms, now_ms) if now_ms < self._news_until_ms else []

    def renew(self, from_ms: int, now_ms: int) -> None:
        """Records from then on have just been put in doubt."""
        self._news_from_ms = from_ms if now_ms >= self._news_until_ms else min(self._news_from_ms, from_ms)
        self._news_until_ms = now_ms + NEWS_MS
