"""Change a deployment's fleet, and read how it has changed. A change is durable before it is confirmed."""

import json
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from hashlib import blake2s

from fastapi import APIRouter, HTTPException, Response

from meshjoin.base.catalog.fleet import FLEET, MADE_ONCE, as_lookup, contents_of
from meshjoin.base.catalog.queries import INSTALL_MS
from meshjoin.base.fleet_change import Proposal, carry_out, propose
from meshjoin.base.keys import KEYS
from meshjoin.base.program import Base
from meshjoin.deployment import FOR_EVER_MS, Deployment, Lookup
from meshjoin.scenario.manifest import sensor_table
from meshjoin.scenario.model import Origin, ScenarioError
from meshjoin.serve import fleet_schemas as f
from meshjoin.serve.backend import Backend
from meshjoin.serve.caveats import caveats
from meshjoin.serve.fleet_edits import Edits
from meshjoin.serve.keys import key_state, newly_stolen, once_a_gateway_has_it, reported_stolen, shut_out
from meshjoin.serve.misfits import misfits_on
from meshjoin.serve.routes.mesh import described
from meshjoin.serve.routes.needs import OPERATOR, Served, exact, problems
from meshjoin.store.errors import AwaitsGateway, NotActive
from meshjoin.store.lookups import TableVersion

LULL_AWAITED_S, LOOK_EVERY_S = 10.0, 0.1

router = APIRouter(prefix="/fleet", tags=["fleet"])


@router.get("/changes", response_model=list[f.FleetVersion])
def list_fleet_changes(backend: Served) -> Response:
    """Oldest first."""
    changes = []
    for version, name, at_ms, lookup in backend.archive.table_versions():
        if name == FLEET:
            stations, tables = contents_of(lookup)
            change = f.FleetVersion(
                version=version,
                changed_ms=at_ms,
                applies_from_ms=at_ms + INSTALL_MS,
                stations=[described(backend, each) for each in stations],
                new_batteries=[each.node for each in stations if each.fitted_ms == at_ms],
                tables=[table.name for table in tables],
            )
            changes.append(change)
    return exact(changes)


@router.get("/keys")
def get_keys(backend: Served) -> f.KeyState:
    """Who is shut out as stolen, and who has yet to get the key that does that."""
    return backend.host.call(key_state)


@router.post(
    "/changes",
    dependencies=[OPERATOR],
    responses=problems(http_409="Refused. Nothing has changed, but that stolen nodes have been shut out."),
)
def change_fleet(backend: Served, order: f.FleetOrder) -> f.FleetChange:
    """It applies to the windows that end two minutes or more from now. Earlier ones, and all their revisions,
    keep the fleet that they had. The answer may wait some seconds, for a lull between two rounds.

    Stolen nodes are shut out first, and stay so even if the change is then refused."""
    if backend.host.deployment.settings.duration_ms < FOR_EVER_MS:
        raise HTTPException(409, "a run keeps its scenario's fleet: make a deployment with `meshjoin init`")
    stolen = backend.change_first(partial(shut_out, order.steps)) if reported_stolen(order.steps) else []
    try:
        return _change_fleet(backend, order)
    except (HTTPException, AwaitsGateway, NotActive) as refusal:
        note = f". But these are shut out as stolen: {', '.join(map(str, stolen))}" * bool(stolen)
        if isinstance(refusal, HTTPException):
            refusal.detail += note
        else:
            refusal.args = (f"{refusal}{note}",)
        raise


def _change_fleet(backend: Backend, order: f.FleetOrder) -> f.FleetChange:
    host, origin = backend.host, backend.results.origin

    def commit(proposal: Proposal, base: Base, now_ms: int) -> f.FleetChange | None:
        lookup, state = _change(base, now_ms, order.steps, origin)
        stolen = newly_stolen(base, order.steps)
        if not lookup.rows:
            base.keys.revoke(now_ms, stolen)
            changed_ms = [
                each.loaded_ms + INSTALL_MS for each in base.store.table_versions() if each.name == FLEET
            ]
            return f.FleetChange(
                version=None, applies_from_ms=max(changed_ms, default=0), first_windows_ms={}
            )
        if not proposal.covers(propose(base, now_ms, lookup)):
            return None
        state |= {KEYS: base.keys.change.followed_by(stolen)} if stolen else {}
        version, first_windows_ms, _ = carry_out(base, now_ms, lookup, proposal.plans, state)
        return f.FleetChange(
            version=version, applies_from_ms=now_ms + INSTALL_MS, first_windows_ms=first_windows_ms
        )

    def planned() -> Proposal:
        proposal = host.call(lambda base, ms: propose(base, ms, _change(base, ms, order.steps, origin)[0]))
        if objection := proposal.objection():
            raise HTTPException(409, objection)
        return proposal

    proposal, until_s = planned(), time.monotonic() + LULL_AWAITED_S
    while time.monotonic() < until_s and not host.call(lambda base, _: base.is_between_rounds):
        time.sleep(LOOK_EVERY_S)
    with backend.judging:  # or it would outdate the plans of a request that is being judged
        while not (change := backend.change(partial(commit, proposal))):
            proposal = planned()  # a table or a text has come in between
    backend.note_change()
    keys = once_a_gateway_has_it(host) if reported_stolen(order.steps) else None
    warning = caveats(backend, change.first_windows_ms)
    return change.model_copy(update={"unfit": misfits_on(host), "keys": keys, "warning": warning})


