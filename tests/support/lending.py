"""Turns lending on, and can put a reckless planner in the place of the one that prices loans."""

from random import Random

from meshjoin.planner.tree import USABLE_ETX
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.wire.hosts import MOST_HOSTS
from meshjoin.wire.messages import Wave
from tests.support.mesh import query

SUMS = "count(*) AS pairs, sum(r.mm * s.saturation) AS total"


def lend(monkeypatch, loans=None):
    """`loans` takes the place of the planner's: hosts by lender, or a function like `at_random`."""
    monkeypatch.setattr("meshjoin.node.lendable.LENDS", True)
    if loans is not None:
        monkeypatch.setattr("meshjoin.planner.plan._loans", loans if callable(loans) else lambda *_: loans)


def at_random(search, offer, parent, price, before):
    """To any neighbours: parents, children, gateways and the dead too. A tenth change with each plan."""
    dice, loans = Random(search.now_ms), dict(before)
    for lender in offer.may_lend.nonzero()[0].tolist():
        near = search.mesh.usable(USABLE_ETX)[lender]
        if lender not in loans or dice.random() < 0.1:
            loans[lender] = tuple(sorted(dice.sample(near, min(dice.randint(0, MOST_HOSTS), len(near)))))
    return loans


def is_loan(message):
    return isinstance(message, Wave) and message.packed is not None and message.packed.is_copy


def lend_at_random_in_the_swarm(monkeypatch):
    """Its tally is over the gauges alone, and would stop loans. So the stalled relays carry a join's."""
    lend(monkeypatch, at_random)
    monkeypatch.setattr(
        "meshjoin.lab.swarm.TALLY", ScheduledQuery("tally", query("tally", SUMS, "r.mm >= 0"))
    )
