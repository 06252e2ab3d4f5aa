"""How long this node's links stay silent where they lose frames in bursts, and the patience that follows.

To give a neighbour up during a burst costs detours, news and orders, and a batch that misses its parent costs
several waves. So patience is in proportion to the silences that the node has sat out. It has a limit, as the
deadline does not grow with the bursts. Waves stay acknowledged, and tries stay a quarter of a second apart,
so a node still learns of a dead parent by itself, and of a burst's end at once.

That holds only while the links are bursty, and the node has lately met bursts. See
journal/decisions/bursts.md.
"""

from meshjoin.net.timing import BURSTY_MS, LONG_BURST_MS

HINT_TRIES, ENOUGH_HINTS = 4, 2  # that fail in a row: once in 160 frames by chance, at 15% loss
FIRST_GUESS_MS, GUESS_WEIGHT = 1_500, 2  # as if so many silences had been that long
MEMORY = 8  # silences
LONGEST_MEAN_MS = 2_200
MOST_SLACK_MS = 200
HOME_BY_MS = 24_000  # after its round's end, so that the base still has time to ask for what a wave lacks
HOME_MS_PER_COST = 100  # that a wave takes on such links


class Bursts:
    def __init__(self) -> None:
        self._mean_ms, self._count = FIRST_GUESS_MS, GUESS_WEIGHT
        self._hints, self._hinted_ms = 0, 0

    def are_met(self, now_ms: int) -> bool:
        return self._hints >= ENOUGH_HINTS and now_ms - self._hinted_ms < BURSTY_MS

    def note(self, now_ms: int, silence_ms: int, is_hint: bool, is_burst: bool) -> None:
        """The silence has lasted from a frame that was lost, until one got through."""
        if is_hint:
            earlier = self._hints * (now_ms - self._hinted_ms < BURSTY_MS)
            self._hints = ENOUGH_HINTS if is_burst else min(earlier + 1, ENOUGH_HINTS)
            self._hinted_ms = now_ms
        self._count = min(self._count + 1, MEMORY)
        self._mean_ms += (min(silence_ms, LONG_BURST_MS) - self._mean_ms) // self._count

    @property
    def slack_ms(self) -> int:
        """That a level of the tree adds to its children's due time, so that most waves are not late."""
        return min(self._mean_ms // 5, MOST_SLACK_MS)

    @property
    def stall_ms(self) -> int:
        """Of silence, after which another way is tried."""
        return self._times(3)

    @property
    def give_up_ms(self) -> int:
        return max(self._times(5), LONG_BURST_MS)

    def wait_ms(self, usual_ms: int, cost: int) -> int:
        """From a round's end, for which a node at that cost from the base waits for its children."""
        latest_ms = HOME_BY_MS - HOME_MS_PER_COST * cost
        return max(min(usual_ms + self._times(4), latest_ms), usual_ms)

    def _times(self, silences: int) -> int:
        return silences * min(self._mean_ms, LONGEST_MEAN_MS)
