"""Frames from someone without the key change nothing. Nonsense from someone with it crashes nothing."""

from random import Random

import pytest

from meshjoin.node.link import Link
from meshjoin.net.pools import Memory
from meshjoin.wire import messages as m
from meshjoin.wire import packet, series
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.duty import Feed, Hold, Match, Role, Timing, encode_duty
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.seal import COUNTS_PER_MS, FRESH_MS
from meshjoin.wire.slots import runs_of
from tests.node.census import overdrafts
from tests.stories.mesh import FLASH_FLOOD, STORM, columns_of


def stormy_mesh(strategy="auto", seed=1):
    mesh = columns_of("base", "relay relay", "rain rain soil").noisy(20)
    mesh.running(FLASH_FLOOD, strategy=strategy, seed=seed).measure(**STORM)
    return mesh


def outcome(mesh):
    mesh.keeps_every_promise()
    return mesh.reports(), (mesh.folder / "frames.parquet").read_bytes()


def rejected(mesh):
    return sum(program.rejected_frames for program in mesh.simulation.nodes.values())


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


@pytest.mark.parametrize("attack", ATTACKS)
def test_frames_from_an_outsider_are_dropped_and_counted_and_change_nothing(attack):
    mesh, untouched, random, recorded = stormy_mesh(), stormy_mesh(), Random(1), []
    mesh.simulation.eavesdrop(recorded.append)
    injected = retries = 0
    for quiet_s in range(325, 720, 60):
        mesh.run_to(quiet_s)
        latest = {frame[:2]: frame.counter for frame in sorted(recorded)}
        fresh_from = (1000 * quiet_s - FRESH_MS) * COUNTS_PER_MS
        for frame in [f for f in recorded if f.dst != BROADCAST]:
            mesh.simulation.inject_frame(frame.dst, ATTACKS[attack](frame, random))
            injected += 1
            # A fresh copy of a link's latest frame is what a lost acknowledgement causes: dropped uncounted.
            retries += attack == "replayed" and fresh_from <= frame.counter == latest[frame[:2]]
    assert rejected(mesh) - rejected(untouched.run_to(quiet_s)) == injected - retries > 100
    assert outcome(mesh) == outcome(untouched)


