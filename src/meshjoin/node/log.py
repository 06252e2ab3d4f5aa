"""The ring log on flash: the only truth in the mesh.

Each tick of the sampling timer appends one checksummed record and syncs it, with or without a
reading, and so does each boot. Ticks are at most a period apart. So two neighbouring records that
are further apart than that, or have a boot or a damaged record between them, mark a hole. A crash,
a pause, a wipe, a rollback and an overwritten past all look the same, and none can pass for a span
in which the sensor measured nothing.

A node that vouches for a span beyond its last tick first leaves a *mark*, so that no later crash can take the
word back. It lies one place beyond the next tick's, whose write may be torn. Ticks overwrite it, so it takes
no room. Only a boot or a pause that comes first makes a record of it.

A write that got lost leaves an intact record of an earlier lap of the ring. So each checksum also
tells its record's lap, and a record of the wrong lap counts as damaged.

Where clocks drift, each record also has its *doubt*: a bound on its stamp's error, if that is over a second.
A record that is *undated* has a tick in place of a stamp. It counts as damaged until it has been dated.
"""

import struct
import zlib
from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from meshjoin.deployment import NARROW_BITS, WIDE_BITS, Table, Values
from meshjoin.net.dissemination import plan_area_bytes
from meshjoin.net.ports import NEVER, Flash
from meshjoin.node.doubts import Doubts
from meshjoin.wire.lapses import Lapses, Nulls, lapses_in, shortest_lapse_ms, telling
from meshjoin.wire.model import Reading

_MARK, _BOOT, _BLANK, _READING = range(4)
_FORMATS = {NARROW_BITS: "h", WIDE_BITS: "i"}
SURE_MS = 1_000  # a stamp that is within this of the truth is in no doubt
_TIME_BITS, _UNDATED = 41, 31  # the five bits above the time: by how many doublings its bound exceeds SURE_MS
_CHECK_BYTES = 4
_PAGE_RECORDS = 16
_LAPS = 256  # then their numbers repeat. Any of them may be found at boot, which leaves 24 bits of the check
_LAP_MASKS = [lap * 0x9E3779B1 % 2**32 for lap in range(_LAPS)]  # scattered, so no flipped bit is another lap
_LAP_OF_MASK = {mask: lap for lap, mask in enumerate(_LAP_MASKS)}


class Stretch(NamedTuple):
    """A span that the log covers without a gap, with all its readings."""

    start_ms: int
    end_ms: int
    readings: list[Reading]


def cut_at(stretch: Stretch, lapses: Lapses) -> list[Stretch]:
    """No part with a reading is partly in one of them. Oldest first."""
    if not lapses:
        return [stretch]
    parts: list[Stretch] = []
    edges_ms = sorted(
        {stretch.start_ms, *(ms for each in lapses for ms in (each[0], each[1])), stretch.end_ms}
    )
    for start_ms, end_ms in pairwise(edges_ms):
        first, last = bisect_left(stretch.readings, (start_ms,)), bisect_left(stretch.readings, (end_ms,))
        if parts and first == last and not parts[-1].readings:
            start_ms = parts.pop().start_ms
        parts.append(Stretch(start_ms, end_ms, stretch.readings[first:last]))
    return parts


class _Record(NamedTuple):
    ts: int
    kind: int
    values: Values
    lap: int
    doubt: int = 0


