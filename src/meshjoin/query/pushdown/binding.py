"""Makes a query's blocks carry all that they need of the fleet that the query was planned for.

Once the fleet has changed, queries of several versions of it run side by side, in one query plan with one
directory. A bound block has its own copy of each static column that it reads, and its static predicate rules
out the stations that are absent from its version. So it pairs the same sources whichever version the planner
has, and so does its fragment on the nodes, which know nothing of versions.
"""

from dataclasses import replace
from hashlib import blake2s

from meshjoin.deployment import ABSENT, Deployment
from meshjoin.query.algebra import comparison, conjunction, fields
from meshjoin.query.code import Op
from meshjoin.query.logical import Block, Query, Totals
from meshjoin.query.model import Constant, Derived, Static
from meshjoin.query.statics import statics_of


def bound_to(query: Query, deployment: Deployment) -> Query:
    """The deployment is the one that it was planned with."""
    return replace(query, blocks=tuple(_bound(block, deployment) for block in query.blocks))


def static_names(block: Block) -> set[str]:
    exprs, keys = [block.static, *block.own, block.joint], set()
    if isinstance(block.result, Totals):
        exprs += [term.expr for term in block.result.terms]
        keys = set(block.result.keys)
    return keys | {field.name for expr in exprs for field in fields(expr) if isinstance(field, Static)}


def _bound(block: Block, deployment: Deployment) -> Block:
    statics, own = statics_of(deployment), static_names(block) - {each.name for each in block.derived}
    copies = [Derived(name, tuple(statics.array(name).tolist())) for name in sorted(own)]
    is_present = tuple(int(station.kind != ABSENT) for station in deployment.stations)
    # Blocks are compared by the names of their columns, so one name must stand for all these values.
    digest = blake2s(repr([is_present, *(each.values for each in copies)]).encode(), digest_size=8)
    present = Derived(f"in service {digest.hexdigest()}", is_present)
    block = replace(block, derived=(*block.derived, *copies, present))
    if all(is_present):
        return block
    sides = (comparison(Op.NE, Static(side, present.name), Constant(0)) for side in range(len(block.tables)))
    block = replace(block, static=conjunction(*sides, block.static))
    if isinstance(block.result, Totals):  # any member may stand for a group, and one that is absent must not
        return replace(block, result=replace(block.result, keys=(*block.result.keys, present.name)))
    return block
