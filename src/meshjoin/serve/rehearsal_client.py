"""The client's call that tries a rule on the archive."""

import json
from typing import Any

from meshjoin.query.statements import NAME, split_statements
from meshjoin.rehearsal.model import LONGEST_S, Rehearsal
from meshjoin.serve.calls import Calls
from meshjoin.serve.errors import ApiError
from meshjoin.serve.export_client import Moment, span_parameters
from meshjoin.serve.schemas import LONGEST_SQL


class RehearsalCalls(Calls):
    def try_alarm(
        self, query: str, start: Moment = None, end: Moment = None, *, against: str | None = None, **rule: Any
    ) -> Rehearsal:
        """`query` is a name, or statements. With none of a `Rule`'s fields, it keeps the rule that it has."""
        query = query if NAME.fullmatch(query) or len(query) <= LONGEST_SQL else _last_with_inputs(query)
        if len(query) > LONGEST_SQL:
            raise ApiError(f"the statement and those that it reads have over {LONGEST_SQL:,} characters")
        asked = {"query": query, "rule": json.dumps(rule), **({"against": against} if against else {})}
        answer = self._request(
            "GET", "/rehearsal", params=asked | span_parameters(start, end), timeout=2 * LONGEST_S
        )
        return self._parsed(Rehearsal, answer)


def _last_with_inputs(text: str) -> str:
    """Without the statements that the last could not read, since neither it nor its inputs name them."""
    kept = list[str]()
    for each in reversed(split_statements(text)):
        if not kept or any(each.name.lower() in NAME.findall(later.lower()) for later in kept):
            kept.insert(0, each.sql)
    return "\n;\n".join(kept)
