from itertools import product

import pytest

from meshjoin.base.evidence.omissions import Omissions
from meshjoin.net.timing import usual_shape
from meshjoin.wire import series
from meshjoin.wire.batch import Batch
from meshjoin.wire.bits import Malformed
from meshjoin.wire.messages import Hole, Logged, Subtotal, Subtotals
from meshjoin.wire.model import Shape
from tests.support.mesh import FLAGS, FLASH_FLOOD, TOTAL, summary
from tests.support.offline import END_MS, MIDDLE_MS, START_MS, WET, Offline
from tests.support.values import everything

PAIR = ("rain soil soil",)
GAUGE, PROBE, OTHER = 1, 2, 3


def test_a_plans_numbers_become_stations_and_blocks(tmp_path):
    base = Offline(tmp_path, ("soil soil rain",), TOTAL)
    coverage = base.take_batch(base.sources).coverage
    assert sorted(coverage.covered) == base.sources
    assert {output: [*rows.values()] for output, rows in coverage.results.items()} == {
        (base.key(), start_ms): [(18, 18 * 1_060)] for start_ms in (START_MS, MIDDLE_MS)
    }


@pytest.mark.parametrize("first_round", ["comes first", "comes second", "is fetched"])
def test_a_tuple_that_leaves_out_the_round_before_proves_its_window_only_with_that(tmp_path, first_round):
    sql = FLASH_FLOOD.replace("30 SECONDS", "60 SECONDS")
    base = Offline(tmp_path, PAIR, sql, sql_30(FLASH_FLOOD))
    edition = base.edition(round_ms=30_000)
    if first_round == "comes first":
        base.take_batch(base.sources, edition, MIDDLE_MS)
    taken = base.take_batch(base.sources, edition, before=base.joined(base.sources, edition, MIDDLE_MS))
    assert taken.readings == {node: base.log(node, MIDDLE_MS, END_MS) for node in base.sources}
    if first_round != "comes first":
        assert sorted(taken.coverage.unread) == base.sources
        assert base.evidence.view(base.key(), START_MS, END_MS).span_to_ask_for(GAUGE) == (
            START_MS,
            MIDDLE_MS,
        )
    if first_round == "comes second":
        base.take_batch(base.sources, edition, MIDDLE_MS)
    for node in base.sources * (first_round == "is fetched"):
        base.take_log(node, START_MS, MIDDLE_MS)
    assert base.step() == {} and len(base.reports()) == 3
    assert all(base.rows(report) == base.truth(report) != [] for report in base.reports())


@pytest.mark.parametrize("has_crossed", [False, True])
@pytest.mark.parametrize("sql", [FLASH_FLOOD, FLAGS, TOTAL])
def test_a_join_over_two_rounds_is_proved_by_the_second_alone(tmp_path, sql, has_crossed):
    """The other probe's batch comes apart, so the base has to join its tuple with the gauge's."""
    base = Offline(tmp_path, PAIR, sql.replace("30 SECONDS", "60 SECONDS"), *[sql_30(sql)] * has_crossed)
    base.measure(lambda kind, node, ts: WET[kind] * (kind == "soil" or ts < MIDDLE_MS))
    edition = base.edition(round_ms=30_000)
    for nodes in ([GAUGE, PROBE], [OTHER]):
        base.take_batch(nodes, edition, MIDDLE_MS)
    assert base.evidence.view(base.key(), START_MS, END_MS).lacking(PROBE)
    for nodes in ([GAUGE, PROBE], [OTHER]):
        base.take_batch(nodes, edition, END_MS, before=base.joined(nodes, edition, MIDDLE_MS))
    assert base.step() == {}
    [report] = (report for report in base.reports() if report.query_id == base.key()[0])
    assert report.status == "complete" and base.rows(report) == base.truth(report) != []


def sql_30(sql):
    """The same query under another name, which is due in every round."""
    return sql.replace("CREATE QUERY ", "CREATE QUERY short_")


