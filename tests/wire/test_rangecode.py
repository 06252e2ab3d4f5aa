from math import log2
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.wire.bell import ONE, code_near
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.rangecode import CERTAIN, Decoder, Encoder
from tests.support.messages import patiently

EXTREMES = 0, 1, CERTAIN - 1, CERTAIN
large = st.integers(0, 9) | st.integers(0, 2**40)
signed = st.integers(-200, 200) | st.integers(-(2**32), 2**32)
steps = st.one_of(
    st.tuples(st.just(lambda coder, n: coder.symbol(EXTREMES, n)), st.integers(0, 2)),
    st.builds(lambda n, more: (lambda coder, n_: coder.uniform(n + more + 1, n_), n), large, large),
    st.builds(lambda order, n: (lambda coder, n_: coder.golomb(order, n_), n), st.integers(0, 20), large),
    st.builds(
        lambda mean, spread, n: (lambda coder, n_: code_near(coder, mean, spread, n_), n),
        signed,
        st.integers(0, 20 * ONE) | large,
        signed,
    ),
)


@patiently
@given(st.lists(steps, max_size=40), st.sampled_from([0, 0xFF_FFFF_FFFF, 0x55_5555_5555]))
def test_any_symbols_come_back_whatever_follows_the_code(steps, trailer):
    encoder, out = Encoder(), BitWriter()
    assert [step(encoder, number) for step, number in steps] == [number for _, number in steps]
    encoder.close(out)
    assert out.bits >> out.length == 0
    decoder = Decoder(source := BitReader(out.bits << 40 | trailer, out.length + 40))
    assert [step(decoder, 0) for step, _ in steps] == [number for _, number in steps]
    decoder.close()
    assert (source.left, source.bits) == (40, trailer)


def test_a_code_is_within_two_bits_of_its_symbols_information():
    random, encoder, bounds = Random(1), Encoder(), (0, CERTAIN // 64, CERTAIN)
    symbols = [encoder.symbol(bounds, random.random() > 1 / 64) for _ in range(5_000)]
    encoder.close(out := BitWriter())
    assert 0 < out.length + sum(log2(63 / 64 if symbol else 1 / 64) for symbol in symbols) < 2.1


def test_a_decoder_cannot_be_kept_reading_beyond_the_message():
    decoder, chances = Decoder(BitReader(0, 8)), [CERTAIN // 2]
    with pytest.raises(Malformed):
        for _ in range(2_000):
            decoder.flag(chances, 0, False)