class _Ring:
    """Records of one size: 5 bits of doubt, 41 of time and 2 of kind, the values, and a CRC-32 masked by
    the lap."""

    def __init__(self, flash: Flash, table: Table, flash_bytes: int) -> None:
        self._flash = flash
        self._body = struct.Struct(">HI" + "".join(_FORMATS[column.bits] for column in table.columns))
        self._size = record_bytes(table)
        self._erased = bytes(self._size)
        self._start = plan_area_bytes(flash_bytes)
        self.capacity = (flash_bytes - self._start) // self._size

    def write(self, position: int, record: _Record) -> None:
        head = (record.doubt << _TIME_BITS | record.ts) << 2 | record.kind
        body = self._body.pack(*divmod(head, 1 << 32), *record.values)
        check = zlib.crc32(body) ^ _LAP_MASKS[record.lap]
        self._flash.write(self._start + position * self._size, body + check.to_bytes(_CHECK_BYTES))
        self._flash.sync()

    def read_back(self, first: int, stop: int) -> Iterator[tuple[_Record | None, int]]:
        """Records and their positions, last first. None stands for some that are erased, torn or corrupt."""
        size = self._size
        data = self._flash.read(self._start + first * size, (stop - first) * size)
        if data == bytes(len(data)):
            yield None, first
            return
        for at in reversed(range(stop - first)):
            record = self._parse(data[at * size : (at + 1) * size])
            yield (None if record and record.doubt == _UNDATED else record), first + at

    def undated(self, position: int) -> _Record | None:
        record = self._parse(self._flash.read(self._start + position * self._size, self._size))
        return record if record and record.doubt == _UNDATED else None

    def intact(self) -> Iterator[tuple[_Record, int]]:
        for first in range(0, self.capacity, 1_024):
            page = self.read_back(first, min(first + 1_024, self.capacity))
            yield from ((record, position) for record, position in page if record)

    def _parse(self, data: bytes) -> _Record | None:
        body = data[:-_CHECK_BYTES]
        lap = _LAP_OF_MASK.get(zlib.crc32(body) ^ int.from_bytes(data[-_CHECK_BYTES:]))
        if data == self._erased or lap is None:
            return None
        fields = self._body.unpack(body)
        doubt, ts = divmod((fields[0] << 32 | fields[1]) >> 2, 1 << _TIME_BITS)
        return _Record(ts, fields[1] & 3, fields[2:], lap, doubt)


