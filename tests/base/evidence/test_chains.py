"""One lost round must not spoil the rounds that are coded against it."""

import pytest

from meshjoin.base.evidence import chains
from meshjoin.wire.messages import Hole
from tests.support.mesh import FLAGS, FLASH_FLOOD
from tests.support.offline import START_MS, Offline

GAUGE, ROUND_MS = 1, 30_000


class Chain:
    """A gauge whose readings, or peaks, go to the base in every round. Rounds are numbered from 0."""

    def __init__(self, folder, sql):
        self.base = base = Offline(folder, ("rain soil",), sql)
        base.measure(lambda kind, node, ts: 1_000 + ts // 10_000 * 7 % 23)
        self.edition = base.edition("at-base", ROUND_MS)

    def span(self, round_):
        return START_MS + round_ * ROUND_MS, START_MS + (round_ + 1) * ROUND_MS

    def arrive(self, *rounds):
        for round_ in rounds:
            start_ms, end_ms = self.span(round_)
            before = self.base.joined([GAUGE], self.edition, start_ms) if round_ else None
            self.base.take_batch([GAUGE], self.edition, end_ms, before=before)

    def known(self):
        """The rounds for which the gauge lacks nothing. In each, the base must have its highest reading."""
        views = {round_: self.base.dossier.view(self.base.key(), *self.span(round_)) for round_ in range(8)}
        found = [round_ for round_, view in views.items() if not view.lacking(GAUGE)]
        for round_ in found:
            logged = {values[0] for _, values in self.base.log(GAUGE, *self.span(round_))}
            assert max(logged) in (seen := set(views[round_].readings.values[:, 0])) and seen <= logged
        return found

    def to_ask_for(self):
        return self.base.intake.lacking_anchors(START_MS)


@pytest.fixture(params=[FLASH_FLOOD, FLAGS], ids=["readings", "peaks"])
def chain(request, tmp_path):
    chain = Chain(tmp_path, request.param)
    assert bool(chain.edition.plan.peaks) == (request.param == FLAGS)
    return chain


def test_one_answer_for_the_lost_round_resumes_the_whole_chain(chain):
    chain.arrive(0, 2, 3, 4)
    assert (chain.known(), chain.to_ask_for()) == ([0], {GAUGE: chain.span(1)})
    chain.base.take_log(GAUGE, *chain.span(1))
    assert (chain.known(), chain.to_ask_for()) == ([0, 1, 2, 3, 4], {})
    chain.arrive(5)
    assert chain.known() == [0, 1, 2, 3, 4, 5]


def test_batches_may_overtake_each_other(chain):
    chain.arrive(3, 2, 0, 4, 1)
    assert (chain.known(), chain.to_ask_for()) == ([0, 1, 2, 3, 4], {})


def test_an_answer_for_the_middle_of_a_chain_resumes_only_what_follows(chain):
    chain.arrive(1, 2, 3)
    chain.base.take_log(GAUGE, *chain.span(2))
    assert (chain.known(), chain.to_ask_for()) == ([2, 3], {GAUGE: chain.span(0)})


def test_part_of_an_anchor_is_no_anchor(chain):
    chain.arrive(1)
    chain.base.take_log(GAUGE, START_MS + 15_000, START_MS + ROUND_MS)
    assert chain.known() == []


def test_an_anchor_that_the_log_has_lost_is_not_asked_for_again(chain):
    chain.arrive(1, 2)
    chain.base.intake.take_fact(GAUGE, Hole(GAUGE, 0, START_MS + 5_000, True))
    assert (chain.known(), chain.to_ask_for()) == ([], {GAUGE: chain.span(1)})


def test_a_chain_that_has_ended_is_left_to_the_windows_that_need_it(chain):
    chain.arrive(1, 2)
    assert chain.base.intake.lacking_anchors(chain.span(3)[1]) == {}


def test_only_the_newest_series_are_kept(chain, monkeypatch):
    monkeypatch.setattr(chains, "KEPT_ROUNDS", 3)
    chain.arrive(1, 2, 3, 4, 5)
    assert chain.to_ask_for() == {GAUGE: chain.span(2)}
    chain.base.take_log(GAUGE, *chain.span(2))
    assert chain.known() == [2, 3, 4, 5]


def test_after_a_restart_what_was_read_late_is_known_and_what_was_unread_is_lacking(chain):
    chain.arrive(1, 0, 3)
    chain.base.save()
    chain.base.restart()
    chain.arrive(4)
    assert (chain.known(), chain.to_ask_for()) == ([0, 1], {GAUGE: chain.span(3)})
