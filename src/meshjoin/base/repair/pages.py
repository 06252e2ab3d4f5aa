"""Fits the names of many sources into the one or two frames of a call.

Sources are named in runs. A gap between two runs can be bridged, which saves its bits, and makes the
*bystanders* in it answer for nothing. If even that is not enough, some sources are left for the next call.
"""

from itertools import pairwise

from meshjoin.wire import codec
from meshjoin.wire.messages import FloodedRequest
from meshjoin.wire.sets import members

MOST_PAGES = 1 << codec.PAGE_BITS
BRIDGED_GAPS = (0, 1, 2, 4, 8, 16, 64)


def pages_for(
    blank: FloodedRequest, wanted: int, bystanders: int, most_bystanders: int, frame_bytes: int
) -> list[FloodedRequest]:
    """As few as can name all that are wanted. `bystanders` are the sources that would answer if named."""
    options = (_bridged(wanted, gap) for gap in BRIDGED_GAPS)
    allowed = (each for each in options if (each & bystanders & ~wanted).bit_count() <= most_bystanders)
    return min((_cut(blank, sources, frame_bytes) for sources in allowed), key=len)


def _cut(blank: FloodedRequest, sources: int, frame_bytes: int) -> list[FloodedRequest]:
    pages = [blank]
    while sources:
        run = sources & ~(sources + (sources & -sources))  # the lowest
        longer = pages[-1]._replace(sources=pages[-1].sources | run)
        if not pages[-1].sources or len(codec.encode(longer, 0)) <= frame_bytes:
            pages[-1] = longer
        else:
            pages.append(blank._replace(sources=run))
        sources ^= run
    return pages


def _bridged(sources: int, gap: int) -> int:
    """With every gap between two members filled, if it is no longer than this."""
    for low, high in pairwise(members(sources)):
        if high - low <= gap + 1:
            sources |= (1 << high) - (1 << low)
    return sources
