"""Did an operator ask for each change that the base's history shows?

The API writes a request into the audit log before the base's loop sees it. That log has the wall's time and
not the mesh's, so requests are only counted: there must be as many as there are changes of that kind.
"""

import json
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from meshjoin.scenario.model import Scenario
from meshjoin.verify.record import FLEET, Record, Submission
from meshjoin.verify.submissions import same_text
from meshjoin.verify.violation import Promise, Violation

AUDIT_NAME, SERVICE_LOG_NAME = "audit.jsonl", "service.jsonl"


def check_requests(scenario: Scenario, record: Record) -> Iterator[Violation]:
    """Only in the folder of a run that has served its API."""
    if not (record.folder / SERVICE_LOG_NAME).exists():
        return
    asked, admitted = list(_requests(record.folder)), [each for each in record.history or () if each.admitted]
    texts = {each.sql for each in admitted if not any(same_text(each.sql, q.sql) for q in scenario.queries)}
    fleets = sum(entry["name"] == FLEET for entry in record.tables)
    changes = [
        ("new texts", len(texts), "(POST|PUT) /api/v1/(queries|alarm-rules).*"),
        ("changes of the fleet", fleets, r"\w+ /api/v1/fleet.*"),
        ("new tables", len(record.tables) - fleets, r"\w+ /api/v1/tables.*"),
    ]
    for name, times_ms in _stops(scenario, admitted).items():
        path = f"/api/v1/queries/{re.escape(name)}"
        changes.append((f"stops of {name}", len(times_ms), f"DELETE {path}|POST {path}/pause"))
    for what, count, pattern in changes:
        if count > (requests := sum(bool(re.fullmatch(pattern, each, re.IGNORECASE)) for each in asked)):
            yield Violation(
                Promise.IN_ORDER, f"{what}: {count}, and {AUDIT_NAME} has requests for {requests}"
            )


def _stops(scenario: Scenario, admitted: Sequence[Submission]) -> dict[str, set[int]]:
    """By name: when it ended with no text to take over, unless the scenario had dropped it."""
    stops = defaultdict[str, set[int]](set)
    for number, each in enumerate(admitted):
        name = each.name.lower()
        is_edit_in_pause = each.dropped_ms == each.submitted_ms and name in stops
        if (at_ms := each.dropped_ms) is not None and not is_edit_in_pause:
            causes_ms = [new.submitted_ms for new in admitted[number + 1 :] if new.name.lower() == name]
            causes_ms += [q.drop_ms for q in scenario.queries if q.drop_ms and q.name.lower() == name]
            if all(ms > at_ms for ms in causes_ms):
                stops[name].add(at_ms)
    return stops


def _requests(folder: Path) -> Iterator[str]:
    for line in path.read_bytes().splitlines() if (path := folder / AUDIT_NAME).exists() else ():
        with suppress(ValueError, KeyError, TypeError):  # torn by a power cut
            if (entry := json.loads(line))["event"] != "answered":
                yield f"{entry['method']} {entry['path']}"
