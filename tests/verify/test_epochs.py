"""The verifier holds a base that has lost its store to what it told its readers."""

import json

import pytest

from meshjoin.store.store import Store
from meshjoin.verify.verdict import verify
from tests.support.epochs import in_a_storm, struck
from tests.support.mesh import FLASH_FLOOD


@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_a_base_that_begins_no_epoch_is_faulted(kind, monkeypatch):
    monkeypatch.setattr(Store, "begin_epoch", lambda *_: None)
    assert "began no epoch" in str(struck(in_a_storm(FLASH_FLOOD), kind, 900).verdict().violations)


@pytest.mark.parametrize(
    ("kind", "shift_ms", "complaint"),
    [
        ("wipe", -30_000, "is lost, and no epoch says so"),
        ("wipe", 60_000, "says that it is past"),
        ("rollback", -30_000, "says that it is to come"),
        ("rollback", 60_000, "says that it is past"),
    ],
)
def test_so_is_one_that_announces_a_wrong_time(kind, shift_ms, complaint):
    (mesh := struck(in_a_storm(FLASH_FLOOD, seconds=1_200), kind, 1_000)).keeps_every_promise()
    facts = json.loads((path := mesh.folder / "run.json").read_text())
    facts["epochs"][0]["resumes_ms_by_query"]["flash_flood"] += shift_ms
    path.write_text(json.dumps(facts))
    assert complaint in str(verify(mesh.scenario, mesh.folder, mesh.simulation.world.outages).violations)
