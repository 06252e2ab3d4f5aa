"""Whether links are bursty: whether working links stay silent for seconds at a time, as measured.

On calm links a neighbour is given up in little more than a second. If neighbours that were given up are heard
again at once, links are failing in bursts, and every node is told to be more patient. Nodes then report the
bursts that they sit out, and the word is withdrawn when those cease.
"""

from collections.abc import Sequence
from enum import IntEnum

from meshjoin.net.timing import BURSTY_MS

REMEMBERED_MS, CALM_MS = 600_000, 240_000
FEWEST_BURSTS, NODES_PER_BURST = 2, 120  # nodes that must have met one, for it to be more than chance
PASSING_MS = 60_000  # after the links are called bursty, in which bursts may still be news of one fault
WEARING_SHARE = 1 / 3
"""Of the sources that speak. In a minute, bursts of 0.5 s trouble 0.15 of them, and bursts of 1.5 s 0.4.
The brief ones can reach it once, when the nodes' first reports come together, but do not stay there."""
SURE_SHARE = 1 / 2  # that needs no second look. Nor is there time for one in the warm-up
WEARING_WITHIN_MS = 60_000  # or two rounds. Given minutes, even the brief ones trouble that many
UNTESTED_MS = (
    3_600_000  # after wearing bursts, until a few sources can show calm. Before, it takes half as many
)

State = int | tuple[int | None, int, int] | None
"""When the links were declared bursty. If they are wearing, also when that last showed, and how many spoke.
None did if the survey has only hinted at bursts."""


class Burstiness(IntEnum):
    NONE = 0
    SOME = 1  # the links are bursty, perhaps only by the news of one fault
    LASTING = 2  # they go on, as no passing fault makes them
    WEARING = 3  # and many of those that send meet them


