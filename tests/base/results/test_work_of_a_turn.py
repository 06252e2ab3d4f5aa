"""How much one turn of the base's loop does. Work is counted, so the machine's speed plays no part."""

from unittest.mock import patch

import pytest

from meshjoin.base.results.case import Case
from meshjoin.base.results.completeness import CompletenessCheck
from tests.support.mesh import FLASH_FLOOD, query
from tests.support.offline import END_MS, MIDDLE_MS, START_MS, Offline

WINDOWS_IN_A_TURN = 64  # that take 250 ms to judge and publish, in a damaged mesh of 10,000 nodes


def counting(owner, name):
    return patch.object(owner, name, autospec=True, side_effect=getattr(owner, name))


def test_what_to_ask_for_is_worked_out_once_for_all_the_sources_that_lack_the_same(tmp_path):
    base = Offline(tmp_path, ("rain", *["soil " * 8] * 2), FLASH_FLOOD)
    gauge, probe = base.sources[:2]
    base.take_log(gauge)
    base.take_log(probe, START_MS, MIDDLE_MS + 5_000)
    with counting(Case, "need") as need:
        spans = {index: each[:2] for index, each in base.step().items()}
    assert spans.pop(probe) == (MIDDLE_MS + 5_000, END_MS)
    assert len(spans) >= 7 and set(spans.values()) == {(START_MS, END_MS)}
    assert need.call_count == 3


@pytest.fixture
def crowded(tmp_path):
    """Eighty windows, each of which takes 4 ms to judge."""
    base = Offline(tmp_path, ("rain soil",), *(query(f"pairs_{n}", "r.node, s.ts") for n in range(40)))
    with counting(CompletenessCheck, "find_needs") as judged:
        base.turn.clock = lambda: judged.call_count * 0.004
        yield base, judged


def test_the_windows_of_many_queries_are_judged_over_several_turns(crowded):
    base, judged = crowded
    base.step()
    assert judged.call_count <= WINDOWS_IN_A_TURN and base.windows.has_the_loop
    assert base.step() and judged.call_count == 80 and not base.windows.has_the_loop


def test_a_source_that_speaks_between_those_turns_is_not_asked_for_what_it_has_sent(crowded):
    base, _ = crowded
    base.step()
    for source in base.sources:
        base.take_log(source)
    assert not any(base.step() for _ in range(3))
    assert len(base.reports()) == 80 and not any(report.missing for report in base.reports())


def test_revisions_take_several_turns_too(crowded):
    base, judged = crowded
    for _ in range(2):
        base.step(cut_off=base.sources)
    for source in base.sources:
        base.take_log(source)
    judged.reset_mock()
    base.step()
    assert judged.call_count <= WINDOWS_IN_A_TURN and base.windows.is_worth_revising
    base.step()
    assert len(base.reports()) == 160 and not base.windows.incomplete_windows
