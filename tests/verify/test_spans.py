"""A real run on the sampled radio holds, and each way of doctoring it is found."""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from meshjoin.deployment import MacKind, Radio
from meshjoin.scenario.model import ScenarioError
from meshjoin.verify.duty import duty_of
from meshjoin.verify.verdict import verify
from meshjoin.verify.violation import Promise
from tests.support.mesh import FLASH_FLOOD, columns_of, deployment_of


@pytest.fixture(scope="module")
def mesh():
    mesh = columns_of("base", "relay relay", "rain soil", seconds=120, radio=Radio(mac=MacKind.SAMPLED))
    mesh.running(FLASH_FLOOD).keeps_every_promise()
    return mesh


@pytest.fixture
def run(mesh, tmp_path):
    return shutil.copytree(mesh.folder, tmp_path / "run")


def findings(mesh, run, name=None, change=None):
    if name:
        table = pq.read_table(run / name)
        pq.write_table(pa.Table.from_pylist(change(table.to_pylist()), table.schema), run / name)
    return " ".join(verify(mesh.scenario, run).broken().get(Promise.OVER_THE_AIR, ()))


def of_node_3(change):
    return lambda rows: [row | change(row) if row["node"] == 3 else row for row in rows]


@pytest.mark.parametrize(
    ("change", "finding"),
    [
        (lambda rows: [r for r in rows if r["node"] != 3 or r["sends"]], "not billed for listening"),
        (
            lambda rows: [r for r in rows if r["node"] != 3 or not r["sends"]],
            "sent by a radio that was not billed",
        ),
        (of_node_3(lambda row: {"channel": row["channel"] * row["sends"]}), "on their channel"),
        (of_node_3(lambda row: {"start_us": row["ready_us"]}), "did not pay for waking"),
        (of_node_3(lambda row: {"sampled_us": row["sampled_us"] // 2}), "did not pay for the samples"),
        (of_node_3(lambda row: {"end_us": row["end_us"] + 1_000}), "overlapped another of the same radio"),
        (of_node_3(lambda row: {"channel": 4}), "none of the four channels"),
    ],
)
def test_doctored_spans(mesh, run, change, finding):
    assert finding in findings(mesh, run, "radio.parquet", change)


def test_a_preamble_that_only_the_spans_show_spoils_a_frame(mesh, run):
    frames = pq.read_table(run / "frames.parquet").to_pylist()
    frame = next(each for each in frames if each["dst"] == 0 and each["heard"])
    at_us, other = frame["start_us"] + 5_000, 3 - frame["src"]
    times = {"start_us": at_us - 1_000, "ready_us": at_us, "end_us": at_us + 100, "sampled_us": 0}

    def adding(channel):
        return lambda rows: [*rows, {"node": other, "channel": channel, "sends": True, **times}]

    assert "a preamble" not in findings(mesh, run, "radio.parquet", adding(0))
    assert "a preamble" in findings(mesh, run, "radio.parquet", adding(frame["channel"]))


def test_a_frame_on_a_fifth_channel(mesh, run):
    found = findings(mesh, run, "frames.parquet", lambda rows: [rows[0] | {"channel": 4}, *rows[1:]])
    assert "1 frames were on none of the four channels" in found


def test_sums_that_leave_a_node_out(mesh, run):
    (run / "radio_time.csv").write_text("".join((run / "radio_time.csv").read_text().splitlines(True)[:-1]))
    assert "radio_time.csv does not give node 4" in findings(mesh, run)


def test_a_run_without_its_spans_is_refused(mesh, run):
    (run / "radio.parquet").unlink()
    with pytest.raises(ScenarioError, match="a sampled radio needs this file"):
        findings(mesh, run)


def test_the_days_are_those_of_the_emulators_own_accounts(mesh, run):
    days = np.genfromtxt(run / "energy.csv", delimiter=",", names=True)["days"].min()
    assert verify(mesh.scenario, run).energy.days == pytest.approx(days, rel=1e-3)


def test_the_worst_hour_need_not_begin_on_the_hour():
    from_s = np.array([0, 3_000, 4_000, 6_590, 9_000])
    duty = duty_of(np.ones(5, int), from_s * 10**6, (from_s + 18) * 10**6, deployment_of("base", "relay"))
    assert duty.share_by_node == {0: 0, 1: pytest.approx(46 / 3600)}
    assert str(duty) == "node 1 sent for 1.28% of its worst hour; of all radios, 1 over 1% and 0 over 10%"
