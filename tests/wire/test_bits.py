"""The small codes that all the others are made of: numbers, sets of sources, and bands."""

from contextlib import suppress

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.wire import band, sets
from meshjoin.wire.bits import BitReader, BitWriter, Malformed, golomb_bits, unwrap
from tests.support.messages import bands
from tests.support.values import everything

PLACES = 200
sources = st.sets(st.integers(0, PLACES - 1)).map(lambda chosen: sum(1 << source for source in chosen))
any_sources = sources | sources.map(lambda few: (1 << PLACES) - 1 ^ few)


def round_trip(write, read):
    """Checks that the reader stops exactly where the writer did."""
    write(out := BitWriter())
    out.put(0b101, 3)
    source = BitReader(out.bits, out.length)
    value = read(source)
    assert (source.bits, source.left) == (0b101, 3)
    return value


@given(st.integers(-(2**120), 2**120), st.integers(0, 30), st.binary())
def test_numbers_and_bytes_come_back(number, order, data):
    assert round_trip(lambda out: out.signed(number, order), lambda source: source.signed(order)) == number
    assert round_trip(lambda out: out.blob(data), BitReader.blob) == data
    (out := BitWriter()).golomb(abs(number), order)
    assert out.length == golomb_bits(abs(number), order)


@given(st.integers(0, 10**12), st.integers(0, 127))
def test_low_bits_name_any_number_that_is_recent_enough(latest, age):
    assert unwrap((latest - age) % 128, 7, latest) == latest - age


@given(any_sources, any_sources)
def test_any_set_and_any_subset_of_it_come_back(chosen, others):
    assert (
        round_trip(lambda out: sets.write_runs(out, chosen, PLACES), lambda s: sets.read_runs(s, PLACES))
        == chosen
    )
    part = chosen & others
    assert (
        round_trip(lambda out: sets.write_subset(out, part, chosen), lambda s: sets.read_subset(s, chosen))
        == part
    )


@given(st.binary(max_size=30), any_sources)
def test_no_bytes_can_name_a_source_outside_the_set(data, of):
    with suppress(Malformed):
        assert sets.read_runs(BitReader.of(data), PLACES) < 1 << PLACES
    with suppress(Malformed):
        assert not sets.read_subset(BitReader.of(data), of) & ~of


def test_a_run_cannot_pass_the_last_source():
    with pytest.raises(Malformed):
        round_trip(
            lambda out: sets.write_runs(out, 0b11 << PLACES - 1, PLACES), lambda s: sets.read_runs(s, PLACES)
        )


@given(bands)
def test_a_band_comes_back(sent):
    assert round_trip(lambda out: band.write_band(out, sent), band.read_band) == sent


@given(*[st.lists(st.tuples(st.integers(0, 9), st.integers(0, 9)), max_size=3)] * 2)
def test_hull_and_meet_hold_the_readings_that_they_should(some, others):
    one, other = band.around(some), band.around(others)
    assert band.hull(one, other) == band.around(some + others)
    for reading in ((a, b) for a in range(10) for b in range(10)):
        point = band.around([reading])
        in_both = band.contains(one, point) and band.contains(other, point)
        assert band.contains(band.meet(one, other), point) == in_both
        assert not band.contains(band.NOTHING, point) and band.contains(everything(2), point)
