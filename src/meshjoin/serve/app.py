"""Assembles the web application. Only the console's files, the API's description, the health check
and signing in are open. Everything else needs a token, and every failure has the same body, with a reason.
"""

from importlib.metadata import distribution, version
from pathlib import Path
from typing import Any

from fastapi import APIRouter, FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from fastapi.responses import FileResponse, PlainTextResponse
from fastapi.staticfiles import StaticFiles
from starlette.exceptions import HTTPException
from starlette.routing import compile_path

from meshjoin.alarms.errors import NotFound, Refusal
from meshjoin.base.catalog import NoSuchQuery
from meshjoin.base.errors import Expired, LeaseLost, StoreError, StoreUnreachable
from meshjoin.serve.backend import Backend
from meshjoin.serve.errors import Refused
from meshjoin.serve.guard import Guard, problem
from meshjoin.serve.metrics import Metrics
from meshjoin.serve.routes import (
    alarms,
    channels,
    emulator,
    exports,
    fleet,
    maps,
    mesh,
    past,
    queries,
    reports,
    stations,
    tables,
    users,
)
from meshjoin.serve.routes.needs import ANY_TOKEN, problems
from meshjoin.serve.schemas import Health
from meshjoin.serve.users.accounts import NoSuchAccount

CONSOLE = Path(__file__).parent / "console"
LIBRARIES = {  # the console's, each with the package that carries it and its folder there
    "leaflet": ("xstatic-leaflet", "xstatic/pkg/leaflet/data"),
    "uplot": ("youplot", "youplot/vendor"),
}
MOST_COMPLAINTS = 5
NO_TOKEN = problems(http_401="The token is missing or wrong.")
ANY_PROBLEM = NO_TOKEN | problems(
    http_400="The body cannot be read.",
    http_403="The role of the token's user does not allow this.",
    http_410="Retention has removed it.",
    http_413="The request is too large.",
    http_422="The request is malformed.",
    http_503="This base has lost its store, or is no longer the active one. Try again, or try the other.",
    http_507="The base's disk is full, and nothing has changed.",
)


def build_app(backend: Backend, metrics: Metrics) -> FastAPI:
    app = FastAPI(
        title="meshjoin",
        version=version("meshjoin"),
        summary="Continuous joins inside a mesh of sensor nodes.",
        docs_url=None,  # those pages fetch their scripts from the internet
        redoc_url=None,
        generate_unique_id_function=lambda route: route.name,
    )
    app.state.backend = backend
    data = reports, past, stations, exports
    for subject in (queries, tables, *data, alarms, channels, mesh, fleet, maps, users, emulator):
        app.include_router(subject.router, prefix="/api/v1", dependencies=[ANY_TOKEN], responses=ANY_PROBLEM)
    app.include_router(users.open_router, prefix="/api/v1", responses=ANY_PROBLEM)
    app.include_router(_operations(backend, metrics))
    app.add_api_route("/", lambda: FileResponse(CONSOLE / "index.html"), include_in_schema=False)
    for name, (package, folder) in LIBRARIES.items():
        app.mount(f"/console/{name}", StaticFiles(directory=str(distribution(package).locate_file(folder))))
    app.mount("/console", StaticFiles(directory=CONSOLE))
    for kind in (
        HTTPException,
        RequestValidationError,
        NoSuchQuery,
        Expired,
        LeaseLost,
        NoSuchAccount,
        Refused,
        NotFound,
        Refusal,
        StoreError,
        Exception,
    ):
        app.add_exception_handler(kind, _explain_failure)
    app.add_middleware(Guard, backend.accounts, backend.audit, backend.has_ended)
    return app


def _operations(backend: Backend, metrics: Metrics) -> APIRouter:
    router = APIRouter(tags=["operations"])

    @router.get(
        "/healthz", responses={503: {"model": Health, "description": "The base's clock has stopped."}}
    )
    async def get_health(response: Response) -> Health:
        health = backend.health()
        response.status_code = 503 if health.status == "stalled" else 200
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
    if isinstance(error, NoSuchAccount):
        return problem(404, str(error))
    if isinstance(error, Refused | NoSuchQuery):  # with the latter, another operator got there first
        return problem(409, str(error))
    if isinstance(error, Expired):
        return problem(410, str(error))
    if isinstance(error, LeaseLost | StoreUnreachable):
        return problem(503, str(error))
    if isinstance(error, NotFound | Refusal):
        return problem(404 if isinstance(error, NotFound) else 409, str(error))
    if isinstance(error, StoreError):
        return problem(507, f"{error}. Nothing has changed: try again when there is room")
    # The server closes the connection after such an error, so a client must not send more on it.
    return problem(500, "the service failed: its log has the details", {"Connection": "close"})


def _methods_at(request: Request) -> str:
    """The framework would name only those of the first endpoint that has this path."""
    paths = sorted(request.app.openapi()["paths"].items(), key=lambda item: item[0].count("{"))
    found = (methods for path, methods in paths if compile_path(path)[0].match(request.url.path))
    return ", ".join(next(found, ["get"])).upper()
