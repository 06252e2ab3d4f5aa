"""The audit log of a deployment with several bases, each of whose own files has only a part of it."""

import json
from typing import Any

from fastapi import APIRouter

from meshjoin.serve.routes.needs import OPERATOR, Served
from meshjoin.serve.routes.reports import After, Limit

router = APIRouter(tags=["operations"])


@router.get("/audit", dependencies=[OPERATOR])
def list_audit(backend: Served, after: After = 0, limit: Limit = 100) -> list[dict[str, Any]]:
    """The lines that are kept, in order. For the next page, pass the last `line` as `after`."""
    sql = "SELECT line, record FROM audit WHERE line > ? ORDER BY line LIMIT ?"
    rows = backend.archive.read(lambda db: db.execute(sql, [after, limit]).fetchall())
    return [{"line": line, **json.loads(record)} for line, record in rows]
