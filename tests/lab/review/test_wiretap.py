import json

from meshjoin.lab.review.played import as_played
from meshjoin.lab.review.wiretap import BatchReader, Role, Wiretap, frame_log
from meshjoin.wire.messages import Wave
from tests.support.commands import meshjoin

SLEEPER = 3


def test_every_frame_is_traced_to_the_message_that_it_carried(run):
    tapped = list(Wiretap(run, as_played(run, None).deployment.settings).read(frame_log(run)))
    carriers = [place for each in tapped for place in each.carriers]
    assert sorted(carriers) == [place for place, each in enumerate(tapped) if each.role == Role.FIRST]
    assert any(len(each.carriers) > 1 for each in tapped)
    assert {each.role for each in tapped} == set(Role)
    for each in tapped:
        original = tapped[each.original].frame
        assert each.frame.dst == original.src if each.role == Role.ACK else each.frame == original


def test_every_wave_can_be_opened_unless_it_rests_on_one_that_was_never_sent(run):
    deployment = as_played(run, None).deployment
    reader, relative, covered, rounds = BatchReader(deployment.settings), 0, set(), set()
    for each in Wiretap(run, deployment.settings).read(frame_log(run)):
        now_ms, src, message = each.start_us // 1000, each.frame.src, each.message
        batches = [] if message is None else reader.read(now_ms, src, message)
        if isinstance(message, Wave) and not batches:
            assert src == SLEEPER and message.relative and (src, now_ms // 60_000 - 1) not in rounds
        elif isinstance(message, Wave):
            (batch,) = batches
            assert 0 <= now_ms - batch.end_ms < 60_000
            relative += bool(message.relative)
            rounds.add((src, batch.end_ms // 60_000))
            covered.update(batch.covered)
    assert relative > 100
    assert {station.node for station in deployment.stations if station.kind == "rain"} <= covered


def test_a_trace_keeps_to_its_node_and_its_time(run):
    def traced(*options):
        return list(map(json.loads, meshjoin("trace", run, "--json", *options).stdout.splitlines()))

    wanted = [
        f for f in traced() if 420e6 <= f["start_us"] < 490e6 and 0 in (f["src"], f["dst"], *f["heard"])
    ]
    assert traced("--node=0", "--from=420", "--to=490") == wanted
    assert "wave" in {frame["kind"] for frame in wanted}
    assert "Contents(end_ms=420000, covered=[" in meshjoin("trace", run, "--from=420", "--to=430").stdout
