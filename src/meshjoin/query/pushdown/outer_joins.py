"""Rule: of the far side of a LEFT, RIGHT, SEMI or ANTI join, only readings that meet its ON are needed.

It is safe because any other reading joins no row, so the join gives the same with it as without. WHERE
is never applied to the far side: a reading that fails it may be all that keeps a row of NULLs away.
But a row whose near side fails a conjunct about that side alone is lost whatever it joins, so the far
side's readings are needed only where they meet a near reading that passes.

The near side's own readings are needed with a partner or without, so `inner_joins` covers them apart.
"""

from collections.abc import Iterator

from meshjoin.query.pushdown.constants import Constants
from meshjoin.query.pushdown.filters import Cover, about, conjuncts_in, cover, partner_among, required_of
from meshjoin.query.sql.scope import Role, Scope


def outer_joins(scope: Scope, constants: Constants) -> Iterator[Cover]:
    for source in scope.sensors(Role.OPTIONAL):
        far, on = constants.of(scope, source), conjuncts_in(scope, source.on)
        if near := partner_among(scope.sensors(Role.REQUIRED), scope, far, on, constants):
            yield cover(scope, [near, far], [*on, *about(required_of(scope), near)], [source])
        else:
            yield cover(scope, [far], on, [source])
