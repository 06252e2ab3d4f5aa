"""The records of a node's log, as they lie on flash. `node/log` says what they mean."""

import struct
import zlib
from collections.abc import Iterator
from typing import NamedTuple

from meshjoin.deployment import NARROW_BITS, WIDE_BITS, Table, Values
from meshjoin.net.dissemination import plan_area_bytes
from meshjoin.net.ports import Flash

MARK, BOOT, BLANK, READING = range(4)
SURE_MS = 1_000  # a stamp that is within this of the truth is in no doubt
MOST_DOUBT = 19  # six days, which stands for any more
MOST_APART_DOUBT = 22  # the next numbers are the doubts of records that stand apart: 2, 4, 6 and so on
UNDATED = 31  # in place of a doubt
LAPS = 256  # then their numbers repeat
_FORMATS = {NARROW_BITS: "h", WIDE_BITS: "i"}
_TIME_BITS, _CHECK_BYTES = 41, 4
# One for each lap, and one for its records that are behind. Any may be found at boot, which leaves 23 bits of
# the check. They are scattered, so that no flipped bit makes one of another.
_MASKS = [number * 0x9E3779B1 % 2**32 for number in range(2 * LAPS)]
_NUMBER_OF_MASK = {mask: number for number, mask in enumerate(_MASKS)}


class Record(NamedTuple):
    ts: int
    kind: int
    values: Values
    lap: int
    doubt: int = 0
    """By how many doublings the bound on its stamp's error exceeds a second."""
    is_behind: bool = False
    """An earlier record has a later stamp, since the node's time has leapt back."""
    is_apart: bool = False
    """The time since the record before it is a hole, as before a boot: see `node/undated`."""


def doubt_ms_of(record: Record) -> int:
    return SURE_MS << record.doubt if record.doubt else 0


class Ring:
    """Records of one size: 5 bits of doubt, 41 of time and 2 of kind, the values, and a CRC-32 masked by
    the lap."""

    def __init__(self, flash: Flash, table: Table, flash_bytes: int) -> None:
        self._flash = flash
        self._body = struct.Struct(">HI" + "".join(_FORMATS[column.bits] for column in table.columns))
        self._size = record_bytes(table)
        self._erased = bytes(self._size)
        self._start = plan_area_bytes(flash_bytes)
        self.capacity = (flash_bytes - self._start) // self._size
        self.has_met_undated = False

    def write(self, position: int, record: Record) -> None:
        doubt = MOST_DOUBT + record.doubt // 2 if record.is_apart else record.doubt
        head = (doubt << _TIME_BITS | record.ts) << 2 | record.kind
        body = self._body.pack(*divmod(head, 1 << 32), *record.values)
        check = zlib.crc32(body) ^ _MASKS[record.lap + LAPS * record.is_behind]
        self._flash.write(self._start + position * self._size, body + check.to_bytes(_CHECK_BYTES))
        self._flash.sync()

    def read_back(self, first: int, stop: int) -> Iterator[tuple[Record | None, int]]:
        """Records and their positions, last first. None stands for some that are erased, torn or corrupt."""
        size = self._size
        data = self._flash.read(self._start + first * size, (stop - first) * size)
        if data == bytes(len(data)):
            yield None, first
            return
        for at in reversed(range(stop - first)):
            record = self._parse(data[at * size : (at + 1) * size])
            if record and record.doubt == UNDATED:
                record, self.has_met_undated = None, True
            yield record, first + at

    def undated(self, position: int) -> Record | None:
        record = self._parse(self._flash.read(self._start + position * self._size, self._size))
        return record if record and record.doubt == UNDATED else None

    def undated_at(self, number: int) -> Record | None:
        """By the count of all that were ever written."""
        lap, position = divmod(number, self.capacity)
        record = self.undated(position)
        return record if record and record.lap == lap % LAPS else None

    def erase(self, position: int) -> None:
        self._flash.write(self._start + position * self._size, self._erased)
        self._flash.sync()

    def intact(self) -> Iterator[tuple[Record, int]]:
        for first in range(0, self.capacity, 1_024):
            page = self.read_back(first, min(first + 1_024, self.capacity))
            yield from ((record, position) for record, position in page if record)

    def last_written(self, latest: Record, position: int) -> tuple[Record, int]:
        """Given the record with the latest stamp. Only those that are behind can have been written since."""
        found, most = (latest, position), -3 * (latest.kind == MARK)
        for record, at in self.intact():
            laps = (record.lap - latest.lap + LAPS // 2) % LAPS - LAPS // 2
            # A mark lies two places on from the record before it, and is stale once the next one is there.
            positions = 2 * (laps * self.capacity + at - position) - 3 * (record.kind == MARK)
            if record.is_behind and positions > most:
                found, most = (record, at), positions
        return found

    def _parse(self, data: bytes) -> Record | None:
        body = data[:-_CHECK_BYTES]
        number = _NUMBER_OF_MASK.get(zlib.crc32(body) ^ int.from_bytes(data[-_CHECK_BYTES:]))
        if data == self._erased or number is None:
            return None
        fields = self._body.unpack(body)
        doubt, ts = divmod((fields[0] << 32 | fields[1]) >> 2, 1 << _TIME_BITS)
        if is_apart := MOST_DOUBT < doubt < UNDATED:
            doubt = 2 * (doubt - MOST_DOUBT)
        return Record(ts, fields[1] & 3, fields[2:], number % LAPS, doubt, number >= LAPS, is_apart)


def record_bytes(table: Table) -> int:
    return 6 + sum(column.bits // 8 for column in table.columns) + _CHECK_BYTES
