"""What the store keeps of evidence that no window needs any longer."""

from meshjoin.base.evidence.ledger import Span
from meshjoin.base.evidence.records import LEAST_LET_GO_MS, MOST_LET_GO_MS, letting_go, packed, unpacked
from meshjoin.base.results.publisher import UnsavedEvidence
from meshjoin.store.store import Store
from meshjoin.wire.band import NOTHING
from tests.support.catchments import readings

NO_NEWS, DRY = UnsavedEvidence(readings(), (), 0), ((0, 80),)


def store_of(folder, spans):
    store = Store(folder / "base.sqlite", durable=False, now_ms=0)
    for index, span in spans:
        store.add_evidence([(span.end_ms, packed([(index, span)], []))], 0, span.start_ms)
    return store


def rounds(index, start_ms, end_ms, *said):
    return [(index, Span(ms, ms + 30_000, *said)) for ms in range(start_ms, end_ms, 30_000)]


def test_spans_are_joined_up_only_where_they_touch_and_say_the_same_of_one_source(tmp_path):
    expected = [
        (1, Span(0, 90_000, NOTHING)),
        (1, Span(120_000, 180_000, NOTHING)),
        (1, Span(180_000, 240_000, NOTHING, True, True)),
        (1, Span(240_000, 300_000, DRY)),
        (2, Span(300_000, 360_000, DRY)),
    ]
    store = store_of(tmp_path, [each for index, span in expected[::-1] for each in rounds(index, *span)])
    floor_ms, kept = letting_go(store, NO_NEWS, 900_000)
    assert (floor_ms, kept[:2], unpacked(kept.record)) == (900_000, (0, 360_000), (expected, []))


def test_records_go_neither_a_few_at_a_time_nor_days_at_once(tmp_path):
    store = store_of(tmp_path, rounds(1, 0, 2 * MOST_LET_GO_MS, NOTHING))
    assert letting_go(store, NO_NEWS, LEAST_LET_GO_MS) == (0, None)
    floor_ms, kept = letting_go(store, NO_NEWS, 10**9)
    assert floor_ms == 30_000 + MOST_LET_GO_MS and kept.last_ms == MOST_LET_GO_MS


def test_late_word_of_an_old_span_is_kept_though_its_record_goes_at_once(tmp_path):
    store, late = store_of(tmp_path, rounds(1, 0, 30_000, NOTHING)), rounds(2, 0, 30_000, NOTHING)
    _, kept = letting_go(store, UnsavedEvidence(readings(), ((30_000, packed(late, [])),), 0), 900_000)
    assert late[0] in unpacked(kept.record)[0]