def _change(
    base: Base, now_ms: int, steps: Sequence[f.Step], origin: Origin | None
) -> tuple[Lookup, dict[str, object]]:
    """It is empty for a repeat. With it comes the state to commit, by which its own repeat will be known."""
    deployment, made = base.catalog.deployment_with(None), base.store.state(MADE_ONCE) or {}
    present = {each.node for each in deployment.stations if not each.is_absent}
    text = json.dumps([step.model_dump(mode="json", exclude={"stolen"}) for step in steps], sort_keys=True)
    digest, known_ms = blake2s(text.encode(), digest_size=8).hexdigest(), {ms for ms, _ in made.values()}
    if (digest in made and present >= set(made[digest][1])) or any(
        _would_give(each, deployment, steps, origin)
        for each in base.store.table_versions()
        if each.name == FLEET and each.loaded_ms not in known_ms
    ):
        return as_lookup([]), {}
    edits = _edits(deployment, now_ms, steps, origin)
    for name in filter(base.catalog.readers, edits.tables):
        raise HTTPException(409, f"other queries read a query named {name}: give the table another name")
    added = [node for node, each in edits.stations.items() if not each.is_absent and node not in present]
    state: dict[str, object] = {MADE_ONCE: made | {digest: (now_ms, added)}} if edits.happens_once else {}
    return edits.lookup, state


def _would_give(
    change: TableVersion, today: Deployment, steps: Sequence[f.Step], origin: Origin | None
) -> bool:
    """For a change whose steps are not known, as an earlier release has left it."""
    named = {getattr(step, field, None) for step in steps for field in ("node", "by")}
    stations, added = contents_of(change.lookup)
    if {each.node for each in stations} <= named:
        then, new = today.as_of(change.version - 1), {table.name for table in added}
        tables = {name: table for name, table in then.settings.tables.items() if name not in new}
        then = replace(then, stations=then.fleet.enrolled, settings=replace(then.settings, tables=tables))
        with suppress(HTTPException, ScenarioError):
            edits = _edits(then, change.loaded_ms, steps, origin)
            is_same = edits.happens_once and contents_of(edits.lookup) == (stations, added)
            return is_same and not any(edits.asks_anew(each) for each in today.stations if each.node in named)
    return False


def _edits(deployment: Deployment, now_ms: int, steps: Sequence[f.Step], origin: Origin | None) -> Edits:
    edits = Edits(deployment, now_ms)
    for number, step in enumerate(steps, 1):
        try:
            match step:
                case f.Add():
                    if not (place := _place(step, origin)):
                        raise ScenarioError("a new node needs x and y, or latitude and longitude")
                    edits.add(step.node, step.kind, place, _cells(step))
                case f.Move():
                    edits.move(step.node, _place(step, origin), _cells(step))
                case f.Retire():
                    edits.retire(step.node)
                case f.Replace():
                    edits.replace(step.node, step.by)
                case f.NewBattery():
                    edits.fit_battery(step.node, step.joules)
                case f.AddTable():
                    edits.add_table(sensor_table(step.name, step.model_dump(exclude={"do", "name"})))
        except ScenarioError as error:
            raise HTTPException(409, f"step {number}: " * (len(steps) > 1) + str(error)) from None
    return edits


def _place(step: f.Placed, origin: Origin | None) -> tuple[int, int] | None:
    match step.x, step.y, step.latitude, step.longitude:
        case None, None, None, None:
            return None
        case float(x), float(y), None, None:
            return round(x), round(y)
        case None, None, float(latitude), float(longitude):
            if not origin:
                raise ScenarioError("this deployment has no place on the globe: give x and y")
            return origin.xy_of(latitude, longitude)
    raise ScenarioError("give either x and y, or latitude and longitude")


def _cells(step: f.Placed) -> dict[str, str]:
    return {name: "" if value is None else str(value) for name, value in step.static.items()}
