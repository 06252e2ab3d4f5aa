"""Frames from someone without the key change nothing. Nonsense from someone with it crashes nothing."""

import zlib
from collections import Counter
from copy import copy
from random import Random
from unittest.mock import patch

import numpy as np
import pytest

from meshjoin.deployment import Radio
from meshjoin.net.pools import Memory
from meshjoin.net.ports import Outbox
from meshjoin.net.timing import usual_shape
from meshjoin.net.transport import Transport
from meshjoin.node import fragments
from meshjoin.wire import codec, model, series
from meshjoin.wire import messages as m
from meshjoin.wire import plan as wire
from meshjoin.wire.batch import Batch, write_batch
from meshjoin.wire.bits import BitWriter
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.seal import FRESH_MS, SECOND_MS
from tests.support.census import overdrafts
from tests.support.mesh import FLASH_FLOOD, RADIO, STORM, WARMUP_S, columns_of, query

REJECTED, REPEATED = (1, 0), (0, 1)
WETNESS = query("wetness", "count(*) AS pairs, sum(r.mm * s.saturation) AS wetness", "r.mm > 0")


def stormy_mesh(strategy="auto", seed=1, queries=(FLASH_FLOOD,), radio=RADIO, until_s=WARMUP_S):
    mesh = columns_of("base", "relay relay", "rain rain soil", radio=radio).noisy(20)
    mesh.running(*queries, strategy=strategy, seed=seed, until_s=until_s).measure(**STORM)
    return mesh


def outcome(mesh):
    mesh.keeps_every_promise()
    return mesh.reports(), (mesh.folder / "frames.parquet").read_bytes()


def counted(mesh):
    """By all the programs, the base's too: rejected frames, and repeated ones."""
    programs = mesh.simulation.nodes.values()
    return np.array([(each.rejected_frames, each.repeated_frames) for each in programs]).sum(axis=0)


def test_the_same_seed_gives_the_same_run_down_to_the_bytes_on_the_air():
    first, again, other = (outcome(stormy_mesh(seed=seed)) for seed in (1, 1, 2))
    assert first == again and first[1] != other[1]


ATTACKS = {
    "forged": lambda frame, random: frame._replace(payload=random.randbytes(len(frame.payload))),
    "replayed": lambda frame, random: frame,
    "truncated": lambda frame, random: frame._replace(payload=frame.payload[:-1]),
    "random": lambda frame, random: Frame(
        frame.src, frame.dst, random.getrandbits(32), random.randbytes(40), random.randbytes(4)
    ),
}


def recording(mesh):
    recorded = []
    mesh.simulation.eavesdrop(lambda frame: recorded.append((mesh.simulation.now_ms, frame)))
    return recorded


def is_fresh(mesh, sent_ms):
    return sent_ms >= (mesh.simulation.now_ms - FRESH_MS) // SECOND_MS * SECOND_MS


@pytest.mark.parametrize("attack", ATTACKS)
def test_frames_from_an_outsider_are_dropped_and_counted_and_change_nothing(attack):
    mesh, untouched, random = stormy_mesh(), stormy_mesh(), Random(1)
    recorded, injected, fresh_copies = recording(mesh), 0, 0
    for quiet_s in range(325, 720, 60):
        mesh.run_to(quiet_s)
        for sent_ms, frame in [each for each in recorded if each[1].dst != BROADCAST]:
            mesh.simulation.inject_frame(frame.dst, ATTACKS[attack](frame, random))
            injected += 1
            fresh_copies += attack == "replayed" and is_fresh(mesh, sent_ms)
    rejected, repeated = counted(mesh) - counted(untouched.run_to(quiet_s))
    assert rejected == injected - fresh_copies > 100 and repeated == fresh_copies
    assert outcome(mesh) == outcome(untouched)


