import numpy as np

from meshjoin.deployment import Column, Deployment, Settings, Station, Table
from meshjoin.query.boxes import Readings
from meshjoin.query.marks import PREFIX, Mark, applied, as_lookup

MM = Column("mm", 5, 1, nullable=True)
MARKS = {
    1: [Mark(1, 1, "rain", 10, 20), Mark(1, 2, "rain", 20, column="mm", gain="1.5")],
    2: [Mark(2, 1, "rain", 0, undone_ms=5)],
}


def test_bad_rows_go_and_others_are_rounded_away_from_zero_within_the_columns_range():
    deployment = Deployment(
        Settings("marked", {"rain": Table("rain", 1_000, 1, (MM,))}, 0, 60_000),
        tuple(Station(node, kind, node, 0) for node, kind in enumerate(["base", "rain", "rain"])),
        lookups={f"{PREFIX}{node}": as_lookup(marks) for node, marks in MARKS.items()},
    )
    raw = np.array([1, 1, 1, 1, -1, MM.null, 30_000, 1])[:, None]
    marked, _ = applied(
        Readings(np.array([1] * 7 + [2]), np.array([9, 10, 19, 20, 21, 22, 23, 24]), raw), deployment
    )
    assert marked.ts.tolist() == [9, 20, 21, 22, 23, 24]
    assert marked.values[:, 0].tolist() == [1, 2, -2, MM.null, 32_767, 1]
