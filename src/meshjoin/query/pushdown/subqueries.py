"""Rule: a correlated subquery in WHERE, such as [NOT] EXISTS, needs only readings that meet an outer one.

It is safe for the subquery's tables under inner joins. For one outer row, the subquery sees only rows
that meet all its conjuncts, so a reading that meets them with no outer reading is never seen. And an
outer row that fails a conjunct about its own table is lost whatever the subquery gives, so only outer
readings that pass count. The outer table must itself be under an inner join, or its row might be NULLs.

The outer table's own readings are needed with a partner or without, so `inner_joins` covers them apart.
"""

from collections.abc import Iterator

from meshjoin.query.pushdown.constants import Constants
from meshjoin.query.pushdown.filters import Cover, about, cover, partner_among, required_of
from meshjoin.query.sql.scalars import is_scalar
from meshjoin.query.sql.scope import Role, Scope


def subqueries(scope: Scope, outer: Scope | None, constants: Constants) -> Iterator[Cover]:
    if outer is None:
        return
    conjuncts = required_of(scope, outer)
    for source in scope.sensors(Role.REQUIRED):
        inner = constants.of(scope, source)
        if partner := partner_among(outer.sensors(Role.REQUIRED), outer, inner, conjuncts, constants):
            plain = [each for each in about(required_of(outer), partner) if is_scalar(each.node)]
            yield cover(scope, [partner, inner], [*conjuncts, *plain], [source])
