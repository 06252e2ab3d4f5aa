"""Timers count whole milliseconds, and a radio may be quicker than that."""

from meshjoin.deployment import Radio
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of


def test_a_mesh_runs_on_a_radio_whose_frames_take_under_a_millisecond():
    radio = Radio(bitrate=2_000_000, hop_latency_ms=0)
    mesh = columns_of("base", "relay", "rain", "soil", seconds=420, radio=radio)
    mesh.running(FLASH_FLOOD).measure(**STORM)
    mesh.keeps_every_promise()
