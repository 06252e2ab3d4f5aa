"""The verifier finds a base that answers a query over reports wrongly."""

import pytest

from meshjoin.base.derived import basis, runner
from meshjoin.query.answers import derived
from meshjoin.verify.violation import Promise
from tests.support.derived import FALLEN, LOWER_GAUGE, TOTAL, catchments
from tests.support.watched import rain


def all_but_the_first(query, start_ms, end_ms):
    return [*derived.windows_read(query, start_ms, end_ms)][1:]


def hiding_gaps(bases, *window, of=basis.Bases.of):
    return basis.Basis(of(bases, *window).rows)


@pytest.mark.parametrize(
    ("owner", "name", "wrong", "promise"),
    [
        (basis, "windows_read", all_but_the_first, Promise.EXACT),
        (basis.Bases, "of", hiding_gaps, Promise.NEVER_PARTIAL),
        (runner.Derived, "_revise", lambda *_: False, Promise.NOT_LOST),
        (derived.DerivedAnswerer, "provisional", lambda _, rows, __: [False] * len(rows), Promise.EXACT),
        (runner.Derived, "step", lambda *_: False, Promise.IN_ORDER),
    ],
)
def test_a_fault_in_the_base_is_found(monkeypatch, owner, name, wrong, promise):
    monkeypatch.setattr(owner, name, wrong)
    mesh = rain(catchments(seconds=900).running(FALLEN, TOTAL), 1, 245)
    mesh.fault("partition", LOWER_GAUGE, for_s=200)
    broken = mesh.verdict().broken()
    assert promise in broken
    assert all("total" in detail for details in broken.values() for detail in details)
