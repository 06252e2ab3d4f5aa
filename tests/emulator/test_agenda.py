from hypothesis import given
from hypothesis import strategies as st

from meshjoin.emulator.agenda import Agenda

delays_us = st.integers(0, 12).map(lambda quarters: 250_000 * quarters) | st.integers(0, 10**7)


@given(st.lists(st.tuples(st.lists(delays_us, max_size=4), delays_us)))
def test_actions_run_by_time_and_then_in_the_order_they_were_added_however_time_is_stepped(story):
    agenda, added, ran = Agenda(), [], []
    for delays, stretch_us in [*story, ([], 10**8)]:
        for delay_us in delays:
            added.append((agenda.now_us + delay_us, len(added)))
            agenda.at(added[-1][0], lambda number: ran.append((agenda.now_us, number)), added[-1][1])
        assert agenda.next_us == min((at_us for at_us, _ in set(added) - set(ran)), default=None)
        limit_us = agenda.now_us + stretch_us
        while agenda.step(limit_us):
            pass
        assert ran == sorted(entry for entry in added if entry[0] <= limit_us)
