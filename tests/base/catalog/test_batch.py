"""Many texts that come together are priced together, and get the decisions that they would one by one."""

from contextlib import closing

import pytest

from meshjoin.base import catalog_api
from meshjoin.base.catalog import orders
from meshjoin.base.catalog.batch import Batch
from meshjoin.base.with_radio import BaseWithRadio
from meshjoin.planner.admission import Objection
from tests.support.mesh import deployment_of, summary


def text(number):
    return summary(f"q{number}", f"SELECT count(*) AS n FROM rain WHERE mm > {number}")


@pytest.mark.parametrize("too_dear", [set(), {0}, {3, 4, 11}, set(range(6, 12))])
def test_the_decisions_are_the_same_and_the_pricings_fewer(tmp_path, monkeypatch, too_dear):
    texts, pricings = [*map(text, range(12)), text(2), summary("wrong", "SELECT nothing FROM rain")], []

    def objections(workload, mesh, queries, *_, **__):
        pricings.append(len(queries))
        return [Objection("memory", "too dear")] * any(int(each.name[1:]) in too_dear for each in queries)

    monkeypatch.setattr(catalog_api, "objections", objections)
    monkeypatch.setattr(orders, "LEAST_BATCH", 2)

    def decisions(name, expected):
        pricings.clear()
        deployment = deployment_of("base", "rain rain")
        with closing(
            BaseWithRadio(deployment, bytes(16), tmp_path / name, "auto", 0, 0, durable=False)
        ) as base:
            base.expect(0, *expected)
            return [base.submit(0, sql) for sql in texts], base.catalog_api._judged_on_the_map

    assert decisions("alone", ()) == decisions("together", texts)
    assert pricings == [12] if not too_dear else len(pricings) <= 2 * len(texts)


def test_a_text_is_priced_again_beside_one_that_came_meanwhile_or_when_it_is_resumed():
    batch, (first, second, stranger) = Batch(is_on_the_map=True), (object() for _ in range(3))
    batch.price([], [first, second], lambda *_: True)
    assert batch.admits(first, []) and not batch.admits(first, [])
    assert not batch.admits(second, [first, stranger])
