"""The table at the head of `catalog.admission`, row by row."""

import pytest

from meshjoin.base.catalog import decide
from meshjoin.planner.admission import Objection


@pytest.mark.parametrize(
    ("budgets", "enforces_season", "override", "outcome"),
    [
        ([], True, True, {"admitted": True}),
        (["energy"], True, False, {"reason": "energy", "can_override": True}),
        (["energy"], True, True, {"admitted": True, "warning": "energy", "overridden": "energy"}),
        (["energy", "air time"], True, True, {"reason": "energy. air time"}),
        (["energy", "air time"], False, True, {"admitted": True, "warning": "energy. air time"}),
        (["memory", "energy"], True, True, {"reason": "memory. energy"}),
        (["memory", "energy"], False, True, {"reason": "memory"}),
    ],
)
def test_what_refuses_and_what_can_be_overridden(budgets, enforces_season, override, outcome):
    decision = decide("q", [Objection(budget, budget) for budget in budgets], enforces_season, override)
    assert {name: value for name, value in decision._asdict().items() if value not in (None, False)} == {
        "query": "q",
        **outcome,
    }
