import json

from meshjoin.review.played import as_played
from meshjoin.review.wiretap import Role, Wiretap, frame_log
from meshjoin.wire.messages import Bundle, Lane
from tests.cli.test_scenario import meshjoin


def test_every_frame_is_traced_to_the_message_that_it_carried(run):
    tapped = list(Wiretap(run, as_played(run, None).deployment.settings).read(frame_log(run)))
    carriers = [place for each in tapped for place in each.carriers]
    assert sorted(carriers) == [place for place, each in enumerate(tapped) if each.role == Role.FIRST]
    assert any(len(each.carriers) > 1 for each in tapped)
    assert {each.role for each in tapped} == set(Role)
    for each in tapped:
        original = tapped[each.original].frame
        assert each.frame.dst == original.src if each.role == Role.ACK else each.frame == original
        if isinstance(each.message, Bundle) and each.message.lane == Lane.ROUND and each.message.topic:
            assert 0 <= each.start_us // 1000 - each.message.topic.end_ms < 60_000


def test_a_trace_keeps_to_its_node_and_its_time(run):
    def traced(*options):
        return list(map(json.loads, meshjoin("trace", run, "--json", *options).stdout.splitlines()))

    wanted = [
        f for f in traced() if 420e6 <= f["start_us"] < 490e6 and 0 in (f["src"], f["dst"], *f["heard"])
    ]
    assert traced("--node=0", "--from=420", "--to=490") == wanted
    assert "round bundle" in {frame["kind"] for frame in wanted}
    assert "Bundle(lane=ROUND" in meshjoin("trace", run, "--from=420", "--to=430").stdout
