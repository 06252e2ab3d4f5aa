"""How far a member's Raft log goes, read from its files, since etcd says nothing without a quorum.

A segment of the write-ahead log is a row of frames: 8 bytes that give a length and a padding, and a record in
Protocol Buffers. Each record's CRC-32C goes on from the one before.
"""

from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from itertools import islice, pairwise
from pathlib import Path
from typing import Any, NamedTuple

_RECORD_CRC, _RECORD_DATA = 2, 3  # the numbers of the fields
_ENTRY_KIND, _ENTRY_TERM, _ENTRY_INDEX, _ENTRY_DATA = 1, 2, 3, 4
_SNAPSHOT_INDEX, _SNAPSHOT_TERM = 1, 2
_STATE_COMMIT, _CHANGE_KIND, _METADATA_CLUSTER = 3, 2, 2
_ENTRY, _STATE, _SNAPSHOT = b"\x08\x02", b"\x08\x03", b"\x08\x05"  # how a record of that kind begins
_METADATA = b"\x08\x01"
_CHANGE_OF_MEMBERS, _ADD_VOTER = 1, 0
_CASTAGNOLI, _ALL_ONES = 0x82F63B78, 0xFFFFFFFF
TAIL_RECORDS = 1_000  # far more than one write holds, which is all that a power cut can tear


class RaftPosition(NamedTuple):
    """A log holds every committed entry of any log whose position is no greater."""

    term: int
    last_index: int


NOTHING = RaftPosition(0, 0)


def segments_of(data: Path) -> list[Path]:
    return sorted(data.glob("member/wal/*.wal"))


def last_position(data: Path) -> RaftPosition:
    """Of the last entry or snapshot that is whole. Raises OSError."""
    snapshot = NOTHING
    for segment in reversed(segments_of(data)):
        tail, before = deque[tuple[bytes, bytes]](maxlen=TAIL_RECORDS), b""
        for record in _records(segment):
            if record.startswith((_ENTRY, _SNAPSHOT)):
                tail.append((before, record))
            before = record
        for before, record in reversed(tail):
            with suppress(ValueError, TypeError):
                body = _checked_body(before, record)
                if record.startswith(_ENTRY):
                    return max(snapshot, RaftPosition(body.get(_ENTRY_TERM, 0), body.get(_ENTRY_INDEX, 0)))
                snapshot = max(
                    snapshot, RaftPosition(body.get(_SNAPSHOT_TERM, 0), body.get(_SNAPSHOT_INDEX, 0))
                )
    return snapshot


def cluster_of(data: Path) -> str:
    """Its id, or nothing if that cannot be read. Raises OSError."""
    for segment in segments_of(data)[-1:]:
        for before, record in pairwise(islice(_records(segment), 2)):
            with suppress(ValueError, TypeError, KeyError):
                if record.startswith(_METADATA):
                    return f"{_checked_body(before, record)[_METADATA_CLUSTER]:x}"
    return ""


def is_sole_voter(data: Path) -> bool:
    """Whether the log goes back to the founding, and has committed no second voter. Raises OSError."""
    added_at: list[int] = []
    with suppress(ValueError, TypeError):  # a torn end
        for record in (record for segment in segments_of(data) for record in _records(segment)):
            if record.startswith(_ENTRY):
                entry = _body(record)
                if not added_at and entry.get(_ENTRY_INDEX) != 1:
                    return False
                is_change = entry.get(_ENTRY_KIND) == _CHANGE_OF_MEMBERS
                if is_change and _fields(entry.get(_ENTRY_DATA, b"")).get(_CHANGE_KIND, 0) == _ADD_VOTER:
                    added_at.append(entry.get(_ENTRY_INDEX, 0))
            elif (
                record.startswith(_STATE)
                and added_at[1:]
                and _body(record).get(_STATE_COMMIT, 0) >= added_at[1]
            ):
                return False
    return bool(added_at)


def _records(segment: Path) -> Iterator[bytes]:
    with segment.open("rb") as file:
        size = segment.stat().st_size
        while len(frame := file.read(8)) == 8 and 0 < (length := int.from_bytes(frame[:7], "little")) < size:
            yield file.read(length + frame[7] % 8)[:length]


def _body(record: bytes) -> dict[int, Any]:
    return _fields(_fields(record).get(_RECORD_DATA, b""))


def _checked_body(before: bytes, record: bytes) -> dict[int, Any]:
    fields, table = _fields(record), _crc_table()
    crc = _fields(before).get(_RECORD_CRC, 0) ^ _ALL_ONES
    for byte in fields.get(_RECORD_DATA, b""):
        crc = table[(crc ^ byte) & 0xFF] ^ crc >> 8
    if crc ^ _ALL_ONES != fields.get(_RECORD_CRC, 0):
        raise ValueError("the record is torn")
    return _body(record)


@cache
def _crc_table() -> list[int]:
    table = list(range(256))
    for _ in range(8):
        table = [crc >> 1 ^ _CASTAGNOLI * (crc & 1) for crc in table]
    return table


def _fields(message: bytes) -> dict[int, Any]:
    """By number: integers and bytes, which are all that these messages have. Raises ValueError."""
    fields, at = dict[int, Any](), 0
    while at < len(message):
        key, at = _varint(message, at)
        value, at = _varint(message, at)
        fields[key >> 3], at = (message[at : at + value], at + value) if key & 7 else (value, at)
    return fields


def _varint(message: bytes, at: int) -> tuple[int, int]:
    value = 0
    for count, byte in enumerate(message[at : at + 10]):
        value |= (byte & 0x7F) << 7 * count
        if byte < 0x80:
            return value, at + count + 1
    raise ValueError("the message is cut short")
