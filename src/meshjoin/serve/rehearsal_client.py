"""The client's call that tries a rule on the archive."""

import json
from typing import Any

from meshjoin.rehearsal.model import LONGEST_S, Rehearsal
from meshjoin.serve.calls import Calls
from meshjoin.serve.export_client import Moment, span_parameters


class RehearsalCalls(Calls):
    def try_alarm(
        self, query: str, start: Moment = None, end: Moment = None, *, against: str | None = None, **rule: Any
    ) -> Rehearsal:
        """`query` is a name, or statements. With none of a `Rule`'s fields, it keeps the rule that it has."""
        asked = {"query": query, "rule": json.dumps(rule), **({"against": against} if against else {})}
        answer = self._request(
            "GET", "/rehearsal", params=asked | span_parameters(start, end), timeout=2 * LONGEST_S
        )
        return self._parsed(Rehearsal, answer)
