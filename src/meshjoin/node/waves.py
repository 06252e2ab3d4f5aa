"""A batch as it goes on the air: packed so that any node can read it, or relative to the one before.

A relative wave is far shorter, but only a parent that has the previous batch can read it. So the batch is
kept with the wave, and is packed after all if the parent asks for that or fails.
"""

from dataclasses import dataclass, field

from meshjoin.net.pools import Pool
from meshjoin.node.fragments import Fragments
from meshjoin.wire.batch import Batch, write_batch
from meshjoin.wire.bits import BitWriter
from meshjoin.wire.facts import held_bytes
from meshjoin.wire.frame import Frame
from meshjoin.wire.messages import Packed, Wave

_SENT_BYTES = 12  # kept with a wave: its promise and its round
_FRAME_BYTES = 5  # and with each of its frames: its number and its counter


def pack(batch: Batch, plan: Fragments, before: Batch | None = None) -> Packed:
    write_batch(out := BitWriter(), batch, plan, before, is_relative=False)
    return Packed(0, batch.end_ms, plan.checksum, out.to_bytes())


def relative(batch: Batch, plan: Fragments, before: Batch) -> tuple[int, int, int]:
    """The round's number, the bits, and how many they are."""
    write_batch(out := BitWriter(), batch, plan, before, is_relative=True)
    return batch.end_ms // plan.round_ms, out.bits, out.length


@dataclass(slots=True)
class SentWave:
    """The latest wave, kept for NACKs, polls and detours."""

    batch: Batch
    plan: Fragments
    wave: Wave
    promise: tuple[int, int]
    frames: list[Frame] = field(default_factory=list)
    size_bytes: int = 0

    def weigh(self, encoded_bytes: int, payload_bytes: int) -> None:
        frames_bytes = encoded_bytes + _FRAME_BYTES * -(-encoded_bytes // (payload_bytes - 1))
        notes_bytes = sum(map(held_bytes, self.wave.notes))
        self.size_bytes = _SENT_BYTES + encoded_bytes + frames_bytes + self.batch.size_bytes + notes_bytes

    def packed(self) -> Packed:
        return self.wave.packed or pack(self.batch, self.plan)


class Context:
    """What the next batch can refer to of the previous one, if there is room to keep that."""

    def __init__(self, pool: Pool) -> None:
        self.batch: Batch | None = None
        self._pool, self._size_bytes = pool, 0

    def keep(self, batch: Batch) -> None:
        self.forget()
        context = batch.as_context()
        size_bytes = context.size_bytes
        if 2 * size_bytes <= self._pool.capacity_bytes and self._pool.take(size_bytes):
            self.batch, self._size_bytes = context, size_bytes

    def forget(self) -> None:
        self._pool.give_back(self._size_bytes)
        self.batch, self._size_bytes = None, 0
