"""Which objections refuse a query, and which only warn.

    budget                            when the season is enforced         when it is not
    energy                            refuses, unless overridden          warns
    air time                          refuses                             warns
    any other, such as memory         refuses                             refuses

The season is enforced under the strategy `auto`, unless the deployment sets `must_last_season = false`.
An operator may choose to spend the batteries. Nobody can choose to have more memory, and a query that
takes too much air time makes the others late.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple, Protocol

from meshjoin.query.logical import Query

ENERGY, AIR_TIME = "energy", "air time"


class Objection(Protocol):
    @property
    def budget(self) -> str: ...

    @property
    def reason(self) -> str:
        """Which budget, at which node, and what is needed against what there is."""


Admit = Callable[[Query, Sequence[Query]], Sequence[Objection]]
"""The objections to running a query beside the others."""


class Decision(NamedTuple):
    query: str
    admitted: bool
    reason: str | None = None  # for a refusal
    warning: str | None = None  # every objection to a query that was admitted
    overridden: str | None = None  # those of them that would have refused it, but for the operator
    can_override: bool = False  # it was refused for energy alone


def decide(
    name: str, objections: Sequence[Objection], enforces_season: bool, override_energy: bool = False
) -> Decision:
    binding = [each for each in objections if enforces_season or each.budget not in (ENERGY, AIR_TIME)]
    can_override = all(each.budget == ENERGY for each in binding)
    if binding and not (override_energy and can_override):
        return Decision(name, False, reason=_reasons(binding), can_override=can_override)
    return Decision(name, True, warning=_reasons(objections), overridden=_reasons(binding))


def _reasons(objections: Iterable[Objection]) -> str | None:
    return ". ".join(objection.reason for objection in objections) or None
