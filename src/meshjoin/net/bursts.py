"""How long this node's links stay silent where they lose frames in bursts, and the times that follow.

A try during a burst is wasted, and a neighbour that is given up during one costs detours, news and orders. So
both the pause between tries and the patience with a neighbour are in proportion to the silences that the node
has sat out. These times hold only while the base says that the air is harsh.
"""
import os
from meshjoin.net.timing import HARSH_SPELL_MS

def _k(name: str, default: float) -> float:
    return float(os.environ.get("X_" + name, default))

FIRST_GUESS_MS, GUESS_WEIGHT = 1_000, 2  # as if so many silences had been that long
MEMORY = 8  # silences
SHORTEST_MS, LONGEST_MS = 400, 3_000  # that the mean is taken to be, as the deadline does not grow with it
PAUSE = _k("PAUSE", 0.3)
GROW = _k("GROW", 0.2)
SLACK = _k("SLACK", 0.2)
WAIT = _k("WAIT", 1.5)
GIVE = _k("GIVE", 5)
STALL = _k("STALL", 3)
NACKS = int(_k("NACKS", 5))
SPELL_MS = int(_k("SPELL", 1200))


class Bursts:
    def __init__(self) -> None:
        self._mean_ms, self._count = FIRST_GUESS_MS, GUESS_WEIGHT

    def note(self, silence_ms: int) -> None:
        """From a frame that was lost, until one got through."""
        self._count = min(self._count + 1, MEMORY)
        mean_ms = self._mean_ms + (min(silence_ms, HARSH_SPELL_MS) - self._mean_ms) // self._count
        self._mean_ms = min(max(mean_ms, SHORTEST_MS), LONGEST_MS)

    def pause_ms(self, silent_ms: int) -> int:
        return int(max(PAUSE * self._mean_ms, GROW * min(silent_ms, HARSH_SPELL_MS)))

    @property
    def slack_ms(self) -> int:
        return int(SLACK * self._mean_ms)

    @property
    def wait_ms(self) -> int:
        return int(WAIT * self._mean_ms)

    @property
    def stall_ms(self) -> int:
        return int(STALL * self._mean_ms)

    @property
    def give_up_ms(self) -> int:
        return max(HARSH_SPELL_MS, int(GIVE * self._mean_ms))
