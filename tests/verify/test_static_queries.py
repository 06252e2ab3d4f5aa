"""A query may read no sensor table at all. Every window then has the same answer, and is judged by it."""

import pyarrow.parquet as pq
import pytest

from meshjoin.verify.verdict import verify
from meshjoin.verify.violation import Promise
from tests.support.known_issues import promised
from tests.support.mesh import line_of, summary

SELECTS = "SELECT count(*) AS n FROM nodes", "SELECT node FROM nodes", "SELECT 1 AS one"


@pytest.mark.parametrize("select", SELECTS)
def test_its_true_rows_pass_and_others_do_not(select):
    mesh = line_of("base", "rain", "soil", seconds=60).running(summary("q", select))
    mesh.keeps_every_promise()

    rows = pq.read_table(path := mesh.folder / "rows" / "q.parquet")
    wrong = [[value + 7 for value in rows[1].to_pylist()]]
    pq.write_table(rows.set_column(1, rows.column_names[1], wrong), path)
    assert Promise.EXACT in verify(mesh.scenario, mesh.folder).broken()


def test_a_column_of_bare_nulls_is_not_called_false():
    mesh = line_of("base", "rain", "soil", seconds=60).running(summary("q", "SELECT NULL AS n FROM rain"))
    try:
        mesh.keeps_every_promise()
    except AssertionError as error:
        assert "column n is string" in str(error)
        promised(False, error)


@pytest.mark.parametrize("select", ["SELECT NULL AS n FROM rain", "SELECT NULL AS n, count(*) FROM rain"])
def test_but_a_value_in_it_is(select):
    mesh = line_of("base", "rain", "soil", seconds=60).running(summary("q", select))
    mesh.keeps_every_promise()

    rows = pq.read_table(path := mesh.folder / "rows" / "q.parquet")
    pq.write_table(rows.set_column(1, "n", [["7"] * len(rows)]), path)
    assert Promise.EXACT in verify(mesh.scenario, mesh.folder).broken()
