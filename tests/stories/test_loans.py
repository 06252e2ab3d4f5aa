"""A gauge lends its batch into the branch of its probes, and no mishap to the loan changes an answer.

Probe 4 sends through gauge 3 and relay 1, and the other probes through relay 2.
"""

import pytest

from meshjoin.node.lending import LEASE_MS
from meshjoin.wire.messages import Nack
from tests.support.lending import is_loan, lend
from tests.support.mesh import FLAGS, STORM, TOTAL, Mesh, deployment_of, summary

HOME, HOST, GAUGE, PROBES = 1, 2, 3, range(4, 14)
HOPPING = TOTAL.replace("total AS", "hopping AS").replace(
    "TUMBLING (SIZE 30 SECONDS)", "HOPPING (SIZE 2 MINUTES, ADVANCE BY 30 SECONDS)"
)


def apart(monkeypatch, *queries, loans=None, more_gauges=0):
    """The tree is held so, whatever the planner thinks of it."""
    lend(monkeypatch, {GAUGE: (HOST,)} if loans is None else loans or None)
    parent = [-1, 0, 0, HOME, GAUGE, *[HOST] * len(PROBES[1:]), *[HOST] * more_gauges]
    monkeypatch.setattr("meshjoin.planner.plan._found", lambda tree: (parent, tree.energy_mj, tree.price))
    mesh = Mesh(
        deployment_of("base", "relay relay", "rain" + " soil" * len(PROBES) + " rain" * more_gauges)
    ).noisy(20)
    mesh.running(*(queries or (TOTAL, HOPPING, FLAGS)), strategy="path").measure(**STORM)
    return mesh.run_to(359)


def operands_at_base(mesh, end_s):
    """The nodes whose tuples or digests came with that round's batches, once for each batch."""
    batches = mesh.base.windows.dossier._rounds.batches_ending_in(1000 * end_s - 1, 1000 * end_s)
    return sorted(
        node
        for batch in batches
        for node in {*batch.peaks, *(n for each in batch.rolled for part in each.parts for n in part)}
    )


def test_the_probes_meet_the_gauge_in_their_own_branch(monkeypatch):
    mesh = apart(monkeypatch).run_to(385)
    assert operands_at_base(mesh, 360) == [GAUGE, GAUGE]
    mesh.keeps_every_promise()


def test_the_planner_finds_such_a_loan_by_itself(monkeypatch):
    mesh = apart(monkeypatch, loans={}).run_to(385)
    assert list(mesh.base.controller.plan.loans) == [GAUGE]
    assert operands_at_base(mesh, 360) == [GAUGE, GAUGE]


def test_a_loan_that_is_lost_leaves_the_probes_held(monkeypatch):
    mesh = apart(monkeypatch)
    mesh.set_link(GAUGE, HOST, 0)
    assert operands_at_base(mesh.run_to(385), 360) == [GAUGE, *PROBES[1:]]
    mesh.keeps_every_promise()


def test_a_probe_that_awaits_another_gauge_too_is_not_joined_with_the_lender_again(monkeypatch):
    mesh = apart(monkeypatch, more_gauges=1).run_to(385)
    assert operands_at_base(mesh, 360) == [GAUGE, GAUGE, PROBES[0], PROBES[-1] + 1]
    mesh.keeps_every_promise()


def test_a_loan_that_the_air_drops_is_asked_for_again(monkeypatch):
    mesh = apart(monkeypatch)
    mesh.set_link(GAUGE, HOST, 0)
    mesh.listen(
        lambda frame, said: (
            isinstance(said, Nack)
            and frame.dst == GAUGE
            and frame.src == HOST
            and mesh.set_link(GAUGE, HOST, 1)
        )
    )
    assert operands_at_base(mesh.run_to(385), 360) == [GAUGE, GAUGE]


@pytest.mark.parametrize("victims", [(GAUGE,), (HOME,), (HOST,), (GAUGE, HOME), (GAUGE, HOST)], ids=str)
def test_no_crash_just_after_a_loan_changes_an_answer(monkeypatch, victims):
    mesh = apart(monkeypatch)
    said = mesh.transcript()
    mesh.run_until(lambda: any(is_loan(message) for _, message in said))
    monkeypatch.setattr("meshjoin.planner.plan._found", lambda t: (list(t.parent), t.energy_mj, t.price))
    mesh.run_to(mesh.now_s + 0.08).fault("crash", *victims, for_s=120)
    mesh.keeps_every_promise()


def test_a_host_that_becomes_the_parent_reads_no_wave_against_a_loan(monkeypatch):
    mesh = apart(monkeypatch)
    said, collection = mesh.transcript(), mesh.node(GAUGE).collection
    assert mesh.node(HOST).collection.children._children[GAUGE].context is None
    lend_once = collection.lending.lend

    def lend_and_move(*args):
        lend_once(*args)
        collection.parent = HOST

    monkeypatch.setattr(collection.lending, "lend", lend_and_move)
    mesh.keeps_every_promise()
    assert sum(is_loan(message) for _, message in said) in (1, 2)


def test_a_sum_over_the_gauges_alone_counts_each_once(monkeypatch):
    rain = summary("rain", "SELECT count(*) AS n, sum(mm) AS mm FROM rain", "TUMBLING (SIZE 2 MINUTES)")
    mesh = apart(monkeypatch, TOTAL, rain).run_to(415)
    assert [operands_at_base(mesh, end_s) for end_s in (360, 390)] == [[GAUGE, *PROBES[1:]], [GAUGE, GAUGE]]
    mesh.keeps_every_promise()


def test_a_base_that_restarts_reads_shared_batches_back(monkeypatch):
    mesh = apart(monkeypatch).run_to(380)
    mesh.fault("crash", 0, for_s=5)
    assert operands_at_base(mesh.run_to(388), 360) == [GAUGE, GAUGE]
    batches = mesh.base.windows.dossier._rounds.batches_ending_in(359_999, 360_000)
    assert {batch.lendable for batch in batches if batch.blocks} == {(GAUGE,)}
    mesh.keeps_every_promise()


def test_a_loan_that_the_base_has_forgotten_ends_with_its_lease(monkeypatch):
    mesh = apart(monkeypatch)
    mesh.node(GAUGE).collection.lending._ordered_ms = 380_000 - LEASE_MS
    said = mesh.run_to(415).transcript()
    mesh.keeps_every_promise()
    assert not any(is_loan(message) for _, message in said)
