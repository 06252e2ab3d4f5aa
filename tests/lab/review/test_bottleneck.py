import json

import pyarrow.parquet as pq

from meshjoin.lab.review.bottleneck import spans
from meshjoin.lab.review.played import as_played
from tests.support.commands import meshjoin


def test_each_round_arrives_once_and_the_bytes_are_those_of_the_frame_log(run):
    scenario = as_played(run, None)
    found = spans(scenario, run, 30_000)
    gauges = sum(station.kind == "rain" for station in scenario.deployment.stations)
    [calm] = [span for span in found if span.start_ms == 360_000]
    assert list(calm.arrived) == [360_000] and calm.arrived[360_000] >= gauges
    assert (calm.asked, calm.repeated, calm.air_ms.most_common(1)[0][0]) == (0, 0, "wave")

    log = pq.read_table(run / "frames.parquet", filters=[("dst", "=", 0), ("ack", "=", False)]).to_pylist()
    heard = {(row["src"], row["counter"], row["data"]) for row in log if row["heard"]}
    assert sum(span.delivered_bytes for span in found) == sum(len(data) for *_, data in heard)


def test_the_catching_up_of_a_node_that_slept_shows_as_requests_and_answers(run):
    after = [span for span in spans(as_played(run, None), run, 30_000) if span.start_ms >= 600_000]
    assert sum(span.asked for span in after) > 0
    assert any("answer" in kind for span in after for kind in span.air_ms)


def test_the_command_keeps_to_its_time(run):
    span = "--from=360", "--to=420", "--step=30"
    lines = meshjoin("bottleneck", run, "--json", *span).stdout.splitlines()
    assert [json.loads(line)["start_ms"] for line in lines] == [360_000, 390_000]
    _, first, _ = meshjoin("bottleneck", run, *span).stdout.splitlines()
    assert first.split()[0] == "360" and "wave" in first and "| 360: " in first
