"""One round as the base sees it: who has spoken, who has been asked, and what came of it."""

import numpy as np


class Muster:
    def __init__(self, end_ms: int, round_ms: int, due: np.ndarray) -> None:
        self.end_ms, self.round_ms = end_ms, round_ms
        self.next_end_ms = end_ms + round_ms
        self.took_ms = 0  # until its last claim came up the tree, even if that was after collecting
        self.due = due
        self.collecting = True
        self.spoke = np.zeros(len(due), bool)
        self.claimed = np.zeros(len(due), bool)  # spoke with a claim, as only a source with a watch does
        self.by_tree = np.zeros(len(due), bool)  # its claim came up the planned tree
        self.asked = np.zeros(len(due), bool)
        self.swallowed = np.zeros(len(due), bool)  # on the route of an ask that was never answered
        self.answered = np.zeros(len(due), bool)
        self.bits = np.zeros(len(due))

    @property
    def silent(self) -> np.ndarray:
        return self.due & ~self.spoke & (not self.collecting)
