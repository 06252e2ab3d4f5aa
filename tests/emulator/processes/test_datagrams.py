from hypothesis import given
from hypothesis import strategies as st

from meshjoin.emulator.processes.datagrams import DATAGRAM_BYTES, Seal, Streams

EVENTS, ANSWERS = Seal.both_ways(b"secret")


@given(st.lists(st.integers(0, 5_000), max_size=8))
def test_records_of_any_size_cross_in_datagrams_that_fit(sizes):
    sender, receiver, arrived = Streams(), Streams(), []
    records = [("submit", "x" * size) for size in sizes]
    for record in records:
        sender.put(record)
    while chunk := sender.next_chunk():
        data = EVENTS.pack(65_534, 1, 1, chunk)
        assert len(data) <= DATAGRAM_BYTES
        arrived += receiver.receive(EVENTS.unpack(data).chunk)
    assert arrived == records


def test_only_an_untouched_datagram_from_the_other_end_of_this_run_is_accepted():
    data = EVENTS.pack(7, 2, 9, b"chunk")
    assert EVENTS.unpack(data) == (7, 2, 9, b"chunk")
    assert ANSWERS.unpack(data) is None
    assert Seal.both_ways(b"another run")[0].unpack(data) is None
    for index in range(len(data)):
        assert EVENTS.unpack(data[:index]) is None
        assert EVENTS.unpack(data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]) is None