class Log:
    def __init__(self, flash: Flash, table: Table, flash_bytes: int, now_ms: int | None) -> None:
        """With no time, it takes only undated records until those have been dated."""
        self.doubt_ms = 0
        """Of the records that are appended from now on: one that `logged_doubt_ms` gives."""
        self._ring = _Ring(flash, table, flash_bytes)
        self.table, self._period_ms = table, table.period_ms
        lap_ms = horizon_ms(table, flash_bytes) // most_records_per_period(table)
        self._longest_pause_ms = _LAPS // 2 * lap_ms  # half, since boots take up records too
        self._no_values = (0,) * len(table.columns)
        self.nulls = {at: column.null for at, column in enumerate(table.columns) if column.nullable}
        self.doubts = Doubts(table.period_ms)
        newest, position = max(self._noting_doubts(self._ring.intact()), default=(None, -1))
        self._written = (newest.lap if newest else 0) * self._ring.capacity + position + 1
        if newest and newest.kind == _MARK:
            self._written -= 2
            self._write(self._written, newest.ts, _BLANK, self._no_values, newest.doubt)
            self._written += 1
        self.dated_until_ms, self._booted = newest.ts if newest else -1, self._written
        """The newest stamp that the boot found, and the number of the boot's record."""
        self.surely_past_ms = newest.ts - _doubt_ms(newest) if newest else -1
        """By that stamp, and within a second."""
        if now_ms is None:
            self._append_undated(0, _BOOT, self._no_values)
        else:
            self._append(now_ms, _BOOT, self._no_values)

    def append_undated(self, ticks_ms: int, values: Values | None) -> None:
        self._append_undated(ticks_ms, _READING if values else _BLANK, values or self._no_values)

    def undated(self) -> Iterator[tuple[int, int, bool]]:
        """This life's, newest first: its place after the boot, its tick, and whether it is a reading."""
        for number in range(
            self._written - 1, max(self._booted, self._written - self._ring.capacity) - 1, -1
        ):
            lap, position = divmod(number, self._ring.capacity)
            if (record := self._ring.undated(position)) and record.lap == lap % _LAPS:
                yield number - self._booted, record.ts, record.kind == _READING

    def disown_after(self, time_ms: int) -> None:
        """The records from before the boot that cannot be true, if that time is not yet past, are undated
        for good."""
        self.dated_until_ms = -1
        for number in range(self._booted - 1, max(self._written - self._ring.capacity, 0) - 1, -1):
            position = number % self._ring.capacity
            if record := next(self._ring.read_back(position, position + 1))[0]:
                if record.ts - _doubt_ms(record) <= time_ms:
                    self.dated_until_ms = record.ts
                    break
                self._ring.write(position, _Record(0, record.kind, record.values, record.lap, _UNDATED))
        self.surely_past_ms = min(self.surely_past_ms, time_ms)

    def date(self, place: int, stamp_ms: int, doubt_ms: int) -> None:
        """One of those."""
        position = (self._booted + place) % self._ring.capacity
        record = self._ring.undated(position)
        assert record
        record = _Record(stamp_ms, record.kind, record.values, record.lap, _doublings(doubt_ms))
        self._ring.write(position, record)
        if doubt_ms:
            self.doubts.note(stamp_ms, doubt_ms)
        if self._booted + place == self._written - 1:
            self._newest = record

    def append(self, now_ms: int, values: Values | None) -> None:
        self._keep_mark_after_a_pause(now_ms)
        self._append(now_ms, _READING if values else _BLANK, values or self._no_values)
        if self.doubt_ms:
            self.doubts.note(now_ms, self.doubt_ms)
            self.doubts.renew(now_ms, now_ms)

    def vouch(self, start_ms: int, end_ms: int, now_ms: int) -> list[Stretch]:
        """As `read`, and the log will cover as much after a crash."""
        self._keep_mark_after_a_pause(now_ms)
        stretches = self.read(start_ms, end_ms, now_ms)
        if stretches and (last_ms := stretches[-1].end_ms - 1) > self._newest.ts:
            self._write(self._written + 1, last_ms, _MARK, self._no_values, _doublings(self.doubt_ms))
        return stretches

    def read(self, start_ms: int, end_ms: int, now_ms: int) -> list[Stretch]:
        """The parts of [start_ms, end_ms) that the log covers, oldest first."""
        stretches: list[Stretch] = []
        readings: list[Reading] = []
        # Walking back: the stretch in hand is [from_ms, until_ms), and `joined` if it may grow.
        from_ms = until_ms = now_ms
        joined = True

        def finish() -> None:
            if max(from_ms, start_ms) < min(until_ms, end_ms):
                stretches.append(Stretch(max(from_ms, start_ms), min(until_ms, end_ms), readings[::-1]))
            readings.clear()

        for record in self._newest_first(end_ms):
            if record is None or record.ts > from_ms:
                joined = False
                continue
            if not joined or from_ms - record.ts > self._period_ms:
                finish()
                until_ms = record.ts + 1
            from_ms, joined = record.ts, record.kind != _BOOT
            if record.ts < start_ms:
                break
            if record.kind == _READING and record.ts < end_ms:
                readings.append((record.ts, record.values))
        finish()
        return stretches[::-1]

    def hole_at(self, time_ms: int, now_ms: int) -> tuple[int, int, bool, bool]:
        """The whole of the hole that includes this moment, whether flash may have been lost in it, and
        whether it is *spoilt*: its records were damaged or overwritten, which may have been long after it.

        It is a mere pause only if it lies between two intact neighbours, of which the later is no boot,
        and is too short for the earlier to be left over from the last lap that had the same number."""
        until_ms, has_booted, is_spoilt = now_ms, False, False
        for record in self._newest_first(time_ms):
            if record is None or record.ts > until_ms:
                is_spoilt = True
            elif record.ts < time_ms:
                is_long = until_ms - record.ts > self._longest_pause_ms
                return record.ts + 1, until_ms, has_booted or is_spoilt or is_long, is_spoilt
            else:
                until_ms, has_booted, is_spoilt = record.ts, record.kind == _BOOT, False
        first, _ = next(self._ring.read_back(0, 1))
        is_first_boot = first is not None and first[:2] == (until_ms, _BOOT)
        return 0, until_ms, True, not is_first_boot or self._written > self._ring.capacity

    def lapses(self, stretch: Stretch, nulls: Nulls, start_ms: int = 0, end_ms: int = NEVER) -> Lapses:
        """In that part of it, and of those columns."""
        start_ms, end_ms = max(start_ms, stretch.start_ms), min(end_ms, stretch.end_ms)
        return telling(
            lapses_in(stretch.readings, start_ms, end_ms, shortest_lapse_ms(self._period_ms), nulls)
        )

    def _keep_mark_after_a_pause(self, now_ms: int) -> None:
        if self._newest.kind == _MARK and now_ms - self._newest.ts > self._period_ms:
            self._append(self._newest.ts, _BLANK, self._no_values)

    def _append(self, now_ms: int, kind: int, values: Values) -> None:
        self._write(self._written, now_ms, kind, values, _doublings(self.doubt_ms))
        self._written += 1

    def _noting_doubts(self, records: Iterator[tuple[_Record, int]]) -> Iterator[tuple[_Record, int]]:
        for each in records:
            if each[0].doubt:
                self.doubts.note(each[0].ts, _doubt_ms(each[0]))
            yield each

    def _append_undated(self, ticks_ms: int, kind: int, values: Values) -> None:
        lap, position = divmod(self._written, self._ring.capacity)
        self._newest = _Record(0, kind, values, lap % _LAPS)
        self._ring.write(position, _Record(ticks_ms, kind, values, lap % _LAPS, _UNDATED))
        self._written += 1

    def _write(self, number: int, ts: int, kind: int, values: Values, doubt: int) -> None:
        lap, position = divmod(number, self._ring.capacity)
        self._newest = _Record(ts, kind, values, lap % _LAPS, doubt)
        self._ring.write(position, self._newest)

    def _seek(self, time_ms: int) -> int:
        """The number that follows a record of that time or soon after. Damage only makes it a later one."""
        low, high = max(self._written - self._ring.capacity, 0), self._written
        if self._newest.ts - time_ms <= _PAGE_RECORDS * self._period_ms:
            return high
        while high - low > _PAGE_RECORDS:
            middle = (low + high) // 2
            lap, position = divmod(middle, self._ring.capacity)
            record, _ = next(self._ring.read_back(position, position + 1))
            if record and record.kind != _MARK and record.lap == lap % _LAPS and record.ts >= time_ms:
                high = middle + 1
            else:
                low = middle
        return high

    def _newest_first(self, from_ms: int) -> Iterator[_Record | None]:
        """From a record that is no older than that, or else from the newest.

        A lost write leaves a mark, a record of another lap, or one older than the ring's oldest."""
        newest_lap, head = divmod(self._written, self._ring.capacity)
        oldest, _ = next(self._ring.read_back(head, head + 1))
        oldest_ms = oldest.ts if oldest and oldest.kind != _MARK else 0
        end = self._seek(from_ms)
        for stop, floor, lap in ((head, 0, newest_lap), (self._ring.capacity, head, newest_lap - 1)):
            stop = min(stop, end - lap * self._ring.capacity)
            while stop > floor:
                first = max(floor, stop - _PAGE_RECORDS)
                for record, _ in self._ring.read_back(first, stop):
                    is_in_place = record and record.kind != _MARK and record.lap == lap % _LAPS
                    yield record if record and is_in_place and record.ts >= oldest_ms else None
                stop = first


