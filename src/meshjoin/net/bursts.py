"""How long this node's links stay silent where they lose frames in bursts, and the times that follow.

A try during a burst is wasted, and to give a neighbour up during one costs detours, news and orders. So
pauses and patience are in proportion to the silences that the node has sat out. Each has a limit, as the
deadline does not grow with the bursts.

They hold only while the air is harsh, and the node has lately met bursts itself. Until then its waves are
acknowledged and tried quickly, which is how it tells a burst from chance. See journal/decisions/bursts.md.
"""

from meshjoin.net.timing import HARSH_MS, HARSH_SPELL_MS

import os


def knob(name: str, usual: int) -> int:
    return int(os.environ.get("K_" + name, usual))


ONCE, STALL, WAIT, GIVE, PAUSE, POLL = knob("ONCE", 999), knob("STALL", 3), knob("WAIT", 4), knob("GIVE", 5), knob("PAUSE", 30), knob("POLL", 2)
QUIET, SILENT, RESCUE, GROW = knob("QUIET", 0), knob("SILENT", 0), knob("RESCUE", 1), knob("GROW", 6)
FOLLOWS_BURSTS = bool(knob("ON", 1))
"""Gains days: 424 for 312 on `gusty`, and 221 for 102 on `gales`. Off, since a relay that dies is then found
out later, and windows were late in saved trials that hold without it. Turn it on once the bursty trials are
late no more often with it, over many seeds. See journal/decisions/bursts.md."""

HINT_TRIES, ENOUGH_HINTS = knob("HINT", 4), 2  # that fail in a row: once in 160 frames by chance, at 15% loss
FIRST_GUESS_MS, GUESS_WEIGHT = 1_500, 2  # as if so many silences had been that long
MEMORY = 8  # silences
LONGEST_MEAN_MS = 2_200
SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS = knob("MINP", 100), knob("MAXP", 450)
MOST_SLACK_MS = knob("SLACK", 200)
NACKS = knob("NACKS", 6)  # before a poll


class Bursts:
    def __init__(self) -> None:
        self._mean_ms, self._count = FIRST_GUESS_MS, GUESS_WEIGHT
        self._hints, self._hinted_ms = 0, 0

    def are_met(self, now_ms: int) -> bool:
        return FOLLOWS_BURSTS and self._hints >= ENOUGH_HINTS and now_ms - self._hinted_ms < HARSH_MS

    def note(self, now_ms: int, silence_ms: int, is_hint: bool, is_spell: bool) -> None:
        """The silence has lasted from a frame that was lost, until one got through."""
        if is_hint:
            earlier = self._hints * (now_ms - self._hinted_ms < HARSH_MS)
            self._hints, self._hinted_ms = (
                ENOUGH_HINTS if is_spell else min(earlier + 1, ENOUGH_HINTS),
                now_ms,
            )
        self._count = min(self._count + 1, MEMORY)
        self._mean_ms += (min(silence_ms, HARSH_SPELL_MS) - self._mean_ms) // self._count

    def pause_ms(self, silent_ms: int) -> int:
        """Before the next try. A silence that has outlasted the usual ones may well go on."""
        usual_ms = min(max(self._mean_ms * PAUSE // 100, SHORTEST_PAUSE_MS), LONGEST_PAUSE_MS)
        return max(usual_ms, min(silent_ms, HARSH_SPELL_MS) // GROW)

    @property
    def slack_ms(self) -> int:
        """That a level of the tree adds to its children's due time, so that most waves are not late."""
        return min(self._mean_ms // 5, MOST_SLACK_MS)

    @property
    def stall_ms(self) -> int:
        """Of silence, after which another way is tried."""
        return self._times(STALL)

    @property
    def wait_ms(self) -> int:
        """That a parent waits longer for a child, as a batch that goes up by itself costs several waves."""
        return self._times(WAIT)

    @property
    def give_up_ms(self) -> int:
        return max(self._times(GIVE), HARSH_SPELL_MS)

    def rescue_ms(self, try_ms: int) -> int:
        """From when a wave that has gone once is due, until its node can have turned from a dead parent. The
        parent's own parent must first give that one up, and say so."""
        return RESCUE * (NACKS * (try_ms + self.pause_ms(0)) + self.give_up_ms + self.stall_ms)

    @property
    def poll_ms(self) -> int:
        return self._times(POLL)

    def _times(self, silences: int) -> int:
        return silences * min(self._mean_ms, LONGEST_MEAN_MS)
