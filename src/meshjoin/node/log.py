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
No boot overwrites those of earlier lives: see `node/undated`.

A dated record is never changed. If the time has leapt back, two records can claim one span. One is then *set
aside*, in RAM only, and counts as damaged for as long as the node keeps that time: see `node/leaps`.
"""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from meshjoin.deployment import Table, Values
from meshjoin.net.dissemination import plan_area_bytes
from meshjoin.net.ports import NEVER, Flash
from meshjoin.node.doubts import Doubts
from meshjoin.node.leaps import Dated, set_aside
from meshjoin.node.ring import (
    BLANK,
    BOOT,
    LAPS,
    MARK,
    MOST_DOUBT,
    READING,
    SURE_MS,
    UNDATED,
    Record,
    Ring,
    doubt_ms_of,
)
from meshjoin.node.ring import record_bytes as record_bytes
from meshjoin.node.undated import UndatedLives, Witness
from meshjoin.wire.lapses import Lapses, Nulls, lapses_in, shortest_lapse_ms, telling
from meshjoin.wire.model import Reading

_PAGE_RECORDS = 16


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


class Log:
    def __init__(
        self, flash: Flash, table: Table, flash_bytes: int, now_ms: int | None, is_leap: bool = False
    ) -> None:
        """With no time, it takes only undated records until those have been dated. With `is_leap`, the
        node has not lost power but changed its time, which the first value of the boot's record says."""
        self.doubt_ms = 0
        """Of the records that are appended from now on: one that `logged_doubt_ms` gives."""
        self._ring = Ring(flash, table, flash_bytes)
        self.table, self._period_ms = table, table.period_ms
        lap_ms = horizon_ms(table, flash_bytes) // most_records_per_period(table)
        self._longest_pause_ms = LAPS // 2 * lap_ms  # half, since boots take up records too
        self._no_values = (0,) * len(table.columns)
        self.nulls = {at: column.null for at, column in enumerate(table.columns) if column.nullable}
        self.doubts = Doubts(table.period_ms)
        self._aside: list[tuple[int, int]] = []  # ranges of records' numbers
        self._has_leapt = self._is_leap = is_leap
        newest, position = max(self._surveying(self._ring.intact()), default=(None, -1))
        self._latest_ms, self._behind_until_ms = newest.ts if newest else -1, -1
        if newest and self._has_leapt:
            newest, position = self._ring.last_written(newest, position)
        self._written = (newest.lap if newest else 0) * self._ring.capacity + position + 1
        if newest and newest.kind == MARK:
            self._written -= 2
            self._behind_until_ms = newest.ts if newest.is_behind else -1
            self._write(self._written, newest.ts, BLANK, self._no_values, newest.doubt)
            self._written += 1
        self.undated_lives: UndatedLives | None = None
        self._has_undated = self._ring.has_met_undated
        if self._has_undated:
            self._pass_undated(newest is not None)
        self.dated_until_ms, self._booted = newest.ts if newest else -1, self._written
        """The newest stamp from before the boot, and the number of the boot's record."""
        self.surely_past_ms = newest.ts - doubt_ms_of(newest) if newest else -1
        """By the last record that was written, and within a second."""
        boot_values = (int(is_leap), *self._no_values[1:])
        if now_ms is None:
            self._append_undated(0, BOOT, boot_values)
        else:
            self.go_by(now_ms, now_ms)
            self._append(now_ms, BOOT, boot_values)

    def go_by(self, booted_ms: int, latest_ms: int) -> None:
        """Takes the time of this life, by which it began at `booted_ms` and it is now `latest_ms` at most.
        The earlier records that do not fit that time are set aside, or put in doubt."""
        if self._has_leapt or self.surely_past_ms > latest_ms:
            boot = Dated(self._booted, booted_ms, 0, True, self._is_leap)
            self._aside, self.dated_until_ms = set_aside(
                self._earlier, self._period_ms, boot, latest_ms, self._doubt
            )
        self._behind_until_ms = self._latest_ms if self._latest_ms > self.dated_until_ms else -1

    def find_undated_lives(self, worst_ppb: int, witness: Witness) -> None:
        """Once this life's records have been dated."""
        if self._has_undated:
            self.undated_lives = UndatedLives(
                self._ring, self._dated_at, self.doubts, self._period_ms, worst_ppb, witness, self._booted
            )

    @property
    def next_position(self) -> int:
        return self._written % self._ring.capacity

    def append_undated(self, ticks_ms: int, values: Values | None) -> None:
        self._append_undated(ticks_ms, READING if values else BLANK, values or self._no_values)

    def undated(self) -> Iterator[tuple[int, int, bool]]:
        """This life's, newest first: its place after the boot, its tick, and whether it is a reading."""
        for number in range(
            self._written - 1, max(self._booted, self._written - self._ring.capacity) - 1, -1
        ):
            if record := self._ring.undated_at(number):
                yield number - self._booted, record.ts, record.kind == READING

    def date(self, place: int, stamp_ms: int, doubt_ms: int) -> None:
        """One of those."""
        position = (self._booted + place) % self._ring.capacity
        record = self._ring.undated(position)
        assert record
        is_behind = stamp_ms <= self._behind_until_ms
        record = Record(stamp_ms, record.kind, record.values, record.lap, _doublings(doubt_ms), is_behind)
        self._ring.write(position, record)
        if doubt_ms:
            self.doubts.note(stamp_ms, doubt_ms)
        if self._booted + place == self._written - 1:
            self._newest = record

    def append(self, now_ms: int, values: Values | None) -> None:
        self._keep_mark_after_a_pause(now_ms)
        self._append(now_ms, READING if values else BLANK, values or self._no_values)
        if self.doubt_ms:
            self.doubts.note(now_ms, self.doubt_ms)
            self.doubts.renew(now_ms, now_ms)

    def vouch(self, start_ms: int, end_ms: int, now_ms: int) -> list[Stretch]:
        """As `read`, and the log will cover as much after a crash."""
        self._keep_mark_after_a_pause(now_ms)
        stretches = self.read(start_ms, end_ms, now_ms)
        if stretches and (last_ms := stretches[-1].end_ms - 1) > self._newest.ts:
            self._write(self._written + 1, last_ms, MARK, self._no_values, _doublings(self.doubt_ms))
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
            from_ms, joined = record.ts, record.kind != BOOT and not record.is_apart
            if record.ts < start_ms:
                break
            if record.kind == READING and record.ts < end_ms:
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
                until_ms, has_booted, is_spoilt = record.ts, record.kind == BOOT or record.is_apart, False
        first, _ = next(self._ring.read_back(0, 1))
        is_first_boot = first is not None and first[:2] == (until_ms, BOOT)
        return 0, until_ms, True, not is_first_boot or self._written > self._ring.capacity

    def lapses(self, stretch: Stretch, nulls: Nulls, start_ms: int = 0, end_ms: int = NEVER) -> Lapses:
        """In that part of it, and of those columns."""
        start_ms, end_ms = max(start_ms, stretch.start_ms), min(end_ms, stretch.end_ms)
        return telling(
            lapses_in(stretch.readings, start_ms, end_ms, shortest_lapse_ms(self._period_ms), nulls)
        )

    def _keep_mark_after_a_pause(self, now_ms: int) -> None:
        if self._newest.kind == MARK and now_ms - self._newest.ts > self._period_ms:
            self._append(self._newest.ts, BLANK, self._no_values)

    def _append(self, now_ms: int, kind: int, values: Values) -> None:
        self._write(self._written, now_ms, kind, values, _doublings(self.doubt_ms))
        self._written += 1

    def _pass_undated(self, has_dated: bool) -> None:
        """Moves on beyond the lives that ended undated. Any records that are left beyond those have lost
        their boot, to damage or to an earlier release, and must not pass for this one's."""
        ring = self._ring
        if not has_dated and (first := ring.undated(0)):
            self._written = first.lap * ring.capacity
        if (first := ring.undated_at(self._written)) and (first.kind == BOOT or not has_dated):
            while ring.undated_at(self._written):
                self._written += 1
        stop = self._written + 1
        while ring.undated_at(stop):
            stop += 1
        for number in range(stop - 1, self._written, -1):
            ring.erase(number % ring.capacity)

    def _dated_at(self, number: int) -> Record | None:
        position = number % self._ring.capacity
        record, _ = next(self._ring.read_back(position, position + 1))
        return record if record and self._is_in_place(record, number) else None

    def _earlier(self) -> Iterator[Dated]:
        """The intact records from before the boot, newest first."""
        for number in range(self._booted - 1, self._written - self._ring.capacity - 1, -1):
            lap, position = divmod(number, self._ring.capacity)
            record, _ = next(self._ring.read_back(position, position + 1))
            if record and record.kind != MARK and record.lap == lap % LAPS:
                yield Dated(number, record.ts, doubt_ms_of(record), record.kind == BOOT, _is_leap(record))

    def _doubt(self, stamp_ms: int, bound_ms: int) -> None:
        self.doubts.note(stamp_ms, logged_doubt_ms(bound_ms))

    def _is_in_place(self, record: Record, number: int) -> bool:
        """Whether it is the record of that number, and is not set aside."""
        if record.kind == MARK or record.lap != number // self._ring.capacity % LAPS:
            return False
        return not (self._aside and self._is_aside(number))

    def _is_aside(self, number: int) -> bool:
        return any(first <= number < stop for first, stop in self._aside)

    def _surveying(self, records: Iterator[tuple[Record, int]]) -> Iterator[tuple[Record, int]]:
        """Notes their doubts, and whether any shows a leap."""
        for each in records:
            self._has_leapt |= each[0].is_behind or _is_leap(each[0])
            if each[0].doubt:
                self.doubts.note(each[0].ts, doubt_ms_of(each[0]))
            yield each

    def _append_undated(self, ticks_ms: int, kind: int, values: Values) -> None:
        lap, position = divmod(self._written, self._ring.capacity)
        self._newest = Record(0, kind, values, lap % LAPS)
        self._ring.write(position, Record(ticks_ms, kind, values, lap % LAPS, UNDATED))
        self._written += 1

    def _write(self, number: int, ts: int, kind: int, values: Values, doubt: int) -> None:
        lap, position = divmod(number, self._ring.capacity)
        self._newest = Record(ts, kind, values, lap % LAPS, doubt, ts <= self._behind_until_ms)
        self._ring.write(position, self._newest)

    def _seek(self, time_ms: int) -> int:
        """The number that follows a record of that time or soon after. Damage only makes it a later one."""
        low, high = max(self._written - self._ring.capacity, 0), self._written
        if self._newest.ts - time_ms <= _PAGE_RECORDS * self._period_ms:
            return high
        while high - low > _PAGE_RECORDS:
            middle = (low + high) // 2
            if (record := self._dated_at(middle)) and record.ts >= time_ms:
                high = middle + 1
            else:
                low = middle
        return high

    def _newest_first(self, from_ms: int) -> Iterator[Record | None]:
        """From a record that is no older than that, or else from the newest.

        A lost write leaves a mark, a record of another lap, or one older than the ring's oldest."""
        newest_lap, head = divmod(self._written, self._ring.capacity)
        oldest, _ = next(self._ring.read_back(head, head + 1))
        oldest_ms = oldest.ts if oldest and oldest.kind != MARK else 0
        if self._aside and not (oldest and self._is_in_place(oldest, self._written - self._ring.capacity)):
            oldest_ms = 0
        end = self._seek(from_ms)
        for stop, floor, lap in ((head, 0, newest_lap), (self._ring.capacity, head, newest_lap - 1)):
            stop = min(stop, end - lap * self._ring.capacity)
            while stop > floor:
                first = max(floor, stop - _PAGE_RECORDS)
                for record, position in self._ring.read_back(first, stop):
                    is_in_place = record and self._is_in_place(record, lap * self._ring.capacity + position)
                    yield record if record and is_in_place and record.ts >= oldest_ms else None
                stop = first


