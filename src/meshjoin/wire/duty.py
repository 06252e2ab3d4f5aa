"""A node's part in the cells that are joined inside the mesh, and its bytes.

A cell's id is never used again for another definition, so nodes that agree on the id agree on the
predicates, the timing and the site.
"""

from typing import NamedTuple

from meshjoin.wire.bits import BitReader, BitWriter

TIME_STEP_MS = 100


class Timing(NamedTuple):
    """A cell fires in each round in which one of its windows ends."""

    round_ms: int
    size_ms: int
    advance_ms: int
    probe_ms: int  # after the round's end: storing stops and the routed operand sets out
    close_ms: int  # after the round's end: probing stops and the stored matches set out

    def span(self, end_ms: int) -> tuple[int, int] | None:
        """What the windows that end in this round cover."""
        first_ms = ((end_ms - self.round_ms - self.size_ms) // self.advance_ms + 1) * self.advance_ms
        last_ms = (end_ms - self.size_ms) // self.advance_ms * self.advance_ms
        return (first_ms, last_ms + self.size_ms) if 0 <= first_ms <= last_ms else None


class Feed(NamedTuple):
    """Send the site your readings that pass `code`."""

    side: int
    code: bytes
    statics: tuple[int, ...]


class Match(NamedTuple):
    """One query, as code over a stored and a routed reading."""

    code: bytes
    stored_is_left: bool
    size_ms: int
    advance_ms: int


class Hold(NamedTuple):
    """Keep a share of the stored operand, and probe it with the routed one."""

    matches: tuple[Match, ...]
    statics: dict[int, tuple[int, ...]]  # of every source of the cell, by slot
    routed: int  # how many of them feed the routed operand
    share_bytes: int
    successor: int | None = None  # on a path: the next node
    members: tuple[int, ...] = ()  # at the hub of a region: the neighbours that share the load
    hub: int | None = None  # at those neighbours


class Role(NamedTuple):
    cell: int
    timing: Timing
    toward_site: int | None  # the next hop, unless the site starts here
    feeds: tuple[Feed, ...] = ()
    hold: Hold | None = None


def encode_duty(roles: list[Role]) -> bytes:
    out = BitWriter()
    out.golomb(len(roles))
    for role in roles:
        out.golomb(role.cell, 3)
        for time_ms in role.timing:
            out.golomb(time_ms // TIME_STEP_MS, 8)
        _write_node(out, role.toward_site)
        out.golomb(len(role.feeds))
        for feed in role.feeds:
            out.put(feed.side, 1)
            out.blob(feed.code)
            _write_numbers(out, feed.statics)
        out.flag(role.hold)
        if role.hold:
            _write_hold(out, role.hold)
    return out.to_bytes()


def decode_duty(data: bytes) -> list[Role]:
    source = BitReader.of(data)
    return [
        Role(
            source.golomb(3),
            Timing(*(source.golomb(8) * TIME_STEP_MS for _ in Timing._fields)),
            _read_node(source),
            tuple(Feed(source.take(1), source.blob(), _read_numbers(source)) for _ in range(source.golomb())),
            _read_hold(source) if source.flag() else None,
        )
        for _ in range(source.golomb())
    ]


def _write_hold(out: BitWriter, hold: Hold) -> None:
    out.golomb(len(hold.matches))
    for match in hold.matches:
        out.blob(match.code)
        out.flag(match.stored_is_left)
        out.golomb(match.size_ms // TIME_STEP_MS, 8)
        out.golomb(match.advance_ms // TIME_STEP_MS, 8)
    out.golomb(len(hold.statics), 4)
    for slot, statics in hold.statics.items():
        out.golomb(slot, 8)
        _write_numbers(out, statics)
    out.golomb(hold.routed, 4)
    out.golomb(hold.share_bytes, 12)
    _write_node(out, hold.successor)
    _write_numbers(out, hold.members)
    _write_node(out, hold.hub)


def _read_hold(source: BitReader) -> Hold:
    matches = tuple(
        Match(source.blob(), source.flag(), source.golomb(8) * TIME_STEP_MS, source.golomb(8) * TIME_STEP_MS)
        for _ in range(source.golomb())
    )
    statics = {source.golomb(8): _read_numbers(source) for _ in range(source.golomb(4))}
    routed, share_bytes = source.golomb(4), source.golomb(12)
    return Hold(
        matches, statics, routed, share_bytes, _read_node(source), _read_numbers(source), _read_node(source)
    )


def _write_node(out: BitWriter, node: int | None) -> None:
    out.flag(node is not None)
    if node is not None:
        out.golomb(node, 9)


def _read_node(source: BitReader) -> int | None:
    return source.golomb(9) if source.flag() else None


def _write_numbers(out: BitWriter, numbers: tuple[int, ...]) -> None:
    out.golomb(len(numbers))
    for number in numbers:
        out.signed(number, 10)


def _read_numbers(source: BitReader) -> tuple[int, ...]:
    return tuple(source.signed(10) for _ in range(source.golomb()))
