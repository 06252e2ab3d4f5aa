"""Assembles the web application. Only the console's files, the API's description and the health
check are open; everything else needs a token, and every failure has the same body, with a reason.
"""

from mimetypes import guess_type
from pathlib import Path
from typing import Any

from fastapi import APIRouter, FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from fastapi.responses import JSONResponse, PlainTextResponse
from starlette.exceptions import HTTPException
from starlette.routing import compile_path

from meshjoin import __version__
from meshjoin.alarms.model import AlarmRefused
from meshjoin.base.catalog import NoSuchQuery
from meshjoin.serve.backend import Backend
from meshjoin.serve.exports.model import CannotExport
from meshjoin.serve.guard import READING_METHODS, not_active, problem
from meshjoin.serve.host import NoEmulator
from meshjoin.serve.metrics import Metrics
from meshjoin.serve.processes.line import HungUp
from meshjoin.serve.routes import (
    alarms,
    archives,
    audit,
    emulator,
    exports,
    fleet,
    map_layers,
    marks,
    mesh,
    past,
    queries,
    receivers,
    rehearsals,
    reports,
    tables,
    users,
)
from meshjoin.serve.routes.needs import ANY_TOKEN, problems
from meshjoin.serve.schemas import Health
from meshjoin.serve.users import AccessWithUsers
from meshjoin.store.errors import (
    AwaitsGateway,
    NotActive,
    Removed,
    StoreError,
    UncertainCommit,
    UnreadableStore,
)

CONSOLE = Path(__file__).parent / "console"
MOST_COMPLAINTS = 5
NO_TOKEN = problems(http_401="The token is missing or wrong.")
ANY_PROBLEM = NO_TOKEN | problems(
    http_400="The body cannot be read.",
    http_403="The token is read-only, and this needs an operator's.",
    http_413="The request is too large.",
    http_422="The request is malformed.",
    http_503="The base's disk failed in mid-commit. The change may yet take effect: repeat it.",
    http_507="The base's disk is full, and nothing has changed.",
)


def build_app(backend: Backend, metrics: Metrics, has_peers: bool) -> FastAPI:
    """It needs a `Guard` or an `Auditor` before it, which finds who has sent each request."""
    app = FastAPI(
        title="meshjoin",
        version=__version__,
        summary="Continuous joins inside a mesh of sensor nodes.",
        openapi_url=None,  # or it would add pages that fetch their scripts from the internet
        generate_unique_id_function=lambda route: route.name,
    )
    app.state.backend = backend
    app.add_route("/openapi.json", _description, include_in_schema=False)
    for subject in (
        queries,
        tables,
        marks,
        reports,
        exports,
        past,
        archives,
        alarms,
        receivers,
        rehearsals,
        mesh,
        map_layers,
        fleet,
        emulator,
    ):
        app.include_router(subject.router, prefix="/api/v1", dependencies=[ANY_TOKEN], responses=ANY_PROBLEM)
    if isinstance(backend.access, AccessWithUsers):
        app.include_router(users.router, prefix="/api/v1", responses=ANY_PROBLEM)
    if has_peers:
        app.include_router(audit.router, prefix="/api/v1", dependencies=[ANY_TOKEN], responses=ANY_PROBLEM)
    app.include_router(_operations(backend, metrics))
    app.include_router(_console())
    for kind in (
        HTTPException,
        RequestValidationError,
        NoSuchQuery,
        NoEmulator,
        Removed,
        AlarmRefused,
        CannotExport,
        StoreError,
        HungUp,
        Exception,
    ):
        app.add_exception_handler(kind, _explain_failure)
    return app


def _console() -> APIRouter:
    """From memory, so that a request with no token takes neither an open file nor a thread."""
    router = APIRouter(include_in_schema=False)
    paths = {f"/console/{path.relative_to(CONSOLE)}": path for path in CONSOLE.rglob("*.*")}
    paths["/"] = CONSOLE / "index.html"
    files = {url: (path.read_bytes(), guess_type(path)[0]) for url, path in paths.items()}

    @router.api_route("/", methods=["GET", "HEAD"])
    @router.api_route("/console/{name:path}", methods=["GET", "HEAD"])
    async def get_file(request: Request) -> Response:
        if request.scope["path"] not in files:
            raise HTTPException(404, "the console has no such file")
        content, media_type = files[request.scope["path"]]
        return Response(content, media_type=media_type)

    return router


def _operations(backend: Backend, metrics: Metrics) -> APIRouter:
    router = APIRouter(tags=["operations"])

    @router.get(
        "/healthz",
        responses={503: {"model": Health, "description": "The base has stopped, or cannot commit."}},
    )
    async def get_health(response: Response) -> Health:
        health = backend.health()
        response.status_code = 200 if health.status in ("ok", "ended") else 503
        return health

    text: dict[int | str, dict[str, Any]] = {200: {"content": {"text/plain": {}}}}

    @router.get("/metrics", dependencies=[ANY_TOKEN], response_class=Response, responses=text | NO_TOKEN)
    def get_metrics() -> Response:
        """In Prometheus's text format."""
        return PlainTextResponse(metrics.render())

    return router


async def _explain_failure(request: Request, error: Exception) -> Response:
    if isinstance(error, HTTPException) and error.status_code == 405:
        allowed = _methods_at(request)
        return problem(405, f"this path takes only {allowed}", {"Allow": allowed})
    if isinstance(error, HTTPException):
        return problem(error.status_code, error.detail, dict(error.headers or {}))
    if isinstance(error, RequestValidationError):
        complaints = (f"{'.'.join(map(str, e['loc']))}: {e['msg']}" for e in error.errors()[:MOST_COMPLAINTS])
        return problem(422, "; ".join(complaints))
    if isinstance(error, NoEmulator):
        return problem(404, str(error))
    if isinstance(error, Removed):
        return problem(410, str(error))
    if isinstance(error, NoSuchQuery | AlarmRefused):  # as when another operator got there first
        return problem(409, str(error))
    if isinstance(error, CannotExport | AwaitsGateway):
        return problem(409, str(error))
    if isinstance(error, UnreadableStore):
        request.app.state.backend.damage = error
        return problem(500, "both copies of the base's store are damaged: the run's output says what to do")
    if isinstance(error, HungUp):  # only a read asks the base's process from here
        return not_active("this base is stopping")
    is_read = request.method in READING_METHODS
    if isinstance(error, NotActive) or (is_read and isinstance(error, UncertainCommit)):
        return not_active(str(error))
    if isinstance(error, UncertainCommit):
        return problem(503, f"{error}. The change may yet take effect: repeat it once the disk works")
    if isinstance(error, StoreError):
        return problem(507, f"{error}. Nothing has changed: try again when there is room")
    return problem(500, "the service failed: its log has the details")


async def _description(request: Request) -> JSONResponse:
    return JSONResponse(request.app.openapi())


def _methods_at(request: Request) -> str:
    """The framework would name only those of the first endpoint that has this path."""
    paths = request.app.openapi()["paths"]
    found = (methods for path, methods in paths.items() if compile_path(path)[0].match(request.url.path))
    return ", ".join(next(found, ["get"])).upper()
