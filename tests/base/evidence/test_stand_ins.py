"""Readings that came without their times count once, whatever else the base has of the same span."""

from itertools import permutations

import pytest

from meshjoin.base.evidence.omissions import Omissions
from meshjoin.base.evidence.peaks import Peaks
from meshjoin.base.evidence.rounds import Coverage, Stretch
from meshjoin.wire.plan import Mode
from tests.support.mesh import summary
from tests.support.offline import Offline

GAUGE, START_MS, END_MS = 1, 240_000, 360_000
TOTAL = summary("total", "SELECT count(*), sum(mm) FROM rain", "TUMBLING (SIZE 2 MINUTES)")


@pytest.fixture
def base(tmp_path):
    base = Offline(tmp_path, ("rain",), TOTAL)
    base.logs[GAUGE] = [(ts, (ts // 1000,)) for ts in range(7_000, 600_000, 10_000)]
    return base


def take_round(base, start_ms, end_ms):
    kept = tuple((ts - ts % 10_000, values) for ts, values in base.log(GAUGE, start_ms, end_ms))
    blocks, peaks = {base.key(): (Mode.FILTER, 0)}, Peaks.of({GAUGE: kept})
    base.evidence.add_batch(Coverage(start_ms, end_ms, blocks, (GAUGE,), (), {}, peaks, {}))


def row_of(base, start_ms=START_MS, end_ms=END_MS):
    values = [value for _, (value,) in base.log(GAUGE, start_ms, end_ms)]
    return len(values), sum(values)


def total(base):
    return base.evidence.partials(base.key(), base.catalog.entry(1).joins[0], START_MS, END_MS, Omissions())()


def lacking(base):
    return [span[:2] for span in base.evidence.view(base.key(), START_MS, END_MS).lacking(GAUGE)]


@pytest.mark.parametrize("order", [*permutations([(240, 260), (260, 280), (270, 300)])], ids=str)
def test_beside_rounds_of_another_length_and_the_log_and_after_a_restart(base, order):
    for start_s, end_s in (*order, order[0]):
        take_round(base, 1000 * start_s, 1000 * end_s)
    assert lacking(base) == [(300_000, END_MS)]
    base.take_log(GAUGE, 283_333, END_MS)
    assert not lacking(base) and total(base) == {GAUGE: row_of(base)}
    base.save()
    base.restart()
    assert not lacking(base) and total(base) == {GAUGE: row_of(base)}


def test_a_round_gives_way_to_a_subtotal_that_begins_inside_it(base):
    take_round(base, 240_000, 270_000)
    take_round(base, 270_000, 300_000)
    stretch = Stretch(GAUGE, 285_000, END_MS, row_of(base, 285_000))
    blocks = {base.key(): (Mode.TOTALS, END_MS - START_MS)}
    base.evidence.add_batch(Coverage(330_000, END_MS, blocks, (), (), {}, {}, {}, (stretch,)))
    assert lacking(base) == [(270_000, 285_000)]
    assert total(base)[GAUGE][0] == 3 + 8


def test_peaks_of_tables_of_any_width_read_back_as_they_were():
    one, other = {7: ((0, (1,)), (0, (-2,))), 3: ((5, (4,)),)}, {5: ((0, (1, 2, 3)),), 3: ((9, (9,)),)}
    assert Peaks.of(one) | other == one | other and 4 not in Peaks.of(one) and not Peaks() | {}
