"""How a batch holds digests: in sections, each of which is one part of one window of one fragment."""

from meshjoin.digest import EXACT, Digest, Form

LEFT, RIGHT, HOLES, PAIRS, RESULTS, MATCHED, SLICES = range(7)
"""The parts of what a batch says of one window. Each has rows for some of the sources: their digests on
either side; the holes in their logs, as (start, end, whether it rebooted); and the partners that they
matched. Flags and totals take this form only to be coded. A window that ends with a slice also says which
sources have a match, and has their digests of that slice: the part is SLICES plus the side."""
SPOILT = 2  # in place of whether it rebooted: see `Hole`

Section = tuple[int, int, int]
"""A fragment's number, the start of one of its windows, and the part."""
Sections = dict[Section, dict[int, Digest]]
"""By source. Nothing in it is empty, and an inner dictionary is replaced, never changed."""

OF_HOLES, OF_PAIRS = Form((EXACT,) * 3, False), Form((EXACT,), False)


def digest_bytes(digest: Digest) -> int:
    """In RAM: its source and length, and each number as a varint of its step from the row before."""
    size_bytes, before = 2, (0,) * len(digest[0]) if digest else ()
    for row in digest:
        for at, value in enumerate(row):
            size_bytes += (value - before[at]).bit_length() // 7 + 1
        before = row
    return size_bytes


def sections_bytes(sections: Sections) -> int:
    """A digest that several joins share is kept once."""
    entries = [entry for section in sections.values() for entry in section.items()]
    distinct = set(entries)
    return 4 * len(sections) + len(entries) - len(distinct) + sum(digest_bytes(each) for _, each in distinct)


def without_bags(sections: Sections) -> Sections:
    """Those that are held for a partner."""
    return {
        key: {source: digest for source, digest in section.items() if key[2] > RIGHT or len(digest) == 1}
        for key, section in sections.items()
    }