class BurstDetector:
    def __init__(self, nodes: int, warmup_ms: int = 0, whole: "BurstDetector | None" = None) -> None:
        self._warmup_ms, self._whole = warmup_ms, whole
        self.is_bursty = False
        """As the mesh was last told."""
        self._told_ms = self._bursty_since_ms = 0
        self._enough = FEWEST_BURSTS + nodes // NODES_PER_BURST
        self._fewest_witnesses = round(self._enough / SURE_SHARE)
        self._bursts: dict[int, int] = {}  # by index: when it last met one
        self._troubled_ms = set[int]()  # when lately it looked wearing
        self._wearing_ms = self._wearing_speakers = 0  # when it last was, and the most that spoke in it
        self._untested_ms = 0  # since then: when too few last spoke to show calm, or the base began to listen
        self._is_suspect = False  # the survey hinted at brief bursts, and no traffic has yet shown calm

    def of_part(self, nodes: int) -> "BurstDetector":
        part = BurstDetector(nodes, self._warmup_ms, self)
        part.follow(self)
        return part

    def follow(self, whole: "BurstDetector") -> None:
        """Its nodes have been told what the whole mesh was."""
        if self.is_bursty != whole.is_bursty:
            self.is_bursty, self._bursty_since_ms = whole.is_bursty, whole._bursty_since_ms
        self._told_ms = whole._told_ms

    def note_burst(self, now_ms: int, index: int) -> None:
        self._bursts[index] = now_ms

    def note_surveyed_burstiness(self, surveyed_ms: int, burstiness: Burstiness = Burstiness.WEARING) -> None:
        """They are taken to go on until a few sources have shown calm."""
        self._untested_ms = max(self._untested_ms, surveyed_ms)
        self._is_suspect = burstiness < Burstiness.WEARING
        if not self._is_suspect:
            self._wearing_ms = max(self._wearing_ms, surveyed_ms)
            self._wearing_speakers = max(self._wearing_speakers, 2 * self._fewest_witnesses)

    @property
    def is_wearing(self) -> bool:
        """As the survey or the whole mesh's traffic last showed."""
        return self._whole.is_wearing if self._whole else bool(self._wearing_speakers)

    def has_bursts(self, now_ms: int) -> bool:
        """Links are bursty, or half as many nodes as that takes have met a burst."""
        return self.is_bursty or 2 * self._bursts_since(now_ms - CALM_MS) >= self._enough

    def burstiness(self, now_ms: int, speakers: int, round_ms: int) -> Burstiness:
        """Only those that send meet bursts. So silence, as after a refusal, is no sign of calm."""
        within_ms = CALM_MS if self._wearing_speakers else min(max(WEARING_WITHIN_MS, 2 * round_ms), CALM_MS)
        met = self._bursts_since(max(self._bursty_since_ms + PASSING_MS, now_ms - within_ms))
        later = self._bursts_since(max(self._bursty_since_ms + PASSING_MS, now_ms - REMEMBERED_MS))
        if later >= self._enough and now_ms > self._warmup_ms:  # so the first ones were no fault's either
            all_met = self._bursts_since(now_ms - PASSING_MS - WEARING_WITHIN_MS)
            met = max(met, all_met if all_met >= SURE_SHARE * speakers > 0 else 0)
        if self.is_bursty and met >= max(self._enough, WEARING_SHARE * speakers):
            self._troubled_ms = {now_ms, *(ms for ms in self._troubled_ms if now_ms - ms <= 3 * within_ms)}
            has_lasted = self._wearing_speakers or now_ms - min(self._troubled_ms) >= within_ms
            if has_lasted or met >= SURE_SHARE * speakers or now_ms <= self._warmup_ms:
                self._wearing_ms, self._wearing_speakers = now_ms, max(speakers, met, self._wearing_speakers)
                self._untested_ms = now_ms if speakers < met else self._untested_ms
                return Burstiness.WEARING
        witnesses = self._wearing_speakers / 2 or self._is_suspect * self._fewest_witnesses
        if now_ms - self._wearing_ms >= UNTESTED_MS:
            witnesses = min(witnesses, self._fewest_witnesses)
        if speakers < witnesses:
            self._untested_ms = max(self._untested_ms, now_ms)
        if self._wearing_speakers and self._untested_ms >= max(self._wearing_ms, now_ms - CALM_MS):
            return Burstiness.WEARING
        self._wearing_speakers = 0
        self._is_suspect &= self._untested_ms >= now_ms - CALM_MS or self.has_bursts(now_ms)
        if self._is_suspect:
            return Burstiness.LASTING
        if not self.is_bursty:
            return Burstiness.NONE
        return Burstiness.LASTING if later >= self._enough else Burstiness.SOME

    @property
    def state(self) -> State:
        told_ms = self._told_ms if self.is_bursty else None
        has_finding = self._wearing_speakers or self._is_suspect
        return (told_ms, self._wearing_ms, self._wearing_speakers) if has_finding else told_ms

    def resume(self, now_ms: int, state: State) -> None:
        """A base that starts learns it from its store, or from its neighbours."""
        if isinstance(state, Sequence):
            (told_ms, self._wearing_ms, self._wearing_speakers), self._untested_ms = state, now_ms
            self._is_suspect = not self._wearing_speakers
        else:
            told_ms = state
        if told_ms is not None and now_ms - told_ms < BURSTY_MS:
            self.is_bursty, self._told_ms, self._bursty_since_ms = True, told_ms, now_ms

    def is_news(self, now_ms: int) -> bool:
        """Whether the mesh must be told: the links have worsened or calmed, or the last word will soon
        lapse."""
        is_lapsing = self.is_bursty and now_ms - self._told_ms > 0.85 * BURSTY_MS
        return is_lapsing or self._measured(now_ms) != self.is_bursty

    def tell(self, now_ms: int) -> bool:
        if self._measured(now_ms) != self.is_bursty:
            self.is_bursty, self._bursty_since_ms = not self.is_bursty, now_ms
            self._bursts.clear()
        self._told_ms = now_ms
        return self.is_bursty

    def _measured(self, now_ms: int) -> bool:
        if not self.is_bursty:
            return self._bursts_since(now_ms - REMEMBERED_MS) >= self._enough
        is_too_soon = now_ms - self._bursty_since_ms < CALM_MS
        return is_too_soon or self._bursts_since(now_ms - CALM_MS) > self._enough // 3

    def _bursts_since(self, since_ms: int) -> int:
        return sum(at_ms > since_ms for at_ms in self._bursts.values())
