"""A table or a mark is priced once, for all the queries whose work in the mesh it changes."""

from unittest.mock import Mock

import pytest

from meshjoin.base import catalog_api
from meshjoin.deployment import Lookup
from tests.support.marks import mark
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
