from contextlib import suppress
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.deployment import VALUE_MAX, VALUE_MIN
from meshjoin.wire import band
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.digest import ENDS, Keep, band_of, digest_of, held_bytes, read_digest, write_digest
from tests.wire.strategies import noise, patiently, values

KEEPS = [keep for keep in map(Keep, range(32)) if keep & ~Keep.FILTERED]


@st.composite
def windows(draw):
    """What to keep, and two windows of one source's readings."""
    keep = draw(st.sampled_from(KEEPS))
    columns = draw(st.integers(1, 3)) if Keep.VALUES in keep else 1
    readings = st.lists(st.tuples(*[values | st.integers(0, 3)] * columns), min_size=1, max_size=30)
    return keep, draw(readings), draw(readings)


@pytest.mark.parametrize(
    ("keep", "kept"),
    [
        (Keep.GREATEST, [9]),
        (Keep.LEAST, [3]),
        (ENDS, [3, 9]),
        (Keep.SUM, [6, 6, 6, 6, 6]),
        (Keep.SUM | Keep.GREATEST, [5, 5, 5, 6, 9]),
        (Keep.VALUES, [3, 5, 8, 9]),
        (Keep.VALUES | Keep.SUM, [3, 5, 5, 8, 9]),
    ],
)
def test_a_digest_keeps_no_more_than_it_is_told_to(keep, kept):
    bag = digest_of([(3,), (5,), (5,), (9,), (8,)], keep)
    assert [value for (value,), count in bag for _ in range(count)] == kept


@patiently
@given(windows())
def test_a_digest_lies_among_its_readings_and_they_all_lie_in_its_band(window):
    keep, readings, _ = window
    bag, around = digest_of(readings, keep), band.around(readings)
    assert band.contains(around, band.around(row for row, _ in bag))
    assert band.contains(band_of(bag, keep), around)
    if Keep.SUM in keep:
        assert sum(count for _, count in bag) == len(readings)
        assert sum(row[0] * count for row, count in bag) == sum(row[0] for row in readings)


@patiently
@given(windows(), st.none() | st.sampled_from(KEEPS))
def test_a_digest_is_read_as_it_was_written_against_any_earlier_one_or_none(window, earlier_keep):
    keep, readings, earlier = window
    columns = len(readings[0])
    bag, before = digest_of(readings, keep), earlier_keep and digest_of(earlier, earlier_keep | keep)
    write_digest(out := BitWriter(), bag, keep, before)
    source = BitReader(out.bits, out.length)
    assert (read_digest(source, keep, columns, before), source.left) == (bag, 0)


def test_any_bytes_are_malformed_or_values_that_a_sensor_could_have_measured():
    random, read = Random(1), 0
    for _ in range(3_000):
        with suppress(Malformed):
            bag = read_digest(BitReader.of(noise(random)), random.choice(KEEPS), 1, None)
            assert all(VALUE_MIN <= value <= VALUE_MAX and count > 0 for (value,), count in bag)
            read += 1
    assert read > 500


def test_a_digest_takes_two_bytes_of_ram_for_each_value_and_one_or_two_for_each_count():
    assert [held_bytes((((1, 2), 1), ((3, 4), count))) for count in (255, 256)] == [3 + 2 * 5, 3 + 2 * 6]


@pytest.mark.parametrize(
    ("keep", "bits"), [(Keep.GREATEST, 2), (ENDS, 11), (Keep.SUM, 15), (Keep.VALUES, 16)]
)
def test_a_digest_that_has_not_changed_takes_a_few_bits(keep, bits):
    bag = digest_of([(value,) for value in range(900, 908)], keep)
    write_digest(out := BitWriter(), bag, keep, before=bag)
    assert out.length == bits
