from meshjoin.base.health.bursts import BurstDetector
from meshjoin.net.timing import BURSTY_MS


def test_one_nodes_bursts_are_chance_but_those_of_several_are_news_once():
    air = BurstDetector(nodes=20)
    for now_ms in (1_000, 2_000, 3_000):
        air.note_burst(now_ms, 1)
    assert not air.is_news(4_000)
    for index in range(2, 6):
        air.note_burst(5_000, index)
    assert air.is_news(5_000) and air.tell(5_000) and not air.is_news(6_000)


def test_the_word_is_renewed_while_bursts_go_on_and_is_withdrawn_when_they_cease():
    air, burstiness = BurstDetector(nodes=20), []
    for now_ms in range(0, 8 * 3_600_000, 30_000):
        for index in range(1, 6) if now_ms < 4 * 3_600_000 else ():
            air.note_burst(now_ms, index)
        if air.is_news(now_ms):
            air.tell(now_ms)
        burstiness.append(air.is_bursty)
    assert all(burstiness[: len(burstiness) // 2]) and not burstiness[-1]


def test_a_base_that_starts_keeps_the_word_for_as_long_as_the_nodes_do():
    for now_ms, is_bursty in ((100_000, True), (BURSTY_MS + 1_000, False)):
        (air := BurstDetector(nodes=20)).resume(now_ms, 1_000)
        assert air.is_bursty == is_bursty and not air.is_news(now_ms)
