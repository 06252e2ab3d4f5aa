"""Which rows of a summary the readings of a node could change, whatever those readings are: see `tracing`.

Any could, unless the answer is known not to depend on the order of rows: see `sandbox.steadiness`.
"""

from collections.abc import Collection

import pyarrow as pa
from sqlglot import exp

from meshjoin.query.answers.sources import Bound, Sources, sources_of
from meshjoin.query.answers.tracing import Role
from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.session import Prepared
from meshjoin.query.sandbox.steadiness import is_steady
from meshjoin.query.sandbox.tree import walk

# Keys are compared as they are shown. A double may be NaN, and 24 hours is not shown as a day.
_KEYS = pa.types.is_integer, pa.types.is_decimal, pa.types.is_boolean, pa.types.is_string


class Influence:
    def __init__(self, answerer: Bound, prepared: Prepared) -> None:
        if _is_traceable(prepared) and not answerer.tree.find(exp.Collate):
            keys = [field.name if any(each(field.type) for each in _KEYS) else None for field in answerer.schema]
            self._sources = sources_of(answerer, keys, Role.MATTERS)
        else:
            read = (each.node for each in answerer.deployment.stations if fold_case(each.kind) in prepared.tables)
            self._sources = Sources((), {(): {*read}})

    def could_change(self, answer: pa.Table, nodes: Collection[int]) -> list[bool]:
        """For each row of an answer that lacks some or all of these nodes' readings."""
        (positions, by_key), lacked = self._sources, {*nodes}
        columns = [answer[at].to_pylist() for at in positions]
        keys = [tuple(column[row] for column in columns) for row in range(len(answer))]
        in_doubt = {key for key in {*keys} if not lacked.isdisjoint(by_key.get(key, ()))}
        return [key in in_doubt for key in keys]


def _is_traceable(prepared: Prepared) -> bool:
    """`#2` is one column in ORDER BY and another in the select list. A star may rename a key."""
    parts = list(walk(prepared.tree))
    kinds = {part.get(key) for part in parts for key in ("type", "ref_type")}
    is_renamed = any(part.keys() & {"replace_list", "rename_list"} or part.get("columns") for part in parts)
    return (
        kinds.isdisjoint(("LIMIT_MODIFIER", "POSITIONAL_REFERENCE", "ASOF", "NEAREST"))
        and not (is_renamed and any("distinct_on_targets" in part for part in parts))
        and not prepared.objection
        and is_steady(prepared.tree)
    )
