"""A base that returns with an empty or an old store must not take what the mesh remembers for its own."""

import pytest

from meshjoin.scenario.model import ScheduledQuery
from tests.stories.mesh import FLASH_FLOOD, STORM, WETTER, columns_of, complete, line_of, query

FIELD = "base", "relay relay relay", "rain soil soil rain", "soil rain soil soil", "rain soil rain soil"


@pytest.mark.slow
@pytest.mark.parametrize("asleep", [(4, 5), (6, 9), (1, 8, 13)])
def test_an_empty_base_never_publishes_one_nodes_readings_as_anothers(asleep):
    mesh = columns_of(*FIELD, seconds=1200).noisy(tenths=20).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(380).fault("sleep", *asleep, for_s=200)
    mesh.run_to(400).fault("wipe", 0, for_s=10)
    mesh.keeps_every_promise()
    assert mesh.reports()[0].window_start == 540_000
    assert mesh.reports(900)[0].status == "complete"


@pytest.mark.slow_after(1)
@pytest.mark.parametrize("strategy", ["auto", "filter-only"])
def test_silence_within_a_band_that_an_old_store_never_knew_proves_nothing(strategy):
    """The backup is from when the gauge had to report 8 mm. Since then it has been told to report only 20."""
    first = ScheduledQuery("flash_flood", FLASH_FLOOD, drop_ms=1_200_000)
    downpour = query("downpour", where="r.mm > 20 AND s.saturation >= 95")
    again = ScheduledQuery("again", query("again"), submit_ms=1_605_000)
    mesh = line_of("base", "relay", "soil", "rain", seconds=2400)
    mesh.running(first, downpour, again, strategy=strategy, until_s=1400).measure(**STORM)
    mesh.run_to(1590).fault("sleep", 3, for_s=300)
    mesh.run_to(1600).fault("rollback", 0, for_s=10)
    mesh.keeps_every_promise()
    assert mesh.reports(1080)[0].reported_at >= 1_610_000
    assert sum(r.rows for r in mesh.reports(1890) if r.query == "again") == 9


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_paths_of_an_earlier_life_change_no_answer(kind):
    mesh = columns_of(*FIELD, seconds=1500).noisy(tenths=100).running(WETTER, strategy="path")
    mesh.measure(rain=8.5, soil=88.0)
    mesh.run_to(890).fault("sleep", 7, 12, for_s=100)
    mesh.run_to(900).fault(kind, 0, for_s=10)
    mesh.keeps_every_promise()
    assert not [r for r in mesh.reports() if 302_000 < r.reported_at < 910_000]


def test_a_query_that_came_and_went_since_the_backup_is_reported_again():
    brief = ScheduledQuery("flash_flood", FLASH_FLOOD, submit_ms=420_000, drop_ms=660_000)
    mesh = line_of("base", "relay", "soil", "rain", seconds=1500).running(brief)
    mesh.measure(**STORM)
    mesh.run_to(900).fault("rollback", 0, for_s=10)
    mesh.keeps_every_promise()
    assert {r.window_start for r in mesh.reports()} == {540_000, 570_000, 600_000, 630_000}
    assert all(r.reported_at >= 910_000 for r in mesh.reports())
    assert mesh.story_of(630) == [complete(rows=9)]
