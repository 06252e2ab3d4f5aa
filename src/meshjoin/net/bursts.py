"""How long this node's links stay silent where they lose frames in bursts, and the times that follow.

A try during a burst is wasted, and to give a neighbour up during one costs detours, news and orders. So pauses
and patience are in proportion to the silences that the node has sat out. Each has a limit, as the deadline
does not grow with the bursts. They hold only while the air is harsh: see journal/decisions/bursts.md.
"""

from meshjoin.net.timing import HARSH_SPELL_MS

FIRST_GUESS_MS, GUESS_WEIGHT = 1_500, 2  # as if so many silences had been that long
MEMORY = 8  # silences
LONGEST_MEAN_MS = 2_200
SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS = 100, 450
MOST_SLACK_MS = 200


class Bursts:
    def __init__(self) -> None:
        self._mean_ms, self._count = FIRST_GUESS_MS, GUESS_WEIGHT

    def note(self, silence_ms: int) -> None:
        """From a frame that was lost, until one got through."""
        self._count = min(self._count + 1, MEMORY)
        self._mean_ms += (min(silence_ms, HARSH_SPELL_MS) - self._mean_ms) // self._count

    def pause_ms(self, silent_ms: int) -> int:
        """Before the next try. A silence that has outlasted the usual ones may well go on."""
        usual_ms = min(max(self._mean_ms * 3 // 10, SHORTEST_PAUSE_MS), LONGEST_PAUSE_MS)
        return max(usual_ms, min(silent_ms, HARSH_SPELL_MS) // 6)

    @property
    def slack_ms(self) -> int:
        """That a level of the tree adds to its children's due time, so that most waves are not late."""
        return min(self._mean_ms // 5, MOST_SLACK_MS)

    @property
    def stall_ms(self) -> int:
        """Of silence, after which another way is tried."""
        return self._times(3)

    @property
    def wait_ms(self) -> int:
        """That a parent waits longer for a child, as a batch that goes up by itself costs several waves."""
        return self._times(4)

    @property
    def give_up_ms(self) -> int:
        return max(self._times(5), HARSH_SPELL_MS)

    def _times(self, silences: int) -> int:
        return silences * min(self._mean_ms, LONGEST_MEAN_MS)
