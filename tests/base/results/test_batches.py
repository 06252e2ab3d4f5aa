"""The share of the matching pairs that a run says were joined in the mesh."""

import json

import pytest

from tests.support.mesh import FLASH_FLOOD, STORM, columns_of, line_of, query

FLAGS, SUM = query(select="DISTINCT s.node"), query(select="sum(r.mm * s.saturation) AS wetness")


def share_after(mesh, weather=STORM):
    mesh.measure(**weather)
    mesh.keeps_every_promise()
    return json.loads((mesh.folder / "run.json").read_text())["joined_in_mesh"]


def in_a_storm_from_the_start(mesh, sql, strategy="auto"):
    return share_after(mesh.running(sql, strategy=strategy, until_s=1))


@pytest.mark.parametrize("sql", [FLASH_FLOOD, FLAGS, SUM], ids=["listing", "flags", "sum"])
@pytest.mark.parametrize(("strategy", "share"), [("auto", 1), ("at-base", 0), ("ship-all", 0)])
def test_partners_on_one_path_are_joined_there_unless_the_strategy_forbids_it(sql, strategy, share):
    assert in_a_storm_from_the_start(line_of("base", "relay", "rain", "soil"), sql, strategy) == share


def test_a_pair_that_meets_only_at_the_base_does_not_count():
    deaf = dict.fromkeys([(1, 3), (3, 1), (2, 3), (3, 2), (0, 2), (2, 0)], 0)
    assert in_a_storm_from_the_start(columns_of("base", "rain soil soil").with_links(deaf), SUM) == 0.5


def test_a_pair_that_does_not_match_does_not_count():
    deaf = dict.fromkeys([(1, 3), (3, 1), (2, 3), (3, 2), (0, 2), (2, 0)], 0)
    mesh = columns_of("base", "rain soil soil").with_links(deaf).running(SUM, until_s=1)
    mesh.measure(at=[1, 2], **STORM)
    assert share_after(mesh, weather={}) == 1


def test_a_pair_that_had_to_be_fetched_from_the_logs_does_not_count():
    mesh = line_of("base", "relay", "rain", "soil").running(SUM, until_s=1)
    mesh.measure(**STORM)
    mesh.run_to(350).fault("partition", 3, for_s=120)
    assert 0.4 < share_after(mesh) < 0.8


def test_there_is_no_share_of_nothing():
    assert share_after(line_of("base", "rain", "soil").running(FLASH_FLOOD), weather={}) is None


def test_a_pair_that_was_skipped_as_both_its_readings_were_wanted_already_does_not_count():
    """Three of the four pairs are enough to show that all four sources must send their readings."""
    mesh = columns_of("base", "relay", "rain rain soil soil")
    assert 0.5 <= in_a_storm_from_the_start(mesh, FLASH_FLOOD) <= 0.75
    assert in_a_storm_from_the_start(columns_of("base", "relay", "rain rain soil soil"), SUM) == 1


def test_a_match_that_was_found_for_one_query_is_not_counted_for_another():
    other = query("other", where="r.mm > 7 AND s.saturation >= 90")
    mesh = line_of("base", "relay", "rain", "soil").running(FLASH_FLOOD, other, until_s=1)
    assert share_after(mesh) == 0.5