def logged_doubt_ms(bound_ms: int) -> int:
    """As a record can hold it: rounded up, or 0 if there is none."""
    return SURE_MS << _doublings(bound_ms) if bound_ms > SURE_MS else 0


def _doubt_ms(record: _Record) -> int:
    return SURE_MS << record.doubt if record.doubt else 0


def _doublings(bound_ms: int) -> int:
    return min(((bound_ms - 1) // SURE_MS).bit_length(), _UNDATED - 1) if bound_ms else 0


def record_bytes(table: Table) -> int:
    return 6 + sum(column.bits // 8 for column in table.columns) + _CHECK_BYTES


def horizon_ms(table: Table, flash_bytes: int) -> int:
    """How long a reading stays in the log, at the table's usual rate."""
    return (flash_bytes - plan_area_bytes(flash_bytes)) // record_bytes(table) * table.period_ms


def most_records_per_period(table: Table) -> int:
    """A sample that comes a moment late follows a blank tick, so even a table with no burst may take two."""
    return max(table.burst, 2)


def stamp_at(flash: Flash, table: Table, flash_bytes: int, offset: int) -> tuple[int, int] | None:
    """Of the reading whose record lies there, with its doubt. It is -1 if that is undated."""
    ring = _Ring(flash, table, flash_bytes)
    position, within = divmod(offset - plan_area_bytes(flash_bytes), record_bytes(table))
    if position < 0 or within:
        return None
    record = ring.undated(position) or next(ring.read_back(position, position + 1))[0]
    if record is None or record.kind != _READING:
        return None
    return (-1, 0) if record.doubt == _UNDATED else (record.ts, _doubt_ms(record))


def saved_times(flash: Flash, table: Table, flash_bytes: int) -> list[int]:
    return sorted(
        record.ts for record, _ in _Ring(flash, table, flash_bytes).intact() if record.kind == _READING
    )
