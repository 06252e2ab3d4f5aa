"""An operator takes rejected frames for a sign of an attacker, so an honest mesh must reject none."""

from collections import Counter

import pyarrow.parquet as pq
import pytest

from meshjoin.deployment import Radio
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of


@pytest.mark.parametrize("seed", [1, 2])
def test_long_packets_over_lossy_links_are_repeated_and_no_frame_is_rejected(seed):
    field = " ".join(["rain soil"] * 8)
    mesh = columns_of("base", "relay", "relay", field, seconds=900, radio=Radio(loss=0.25, payload_bytes=24))
    mesh.noisy(tenths=300).running(FLASH_FLOOD, seed=seed).measure(**STORM)
    summary = mesh.run_to(mesh.deployment.settings.finish_ms / 1000).simulation.finish()
    heard = [
        f for f in pq.read_table(mesh.folder / "frames.parquet").to_pylist() if f["heard"] and not f["ack"]
    ]
    assert sum(len(frame["data"]) == 24 for frame in heard) > 100, "packets were too short"
    assert max(Counter((f["src"], f["dst"], f["counter"]) for f in heard).values()) > 1, (
        "nothing was heard twice"
    )
    assert summary.rejected_frames == 0
