"""The smallest programs that exercise a driver: nodes log each reading and pass it to the base.

Each keeps a diary of the events it was given. The base's store is one table of JSON lines.
"""

import json
import multiprocessing
import sqlite3
import struct
import time
from collections import deque
from contextlib import closing, nullcontext
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock
from zlib import crc32

from meshjoin.emulator.board import Software
from meshjoin.gateway.messages import Heard
from meshjoin.net.ports import NEVER
from meshjoin.store.store import CatalogCopy, QueryRecord
from meshjoin.wire import codec
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.messages import Packed, Upward

RELAYS = Software(
    *(f"{__name__}:{name}" for name in ("Relay", "saved_times", "Sink", "WiredSink", "Forwarder", "Archive"))
)
RECORD = struct.Struct("<II")
READING = struct.Struct("<HIh")
BEACON_MS = 60_000


def saved_times(flash, table, flash_bytes):
    times = []
    for offset in range(0, flash_bytes, RECORD.size):
        ts, check = RECORD.unpack(flash.read(offset, RECORD.size))
        if check != _check(ts):
            break
        times.append(ts)
    return times


def _check(ts):
    return crc32(b"%d" % ts)


class Relay:
    """Sends readings on to the node in its `parent` column, until acknowledged. Beacons its log's length."""

    rejected_frames = 0

    def __init__(self, station, settings, key, flash, now_ms, seed):
        self.node, self.parent, self.flash = station.node, station.static["parent"], flash
        self.logged = len(saved_times(flash, None, settings.hardware.flash_bytes))
        self.outbox, self.queue, self.diary = [], deque(), deque(maxlen=200)
        self.wake_at_ms = now_ms + 1 + seed % BEACON_MS
        self.peak_ram_bytes = 0

    def on_sample(self, now_ms, values):
        self.diary.append((now_ms, "sample", values))
        if values is not None:
            self.flash.write(self.logged * RECORD.size, RECORD.pack(now_ms, _check(now_ms)))
            self.flash.sync()
            self.logged += 1
            if values[0]:
                self._enqueue(READING.pack(self.node, now_ms, values[0]))

    def on_timer(self, now_ms, battery_mj):
        if now_ms >= self.wake_at_ms:
            self.diary.append((now_ms, "timer", battery_mj))
            self.outbox.append(Frame(self.node, BROADCAST, 0, b"%d" % self.logged, b""))
            self.wake_at_ms = now_ms + BEACON_MS

    def on_frame(self, now_ms, frame):
        self.diary.append((now_ms, "frame", frame.src))
        if frame.tag:
            self.rejected_frames += 1
        elif frame.dst != BROADCAST:
            self._enqueue(frame.payload)

    def on_sent(self, now_ms, dst, acked):
        self.diary.append((now_ms, "sent", dst, acked))
        if dst != BROADCAST:
            if acked:
                self.queue.popleft()
            self._send()

    def _enqueue(self, payload):
        if payload not in self.queue:
            self.queue.append(payload)
            self.peak_ram_bytes = max(self.peak_ram_bytes, len(self.queue) * READING.size)
            if len(self.queue) == 1:
                self._send()

    def _send(self):
        if self.queue:
            self.outbox.append(Frame(self.node, self.parent, 0, self.queue[0], b""))


class FragileRelay(Relay):
    def on_sample(self, now_ms, values):
        super().on_sample(now_ms, values)
        if now_ms == 22_000:
            raise ValueError("unlucky")


class SlowRelay(Relay):
    def on_sample(self, now_ms, values):
        super().on_sample(now_ms, values)
        if now_ms == 22_000:
            time.sleep(0.5)


class Sink:
    rejected_frames = 0
    wake_at_ms = NEVER
    catalog_version = 0
    is_stuck = False

    def __init__(
        self,
        deployment,
        key,
        store_path,
        strategy,
        now_ms,
        seed,
        durable=True,
        given_out=0,
        leg=0,
        is_whole=False,
    ):
        self.outbox = []
        self.store = sqlite3.connect(store_path, isolation_level=None)
        self.store.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF; CREATE TABLE IF NOT EXISTS notes (line)"
        )
        self._note("boot", now_ms)

    def on_frame(self, now_ms, frame):
        if frame.dst != BROADCAST:
            self._note("reading", now_ms, *READING.unpack(frame.payload))

    def submit(self, now_ms, sql, submitted_ms=None):
        self._note("submit", now_ms, sql, submitted_ms)

    def drop(self, now_ms, name, dropped_ms=None):
        self._note("drop", now_ms, name, dropped_ms)

    def restore(self, now_ms, *fields):
        copy = CatalogCopy(*fields)
        self._note("restore", now_ms, copy.version, copy.queries, copy.wiped_ms)

    def begin_epoch(self, now_ms):
        pass

    def scrub(self):
        pass

    def wait_for_planner(self):
        pass

    def close(self):
        self.store.close()

    def _note(self, *entry):
        self.store.execute("INSERT INTO notes VALUES (?)", [json.dumps(entry)])


