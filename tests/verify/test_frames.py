from dataclasses import replace

import pytest

from meshjoin.deployment import Radio
from meshjoin.scenario.model import Air
from meshjoin.verify.violation import Promise
from tests.support.handmade import FAR_PROBE, GAUGE, PROBE, Transmission, hop

QUIET_US = 50_000_000  # nothing else is on the air then
ACK = {"data": b"", "ack": True, "waited_us": 0}

FORGERIES = {
    "too long": [Transmission(QUIET_US, GAUGE, 0, [0], bytes(41))],
    "hop latency": [Transmission(QUIET_US, GAUGE, 0, [0], waited_us=49_999)],
    "with a payload": [hop(QUIET_US, GAUGE, 0)[0], Transmission(QUIET_US + 24_000, 0, GAUGE, [], b"x", True)],
    "acknowledged nothing": [Transmission(QUIET_US, GAUGE, 0, []), hop(QUIET_US, GAUGE, 0)[1]],
    "nothing that was just": [
        hop(QUIET_US, GAUGE, 0)[0],
        Transmission(QUIET_US + 29_100, 0, GAUGE, [], **ACK),
    ],
    "same radio": [Transmission(QUIET_US, GAUGE, 0, []), Transmission(QUIET_US + 23_999, GAUGE, PROBE, [])],
    "no link": [Transmission(QUIET_US, PROBE, 0, [0])],
    "overheard": [Transmission(QUIET_US, GAUGE, 0, [PROBE])],
    "through another": [Transmission(QUIET_US, 0, GAUGE, [GAUGE]), Transmission(QUIET_US + 9, PROBE, -1, [])],
    "another transmission": [Transmission(QUIET_US, 0, -1, []), Transmission(QUIET_US + 9, GAUGE, 0, [0])],
}


@pytest.mark.parametrize("saying", FORGERIES)
def test_a_frame_that_no_radio_could_carry_is_caught(run, saying):
    run.frames += FORGERIES[saying]
    assert run.breaks(Promise.OVER_THE_AIR, saying)


def test_frames_may_overlap_out_of_each_others_hearing(run):
    run.frames += [
        Transmission(QUIET_US, GAUGE, 0, [0]),
        Transmission(QUIET_US, PROBE, FAR_PROBE, [FAR_PROBE]),
    ]
    assert run.holds()


def test_a_partition_shields_a_receiver_from_noise(run):
    run.frames += FORGERIES["through another"]
    run.schedule("partition", PROBE, 40_000, 60_000)
    assert run.holds()


@pytest.mark.parametrize(
    ("kind", "victim", "saying"),
    [
        ("sleep", PROBE, "came from a radio"),
        ("sleep", GAUGE, "heard by a radio"),
        ("partition", PROBE, "across"),
    ],
)
def test_faults_stop_frames(run, kind, victim, saying):
    run.frames.append(Transmission(QUIET_US, PROBE, GAUGE, [GAUGE]))
    run.schedule(kind, victim, 40_000, 60_000)
    assert run.breaks(Promise.OVER_THE_AIR, saying)


def test_a_medium_that_forgets_to_lose_frames_is_caught(run):
    run.set(radio=Radio(loss=0.15))
    run.frames += [frame for turn in range(300) for frame in hop(QUIET_US + 100_000 * turn, GAUGE, 0)]
    assert run.breaks(Promise.OVER_THE_AIR, "unicasts were heard")


@pytest.mark.parametrize(("on_the_data_sheet", "in_the_air"), [(0.15, 0), (0, 0.15)])
def test_the_medium_is_held_to_the_true_loss_and_not_the_data_sheet(run, on_the_data_sheet, in_the_air):
    run.set(radio=Radio(loss=on_the_data_sheet))
    run.scenario = replace(run.scenario, air=Air(loss=in_the_air))
    run.frames += [frame for turn in range(300) for frame in hop(QUIET_US + 100_000 * turn, GAUGE, 0)]
    assert run.breaks(Promise.OVER_THE_AIR, "unicasts were heard") if in_the_air else run.holds()


def test_the_base_cannot_vouch_before_word_arrives(run):
    run.window(150_000).at_ms = 185_110
    assert run.breaks(Promise.OVER_THE_AIR, "no word from either node")


def test_word_from_one_node_can_settle_a_pair_but_a_row_needs_word_from_both(run):
    run.frames = [frame for frame in run.frames if PROBE not in (frame.src, frame.dst)]
    assert run.breaks(Promise.OVER_THE_AIR, "9 rows from readings that the base cannot have heard of")
    assert not any("no word from either" in violation.detail for violation in run.verdict().violations)


def test_word_that_left_before_the_window_ended_settles_nothing(run):
    run.frames = [frame for frame in run.frames if frame.start_us // 1_000_000 != 185]
    run.frames += hop(179_990_000, GAUGE, 0)
    assert run.breaks(Promise.OVER_THE_AIR, "window to 180 s, revision 0: vouches")
