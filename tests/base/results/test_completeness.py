from meshjoin.base.results.completeness import Window
from tests.support.offline import Offline
from tests.support.rolling_joins import FLOODED, rolling


def test_a_window_that_was_proved_from_peaks_is_not_answered_from_a_stray_digest(tmp_path):
    base = Offline(tmp_path, ("rain soil soil",), rolling("q", FLOODED, 120, 60))
    completeness, window = base.windows.completeness, Window(base.catalog.owing[0], 240_000, 360_000)
    for end_ms in 300_000, 360_000:
        base.take_batch(base.sources, base.edition("at-base"), end_ms)
    completeness.find_needs(window, base.standing())
    base.take_batch([3], base.edition("path"), 360_000)
    if completeness.has_news(window, window.involved):
        completeness.find_needs(window, base.standing())
    statement = completeness.statement(window, base.standing(), False)
    assert (statement.missing, sorted(statement.partials())) == ({}, [2, 3])
