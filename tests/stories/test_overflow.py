"""A storm makes the gauges' table twenty times larger, and the path that holds it overflows.

Run with `pytest -s` to see where each tuple was held and joined. A round is one window, in which a source
takes 3 readings, and a gauge in a burst 63.
"""

from collections import defaultdict
from itertools import product

import pytest

from meshjoin.deployment import Hardware
from meshjoin.lab.review.wiretap import BatchReader, Listener
from meshjoin.wire import messages as m
from tests.support.mesh import STORM, columns_of, query

WETNESS = query("wetness", "count(*) AS pairs, sum(r.mm * s.saturation) AS sum", "r.mm > 0", within_m=1_000)
RELAY, NEAR_PROBE, FAR_PROBE, GAUGES = 1, 2, 3, (4, 5, 6, 7)
PROBES = (NEAR_PROBE, FAR_PROBE)
CALM_S, BURST_S = (330, 360, 510, 540), (390, 420, 450, 480)  # the ends of rounds


def through_a_burst(ram_bytes):
    """Every gauge is a partner of both probes, and all lie on one path to the base."""
    columns = "base", "relay", "soil", "soil", "rain rain", "rain rain"
    mesh = columns_of(*columns, burst=20, hardware=Hardware(ram_bytes=ram_bytes))
    mesh.bursting(360, 480).noisy(20).running(WETNESS, strategy="path", until_s=0).measure(**STORM)
    rounds = overheard(mesh)
    mesh.keeps_every_promise()
    assert all(not report.missing and not report.revision for report in mesh.reports())
    for end_s in (*CALM_S, *BURST_S):
        print(f"The round that ends at {end_s} s")
        for src, kind, batch in rounds[end_s]:
            print(f"  {src}: {kind.__name__} of {batch.covered}, holding {batch.held}, {pairs(batch)} pairs")
    return rounds


def overheard(mesh):
    """By the end of its round: every batch that is sent, with its sender and the message that it is in."""
    settings, rounds = mesh.deployment.settings, defaultdict(list)
    listener, reader = Listener(mesh.simulation.key, settings), BatchReader(settings)

    def on_frame(frame):
        now_ms = mesh.simulation.now_ms
        if (message := listener.hear(now_ms, frame).message) is not None:
            for batch in reader.read(now_ms, frame.src, message):
                rounds[batch.end_ms // 1000].append((frame.src, type(message), batch))

    mesh.simulation.eavesdrop(on_frame)
    return rounds


def pairs(batch):
    """Of readings, that have been joined in it."""
    return sum(row[0] for groups in batch.totals.values() for row in groups.values())


def meetings(sent):
    """By gauge and probe: the first node that sent a batch with both, which is where they were joined."""
    places = {}
    for src, _, batch in sent:
        for pair in product(GAUGES, PROBES):
            if {*pair} <= {*batch.covered}:
                places.setdefault(pair, src)
    return places


def at_base(sent):
    """The batches that the relay sent, less repeats."""
    return [
        *{tuple(batch.covered): batch for src, _, batch in sent if src == RELAY and batch.covered}.values()
    ]


def assert_joined_on_the_path(sent, readings_per_window):
    (batch,) = at_base(sent)
    assert meetings(sent) == {(gauge, probe): probe for gauge, probe in product(GAUGES, PROBES)}
    assert {src for src, _, batch in sent if batch.held} == {*GAUGES, FAR_PROBE}, (
        "none passes its last partner"
    )
    assert (batch.held, pairs(batch)) == ([], len(GAUGES) * len(PROBES) * readings_per_window * 3)


@pytest.mark.parametrize("ram_bytes", [12_000, 32_768])
def test_with_room_to_spare_even_a_burst_is_joined_at_the_probes(ram_bytes):
    rounds = through_a_burst(ram_bytes)
    for end_s in BURST_S:
        assert_joined_on_the_path(rounds[end_s], readings_per_window=63)


def test_what_overflows_a_node_is_held_further_along_and_the_rest_is_joined_at_the_base():
    rounds = through_a_burst(ram_bytes=6_000)
    for end_s in CALM_S:
        assert_joined_on_the_path(rounds[end_s], readings_per_window=3)
    for sent in (rounds[end_s] for end_s in BURST_S):
        met, arrived = meetings(sent), at_base(sent)
        overflowed = {node for _, kind, batch in sent if kind is m.Upward for node in batch.held}
        assert any(gauge in overflowed for gauge, _ in met), "one that a full node passed on was joined later"
        assert 0 < len(met) < len(GAUGES) * len(PROBES) and all(at == probe for (_, probe), at in met.items())
        assert sorted(node for batch in arrived for node in batch.covered) == [*PROBES, *GAUGES]
        assert sum(map(pairs, arrived)) == len(met) * 63 * 3, "each pair that met is counted once"
        unjoined = {node for pair in product(GAUGES, PROBES) if pair not in met for node in pair}
        assert {node for batch in arrived for node in batch.held} == unjoined
