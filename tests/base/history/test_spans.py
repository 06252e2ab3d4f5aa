from itertools import accumulate, pairwise

from hypothesis import given
from hypothesis import strategies as st

from meshjoin.base.evidence.ledger import Span
from meshjoin.base.history import spans
from meshjoin.wire.band import NOTHING, contains, everything

CLAIMS = [
    (NOTHING,),
    (NOTHING, True, True),
    (everything(1),),
    (everything(1), True),
    (((0, 5),),),
    (((3, 9),),),
]


@st.composite
def tilings(draw):
    pieces = draw(st.lists(st.tuples(st.integers(1, 50), st.sampled_from(CLAIMS)), min_size=1, max_size=60))
    edges = pairwise(accumulate((length for length, _ in pieces), initial=100))
    return [Span(*edge, *claim) for edge, (_, claim) in zip(edges, pieces, strict=True)]


@given(tilings(), st.integers(1, 10))
def test_coarser_spans_cover_the_same_time_and_claim_no_more(fine, buckets):
    coarse = spans.coarsened(fine, buckets)
    assert len(coarse) <= 2 * buckets
    assert [span.start_ms for span in coarse] == [100, *(span.end_ms for span in coarse[:-1])]
    assert coarse[-1].end_ms == fine[-1].end_ms
    for span in fine:
        [around] = [each for each in coarse if each.start_ms <= span.start_ms and span.end_ms <= each.end_ms]
        assert contains(around.unseen, span.unseen) and around.was_down <= span.was_down
        assert spans.can_be_fetched(around) >= spans.can_be_fetched(span)


@given(tilings())
def test_spans_come_back_from_the_store_as_they_went_in(fine):
    rows = spans.unpacked(spans.packed(spans.as_array(enumerate(fine), width=3)), width=3)
    assert list(spans.of_array(rows)) == list(enumerate(fine))
    assert spans.are_bounded(rows).tolist() == [spans.state_of(span) == "bounded" for span in fine]
