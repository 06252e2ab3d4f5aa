"""A storm makes the gauges' table twenty times larger, and the path that holds it overflows."""

from collections import defaultdict

from meshjoin.deployment import Hardware
from meshjoin.review.wiretap import BatchReader, Listener
from meshjoin.wire import messages as m
from tests.stories.mesh import STORM, columns_of, query

WETNESS = query("wetness", "count(*) AS pairs, sum(r.mm * s.saturation) AS wetness", "r.mm > 0", within_m=1_000)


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


def test_x():
  for ram in (8192, 12000, 16384):
    mesh = columns_of("base", "relay", "soil", "soil", "rain rain", "rain rain", burst=20, hardware=Hardware(ram_bytes=ram))
    mesh.bursting(360, 480).noisy(20).running(WETNESS, strategy="path", until_s=0).measure(**STORM)
    rounds = overheard(mesh)
    mesh.keeps_every_promise()
    print(ram, [mesh.parent_of(n) for n in range(1, 0)])
    for end in (360, 420, 480, 540):
        for src, kind, b in rounds[end]:
            print(end, src, kind.__name__, b.covered, b.held, [r[0] for g in b.totals.values() for r in g.values()])
    print([(r.window_start, r.revision, r.reported_at - r.window_end, r.missing) for r in mesh.reports()][3:9])
