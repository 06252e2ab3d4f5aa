from collections import defaultdict
from dataclasses import replace
from pathlib import Path

import pytest

from meshjoin.scenario.generate.build import build_scenario, generate
from meshjoin.scenario.generate.recipe import PRESETS, Workload
from meshjoin.scenario.generate.shapes import SHAPES
from meshjoin.scenario.read import read_scenario
from meshjoin.verify.question import understand
from meshjoin.verify.shape import hidden
from meshjoin.verify.truth import Truth
from meshjoin.verify.values import beyond

EVERYDAY = replace(PRESETS["small"], nodes=40, workload=Workload.EVERYDAY, queries=160, stream_share=0.15)


@pytest.fixture(scope="module")
def drawn():
    scenario = build_scenario(EVERYDAY, Path())
    truth, settings = Truth(scenario, saved=None), scenario.deployment.settings
    return truth, [truth.meaning_of(understand(query, settings)) for query in scenario.queries]


def test_every_shape_is_drawn_and_has_rows(drawn):
    truth, meanings = drawn
    with_rows = {
        meaning.question.name.rpartition("_")[0]
        for meaning in meanings
        if truth.window_rows(meaning, meaning.question.owed_starts_ms[0])
    }
    assert with_rows == {shape.__name__ for shape in SHAPES}


@pytest.mark.slow
def test_no_answer_depends_on_the_order_of_the_readings(drawn):
    truth, meanings = drawn
    backwards = Truth(build_scenario(EVERYDAY, Path()), saved=None)
    for table in truth.deployment.settings.tables:
        name = hidden(table)
        backwards.db.execute(f"CREATE OR REPLACE TABLE {name} AS FROM {name} ORDER BY ts DESC, node DESC")
    for meaning in meanings:
        one, other = (
            each.window_rows(meaning, meaning.question.owed_starts_ms[0]) for each in (truth, backwards)
        )
        assert beyond(one, other) == beyond(other, one) == [], meaning.sql


@pytest.mark.slow
def test_a_listing_has_the_same_rows_for_all_windows_at_once_as_its_own_text_gives(drawn):
    truth, meanings = drawn
    for meaning in (meaning for meaning in meanings if not meaning.is_summary):
        starts_ms, listed = meaning.question.owed_starts_ms[:2], defaultdict(list)
        truth.list_rows(meaning, starts_ms)
        sql = f"SELECT {'DISTINCT' * meaning.distinct} window_start, COLUMNS('^c[0-9]+$') FROM truth"
        for start_ms, *row in truth.db.execute(sql).fetchall():
            listed[start_ms].append(row)
        for start_ms in starts_ms:
            rows = truth.window_rows(meaning, start_ms)
            assert beyond(rows, listed[start_ms]) == beyond(listed[start_ms], rows) == [], meaning.sql


def test_the_workload_of_neighbours_is_mostly_flags_and_totals_in_windows_of_every_kind():
    scenario = build_scenario(replace(EVERYDAY, workload=Workload.NEIGHBOURS, queries=100), Path())
    questions = [understand(query, scenario.deployment.settings) for query in scenario.queries]
    usual = [each for each in questions if each.name.startswith(("flags", "extent", "pair_totals"))]
    assert 75 < len(usual) < 100
    assert sum(each.size_ms == each.advance_ms <= 60_000 for each in usual) > len(usual) / 2
    assert sum(each.size_ms > each.advance_ms for each in usual) > 10
    assert sum(each.size_ms >= 300_000 for each in usual) > 3


def test_thresholds_and_zones_survive_being_written(tmp_path):
    written = generate(replace(EVERYDAY, queries=5), tmp_path)
    read = read_scenario(tmp_path)
    assert (read.deployment, read.queries) == (written.deployment, written.queries)
