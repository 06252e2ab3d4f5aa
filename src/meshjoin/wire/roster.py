"""Who spoke in a round, written as a change from who spoke over the same link in the round before.

Once the tree has been rearranged a few times, naming a relay's sources takes about four bits each,
which is more than most of them have to say. But the same sources speak every round, and the same ones
send readings, so the changes are few.

A wrong roster would give one source's readings to another. The receiver's can only lack some of the
sender's, through a lost packet, so the two are the same exactly if they are the same size. The size is sent.
"""

from collections.abc import Callable, Mapping, Sequence

from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.messages import Topic
from meshjoin.wire.slots import read_runs, runs_of, slots_in, write_runs

Roster = Mapping[int, bool]
"""By slot: whether its claim had a series."""

Recall = Callable[[Topic], Roster | None]
"""For a round, the roster of the one before it."""


class Unrecalled(Malformed):
    """The sender relies on a roster that the receiver does not have."""


def write_roster(out: BitWriter, roster: Roster, before: Roster) -> None:
    out.golomb(len(before) - 1, 1)
    absent = runs_of(position for position, slot in enumerate(sorted(before)) if slot not in roster)
    joined = runs_of(slot for slot in roster if slot not in before)
    if out.flag(absent or joined):
        write_runs(out, absent, first_order=_order(len(before), 1))
        write_runs(out, joined)
    slots = sorted(roster)
    _write_positions(
        out, [i for i, slot in enumerate(slots) if roster[slot] != before.get(slot, False)], len(slots)
    )


def read_roster(source: BitReader, before: Roster | None) -> dict[int, bool]:
    if source.golomb(1) + 1 != len(before or ()) or before is None:
        raise Unrecalled
    slots = sorted(before)
    if source.flag():
        absent = set(slots_in(read_runs(source, first_order=_order(len(before), 1))))
        kept = (slot for position, slot in enumerate(slots) if position not in absent)
        slots = sorted({*kept, *slots_in(read_runs(source))})
    changed = set(_read_positions(source, len(slots)))
    return {slot: before.get(slot, False) != (i in changed) for i, slot in enumerate(slots)}


def _write_positions(out: BitWriter, positions: Sequence[int], size: int) -> None:
    out.golomb(len(positions))
    previous, order = -1, _order(size, len(positions))
    for position in positions:
        out.golomb(position - previous - 1, order)
        previous = position


def _read_positions(source: BitReader, size: int) -> list[int]:
    count, positions = source.count(0, size), [-1]
    for _ in range(count):
        positions.append(positions[-1] + 1 + source.golomb(_order(size, count)))
    return positions[1:]


def _order(size: int, count: int) -> int:
    """Of the code for the gaps between `count` things among `size`."""
    return max(0, (size // (count + 1)).bit_length() - 1)
