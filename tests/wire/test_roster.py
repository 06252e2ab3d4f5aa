import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.roster import Unrecalled, read_roster, write_roster
from tests.wire.strategies import ids

rosters = st.dictionaries(ids, st.booleans(), max_size=30)


def written(roster, before):
    out = BitWriter()
    write_roster(out, roster, before)
    return BitReader(out.bits, out.length)


@given(rosters, rosters.filter(len))
def test_any_roster_can_be_told_by_any_other(roster, before):
    source = written(roster, before)
    assert list(read_roster(source, before).items()) == sorted(roster.items())
    assert source.left == 0


@given(rosters, rosters.filter(len), st.data())
def test_a_receiver_that_lacks_any_of_the_round_before_knows_it(roster, before, data):
    lost = data.draw(st.sets(st.sampled_from(sorted(before)), min_size=1))
    for recalled in (None, {slot: sent for slot, sent in before.items() if slot not in lost}):
        with pytest.raises(Unrecalled):
            read_roster(written(roster, before), recalled)


def test_a_hundred_scattered_sources_that_do_as_before_take_two_bytes():
    roster = {slot: slot % 3 == 0 for slot in range(0, 700, 7)}
    assert written(roster, roster).left <= 16