class Insider:
    """A faulty node that holds the key."""

    def __init__(self, mesh, seed):
        self.mesh, self.random = mesh, Random(seed)
        self.cadence = Cadence.of(mesh.deployment.settings)
        self.kinds = [self.bundle, self.dispatch]

    def say(self, src, dst, data):
        simulation, radio = self.mesh.simulation, self.mesh.deployment.settings.radio
        simulation.run_until(simulation.now_ms + 1)
        link = Link(src, simulation.key, radio, Memory(32_768), 0)
        link.send(simulation.now_ms, dst, data)
        for frame in link.outbox:
            simulation.inject_frame(dst, frame)

    def nonsense(self):
        random, now_ms = self.random, self.mesh.simulation.now_ms
        data = packet.encode(random.choice(self.kinds)(now_ms), now_ms, self.cadence)
        flipped = (int.from_bytes(data) ^ 1 << random.randrange(8 * len(data))).to_bytes(len(data))
        return random.choice([data, data, flipped, random.randbytes(random.randint(1, 60))])

    def number(self):
        return self.random.choice([0, 1, 2, 3, 4, 5, 5, 6, 65_000])

    def value(self):
        return self.random.choice([0, 90, 970, -32_768, 40_000])

    def series(self, start_ms, end_ms):
        columns, first_ms = self.random.choice([1, 1, 1, 3]), start_ms + self.random.choice([0, 10**6])
        readings = [
            (first_ms + 9_000 * n, (self.value(),) * columns) for n in range(self.random.randrange(4))
        ]
        before = [(start_ms - 1, (0,) * columns)] * self.random.randrange(2)
        return series.encode(readings, start_ms, end_ms, self.cadence, before)

    def band(self):
        return ((low := self.value(), low + self.number()),) * self.random.choice([0, 1, 1, 3])

    def bundle(self, now_ms):
        random, number, tick_ms = self.random, self.number, self.cadence.tick_ms
        end_ms, length_ms = (
            (now_ms // tick_ms + random.randint(-1, 1)) * tick_ms,
            random.randint(1, 2) * tick_ms,
        )
        span = end_ms - random.choice([length_ms, length_ms, 0, -length_ms]), end_ms
        topic = m.Topic(end_ms, length_ms, random.randrange(4), random.randrange(2), random.choice([*m.Leg]))
        facts = [
            m.Claim(topic, number(), random.choice([None, self.series(*span)]), number() % 8, number()),
            m.Logged(number(), *span, self.series(*span)),
            m.Bounded(number(), *span, self.band()),
            m.Hole(number(), *span),
            m.Hello(number(), random.random() < 0.5, random.random() < 0.5, ((number(), 16),)),
            m.Broken(number(), number(), random.random() < 0.5),
            m.Battery(number(), number() << 20),
            m.Installed(number(), number()),
        ]
        return m.Bundle(
            random.choice([*m.Lane]), random.sample(facts, 2), topic, random.random() < 0.5, number()
        )

    def word(self, now_ms):
        """One of the short messages between neighbours, or a dispatch by short addresses."""
        random, number, tick_ms = self.random, self.number, self.cadence.tick_ms
        rally_s = now_ms // 1000 + random.choice([-30, 0, 0, 0, 30])
        end_ms = (rally_s * 1000 // tick_ms - number()) * tick_ms
        ask = m.Ask(end_ms - (1 + number()) * tick_ms, end_ms, random.random() < 0.5)
        slots = random.choice([None, (), ((0, 1 + number()),), runs_of(range(0, 900, 3))])
        moved = m.Branch(m.Order(m.Place(~number())), {})
        topic = m.Topic((now_ms // tick_ms + random.randint(-1, 1)) * tick_ms, tick_ms)
        words = [
            m.Beacon(False, number() % (m.NO_ROUTE + 1), rally_s, m.Call(ask, slots, rally_s - number())),
            m.Prod(random.random() < 0.5),
            m.Forgot(),
            m.Enrol(random.choice([None, number()])),
            m.Dispatch(now_ms // 100 * 100, moved._replace(onward={~number(): moved})),
            m.Bundle(m.Lane.ROUND, [m.Claim(topic, number())], topic, height=number(), promises=True),
        ]
        return random.choice(words)

    def duty(self):
        random, number = self.random, self.number
        times_ms = [random.choice([0, 5_000, 30_000, 30_000, 30_000]) for _ in range(7)]
        code = random.choice(
            [b"\x2b", b"\x2b", b"", b"\x7c\x02\x13"]
        )  # true, empty, and a field that no row has
        hold = Hold((Match(code, True, *times_ms[5:]),), dict.fromkeys(range(7), ()), 100, number())
        feeds = (Feed(random.randrange(2), code, ()),)
        return encode_duty(
            [Role(random.randrange(4), Timing(*times_ms[:5]), random.choice([None, 1]), feeds, hold)]
        )

    def dispatch(self, now_ms):
        random, number, tick_ms = self.random, self.number, self.cadence.tick_ms
        end_ms = now_ms // tick_ms * tick_ms
        parts = (
            m.Place(number(), number(), random.random() < 0.5),
            m.Watch(self.band(), tick_ms, 0),
            m.Ask(end_ms - (1 + number()) * tick_ms, end_ms, random.random() < 0.5),
            m.DutyPart(now_ms // 20_000, *random.choice([(0, 1), (number(), number())]), self.duty()),
        )
        branch = m.Branch(
            m.Order(*(part if random.random() < 0.3 else None for part in parts), ping=True), {}
        )
        return m.Dispatch(now_ms // 100 * 100, random.choice([branch, m.Branch(None, {number(): branch})]))


@pytest.mark.parametrize("seed", [*range(12), 105, 107])
def test_nonsense_under_the_right_key_crashes_neither_node_nor_base(seed):
    mesh = stormy_mesh(("auto", "path", "region")[seed % 3])
    insider, nodes = Insider(mesh, seed), range(len(mesh.deployment.stations))
    insider.kinds += [insider.word] * (seed >= 6)
    while mesh.now_s < 480:
        mesh.run_to(mesh.now_s + insider.random.random() / 2)
        insider.say(*insider.random.sample(nodes, 2), insider.nonsense())
        assert not any(overdrafts(mesh.node(node)) for node in nodes[1:])
    mesh.run_to(660)
    assert not any(overdrafts(mesh.node(node)) for node in nodes[1:])
    assert mesh.reports(540), "the base has stopped reporting"
