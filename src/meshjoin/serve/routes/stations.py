"""Readings: one station's over a span, each one's latest, all as they come, and more from a node's log."""

from typing import Annotated

from fastapi import APIRouter, Depends, HTTPException, Path, Query, Request

from meshjoin.base.history.history import Cursor
from meshjoin.deployment import MAX_NODE_ID
from meshjoin.serve.backend import Backend
from meshjoin.serve.data import stations
from meshjoin.serve.data.jobs import StationJob
from meshjoin.serve.data.runner import JobResponse
from meshjoin.serve.data.stations import Period
from meshjoin.serve.routes.needs import OPERATOR, Served, problems
from meshjoin.serve.routes.past import ask_question, preview_question
from meshjoin.serve.routes.periods import BAD_PERIOD, BUSY, LATEST_MS, Ends
from meshjoin.serve.routes.queries import REFUSED
from meshjoin.serve.schemas.questions import Asking, Question, QuestionPreview
from meshjoin.serve.schemas.readings import Fetching, Latest, NewReadings, StationReadings

router = APIRouter(tags=["readings"])

HOUR_MS = 3_600_000
LONGEST_IN_PROCESS_MS = 6 * HOUR_MS  # which takes a quarter of a second in the worst weather
NOTHING_TO_FETCH = "the node's log has nothing to add to this span"
UNKNOWN = problems(http_404="No sensor has this node id.")


def _station_of(backend: Served, node: Annotated[int, Path(ge=0, le=MAX_NODE_ID)]) -> int:
    deployment = backend.source.deployment
    if (station := deployment.index_of.get(node)) is None:
        raise HTTPException(404, f"there is no node {node}")
    if deployment.stations[station].kind not in deployment.settings.tables:
        raise HTTPException(404, f"node {node} has no sensor")
    return station


Sensor = Annotated[int, Depends(_station_of)]


@router.get(
    "/stations/{node}/readings", response_model=StationReadings, responses=UNKNOWN | BAD_PERIOD | BUSY
)
def get_station_readings(
    backend: Served,
    station: Sensor,
    ends: Ends,
    points: Annotated[
        int, Query(ge=100, le=20_000, description="At most so many readings, and spans.")
    ] = 2_000,
) -> StationReadings | JobResponse:
    """What was measured, what is known only to lie in a band, and what is unknown. By default, an hour."""
    job = StationJob(station, ends.period(HOUR_MS), points, backend.host.now_ms)
    if job.period.to_ms - job.period.from_ms > LONGEST_IN_PROCESS_MS:
        return JobResponse(backend.runner, job, "application/json")
    return stations.station_readings(backend.source, *job)


@router.post("/preview/stations/{node}/fetch", dependencies=[OPERATOR], responses=UNKNOWN)
def preview_fetch(backend: Served, station: Sensor, body: Fetching) -> QuestionPreview:
    """What it would cost to fetch the rest of a span from the node's log. It changes nothing."""
    if asking := _asking(backend, station, body):
        return preview_question(backend, asking)
    return QuestionPreview(
        admitted=False, reason=NOTHING_TO_FETCH, warning=None, can_override=False, cost=None
    )


@router.post("/stations/{node}/fetch", status_code=201, dependencies=[OPERATOR], responses=UNKNOWN | REFUSED)
def fetch_readings(request: Request, backend: Served, station: Sensor, body: Fetching) -> Question:
    """Asks a question about the past, whose readings are kept. One fetch takes at most the newest day."""
    if asking := _asking(backend, station, body):
        return ask_question(request, backend, asking)
    raise HTTPException(409, NOTHING_TO_FETCH)


@router.get("/readings/latest")
def get_latest_readings(
    backend: Served,
    at_ms: Annotated[int, Query(ge=0, le=LATEST_MS, description="By default, now.")] = LATEST_MS,
    within_ms: Annotated[
        int, Query(ge=1, le=LONGEST_IN_PROCESS_MS, description="How far back to look.")
    ] = HOUR_MS,
) -> list[Latest]:
    """For each sensor, its newest reading before that time, and any newer bounds. At most two seconds old."""

    def find() -> list[Latest]:
        to_ms = min(at_ms, backend.host.now_ms)
        return stations.latest(backend.source, Period(max(0, to_ms - within_ms), to_ms))

    return backend.latest_readings.get(None, find) if (at_ms, within_ms) == (LATEST_MS, HOUR_MS) else find()


@router.get("/readings/new")
def get_new_readings(
    backend: Served,
    after: Annotated[
        str, Query(pattern="^[0-9]{1,16}-[0-9]{1,16}$", description="The last `cursor`.")
    ] = "0-0",
) -> NewReadings:
    """All readings in the order in which they reached the base, a page at a time. One may come twice."""
    return stations.new_readings(backend.source, Cursor(*map(int, after.split("-"))))


def _asking(backend: Backend, station: int, body: Fetching) -> Asking | None:
    now_ms = backend.host.now_ms
    node, fleet = backend.source.deployment.stations[station].node, backend.archive.fleet()
    period = Period(max(body.from_ms, fleet.first_ms_of(node)), min(body.to_ms, now_ms))
    if not (asked := stations.question_for_the_rest(backend.source, station, period, now_ms)):
        return None
    return Asking(
        patience_s=asked.patience_ms / 1000,
        sql=asked.sql,
        from_ms=asked.from_ms,
        to_ms=asked.to_ms,
        override_energy=body.override_energy,
    )
