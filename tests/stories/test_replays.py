"""After an outage, a relay replays the batches that it has already joined, and its sources are spared."""

import pytest

from meshjoin.node import recorder
from meshjoin.wire.messages import Logged, Packed
from tests.stories.mesh import FLAGS, FLASH_FLOOD, STORM, TOTAL, columns_of

NECK, TOP = 1, 2
SOURCES = range(3, 39)


def district(sql):
    """Thirty-six sources in a storm, behind two relays in a row."""
    mesh = columns_of("base", "relay", "relay", *["rain soil " * 9] * 2, seconds=900).noisy(20).running(sql)
    mesh.measure(**STORM)
    return mesh.run_to(345)


def replays_in(message):
    """Each as its relay, and the end of its round in seconds."""
    facts = getattr(message, "facts", ())
    return [(fact.node, fact.end_ms // 1000) for fact in facts if isinstance(fact, Packed) and fact.node]


def brought_home(mesh, from_s, until_s):
    """Runs to the end. For that span: the batches that were replayed, and the sources that answered."""
    said = mesh.transcript()
    mesh.keeps_every_promise()
    assert not any(mesh.reports(start_s)[-1].missing for start_s in range(from_s, until_s, 30))
    facts = [fact for frame, message in said if frame.dst == 0 for fact in getattr(message, "facts", ())]
    replayed = {batch for frame, message in said if frame.dst == 0 for batch in replays_in(message)}
    return replayed, {f.node for f in facts if isinstance(f, Logged) and f.start_ms < 1000 * until_s}


@pytest.mark.slow_after(1)
@pytest.mark.parametrize("sql", [FLASH_FLOOD, FLAGS, TOTAL], ids=["listing", "flags", "total"])
@pytest.mark.parametrize(("kind", "node"), [("sleep", NECK), ("crash", NECK), ("crash", 0)])
def test_the_rounds_of_an_outage_come_from_one_relay(sql, kind, node):
    mesh = district(sql)
    mesh.fault(kind, node, for_s=240)
    replayed, answered = brought_home(mesh, 360, 510)
    assert {end_s for _, end_s in replayed} >= set(range(390, 511, 30))
    assert len(answered) <= len(SOURCES) // 10


@pytest.mark.slow
def test_what_a_relay_has_lost_with_its_flash_comes_from_those_behind_it():
    mesh = district(TOTAL)
    mesh.fault("sleep", NECK, for_s=240)
    mesh.run_to(575).fault("wipe", TOP, for_s=5)
    replayed, answered = brought_home(mesh, 360, 510)
    assert answered and TOP not in {node for node, _ in replayed}


@pytest.mark.slow
def test_a_long_outage_is_fetched_from_the_sources():
    mesh = district(TOTAL)
    mesh.fault("sleep", NECK, for_s=30 * recorder.KEPT_ROUNDS)
    replayed, answered = brought_home(mesh, 360, 510)
    assert not replayed and answered == set(SOURCES)
