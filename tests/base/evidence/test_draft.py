"""A record that is written as its evidence comes is the one that would be written at the end."""

import json
import zlib

import pytest

from meshjoin.base.evidence.ledger import Span
from meshjoin.base.evidence.records import DRAFTED_AT_ONCE, Draft
from meshjoin.base.evidence.rounds import Coverage


@pytest.mark.parametrize("count", [0, 1, DRAFTED_AT_ONCE, 3 * DRAFTED_AT_ONCE + 1])
@pytest.mark.parametrize("span_every", [1, 2 * DRAFTED_AT_ONCE])
def test_it_holds_everything_once_and_in_order(count, span_every):
    draft, spans, batches = Draft(), [], []
    for index in range(count):
        spans += [(index, Span(0, 30_000, ()))] * (index % span_every == 0)
        batches.append(Coverage(0, 30_000, {}, (index,), (), {}, {}, {}, (), ()))
        draft.follow(spans, batches)
    whole = json.dumps([spans, [batch.as_json() for batch in batches]])
    assert zlib.decompress(draft.packed(spans, batches)).decode() == whole
