"""Plans the versions by which queries go on over a new table, or under new marks.

    CatalogEdits.begin_renewing    on the loop    takes what the plans will rest on
    Renewing.finish                anywhere       plans each version once, and only as far as it has changed
    CatalogEdits.renew             on the loop    commits, or finds that the catalog has moved on

See journal/decisions/one-path-for-a-change.md.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple, Self

from meshjoin.base.catalog.entry import Entry
from meshjoin.base.catalog.planning import Planned, plan_and_price, with_other_marks
from meshjoin.deployment import Deployment
from meshjoin.query.answers.derived import Input
from meshjoin.store.store import QueryRecord


class Outdated(Exception):
    """The plans that were made beside the loop, which must not make them again itself."""


class Renewing:
    def __init__(
        self, deployment: Deployment, olds: Mapping[Entry, Sequence[Input]], others: Sequence[Entry]
    ) -> None:
        """The deployment has the new table. Each of the `olds` comes with the reports that it reads."""
        self._deployment, self._olds, self._others = deployment, olds, others
        self.plans: dict[Entry, Planned] = {}

    def finish(self) -> Self:
        for each in self._others if self._olds else ():
            _ = each.cost  # which the loop will ask for, and a base that has just started lacks
        for old, inputs in self._olds.items():
            remarked = with_other_marks(old.answerer, old.cost, self._deployment)
            self.plans[old] = remarked or plan_and_price(old.record.sql, self._deployment, *inputs)
        return self

    def covers(self, olds: Iterable[Entry], deployment: Deployment) -> bool:
        return all(old in self.plans and self.plans[old].has_tables_of(deployment) for old in olds)


class Renewal(NamedTuple):
    """One version of a query, and the same over a new table."""

    old: Entry
    new: Entry

    @property
    def changes_the_mesh(self) -> bool:
        """Not when only HAVING reads a threshold, nor for a mark on a station that it has no use for."""
        return self.new.query.blocks != self.old.query.blocks

    @property
    def record(self) -> QueryRecord:
        keeps_plan = self.new.query.blocks and not self.changes_the_mesh
        return self.new.record._replace(plan_id=self.old.plan_id if keeps_plan else None)


def shares_time(new: Entry, other: Entry) -> bool:
    """Whether that counts against it. As at admission, no query of the mesh gives way to one over reports."""
    return other.record.name != new.record.name and bool(new.answerer.inputs or not other.answerer.inputs)