def logged_doubt_ms(bound_ms: int) -> int:
    """As a record can hold it: rounded up, or 0 if there is none."""
    return SURE_MS << _doublings(bound_ms) if bound_ms > SURE_MS else 0


def _is_leap(record: Record) -> bool:
    return record.kind == BOOT and record.values[0] == 1


def _doublings(bound_ms: int) -> int:
    return min(((bound_ms - 1) // SURE_MS).bit_length(), MOST_DOUBT) if bound_ms else 0


def horizon_ms(table: Table, flash_bytes: int) -> int:
    """How long a reading stays in the log, at the table's usual rate."""
    return (flash_bytes - plan_area_bytes(flash_bytes)) // record_bytes(table) * table.period_ms


def most_records_per_period(table: Table) -> int:
    """A sample that comes a moment late follows a blank tick, so even a table with no burst may take two."""
    return max(table.burst, 2)


def stamp_at(flash: Flash, table: Table, flash_bytes: int, offset: int) -> tuple[int, int] | None:
    """Of the reading whose record lies there, with its doubt. It is -1 if that is undated."""
    ring = Ring(flash, table, flash_bytes)
    position, within = divmod(offset - plan_area_bytes(flash_bytes), record_bytes(table))
    if position < 0 or within:
        return None
    record = ring.undated(position) or next(ring.read_back(position, position + 1))[0]
    if record is None or record.kind != READING:
        return None
    return (-1, 0) if record.doubt == UNDATED else (record.ts, doubt_ms_of(record))


def saved_times(flash: Flash, table: Table, flash_bytes: int) -> list[int]:
    return sorted(
        record.ts for record, _ in Ring(flash, table, flash_bytes).intact() if record.kind == READING
    )
