import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire.bits import BitReader, BitWriter, Malformed
from meshjoin.wire.slots import covering, is_in, read_runs, runs_bits, runs_of, slots_in, write_runs
from tests.wire.strategies import ids


def carried(runs):
    out = BitWriter()
    write_runs(out, runs)
    return read_runs(BitReader(out.bits, out.length))


@given(st.sets(ids))
def test_a_set_of_slots_arrives_as_it_was(slots):
    assert slots_in(carried(runs_of(slots))) == sorted(slots)


@given(st.sets(st.integers(0, 1_000)), st.integers(0, 300))
def test_a_cover_leaves_no_slot_out_and_fits_unless_it_is_one_run(slots, room_bits):
    runs = covering(slots, room_bits)
    assert all(is_in(slot, runs) for slot in slots)
    assert runs_bits(runs) <= room_bits or len(runs) <= 1


def test_a_cover_bridges_the_narrowest_gaps_first():
    slots = [1, 3, 5, 400]
    exact_bits = runs_bits(runs_of(slots))
    assert slots_in(covering(slots, exact_bits)) == slots
    assert covering(slots, exact_bits - 1) == ((1, 6), (400, 401))


def test_a_run_cannot_pass_the_last_slot():
    with pytest.raises(Malformed):
        carried(((MAX_NODE_ID, MAX_NODE_ID + 2),))
