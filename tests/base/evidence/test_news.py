from random import Random

from meshjoin.base.evidence.news import STRETCH_MS, News


def test_news_of_a_span_is_never_missed_whatever_is_watched_or_forgotten():
    dice, news, noted = Random(1), News(2), []
    for _ in range(500):
        start_ms, end_ms = sorted(dice.sample(range(0, 12 * STRETCH_MS, STRETCH_MS // 2), 2))
        if (luck := dice.random()) < 0.5:
            news.note(index := dice.randrange(2), start_ms, end_ms)
            noted += [(news.version, start_ms, end_ms)] * index
        elif luck < 0.7:
            news.watch(start_ms, end_ms)
        elif luck < 0.8:
            news.forget_before(start_ms)
        else:
            latest = max((version for version, a, b in noted if a < end_ms and start_ms < b), default=0)
            assert news.of(1)(start_ms, end_ms) >= latest


def test_a_week_has_the_news_of_each_of_its_stretches_and_of_no_other():
    for number in 4, 5, 47, 48, 1_000, 2_020, 2_021:
        news, week = News(1), (5 * STRETCH_MS, 2_021 * STRETCH_MS)
        news.watch(*week)
        news.note(0, number * STRETCH_MS, number * STRETCH_MS + 1)
        assert news.of(0)(*week) == (5 <= number < 2_021)
