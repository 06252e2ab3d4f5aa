"""Incomplete windows rest while their sources are away, and are revised as if they had not."""

import gc
import sys

import pytest

from meshjoin.base.catalog import Entry
from meshjoin.base.results import eviction, incomplete
from meshjoin.base.results.completeness import CompletenessCheck
from tests.support.long_outages import COUNT, HOUR_MS, TEXTS, back_after
from tests.support.mesh import FLASH_FLOOD, STORM, TOTAL, line_of


def bytes_in(root):
    """Of all that it holds, but for the texts and the evidence."""
    seen, pending = {}, [root]
    while pending:
        if id(each := pending.pop()) not in seen and not isinstance(each, type | Entry | CompletenessCheck):
            seen[id(each)] = sys.getsizeof(each)
            pending += gc.get_referents(each)
    return sum(seen.values())


def test_a_dark_mesh_takes_hardly_any_memory_for_each_window_and_source(tmp_path, monkeypatch):
    monkeypatch.setattr(incomplete, "MOST_AWAKE", 0, raising=False)
    base = back_after(tmp_path, HOUR_MS // 2, COUNT, FLASH_FLOOD, TOTAL, columns=["rain soil " * 10] * 20)
    base.step(cut_off=base.sources, end_ms=base.now_ms)
    for _ in range(2):
        assert base.windows.incomplete_windows == 180
        assert bytes_in(base.windows._incomplete) / 180 / len(base.sources) < 8  # one pointer
        base.restart()


@pytest.mark.parametrize(("fault", "ages"), [("crash", True), ("pause", False)])
def test_every_window_ends_as_it_would_have_awake(monkeypatch, fault, ages):
    if ages:
        monkeypatch.setattr(eviction, "AGEING_SHARE", 0.001)

    def last_words():
        mesh = line_of("base", "rain", "soil", "soil", seconds=1_800).running(*TEXTS)
        mesh.measure(**STORM)
        mesh.run_to(400).fault(fault, 2, for_s=700)
        mesh.run_to(700).fault("crash", 0, for_s=10)
        mesh.keeps_every_promise()
        return {(r.query, r.window_start): (r.missing, r.total_rows, r.final) for r in mesh.reports()}

    awake = last_words()
    monkeypatch.setattr(incomplete, "MOST_AWAKE", 0)
    assert last_words() == awake
