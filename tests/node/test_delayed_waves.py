"""Waves and batches that meet other traffic on their link, or are still there when their round is over."""

import pytest

from meshjoin.net.neighbours import POOR_ETX
from meshjoin.net.timing import PACKET_LIFE_MS
from meshjoin.wire import messages as m
from meshjoin.wire.seal import FRESH_MS
from tests.net.test_children import END_MS, in_step
from tests.support.basin import ROUND_MS
from tests.support.channel import first


def ends_ms(air):
    return {batch.end_ms for batch in air.root.batches if batch.covered >> air.root.plan.number_of[1] & 1}


@pytest.mark.parametrize(("src", "dst"), [(0, 1), (1, 0)], ids=["down", "up"])
def test_a_lost_wave_is_recovered_although_its_link_is_never_idle(src, dst):
    (air := in_step()).lose = first(1, m.Wave)
    transport = air.programs[1]._transport if src else air.root.transport
    while air.now_ms < END_MS + 5_000:
        while transport.count(m.Detour) < 12:
            transport.deliver(air.now_ms, dst, m.Detour(m.COST_STEPS * src, 0, []))
        air.run_for(50)
    assert ends_ms(air) == {END_MS} and not air.said(m.Poll)


@pytest.mark.parametrize("wait_ms", [FRESH_MS + 2_000, PACKET_LIFE_MS + 2_000])
def test_a_wave_that_waits_too_long_for_the_channel_comes_even_if_its_node_has_forgotten_it(wait_ms):
    air = in_step()
    air.programs[1]._transport.neighbours.table[0].etx = POOR_ETX  # so that it is acknowledged
    air.lose = lambda sent: sent.frame.src == 0
    air._free_ms[1] = END_MS + wait_ms
    assert ends_ms(air.run_to(END_MS + 50_000)) == {END_MS}
    assert air.root.transport.rejected_frames


@pytest.mark.parametrize("kind", [m.Upward, m.Detour])
def test_a_batch_that_waits_for_the_channel_until_its_frames_are_too_old_is_sent_anew(kind):
    air = in_step().run_to(END_MS + 2_000)
    air._free_ms[1], batch = air.now_ms + FRESH_MS + 2_000, m.Packed(0, END_MS, 1, bytes(20))
    message = m.Upward(0, [batch]) if kind is m.Upward else m.Detour(m.COST_STEPS, 0, [batch])
    air.programs[1]._transport.deliver(air.now_ms, 0, message)
    air.run_to(END_MS + ROUND_MS - 1)
    assert air.root.transport.rejected_frames == 1
    assert air.said(m.Detour | m.Upward, src=1)[-1].message.facts == [batch._replace(is_copy=True)]
