"""Sets of sources, held as the bits of an integer, and their codes.

Sources are numbered along a space-filling curve, so those under one relay form a few runs. A subset of
a known set is sent as positions within that set.
"""

from meshjoin.wire.bits import BitReader, BitWriter, Malformed

NO_SUBSET = 0b1010, 4
"""Bits, and their number, with which the code of no subset begins. So they can say something else."""
_WORD_BITS = 60  # a set is taken apart in words, which cost far less than long integers


def members(sources: int) -> list[int]:
    found = []
    while sources:
        first = max(sources.bit_length() - _WORD_BITS, 0)
        word = sources >> first
        sources ^= word << first
        while word:
            highest = word.bit_length() - 1
            found.append(first + highest)
            word ^= 1 << highest
    found.reverse()
    return found


def gap_order(things: int, positions: int) -> int:
    """The Exp-Golomb order that suits the gaps between so many things in so many places."""
    return max((positions // (things + 1)).bit_length() - 1, 0)


def write_runs(out: BitWriter, sources: int, positions: int) -> None:
    starts, ends = members(sources & ~(sources << 1)), members(sources & ~(sources >> 1))
    out.golomb(len(starts))
    at, order = 0, gap_order(len(starts), positions)
    for start, end in zip(starts, ends, strict=True):
        out.golomb(start - at, order)
        out.golomb(end - start)
        at, order = end + 2, min(order, 2)  # later runs tend to be near the first


def read_runs(source: BitReader, positions: int) -> int:
    runs = source.count(0, positions)
    sources, at, order = 0, 0, gap_order(runs, positions)
    for _ in range(runs):
        start = at + source.count(order, positions)
        end = start + source.count(0, positions)
        if end >= positions:
            raise Malformed("a source beyond the directory")
        sources |= (2 << end) - (1 << start)
        at, order = end + 2, min(order, 2)
    return sources


def write_subset(out: BitWriter, subset: int, of: int) -> None:
    """None of them and all of them are the shortest to say."""
    if not out.flag(subset):
        return
    size, count = of.bit_count(), subset.bit_count()
    if out.flag(2 * count > size):
        subset, count = of ^ subset, size - count
    out.golomb(count, 1)
    at, order = 0, gap_order(count, size)
    for member in members(subset):
        position = (of & (1 << member) - 1).bit_count()
        out.golomb(position - at, order)
        at = position + 1


def read_subset(source: BitReader, of: int) -> int:
    if not source.flag():
        return 0
    is_complement, size = source.flag(), of.bit_count()
    count = source.count(1, size)
    subset, at, order, listed = 0, 0, gap_order(count, size), members(of) if count else []
    for _ in range(count):
        at += source.golomb(order) + 1
        if at > size:
            raise Malformed("a position beyond its set")
        subset |= 1 << listed[at - 1]
    return of ^ subset if is_complement else subset
