"""The swarm's trials of marks, archives and queries over reports."""

import pytest

from meshjoin.base.archiving import span
from meshjoin.lab.desk import run_desk_seed


@pytest.mark.slow
@pytest.mark.parametrize("seed", [3, 4, 5])
def test_a_seed_holds(seed):
    outcome = run_desk_seed(seed)
    assert outcome.problems == () and outcome.windows


@pytest.mark.slow
def test_an_archive_that_drops_a_row_and_a_mark_that_is_ignored_are_found(monkeypatch):
    as_rows = span.as_rows
    monkeypatch.setattr(span, "as_rows", lambda *given: as_rows(*given).slice(1))
    monkeypatch.setattr("meshjoin.query.marks.rows_under", lambda mark, is_its_node, ts: ts[:0])
    problems = run_desk_seed(5).problems
    assert {each.startswith("archive") for each in problems} == {True, False}
