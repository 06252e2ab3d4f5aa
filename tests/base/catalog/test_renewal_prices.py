"""A table or a mark is priced once, for all the queries whose work in the mesh it changes."""

from unittest.mock import Mock

import pytest

from meshjoin.base import catalog_api
from meshjoin.base.catalog import renewing
from meshjoin.base.catalog.planning import plan_and_price
from meshjoin.deployment import Lookup
from tests.support.marks import mark, undo
from tests.support.mesh import line_of, summary

GAUGES = "SELECT node, sum(mm) AS mm FROM rain WHERE {} GROUP BY node"


@pytest.fixture
def priced(monkeypatch):
    monkeypatch.setattr(catalog_api, "objections", spy := Mock(wraps=catalog_api.objections))
    return spy


def names(queries):
    return [each.name for each in queries]


def test_a_mark_is_priced_once_beside_the_old_plans_that_it_replaces(priced):
    wheres = {"first": "node = 1", "second": "node = 2", "both": "mm > 3"}
    texts = [summary(name, GAUGES.format(where)) for name, where in wheres.items()]
    mesh = line_of("base", "rain", "rain").running(*texts)
    priced.reset_mock()
    mark(mesh, 1, 200)
    [((_, _, lasting, _, _, ending, asking), _)] = priced.call_args_list
    assert (names(lasting), names(ending), asking) == (["second", "first", "both"], ["first", "both"], 2)


def test_a_table_that_leaves_the_meshs_work_as_it_is_is_not_priced(priced):
    mesh = line_of("base", "rain").running()
    api = mesh.base.catalog_api
    api.load_table(240_000, "limits", Lookup(("most",), ((5,),)))
    select = GAUGES.format("mm > 0") + " HAVING sum(mm) > (SELECT max(most) FROM limits)"
    assert api.submit(240_000, summary("over", select)).admitted
    priced.reset_mock()
    assert list(api.load_table(250_000, "limits", Lookup(("most",), ((4,),))).first_windows_ms) == ["over"]
    priced.assert_not_called()


SELECTS = [
    GAUGES.format("mm > 3"),
    "SELECT DISTINCT node FROM rain WHERE mm > 3",
    "SELECT node, median(mm) AS mm FROM rain GROUP BY node",
    "SELECT count(*) AS n FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 400) WHERE r.mm > 8",
    "SELECT r.node, r.mm, s.ts FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 400) WHERE r.mm > 8",
    "SELECT node, mm FROM rain, limits WHERE mm > most",
]


def test_a_mark_plans_no_text_afresh_and_gives_the_very_plans_and_costs_that_this_would(monkeypatch):
    mesh = line_of("base", "rain", "rain", "soil").running()
    api = mesh.base.catalog_api
    api.load_table(240_000, "limits", Lookup(("most",), ((5,),)))
    assert all(api.submit(240_000, summary(f"q{at}", each)).admitted for at, each in enumerate(SELECTS))
    monkeypatch.setattr(renewing, "plan_and_price", afresh := Mock(wraps=plan_and_price))
    steps = [
        (lambda: mark(mesh, 1, 200), False),
        (lambda: mark(mesh, 3, 200), False),
        (lambda: undo(mesh, "1-1"), False),
        (lambda: mark(mesh, 2, 200, gain="1.05"), True),  # which changes its column's type
        (lambda: mark(mesh, 1, 200, gain="1.01"), False),
        (lambda: undo(mesh, "3-1"), False),
    ]
    for step, changes_types in steps:
        afresh.reset_mock()
        step()
        assert afresh.called == changes_types
        for entry in mesh.base.catalog.running:
            answerer, cost = plan_and_price(entry.record.sql, entry.deployment).outcome
            assert (entry.query, entry.cost) == (answerer.query, cost)
            assert entry.answerer.schema == answerer.schema
            assert type(entry.answerer.pair_listing) is type(answerer.pair_listing)


def test_the_commit_refuses_plans_that_lack_a_reader_and_makes_none_itself():
    mesh = line_of("base", "rain").running()
    api, (first, second) = mesh.base.catalog_api, (Lookup(("most",), ((n,),)) for n in (5, 6))
    api.load_table(240_000, "limits", first)
    planned = api.begin_renewing(240_000, "limits", second).finish()
    assert api.submit(240_000, summary("late", SELECTS[-1])).admitted
    with pytest.raises(renewing.Outdated):
        api.load_table(240_000, "limits", second, renewing=planned)
