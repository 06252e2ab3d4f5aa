"""A total of a static value compiles to the same bytes as one of a measured value, and is not its heir."""

import pytest

from tests.support.fleet import change
from tests.support.mesh import STORM, columns_of, summary


def total(items):
    return summary(
        "q", f"SELECT node, {items} FROM rain GROUP BY 1", "HOPPING (SIZE 10 MINUTES, ADVANCE BY 2 MINUTES)"
    )


def running(items):
    mesh = columns_of("base", "rain rain", "rain rain", seconds=1_500)
    mesh.running(total(items), strategy="path").measure(**STORM)
    return mesh.run_to(1_100)


@pytest.mark.parametrize("items", ["sum(mm), avg(x)", "sum(mm - y), avg(x - node)"])
def test_when_another_gauge_is_retired(items):
    change(mesh := running(items), lambda fleet: fleet.retire(3))
    assert not mesh.verdict(operated=True).violations


def test_when_a_new_text_adds_it():
    mesh = running("sum(mm)")
    assert mesh.base.catalog_api.replace(1_100_000, total("sum(mm), avg(x)"), at_once=True).admitted
    assert not mesh.verdict(operated=True).violations