def test_a_peak_never_enters_the_ledger_where_another_query_would_take_it_for_a_reading(tmp_path):
    base = Offline(tmp_path, PAIR, FLAGS)
    assert base.take_batch([GAUGE]).coverage.peaks == {GAUGE: ((START_MS, (90,)), (MIDDLE_MS, (90,)))}
    assert base.evidence.ledger.readings_of(GAUGE, START_MS, END_MS) == []
    assert base.evidence.ledger.unseen(GAUGE, START_MS, END_MS)


@pytest.mark.parametrize("size_s", [30, 60])
@pytest.mark.parametrize("fetched", [(), (START_MS, END_MS), (START_MS + 15_000, END_MS - 15_000)], ids=str)
def test_readings_that_came_without_times_count_once_however_else_they_came(tmp_path, size_s, fetched):
    """Every batch comes twice, and the base restarts. Sources are apart, so all pairs are its to join."""
    base = Offline(tmp_path, PAIR, TOTAL.replace("30 SECONDS", f"{size_s} SECONDS"), sql_30(TOTAL))
    base.measure(lambda kind, node, ts: WET[kind] + ts // 20_000 % 7)
    edition = base.edition(round_ms=30_000)
    for end_ms, node in product((MIDDLE_MS, END_MS), base.sources * 2):
        assert {ts % 30_000 for ts, _ in base.take_batch([node], edition, end_ms).readings[node]} == {0}
    assert base.evidence.ledger.readings_of(GAUGE, START_MS, END_MS) == []
    if fetched:
        base.take_log(GAUGE, *fetched)
    base.save()
    base.restart()
    assert base.step() == {} and len(base.reports()) == 2 + 60 // size_s
    assert all(base.rows(report) == base.truth(report) != [] for report in base.reports())


def test_times_travel_as_soon_as_one_query_reads_them(tmp_path):
    base = Offline(tmp_path, PAIR, TOTAL, FLASH_FLOOD)
    assert base.take_batch([GAUGE]).readings == {GAUGE: base.log(GAUGE, START_MS, END_MS)}


def test_a_source_that_took_no_reading_is_known_to_have_none(tmp_path):
    base = Offline(tmp_path, PAIR, TOTAL)
    base.logs[OTHER] = []
    assert base.take_batch(base.sources).blank == {OTHER: 240_000}
    assert not base.evidence.ledger.unseen(OTHER, START_MS, END_MS)


def test_a_batch_that_ends_off_its_plans_rounds_does_not_cut_a_window_in_two(tmp_path):
    base = Offline(tmp_path, PAIR, TOTAL)
    base.intake.take_batch(base.now_ms, Batch(END_MS + 15_000), base.edition())
    for node in base.sources:
        base.take_log(node)
    base.step()
    assert [base.rows(report) for report in base.reports()] == [base.truth(base.reports()[0])] * 2


def test_after_a_restart_silence_behind_a_band_says_nothing(tmp_path):
    base, band = Offline(tmp_path, PAIR, FLASH_FLOOD), ((0, 100),)
    base.subscriptions.give(GAUGE, 0, band)
    assert base.take_batch([GAUGE], base.edition("at-base"), bands={GAUGE: band}).coverage.bands == {
        GAUGE: band
    }
    base.restart()
    taken = base.take_batch([GAUGE], base.edition("at-base"), bands={GAUGE: band})
    assert taken.coverage.bands == {GAUGE: everything(1)}


@pytest.mark.parametrize(
    ("start_ms", "end_ms", "rebooted", "has_lost_readings"),
    [
        (200_000, 290_000, True, True),  # however short it is, a flash may have been put back
        (200_000, 799_000, True, True),
        (200_000, 801_000, True, True),
        (200_000, 2_000_000, False, False),  # it was only frozen
        (0, 290_000, True, True),  # nothing is left of its past
    ],
)
def test_a_hole_hides_readings_only_if_flash_may_have_been_lost(
    tmp_path, start_ms, end_ms, rebooted, has_lost_readings
):
    base = Offline(tmp_path, PAIR, TOTAL)
    ledger = base.evidence.ledger
    base.intake.take_fact(GAUGE, Hole(GAUGE, start_ms, end_ms, rebooted))
    assert [span.lost for span in ledger.unseen(GAUGE, START_MS, MIDDLE_MS)] == [True] * has_lost_readings
    assert ledger.was_down(GAUGE, START_MS, MIDDLE_MS) != has_lost_readings


def test_readings_that_the_source_cannot_have_taken_prove_nothing(tmp_path):
    base = Offline(tmp_path, PAIR, TOTAL)
    shape = Shape(usual_shape(base.deployment.settings).period_ms, 1)
    two_columns = series.encode([(START_MS, (1, 2))], START_MS, END_MS, shape)
    with pytest.raises(Malformed):
        base.intake.take_fact(GAUGE, Logged(GAUGE, START_MS, END_MS, two_columns))
    assert base.evidence.ledger.unseen(GAUGE, START_MS, END_MS)


def hourly(folder):
    base = Offline(
        folder, ("rain rain",), summary("q", "SELECT sum(mm) FROM rain", "TUMBLING (SIZE 10 MINUTES)")
    )
    edition = base.edition()

    def take(start_s, end_s, row, fragment=0):
        fact = Subtotal(1, 1000 * start_s, 1000 * end_s, edition.plan.checksum, fragment, row)
        base.intake.take_subtotal(1, fact, edition)

    return base, take


def test_subtotals_that_are_repeated_or_overlap_count_once_also_after_a_restart(tmp_path):
    base, take = hourly(tmp_path)
    for start_s, end_s in [(600, 700), (600, 700), (650, 800), (800, 1_200)]:
        take(start_s, end_s, (1, end_s))
    base.save()
    base.restart()
    span, join = (600_000, 1_200_000), base.catalog.owing[0].joins[0]
    assert base.evidence.partials(base.key(), join, *span, Omissions())() == {1: (2, 1_900)}
    assert [each[:2] for each in base.evidence.view(base.key(), *span).lacking(1)] == [(700_000, 800_000)]


def test_an_empty_subtotal_within_the_round_in_which_its_window_began_counts_for_nothing(tmp_path):
    """Stores of a52fd728 hold such subtotals, which were meant for the window before."""
    base = Offline(
        tmp_path, ("rain",), summary("q", "SELECT sum(mm) FROM rain", "TUMBLING (SIZE 610 SECONDS)")
    )
    edition = base.edition()
    round_end_ms = 610_000 + -610_000 % edition.plan.round_ms
    for end_ms, row in (round_end_ms, ()), (1_220_000, (61, 610)):
        base.intake.take_subtotal(1, Subtotal(1, 610_000, end_ms, edition.plan.checksum, 0, row), edition)
    join = base.catalog.owing[0].joins[0]
    assert base.evidence.partials(base.key(), join, 610_000, 1_220_000, Omissions())() == {1: (61, 610)}


@pytest.mark.parametrize(
    "fact",
    [(600, 1_201, ()), (700, 700, ()), (600, 700, (1,)), (600, 700, (1, 2, 3)), (600, 700, (), 1)],
    ids=str,
)
def test_a_subtotal_that_fits_no_window_of_its_fragment_is_refused(tmp_path, fact):
    with pytest.raises(Malformed):
        hourly(tmp_path)[1](*fact)


@pytest.mark.parametrize(
    ("start_s", "end_s", "fragment"), [(0, 1_201, 0), (1, 1_200, 0), (0, 1_200, 1), (0, 6 * 10**8, 0)]
)
def test_a_run_of_subtotals_is_refused_unless_it_has_a_row_for_each_whole_window(
    tmp_path, start_s, end_s, fragment
):
    base, _ = hourly(tmp_path)
    edition = base.edition()
    base.intake.take_subtotals(
        1, sound := Subtotals(1, 0, 1_200_000, edition.plan.checksum, 0, b"\0"), edition
    )
    with pytest.raises(Malformed):
        base.intake.take_subtotals(
            1, sound._replace(start_ms=1000 * start_s, end_ms=1000 * end_s, fragment=fragment), edition
        )
