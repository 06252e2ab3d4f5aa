import numpy as np

from meshjoin.deployment import Column, Deployment, Lookup, Settings, Station, Table
from meshjoin.query.boxes import Readings
from meshjoin.query.marks import PREFIX, Mark, as_lookup, as_queried, queried_tables
from meshjoin.query.sandbox.tables import decimal_column

MM = Column("mm", 5, 1, nullable=True)
MARKS = {
    1: [Mark(1, 1, "rain", 10, 20), Mark(1, 2, "rain", 20, column="mm", gain="1.5")],
    2: [Mark(2, 1, "rain", 0, undone_ms=5)],
}


def queried(lookups):
    deployment = Deployment(
        Settings("marked", {"rain": Table("rain", 1_000, 1, (MM,))}, 0, 60_000),
        tuple(Station(node, kind, node, 0) for node, kind in enumerate(["base", "rain", "rain"])),
        lookups={f"{PREFIX}{node}": lookup for node, lookup in lookups.items()},
    )
    raw = np.array([1, 1, 1, 1, -1, MM.null, 30_000, 1])[:, None]
    readings = Readings(np.array([1] * 7 + [2]), np.array([9, 10, 19, 20, 21, 22, 23, 24]), raw)
    marked, [column] = as_queried(readings, deployment)[0], queried_tables(deployment)["rain"].columns
    assert marked.ts.tolist() == [9, 20, 21, 22, 23, 24]
    return [each and str(each) for each in decimal_column(marked.values[:, 0], column).to_pylist()]


def test_bad_rows_go_and_the_others_are_corrected_exactly():
    lookups = {node: as_lookup(marks) for node, marks in MARKS.items()}
    assert queried(lookups) == ["0.10", "0.15", "-0.15", None, "4500.00", "0.10"]


def test_marks_as_an_earlier_release_stored_them_give_the_rows_that_it_published():
    new = as_lookup(MARKS[1])
    old = Lookup(new.columns[:-1], tuple(row[:-1] for row in new.rows))
    assert queried({1: old}) == ["0.1", "0.2", "-0.2", None, "3276.7", "0.1"]
