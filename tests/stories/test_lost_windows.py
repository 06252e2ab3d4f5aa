"""What readers and receivers get of a window that the base can no longer answer as it did, or revise."""

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from tests.support.copies import lose_every_copy
from tests.support.epochs import catch_up, named_s, reader_at, struck
from tests.support.known_issues import limit, promised
from tests.support.mesh import DRY, FLASH_FLOOD, STORM, columns_of, complete

GAUGE, FAR_GAUGE, FAR_PROBE = 1, 4, 5


def two_valleys():
    return columns_of("base", "rain soil", "relay", "rain soil", seconds=1_200).running(FLASH_FLOOD)


def test_a_complete_window_whose_every_copy_is_lost_comes_again_announced_and_names_what_it_lacks():
    (mesh := two_valleys()).measure(**STORM)
    reader = reader_at(mesh, 400)
    assert mesh.story_of(300) == [complete(rows=18)]
    mesh.fault("wipe", FAR_GAUGE, for_s=5)
    struck(mesh, "rollback", 400).keeps_every_promise()
    assert named_s(catch_up(reader, mesh)) < 330 and len(reader.told) == 1
    assert mesh.story_of(300)[-1] == (9, {FAR_GAUGE: "hole"})


def with_an_unheard_flood():
    """It came and went in the far valley while that was asleep, which it is until 600 s."""
    mesh = two_valleys()
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "flash_flood", Rule(place=["gauge"], value="mm"))
    mesh.run_to(290).fault("sleep", FAR_GAUGE, FAR_PROBE, for_s=310)
    mesh.measure(at=[FAR_GAUGE, FAR_PROBE], **STORM)
    mesh.run_to(380).measure(**DRY)
    assert mesh.run_to(500).reports(330)[-1].status == "incomplete" and not floods(mesh)
    return mesh


def floods(mesh):
    events = mesh.archive.read(records.events)
    return [e.alarm.nodes[0] for e in events if (e.alarm.rule, e.change) == ("flash_flood", "raised")]


def test_a_flood_that_was_unheard_is_raised_though_the_store_has_gone_back():
    mesh = struck(with_an_unheard_flood(), "rollback", 500)
    assert floods(mesh.run_to(1_200)) == [FAR_GAUGE]


def test_and_by_a_base_that_starts_empty_and_is_told_nothing_of_its_reports():
    (mesh := with_an_unheard_flood()).fault("crash", 0, for_s=10)
    lose_every_copy(mesh.run_to(505).folder)
    assert floods(mesh.run_to(1_200)) == [FAR_GAUGE]


def test_after_a_wipe_its_windows_are_named_as_lost():
    reader = reader_at(mesh := with_an_unheard_flood(), 500)
    struck(mesh, "wipe", 500).keeps_every_promise()
    assert named_s(catch_up(reader, mesh)) >= 390


@limit("wipe-ends-revisions")
def test_it_is_raised_after_a_wipe_too():
    mesh = struck(with_an_unheard_flood(), "wipe", 500)
    promised(floods(mesh.run_to(1_200)) == [FAR_GAUGE], floods(mesh))
