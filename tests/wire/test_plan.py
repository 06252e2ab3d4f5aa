import zlib
from contextlib import suppress
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.wire import plan as wire
from meshjoin.wire.bits import Malformed
from tests.support.basin import SELECTS, compiled
from tests.support.messages import damaged, nodes, noise, patiently


def tuples_of(items, **sizes):
    return st.lists(items, max_size=6, **sizes).map(tuple)


small, spans_ms = st.integers(0, 300), st.integers(0, 86_400).map(lambda seconds: 1000 * seconds)
numbers = tuples_of(small)
zones = st.integers(0, (1 << wire.ZONE_BITS) - 1)
directories = st.builds(wire.Directory, tuples_of(tuples_of(nodes)), st.just(()), st.just(()), zones)
columns = st.builds(wire.Column, tuples_of(st.integers(-(2**63), 2**63)))
codes = st.builds(wire.Code, numbers, st.binary(max_size=20))
fragments = st.builds(
    wire.Fragment, st.sampled_from(wire.Mode), numbers, small, numbers, small, small, spans_ms, small,
    numbers, tuples_of(st.tuples(small, small)), st.just(0), st.just(()), st.just(0), st.just(0),
)  # fmt: skip
fragments |= st.builds(
    wire.Fragment._replace, fragments, advance_ms=spans_ms.filter(bool), uses=st.tuples(numbers, numbers),
    slice_hops=small,
)  # fmt: skip
peaks = tuples_of(st.builds(wire.Peak, small, st.sampled_from([-1, 0, 1]), spans_ms, st.just(False)))
sets = st.sets(small).map(sorted).map(tuple)
selections = st.builds(wire.Selection, spans_ms, sets, peaks, sets, sets, st.just(()))
optional = st.builds(wire.Peak, small, st.just(0), spans_ms, st.just(True))
selections |= st.builds(wire.Selection._replace, selections, peaks=st.tuples(optional), timed=sets)


@patiently
@given(directories, st.lists(columns | codes | fragments | selections, max_size=8), selections)
def test_a_log_gives_its_records_in_order_and_its_last_selection(directory, records, selection):
    log = b"".join(map(wire.encode, (directory, *records, selection)))
    lists = ([r for r in records if type(r) is kind] for kind in (wire.Column, wire.Code, wire.Fragment))
    assert wire.decode(log) == (zlib.crc32(log), directory, *lists, selection, 0)


@pytest.mark.parametrize("directories, selections", [(0, 0), (0, 1), (1, 0), (2, 1)])
def test_a_plan_needs_one_directory_and_a_selection(directories, selections):
    directory, selection = wire.encode(wire.Directory(((1,),))), wire.encode(wire.Selection(30_000, ()))
    with pytest.raises(Malformed):
        wire.decode(directories * directory + selections * selection)


def test_any_bytes_are_a_plan_or_malformed():
    random, log = Random(1), compiled(*SELECTS).log
    for _ in range(1_500):
        with suppress(Malformed):
            wire.decode(random.choice([damaged(log, random), noise(random), log + noise(random)]))