class Forwarder:
    """A gateway that passes on each frame for it while it has a base, and keeps them while it has none."""

    boot, rejected_frames, wake_at_ms = 0, 0, NEVER

    def __init__(self, settings, key, now_ms, seed, kept, keep, node=0):
        self.outbox, self.kept, self.heard = [], kept, []

    def on_frame(self, now_ms, frame):
        if frame.dst != BROADCAST:
            self.heard.append(frame)

    def take_messages(self, now_ms):
        frames, self.heard, at_ms = self.heard, [], now_ms + 1  # after the hello, so that it is no repeat
        packets = (Upward(0, [Packed(each.src, now_ms // 1000 * 1000, 0, each.payload)]) for each in frames)
        return [Heard(at_ms, 0, 1, codec.encode(packet, at_ms)) for packet in packets]

    def on_welcome(self, now_ms, welcome):
        return True

    def on_message(self, now_ms, message):
        pass

    def on_goodbye(self, now_ms):
        pass


class WiredSink(Sink):
    """Behind a `Forwarder`."""

    step_at_ms, has_saved_all, is_outgrown = NEVER, True, False

    def __init__(self, deployment, key, store_path, strategy, now_ms, connect, **options):
        super().__init__(deployment, key, store_path, strategy, now_ms, 0, **options)
        self.catalog_api, self.alarms = SimpleNamespace(), SimpleNamespace(exercises=Mock())
        connect(lambda _: b"", None)

    def on_arrival(self, now_ms, neighbour, arrival, *_):
        self._note("reading", now_ms, *READING.unpack(arrival.facts[0].data))

    def step(self, now_ms):
        pass


class SlowSink(WiredSink):
    def submit(self, now_ms, sql, submitted_ms=None):
        time.sleep(1)


class SinkWithPlanner(WiredSink):
    """Has a child process, which does nothing but wait for its parent to end."""

    def __init__(self, deployment, key, store_path, *others, **options):
        super().__init__(deployment, key, store_path, *others, **options)
        planner = multiprocessing.get_context("spawn").Process(target=plan, args=[store_path.parent])
        planner.start()


def plan(run_folder):
    (run_folder / f"{multiprocessing.current_process().pid}.planner").touch()
    multiprocessing.parent_process().join()


def operator(handle, name):
    """A service. In the base's first life it tries everything and crashes it; in the second it drops."""
    if name in Archive(handle.store_path, handle.deployment).text():
        handle.call(lambda base, now_ms: base.drop(now_ms, name))
        return
    handle.call(lambda base, now_ms: base.submit(now_ms, name))
    try:
        handle.call(lambda base, now_ms: 1 / 0)
    except ZeroDivisionError:
        handle.call(lambda base, now_ms: base.submit(now_ms, "ZeroDivisionError"))
    try:
        handle.emulator.inject("crash", [9], 1)
    except ValueError as error:
        handle.call(lambda base, now_ms, text=str(error): base.submit(now_ms, text))
    handle.emulator.storm(400, 0, 50, 10_000, {"rain": {"mm": 12.5}})
    handle.emulator.inject("crash", [0], 1)


class Archive:
    def __init__(self, store_path, deployment):
        self.store_path = store_path

    def text(self):
        if not self.store_path.exists():
            return ""
        with closing(sqlite3.connect(f"file:{self.store_path}?mode=ro", uri=True)) as store:
            if not store.execute("SELECT 1 FROM sqlite_master").fetchall():
                return ""
            return "".join(f"{line}\n" for (line,) in store.execute("SELECT line FROM notes"))

    def recover(self, key, durable=True, is_thorough=False):
        pass

    def require_own(self, key):
        pass

    def require_leg(self, until_ms):
        pass

    def progress(self):
        return 0, 0

    def last_report(self, up_to):
        return 0

    def catalog(self, after_table):
        """Here a query's text is its name in capitals, and its name is its id."""
        records, version, wiped_ms = {}, 0, 0
        for kind, _, *fields in map(json.loads, self.text().splitlines()):
            match kind, *fields:
                case "submit", sql, at_ms:
                    records[sql.lower()] = QueryRecord(sql.lower(), sql.lower(), sql, True, None, None, at_ms)
                case "drop", name, at_ms if name in records:
                    records[name] = records[name]._replace(dropped_ms=at_ms)
                case "restore", version, rows, wiped_ms:
                    records |= {row[0]: QueryRecord(*row) for row in rows}
            version += kind in ("submit", "drop")
        return CatalogCopy(version, 0, [tuple(record) for record in records.values()], (), wiped_ms)

    def visit(self):
        return nullcontext(False)

    def last_windows(self):
        return []

    def joined_in_mesh(self, saved, found):
        return None

    def export(self, run_folder):
        """Lines of JSON, under a name that a run may write."""
        (run_folder / "queries.json").write_text('[{"name": "notes", "admitted": true}]')
        (run_folder / "rows").mkdir(exist_ok=True)
        (run_folder / "rows" / "notes.parquet").write_text(self.text())


def noted(run_folder: Path, kind: str) -> list[tuple]:
    """What the base wrote down, as its archive exported it."""
    entries = map(json.loads, (run_folder / "rows" / "notes.parquet").read_text().splitlines())
    return [tuple(entry[1:]) for entry in entries if entry[0] == kind]
