"""Rule: of tables under inner joins, only readings that pass every conjunct together are needed.

It is safe because each row that reaches the select list holds one reading of each such table, and meets
all the conjuncts of WHERE and of the inner joins. So a reading that takes part in no pair that meets
them is in no such row, and leaving it out changes nothing that is worked out from those rows.

A block has at most two tables. Three or more are taken in pairs that a conjunct links. One that is left
over stands alone if it has a filter of its own, since a second pair would ask more of its partner.
"""

from collections.abc import Iterator

from meshjoin.query.model import TRUE
from meshjoin.query.pushdown.constants import Constants
from meshjoin.query.pushdown.filters import Cover, cover, partner_among, required_of
from meshjoin.query.sql.scope import Role, Scope, Source


def inner_joins(scope: Scope, covered: list[Source], constants: Constants) -> Iterator[Cover]:
    required, conjuncts = scope.sensors(Role.REQUIRED), required_of(scope)
    pending = [source for source in required if source not in covered]
    while pending:
        side = constants.of(scope, pending.pop(0))
        partner = partner_among(pending, scope, side, conjuncts, constants)
        if not partner and len(pending) == 1 and len(required) == 2:  # each needs the other to have a reading
            partner = constants.of(scope, pending[0])
        if partner:
            pending.remove(partner.source)
            yield cover(scope, [side, partner], conjuncts, [side.source, partner.source])
            continue
        alone = cover(scope, [side], conjuncts, [side.source])
        others = [source for source in required if source is not side.source]
        if alone.block.own[0] == TRUE and (
            partner := partner_among(others, scope, side, conjuncts, constants)
        ):
            yield cover(scope, [partner, side], conjuncts, [side.source])
        else:
            yield alone
