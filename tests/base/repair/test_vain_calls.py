"""Nothing paces the answers to a call, so calls must not feed the queue that holds those answers up."""

import numpy as np

from meshjoin.base.repair.needs import FEW_SOURCES
from tests.base.crowd import GAUGES
from tests.support.scheduling import END_S, Station


def gaps_between_calls_s(folder, sources):
    """They are heard after each call, and some window that lacks them is always in its last chance."""
    base = Station(folder)

    def still_lacking():
        if base.now_ms == base.scheduler.calls.sent_ms + 200:
            base.scheduler.monitor.heard(base.now_ms, sources)
        base.lack(sources, deadline_s=base.now_ms // 1000 + 10)

    base.run_to(END_S + 180, still_lacking)
    return np.diff(sorted({at_s for at_s, _ in base.radio.called}))


def test_many_sources_within_reach_that_stay_lacking_are_called_ever_more_rarely_but_not_never(tmp_path):
    first, second, *later = gaps_between_calls_s(tmp_path, GAUGES[: 2 * FEW_SOURCES])
    assert second > 1.5 * first and all(1.5 * second < gap_s < 90 for gap_s in later) and later


def test_a_few_are_called_as_often_as_at_first(tmp_path):
    gaps_s = gaps_between_calls_s(tmp_path, GAUGES[:FEW_SOURCES])
    assert max(gaps_s) < 1.5 * gaps_s[0]
