"""Did an operator ask for each change that the base's history shows?

The API writes a request into the audit log before the base's loop sees it. That log has the wall's time and
not the mesh's, so requests are only counted: those that were not refused must be as many as the changes.
"""

import json
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from meshjoin.scenario.model import Scenario
from meshjoin.verify.marks import MARKS
from meshjoin.verify.record import FLEET, Record, Submission
from meshjoin.verify.submissions import same_text
from meshjoin.verify.violation import Promise, Violation

AUDIT_NAME, SERVICE_LOG_NAME = "audit.jsonl", "service.jsonl"
CARRIED_OUT_MS = 600_000  # from a request to its change, at most


def check_requests(scenario: Scenario, record: Record) -> Iterator[Violation]:
    """Holds each change to a request in the audit log. Only a deployment has one, or a run that has served
    its API."""
    if record.given_queries is None and not (record.folder / SERVICE_LOG_NAME).exists():
        return
    audit, admitted = list(_audit(record.folder)), [each for each in record.history or () if each.admitted]
    audited_ms = record.removed_before_ms and record.removed_before_ms + CARRIED_OUT_MS
    texts = _new_texts(scenario, record.given_queries or (), admitted, audited_ms)
    tables = [entry["name"] for entry in record.tables if entry["loaded_ms"] >= audited_ms]
    tables = [name for name in tables if not name.startswith(MARKS)]  # the base stores those again by itself
    changes = [
        ("new texts", len(texts), "POST /api/v1/queries|PUT /api/v1/(queries|alarm-rules)/.*"),
        ("changes of the fleet", tables.count(FLEET), r"\w+ /api/v1/fleet.*"),
        ("new tables", len(tables) - tables.count(FLEET), r"\w+ /api/v1/(tables|archives).*"),
    ]
    for name, times_ms in _stops(scenario, admitted).items():
        path = f"/api/v1/queries/{re.escape(name)}"
        count = sum(ms >= audited_ms for ms in times_ms)
        changes.append((f"stops of {name}", count, f"DELETE {path}|POST {path}/pause"))
    for what, count, pattern in changes:
        if count > (requests := _not_refused(audit, pattern)):
            yield Violation(
                Promise.IN_ORDER, f"{what}: {count}, and {AUDIT_NAME} has requests for {requests}"
            )


def _new_texts(
    scenario: Scenario, given: Sequence[str], admitted: Sequence[Submission], from_ms: int
) -> set[str]:
    """Those that first ran from then on, but for a scenario's, and the first of each `given` name."""
    firsts = {each.name.lower(): each.sql for each in reversed(admitted)}
    known = {
        *(firsts.get(name.lower()) for name in given),
        *(e.sql for e in admitted if e.submitted_ms < from_ms),
    }
    texts = {each.sql for each in admitted} - known
    return {sql for sql in texts if not any(same_text(sql, query.sql) for query in scenario.queries)}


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


def _not_refused(audit: Sequence[tuple[str, Any]], pattern: str) -> int:
    """One with no answer, or an answer of 5xx, may have been carried out."""
    statuses = [status for request, status in audit if re.fullmatch(pattern, request, re.IGNORECASE)]
    return max(
        statuses.count(None) - sum(status in range(400, 500) for status in statuses),
        sum(status in range(200, 300) for status in statuses),
    )


def _audit(folder: Path) -> Iterator[tuple[str, Any]]:
    """Each request with None, and again with the status of its answer."""
    for line in path.read_bytes().splitlines() if (path := folder / AUDIT_NAME).exists() else ():
        with suppress(ValueError, KeyError, TypeError):  # torn by a power cut
            entry = json.loads(line)
            yield (
                f"{entry['method']} {entry['path']}",
                entry["status"] if entry["event"] == "answered" else None,
            )
