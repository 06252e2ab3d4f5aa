"""The swarm's trials, with all their faults, while every source that may lend does so at random."""

import pytest

from meshjoin.lab.swarm import run_seed
from meshjoin.node import lending
from tests.support.lending import lend_at_random_in_the_swarm

SEEDS = 1_066_010, 1_066_055, 1_066_091, 1_066_158  # whose joins are placed in the mesh


@pytest.mark.slow
@pytest.mark.parametrize("seed", SEEDS)
def test_loans_change_no_answer(monkeypatch, seed):
    lend_at_random_in_the_swarm(monkeypatch)
    loans, pack = [], lending.pack
    monkeypatch.setattr(lending, "pack", lambda *args: loans.append(1) or pack(*args))
    outcome = run_seed(seed)
    assert outcome.ok, "\n".join([outcome.summary, *outcome.problems])
    assert len(loans) > 50
