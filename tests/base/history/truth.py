"""Holds what a finished run's store says of each sensor to what the emulator's sensors really saved."""

from collections import Counter

import numpy as np
import pyarrow.parquet as pq

from meshjoin.base.history.history import History
from meshjoin.base.history.spans import state_of
from meshjoin.base.results.archive import Archive


def history_of(scenario, run):
    return History(Archive(run / "base.sqlite", scenario.deployment))


def check_against_truth(history, scenario, run):
    """Returns how many saved readings the base lacks, by the state of their span, and how many it holds."""
    deployment, saved, counts = scenario.deployment, pq.read_table(run / "saved.parquet"), Counter()
    stations, end_ms = (
        [deployment.index_of[node] for node in scenario.readings],
        deployment.settings.finish_ms + 1,
    )
    spans, held = history.spans(stations, 0, end_ms), {}
    for part in history.readings(stations, 0, end_ms):
        held |= dict(
            zip(zip(part.station.tolist(), part.ts.tolist(), strict=True), part.values.tolist(), strict=True)
        )
    for node, trace in scenario.readings.items():
        station, saved_ms = (
            deployment.index_of[node],
            saved["ts"].to_numpy()[saved["node"].to_numpy() == node],
        )
        ends_ms = [span.end_ms for span in spans[station]]
        assert [span.start_ms for span in spans[station]] == [0, *ends_ms[:-1]] and ends_ms[-1] == end_ms
        is_saved = np.isin(trace.ts, saved_ms)
        for ts, values in zip(trace.ts[is_saved].tolist(), trace.values[is_saved].tolist(), strict=True):
            span = spans[station][np.searchsorted(ends_ms, ts, "right")]
            if own := held.pop((station, ts), None):
                assert own[: len(values)] == values
            else:
                assert span.unseen, f"node {node} saved a reading at {ts}, which {span} denies"
                is_inside = (low <= v <= high for v, (low, high) in zip(values, span.unseen, strict=True))
                assert all(is_inside), f"node {node} measured {values} at {ts}, outside {span}"
            counts["held" if own else state_of(span).value] += 1
    assert not held, "the base holds readings that nobody saved"
    return counts
