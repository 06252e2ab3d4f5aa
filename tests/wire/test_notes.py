from hypothesis import given
from hypothesis import strategies as st

from meshjoin.deployment import VALUE_MIN
from meshjoin.wire.bits import BitReader, BitWriter
from meshjoin.wire.messages import Alive, Bounded, Hole
from meshjoin.wire.notes import read_notes, write_notes
from tests.wire.strategies import CADENCE, ROUND_END_MS, TICK_MS, bands, ids, notes
from tests.wire.test_packet import patiently

TICK = ROUND_END_MS // TICK_MS
SPANS = [(ROUND_END_MS - ticks * TICK_MS, ROUND_END_MS) for ticks in (1, 2)]


def written(said):
    out = BitWriter()
    write_notes(out, said, TICK, CADENCE)
    return BitReader(out.bits, out.length)


@st.composite
def crowds(draw):
    """Notes that share headings, sources and bands, as the answers to one rally do."""
    span, band = st.sampled_from(SPANS), st.sampled_from(draw(st.lists(bands, min_size=1, max_size=3)))
    bounded = [Bounded(slot, *draw(span), draw(band)) for slot in draw(st.lists(ids, max_size=20))]
    return bounded + [Hole(note.slot, *draw(span)) for note in bounded[::2]]


@patiently
@given(crowds(), st.lists(notes, max_size=6))
def test_grouped_notes_keep_their_own_sources_spans_and_bands_and_come_once(crowd, others):
    source = written(crowd + others + crowd)
    assert sorted(map(repr, read_notes(source, TICK, CADENCE))) == sorted(set(map(repr, crowd + others)))
    assert source.left == 0


def test_a_note_in_a_crowd_takes_about_a_byte():
    nodes = range(100, 400, 5)
    assert written([Alive(node) for node in nodes]).left <= 8 * len(nodes)
    assert written([Bounded(slot, *SPANS[0], ((VALUE_MIN, 80),)) for slot in nodes]).left <= 10 * len(nodes)