def test_every_copy_is_counted_a_fresh_one_as_repeated_and_a_stale_one_as_rejected():
    """While the mesh forms, its links carry packet after packet. In clear air, all have been heard."""
    mesh, untouched = (stormy_mesh(radio=Radio(loss=0), until_s=0) for _ in range(2))
    recorded, verdicts = recording(mesh), Counter()
    for at_s in range(10, 300, 15):
        mesh.run_to(at_s)
        for sent_ms, frame in [each for each in recorded if each[1].dst != BROADCAST]:
            before = counted(mesh)
            mesh.simulation.inject_frame(frame.dst, frame)
            verdicts[verdict := tuple(counted(mesh) - before)] += 1
            assert verdict in (REJECTED, REPEATED)
            assert verdict == REJECTED or is_fresh(mesh, sent_ms)
            # A frame is sealed a little before it is sent, so the oldest may have gone stale.
            assert verdict == REPEATED or not is_fresh(mesh, sent_ms - 5_000)
    assert min(verdicts[REJECTED], verdicts[REPEATED]) > 10
    assert outcome(mesh) == outcome(untouched)


class Insider:
    """A faulty node that holds the key."""

    def __init__(self, mesh, seed):
        self.mesh, self.random, self.settings = mesh, Random(seed), mesh.deployment.settings
        self.kinds = [self.wave, self.upward, self.dispatch]

    def say(self, src, dst, data):
        simulation = self.mesh.simulation
        simulation.run_until(simulation.now_ms + 1)
        link = Transport(src, self.settings, simulation.key, Outbox(), Memory(32_768), self.random)
        for frame in link._frames(simulation.now_ms, dst, data, wants_ack=len(data) % 2 == 0):
            simulation.inject_frame(dst, frame)

    def nonsense(self):
        random, now_ms = self.random, self.mesh.simulation.now_ms
        data = codec.encode(random.choice(self.kinds)(now_ms), now_ms)
        flipped = (int.from_bytes(data) ^ 1 << random.randrange(8 * len(data))).to_bytes(len(data))
        return random.choice([data, data, flipped, random.randbytes(random.randint(1, 60))])

    def absurdity(self):
        """A message in which a number or two, whichever they are, may be of any size."""
        random, now_ms, golomb = self.random, self.mesh.simulation.now_ms, BitWriter.golomb

        def write(out, number, order=0):
            bits = random.choice([15, 16, 24, 31, 32, 33, 53, 63, 64, 128])
            golomb(out, (1 << bits) - random.randrange(4) if random.random() < 0.08 else number, order)

        with patch.object(BitWriter, "golomb", write):
            return codec.encode(random.choice([*self.kinds, self.word])(now_ms), now_ms)

    def spread_plan(self, src, dst):
        """One that passes its checksum."""
        random, stamp_s = self.random, self.mesh.simulation.now_ms // 1000
        times_ms = [random.choice([0, 5_000, 30_000, 30_000, 30_000]) for _ in range(2)]
        codes = [b"\x2b", b"\x2b", b"", b"\x7c\x02\x13"]  # true, empty, and a field that no row has
        fragment = wire.Fragment(
            random.choice([*wire.Mode]), (0, 1), 0, (0, 1), self.number(), 1, times_ms[0]
        )
        records = (
            wire.Directory(((3, 4), (5, self.number()))),
            *(wire.Code((), random.choice(codes)) for _ in range(2)),
            fragment,
            wire.Selection(times_ms[1], (0,)),
        )
        log, now_ms = b"".join(map(wire.encode, records)), self.mesh.simulation.now_ms
        beacon = m.Beacon(self.number(), m.Flood(0), m.Version(stamp_s, len(log), zlib.crc32(log)))
        for message in (beacon, m.Chunk(stamp_s, 0, log[:37]), m.Chunk(stamp_s, 1, log[37:])):
            self.say(src, dst, codec.encode(message, now_ms))

    def number(self):
        return self.random.choice([0, 1, 2, 3, 4, 5, 5, 6, 65_000])

    def value(self):
        return self.random.choice([0, 90, 970, -32_768, 40_000])

    def flag(self):
        return self.random.random() < 0.5

    def end_ms(self, now_ms):
        return (now_ms // 30_000 + self.random.randint(-1, 1)) * 30_000

    def readings(self, start_ms, columns, least):
        first_ms, count = start_ms + self.random.choice([0, 10**6]), self.random.randrange(least, 4)
        return tuple((first_ms + 9_000 * n, (self.value(),) * columns) for n in range(count))

    def series(self, start_ms, end_ms):
        """Its readings may lie beyond the span, and their values beyond any sensor's."""
        readings = self.readings(start_ms, self.random.choice([1, 1, 1, 3]), least=0)
        with patch.object(model, "VALUE_MAX", 1 << 20):
            end_ms = max([end_ms, *(ts + 1 for ts, _ in readings)])
            return series.encode(readings, start_ms, end_ms, usual_shape(self.settings))

    def band(self):
        return ((low := self.value(), low + self.number()),) * self.random.choice([0, 1, 1, 3])

    def packed(self, now_ms):
        """A batch in the numbers of the plan that the mesh really runs."""
        random, plan = self.random, fragments.load(self.mesh.base.controller.log, self.settings)
        end_ms, covered = self.end_ms(now_ms), random.getrandbits(plan.size)
        batch = Batch(end_ms, covered, *(covered & random.getrandbits(plan.size) for _ in range(3)))
        columns = [random.choice([1, 1, 1, 3]) for _ in self.settings.tables]
        shapes, starts_ms = {}, {}  # by which it is coded, and which may not be the plan's
        for source in (s for s in range(plan.size) if (batch.held | batch.wanted) >> s & 1):
            shapes[source] = plan.shape_of(source)._replace(columns=columns[plan.table_of[source]], pane_ms=0)
            kept = self.readings(end_ms - plan.round_ms, shapes[source].columns, least=1)
            early_ms = 10**6 * (kept[-1][0] >= end_ms) * 2
            starts_ms[source] = end_ms - plan.round_ms - early_ms
            batch.tuples[source] = tuple((ts - early_ms, values) for ts, values in kept)
        for output, among, width in plan.outputs(end_ms):
            if width:
                batch.totals[output] = {
                    among.bit_length() - 1: tuple(self.value() << 60 * self.flag() for _ in range(width))
                }
        layout = copy(plan)
        layout.shape_of = shapes.get
        layout.tuple_start_ms = lambda source, at_ms: starts_ms[source] + at_ms - end_ms
        with patch.object(model, "VALUE_MAX", 1 << 20):
            write_batch(out := BitWriter(), batch, layout)
        return m.Packed(self.number(), end_ms, plan.checksum ^ (random.random() < 0.1), out.to_bytes())

    def facts(self, now_ms):
        random, number, end_ms = self.random, self.number, self.end_ms(now_ms)
        length_ms = random.randint(1, 2) * 30_000
        span = end_ms - random.choice([length_ms, length_ms, 0, -length_ms]), end_ms
        facts = [
            self.packed(now_ms),
            m.Logged(number(), *span, self.series(*span)),
            m.Bounded(number(), *span, self.band()),
            m.Hole(number(), *span, self.flag()),
            m.Confirm(number(), *span),
            m.Hello(number(), self.flag(), ((number(), 16),)),
            m.Broken(number(), number(), self.flag()),
            m.Degraded(number(), number(), 1),
            m.Battery(number(), number() << 20),
            m.Status(number(), (self.value(),) * random.choice([0, 1, 1, 3])),
            m.Unplaced(number()),
            m.Burst(number()),
            m.Alive(number()),
        ]
        return random.sample(facts, 2)

    def wave(self, now_ms):
        promise, notes = self.random.choice([None, (self.number(), 40 * self.number())]), self.facts(now_ms)
        relative = now_ms // 60_000, self.random.getrandbits(20), 20
        return self.random.choice(
            [m.Wave(promise, notes, self.packed(now_ms)), m.Wave(promise, [], None, relative)]
        )

    def upward(self, now_ms):
        number, facts = self.number, self.facts(now_ms)
        return self.random.choice(
            [
                m.Upward(number(), facts),
                m.Detour(number(), number(), facts),
                m.Reply(now_ms, self.flag(), facts),
            ]
        )

    def word(self, now_ms):
        """One of the short messages between neighbours."""
        random, number = self.random, self.number
        stamp_s = now_ms // 1000 + random.choice([-30, 0, 0, 0, 30])
        words = [
            m.Beacon(
                number(),
                m.Flood(stamp_s, self.flag(), self.flag(), number(), number()),
                m.Version(stamp_s - number() % 200, number(), number()),
            ),
            m.Survey(random.choice([None, ((number(), 16),)])),
            m.Enrol(random.choice([None, self.end_ms(now_ms)]), 40 * number()),
            m.Nack(number()),
            m.Poll(self.flag()),
            m.Alert(number()),
            m.Fetch(number() % 4_096, number()),
            m.Chunk(stamp_s, number() % 4_096, random.randbytes(number() % 37)),
            m.Wake(),
            m.Solicit(self.flag()),
            m.FloodedRequest(
                number() % m.NO_ROUTE,
                m.Flood(stamp_s, self.flag(), self.flag()),
                number() % 2,
                self.end_ms(now_ms) - (2 + number() % 7) * 30_000,
                self.end_ms(now_ms),
                tuple(random.choice([None, self.band()]) for _ in range(random.randrange(4))),
                number(),
            ),
        ]
        return random.choice(words)

    def dispatch(self, now_ms):
        random, number, end_ms = self.random, self.number, self.end_ms(now_ms)
        parts = (
            number(),
            self.flag(),
            self.band(),
            m.Request(end_ms - (1 + number()) * 30_000, end_ms, self.band()),
        )
        order = m.Order(*(part if random.random() < 0.3 else None for part in parts), True, self.flag())
        branch = random.choice([m.Branch(order, {}), m.Branch(None, {number(): m.Branch(order, {})})])
        return m.Dispatch(now_ms, number() % 16, self.flag(), branch)


@pytest.mark.parametrize("seed", [*range(12), 105, 107])
def test_nonsense_under_the_right_key_crashes_neither_node_nor_base(seed):
    mesh = stormy_mesh(("auto", "path", "region")[seed % 3], queries=(FLASH_FLOOD, WETNESS)[: 1 + seed % 2])
    insider, nodes = Insider(mesh, seed), range(len(mesh.deployment.stations))
    insider.kinds += [insider.word] * (seed >= 6)
    while mesh.now_s < 480:
        mesh.run_to(mesh.now_s + insider.random.random() / 2)
        insider.say(*insider.random.sample(nodes, 2), insider.nonsense())
        if mesh.now_s > 400 and insider.random.random() < 0.05:
            insider.spread_plan(*insider.random.sample(nodes, 2))
        assert [found for node in nodes[1:] if (found := overdrafts(mesh.node(node)))] == []
    mesh.run_to(660)
    assert [found for node in nodes[1:] if (found := overdrafts(mesh.node(node)))] == []
    assert mesh.reports(540), "the base has stopped reporting"


@pytest.mark.parametrize("seed", range(6))
def test_no_number_is_so_large_that_it_crashes_a_node_or_the_base(seed):
    mesh = stormy_mesh(("auto", "path", "region")[seed % 3], queries=(FLASH_FLOOD, WETNESS)[: 1 + seed % 2])
    insider, nodes = Insider(mesh, seed), range(len(mesh.deployment.stations))
    while mesh.now_s < 480:
        mesh.run_to(mesh.now_s + insider.random.random() / 5)
        insider.say(insider.random.choice(nodes[1:]), insider.random.choice([0, *nodes]), insider.absurdity())
    assert mesh.run_to(660).reports(540), "the base has stopped reporting"


@pytest.mark.parametrize(
    ("dst", "message"),
    [
        (0, m.Upward(0, [m.Status(3, (2**63,))])),
        (0, m.Upward(0, [m.Hole(3, 0, 1000 * 2**54, True)])),
        (1, m.Beacon(8, m.Flood(0), m.Version(2**32 - 1, 100, 1))),
    ],
    ids=["status", "hole", "beacon"],
)
def test_a_number_that_nothing_could_hold_is_rejected_and_changes_nothing(dst, message):
    mesh = stormy_mesh().run_to(310)
    Insider(mesh, 1).say(2, dst, codec.encode(message, 310_000))
    assert counted(mesh)[0] == 1
    mesh.keeps_every_promise()
