"""Add, move, retire and replace nodes, and record new batteries. A change is durable before it is
confirmed."""

from fastapi import APIRouter, HTTPException

from meshjoin.base import store
from meshjoin.base.errors import FleetRefused
from meshjoin.deployment import MAX_COORDINATE_M
from meshjoin.serve.backend import Backend
from meshjoin.serve.routes.needs import CAUGHT_UP, OPERATOR, Served, problems
from meshjoin.serve.schemas.fleet import Edit, Edits, FleetChange

router = APIRouter(tags=["fleet"], dependencies=[CAUGHT_UP])


@router.get("/fleet/changes")
def list_fleet_changes(backend: Served) -> list[FleetChange]:
    """All since the mesh was installed, oldest first."""
    return [_describe(change) for change in backend.archive.fleet_changes()]


@router.post(
    "/fleet/changes",
    status_code=201,
    dependencies=[OPERATOR],
    responses=problems(http_409="Refused, and nothing has changed."),
)
def change_fleet(backend: Served, body: Edits) -> FleetChange:
    """Windows that start before the answer's `from_ms`, and all their revisions, keep the fleet that they
    had. If no answer came, it is safe to send the same edits again."""
    try:
        edits = [_in_metres(backend, edit) for edit in body.edits]
        return _describe(backend.change(lambda base, now_ms: base.edit_fleet(now_ms, edits)))
    except FleetRefused as refusal:
        raise HTTPException(409, str(refusal)) from None


def _in_metres(backend: Backend, edit: Edit) -> store.Edit:
    fields, origin = edit.model_dump(exclude_none=True), backend.results.origin
    place = fields.keys() & {"x", "y", "latitude", "longitude"}
    if place == {"latitude", "longitude"}:
        if not (origin and origin.has_place):
            raise FleetRefused("this deployment has no latitudes and longitudes: give x and y")
        fields["x"], fields["y"] = origin.xy_of(fields.pop("latitude"), fields.pop("longitude"))
        if max(abs(fields["x"]), abs(fields["y"])) > MAX_COORDINATE_M:
            raise FleetRefused(f"that place is too far from the base for node {edit.node}")
    elif place != {"x", "y"} and (place or edit.action == "add"):
        raise FleetRefused(f"node {edit.node} needs a place: either x and y, or latitude and longitude")
    return store.Edit(**fields)._replace(static=getattr(edit, "static", None) or None)


def _describe(change: store.FleetChange) -> FleetChange:
    return FleetChange.model_validate(change._asdict() | {"edits": [edit.as_json() for edit in change.edits]})
