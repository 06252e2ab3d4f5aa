"""What a fetch of the query plan may cost its servers. Only progress earns more.

A request of one frame can cost hundreds of broadcasts, and all who are in range pay to hear them. They go to
waste if the node misses them, if they are of another version, or if they do not add up. The node need not
know which: it asks for no more than it has saved, and looks for another holder when that runs low.
"""

from meshjoin.wire.codec import MOST_CHUNKS_FETCHED

FAIR_MISSES = 3  # that a chunk pays for
LONGEST_GAP = 32  # of missed chunks that counts in full. The server may have leapt ahead for another node
FREE_REQUESTS = 4  # in a row that bring nothing, as by chance. Each further one halves the savings
LOW, FRESH_START = 32, 128  # chunks
FIRST_LOOK, RAREST_LOOK = 16, 64  # requests that bring nothing


class Budget:
    def __init__(self) -> None:
        self.fruitless = 0
        """The requests since a chunk last came."""
        self._saved = MOST_CHUNKS_FETCHED

    @property
    def chunks(self) -> int:
        """That the next request may ask for. It is never none, or a fetch could not recover."""
        return max(self._saved, 1)

    @property
    def is_time_to_look(self) -> bool:
        """At once if the chunks that come are too dear, and ever more rarely if none come."""
        count = self.fruitless
        is_due = count % RAREST_LOOK == 0 or (count >= FIRST_LOOK and count.bit_count() == 1)
        return is_due and (self._saved < LOW or count > 0)

    def on_look(self) -> None:
        """A fetch that advances gets a fresh start, as its dear server may be the only one."""
        if not self.fruitless:
            self._saved = FRESH_START

    def on_request(self) -> None:
        self.fruitless += 1
        if self.fruitless > FREE_REQUESTS:
            self._saved //= 2

    def on_chunk(self, missed: int) -> None:
        """One that was lacking has come, after so many that were sent in vain."""
        self.fruitless = 0
        self._saved = max(min(self._saved + FAIR_MISSES - min(missed, LONGEST_GAP), MOST_CHUNKS_FETCHED), 0)

    def on_spoilt_plan(self) -> None:
        """All its chunks have come, and failed the checksum. So none of them was progress."""
        self._saved = 0
