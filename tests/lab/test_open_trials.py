"""Saved trials that are still late."""

from pathlib import Path

from meshjoin.lab.swarm import Replay, run_saved
from meshjoin.verify.violation import Promise
from tests.support.known_issues import known_issue, promised
from tests.support.niced import niced


@known_issue("cloudburst-jams-a-narrow-mesh")
def test_a_narrow_mesh_recovers_from_a_partition_in_a_cloudburst(pytestconfig):
    replay = Replay(Path(__file__).parent / "still_failing" / "8100160.tar.xz")
    outcome = niced(pytestconfig, run_saved, replay)
    assert all(each.startswith((Promise.ON_TIME, Promise.NOT_LOST)) for each in outcome.problems)
    promised(outcome.ok, outcome.reason)
