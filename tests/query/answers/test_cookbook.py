"""Every query of the cookbook is admitted, and gives the rows that stand beneath it."""

import re

import pytest

from tests.support.answering import Base
from tests.support.catchments import STORM
from tests.support.cookbook import EXAMPLES

READINGS = [*zip(STORM.indexes, STORM.ts, STORM.values[:, 0], strict=True), (6, 26_000, 290)]


@pytest.mark.parametrize("example", EXAMPLES, ids=[example.split()[2] for example in EXAMPLES])
def test_an_example_gives_its_rows(example, tmp_path):
    base = Base(tmp_path / "base.sqlite")
    assert base.api.submit(0, example).reason is None
    [entry] = base.catalog.running
    [report] = base.publish(*READINGS, start_ms=0, from_partials=bool(entry.query.over_partials))
    rows = [row[:-1] if report.is_summary else row for row in base.rows(report)]
    assert [" | ".join(map(str, row)) for row in rows] == re.findall(r"^--> (.*)", example, re.MULTILINE)
