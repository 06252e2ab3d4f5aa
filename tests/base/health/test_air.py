from meshjoin.base.health.air import Air
from meshjoin.net.timing import SPELLS_MS

LONG_MS = SPELLS_MS[-1]


def test_one_nodes_spells_are_chance_but_those_of_several_are_news_once():
    air = Air(nodes=20)
    for now_ms in (1_000, 2_000, 3_000):
        air.note_spell(now_ms, 1, LONG_MS)
    assert not air.is_news(4_000)
    for station in range(2, 6):
        air.note_spell(5_000, station, LONG_MS)
    assert air.is_news(5_000) and air.tell(5_000) > 0 and not air.is_news(6_000)


def test_the_word_is_renewed_while_spells_go_on_and_is_withdrawn_when_they_cease():
    air, harshness = Air(nodes=20), []
    for now_ms in range(0, 8 * 3_600_000, 30_000):
        for station in range(1, 6) if now_ms < 4 * 3_600_000 else ():
            air.note_spell(now_ms, station, LONG_MS)
        if air.is_news(now_ms):
            air.tell(now_ms)
        harshness.append(air.harshness)
    assert all(harshness[: len(harshness) // 2]) and not harshness[-1]
