"""A typed client of the API.

with Client.for_run("runs/tonight") as mesh:
    mesh.submit(sql)
    for report in mesh.watch("flash_flood"):
        print(report.status, list(mesh.rows(report.report, scope="report")))
"""

import json
import logging
import re
import ssl
import time
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar

import httpx
from pydantic import TypeAdapter

from meshjoin.query.statements import NAME, version_of
from meshjoin.serve import schemas
from meshjoin.serve.access import Access, Role
from meshjoin.serve.alarm_client import AlarmCalls
from meshjoin.serve.archive_client import ArchiveCalls
from meshjoin.serve.errors import ApiError, Failed, Gone, NotFound, Refused, Superseded, Unreachable
from meshjoin.serve.export_client import ExportCalls
from meshjoin.serve.failover import Failover, is_turned_away
from meshjoin.serve.fleet_schemas import FleetChange, FleetVersion, KeyState
from meshjoin.serve.losses import Holdings, Loss
from meshjoin.serve.map_layers import MapCalls
from meshjoin.serve.mark_client import MarkCalls
from meshjoin.serve.questions import Answer, Asking, Question, QuestionPreview
from meshjoin.serve.rehearsal_client import RehearsalCalls
from meshjoin.serve.signing import Proving
from meshjoin.serve.unsaved import UnsavedNotes
from meshjoin.serve.values import from_json

T = TypeVar("T")

ANSWER_S = 120.0  # the base may be planning
SILENT_STREAM_S = 20.0  # several keep-alives
RECONNECT_S = 0.25
PATIENCE_S = 120.0
ERRORS: dict[int, type[ApiError]] = {
    404: NotFound,
    409: Refused,
    410: Gone,
    412: Superseded,
    500: Failed,
    503: Failed,
    507: Refused,
}


def warn_of(loss: Loss) -> None:
    logging.getLogger("meshjoin.client").warning("%s", loss)


class Client(AlarmCalls, ArchiveCalls, ExportCalls, MapCalls, MarkCalls, RehearsalCalls, UnsavedNotes):
    """Raises `Refused` if the base says no, `Unreachable` if it says nothing, or else `ApiError`."""

    _why_unknown = ""  # if the base does not know its token

    def __init__(self, url: str, token: str, *, certificates: str = "") -> None:
        """`url` may name several bases, with commas between. `certificates` are trusted too, and are PEM."""
        self._url = url.split(",")[0].strip(" ").rstrip("/")
        self._versions: dict[str, str] = {}  # by name: of the oldest text that its caller may be editing
        self._outdated: set[str] = set()  # the names of those that it has been told are no longer the query's
        headers = {"Content-Type": "application/json"}
        try:
            self._http = httpx.Client(
                base_url=f"{self._url}/api/v1",
                headers=headers,
                auth=Proving(token),
                timeout=ANSWER_S,
                trust_env=False,
                event_hooks={"response": [self._note_unsaved]},
                transport=Failover(url.split(","), _trusting(url, certificates)),
            )
        except (httpx.InvalidURL, UnicodeError):
            raise ApiError(f"{url} is not an address, or the token is not one") from None

    @classmethod
    def for_run(cls, run_folder: Path | str) -> Self:
        """As an operator of the mesh that is writing this folder, even after that run has been resumed."""
        folder = Path(run_folder).absolute()
        access = Access.load(folder)

        def signed(request: httpx.Request) -> httpx.Request:
            with suppress(OSError):
                if (now := Access.load(folder)) == access:  # else its token is not for this port
                    request.headers["Authorization"] = f"Bearer {now.temporary_operator_token}"
            return request

        if access.bases:  # the others may have renewed their tokens while this folder's base was down
            return cls(
                f"{access.url},{access.bases}", access.operator_token, certificates=access.certificates
            )
        client = cls(access.url, access.temporary_operator_token)
        client._http.headers["Authorization"] = f"Bearer {access.temporary_operator_token}"
        client._http.auth = signed
        client._why_unknown = f". It is not the base of {folder}: another base has its port"
        return client

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._http.close()

    def deployment(self) -> schemas.Deployment:
        return self._get(schemas.Deployment, "/deployment")

    def status(self) -> schemas.Status:
        return self._get(schemas.Status, "/status")

    def queries(self) -> list[schemas.Query]:
        return [self._seen(query) for query in self._get(list[schemas.Query], "/queries")]

    def query(self, name: str) -> schemas.Query:
        return self._seen(self._get(schemas.Query, _query_path(name)))

    def submit(self, sql: str, override_energy: bool = False, at_once: bool = False) -> schemas.Decision:
        decision = self._send(
            schemas.Decision, "POST", "/queries", sql=sql, **_override(override_energy, at_once)
        )
        self._note_version(decision.query, version_of(sql))
        return decision

    def replace(
        self,
        name: str,
        sql: str,
        override_energy: bool = False,
        version: str | None = None,
        at_once: bool = False,
    ) -> schemas.Replacement:
        """Raises `Refused` unless the query's text is still that `version`. With "*", it may be any.

        The client cannot tell which of the texts that it has read was edited. So by default it takes the one
        that it last sent, or else the first that it read. Once that has been refused, it takes the next that
        it reads. A paused query is refused too, unless a version is given here: it then stays paused."""
        if version is None:
            version = self._versions.get(name.lower())
            if version and self._get(schemas.Query, _query_path(name)).state == "paused":
                raise Refused(f"{name} is paused: resume it first, or give its version to keep it paused")
        headers = {"If-Match": "*" if version == "*" else json.dumps(version)} if version is not None else {}
        body = json.dumps({"sql": sql, **_override(override_energy, at_once)})
        try:
            answer = self._request("PUT", _query_path(name), content=body, headers=headers)
        except Superseded:
            self._outdated.add(name.lower())
            raise
        replacement = self._parsed(schemas.Replacement, answer)
        self._note_version(name, replacement.version)
        return replacement

    def drop(self, name: str) -> schemas.Query:
        return self._send(schemas.Query, "DELETE", _query_path(name))

    def pause(self, name: str) -> schemas.Query:
        return self._send(schemas.Query, "POST", f"{_query_path(name)}/pause")

    def resume(self, name: str, override_energy: bool = False, at_once: bool = False) -> schemas.Decision:
        path = f"{_query_path(name)}/resume"
        return self._send(schemas.Decision, "POST", path, **_override(override_energy, at_once))

    def preview(self, sql: str) -> schemas.Explanation:
        return self._send(schemas.Explanation, "POST", "/preview", sql=sql)

    def explain(self, name: str) -> schemas.Explanation:
        return self._get(schemas.Explanation, f"{_query_path(name)}/plan")

    def tables(self) -> list[schemas.LookupTable]:
        return self._get(list[schemas.LookupTable], "/tables")

    def table(self, name: str) -> schemas.LookupTable:
        return self._get(schemas.LookupTable, f"/tables/{_named(name)}")

    def load_table(
        self,
        name: str,
        text: str,
        format: schemas.TableFormat = "csv",
        types: Mapping[str, str] | None = None,
    ) -> schemas.TableChange:
        """A column keeps its type, unless `types` says "integer", "decimal", "precise" or "text" for it."""
        file = {"text": text, "format": format} | ({"types": dict(types)} if types else {})
        return self._send(schemas.TableChange, "PUT", f"/tables/{_named(name)}", **file)

    def change_fleet(self, *steps: Mapping[str, Any]) -> FleetChange:
        """All of them or none, such as `{"do": "retire", "node": 7}`. To repeat one changes nothing."""
        return self._send(FleetChange, "POST", "/fleet/changes", steps=list(map(dict, steps)))

    def keys(self) -> KeyState:
        """Who is shut out by `{"do": "retire", "node": 7, "stolen": True}`, and who lacks the new key."""
        return self._get(KeyState, "/fleet/keys")

    def fleet_changes(self) -> list[FleetVersion]:
        return self._get(list[FleetVersion], "/fleet/changes")

    def reports(
        self, query: str = "", after: int = 0, on_loss: Callable[[Loss], None] = warn_of
    ) -> Iterator[schemas.Report]:
        """Those that have been published so far. `on_loss` is as for `watch`."""
        held = Holdings(query)
        while True:
            with self._reaching():
                place: dict[str, Any] = {"query": query, "after": after, "limit": 1_000}
                answer = self._checked(self._http.get("/reports", params=place))
            page = self._parsed(list[schemas.Report], answer.content)
            epochs = self.epochs(after) if schemas.EPOCH in answer.headers else []
            for report in page:
                while epochs and epochs[0].after < report.report:
                    on_loss(held.loss_in(epochs.pop(0)))
                held.note(report)
                yield report
            if not page:
                for epoch in epochs:
                    on_loss(held.loss_in(epoch))
                return
            after = page[-1].report

    def epochs(self, after: int = 0) -> list[schemas.Epoch]:
        """The losses of reports that a reader with this cursor has yet to be told of."""
        return self._get(list[schemas.Epoch], "/epochs", after=after)

    def report(self, number: int) -> schemas.Report:
        return self._get(schemas.Report, f"/reports/{number}")

    def has_ended(self) -> bool:
        """Whether the run is over, and only served to be read. A base that is unwell or away has not."""
        try:
            return self._get(schemas.Health, f"{self._url}/healthz").status == "ended"
        except ApiError:
            return False

    def latest(self, query: str = "", limit: int = 1) -> list[schemas.Report]:
        return self._get(list[schemas.Report], "/latest", query=query, limit=limit)

    def watch(
        self,
        query: str = "",
        after: int = 0,
        patience_s: float = PATIENCE_S,
        on_loss: Callable[[Loss], None] = warn_of,
    ) -> Iterator[schemas.Report]:
        """Each report once, in order, as it comes. Rides out a base that is away for up to `patience_s`.

        If the base loses reports, `on_loss` is called once, before the reports that follow. It is given the
        windows that this watch lacks, and will not get. By default that is logged as a warning.

        Time for which this process was suspended says nothing of the base. So a try counts for no longer than
        it can take, and only one that began with all patience spent is the last.
        """
        away_s, held = 0.0, Holdings(query)
        while True:
            heard_s, name = time.monotonic(), ""
            try:
                with closing(self._stream(query, after)) as lines:
                    for line in lines:
                        field, _, value = line.partition(":")
                        if field == "event":
                            name = value.strip()
                        elif (field, name) == ("data", "epoch"):
                            on_loss(held.loss_in(epoch := schemas.Epoch.model_validate_json(value)))
                            after = epoch.after
                        elif (field, name) == ("data", "report"):
                            held.note(report := schemas.Report.model_validate_json(value))
                            yield report
                            after = report.report
                        heard_s, away_s = time.monotonic(), 0.0
            except (httpx.TransportError, Unreachable):
                time.sleep(RECONNECT_S)
            if away_s > patience_s:
                raise Unreachable(self._url)
            away_s += min(time.monotonic() - heard_s, SILENT_STREAM_S)

    def matches(self) -> list[schemas.Matches]:
        return self._get(list[schemas.Matches], "/matches")

    def rows(self, report: int, scope: schemas.Scope = "window") -> Iterator[dict[str, schemas.Value]]:
        """Rides out a restart of the base. Raises `NotFound` if the report was lost with its store."""
        offset: int | None = 0
        while offset is not None:
            path = f"/reports/{report}/rows"
            page = patiently(partial(self._get, schemas.Rows, path, scope=scope, offset=offset))
            yield from (dict(zip(page.columns, row, strict=True)) for row in page.rows)
            offset = page.next_offset

    def download(self, report: int, format: schemas.Format, scope: schemas.Scope = "window") -> bytes:
        return self._request("GET", f"/reports/{report}/download", params={"format": format, "scope": scope})

    def preview_question(self, asking: Asking) -> QuestionPreview:
        return self._send(
            QuestionPreview, "POST", "/preview/question", **asking.model_dump(exclude_defaults=True)
        )

    def ask(self, asking: Asking) -> Question:
        """About the past. Follow it with `question` until it has ended."""
        return self._send(Question, "POST", "/questions", **asking.model_dump(exclude_defaults=True))

    def questions(self) -> list[Question]:
        return self._get(list[Question], "/questions")

    def question(self, question_id: int) -> Question:
        return self._get(Question, f"/questions/{question_id}")

    def cancel(self, question_id: int) -> Question:
        return self._send(Question, "POST", f"/questions/{question_id}/cancel")

    def answer(self, question_id: int) -> Iterator[dict[str, schemas.Value]]:
        """Rides out a restart of the base. Raises `Refused` if the answer was lost with its store."""
        offset: int | None = 0
        ends_ms = set[int | None]()
        while offset is not None:
            path = f"/questions/{question_id}/rows"
            page = patiently(partial(self._get, Answer, path, offset=offset, limit=10_000))
            ends_ms.add(page.question.ended_ms)
            if len(ends_ms) > 1:
                raise Refused(f"question {question_id} was answered afresh while its rows were being read")
            yield from (dict(zip(page.columns, row, strict=True)) for row in page.rows)
            offset = page.next_offset

    def users(self) -> list[schemas.User]:
        return self._get(list[schemas.User], "/users")

    def add_user(self, name: str, role: Role) -> schemas.UserWithToken:
        return self._send(schemas.UserWithToken, "POST", "/users", name=name, role=role)

    def remove_user(self, name: str) -> schemas.User:
        if not re.fullmatch(schemas.USER_NAME, name):  # it could lead to another endpoint
            raise NotFound(f"there is no user {name!r}")
        return self._send(schemas.User, "DELETE", f"/users/{name}")

    def emulated(self) -> schemas.Emulated:
        return self._get(schemas.Emulated, "/emulator")

    def inject(
        self, kind: str, nodes: Sequence[int], duration_s: float | None = None, back_s: float | None = None
    ) -> schemas.Fault:
        order = {"kind": kind, "nodes": list(nodes), "duration_s": duration_s, "back_s": back_s}
        return self._send(schemas.Fault, "POST", "/emulator/faults", **order)

    def heal(self) -> schemas.Healed:
        return self._send(schemas.Healed, "DELETE", "/emulator/faults")

    def storm(
        self,
        x: float,
        y: float,
        radius_m: float,
        duration_s: float,
        values: Mapping[str, Mapping[str, float]],
    ) -> schemas.Storm:
        order = {"x": x, "y": y, "radius_m": radius_m, "duration_s": duration_s, "values": values}
        return self._send(schemas.Storm, "POST", "/emulator/storms", **order)

    def _seen(self, query: schemas.Query) -> schemas.Query:
        if query.name.lower() not in self._versions.keys() - self._outdated:
            self._note_version(query.name, query.version)
        return query

    def _note_version(self, name: str, version: str) -> None:
        self._versions[name.lower()] = version
        self._outdated.discard(name.lower())

    def _get(self, kind: type[T], path: str, **parameters: Any) -> T:
        return self._parsed(kind, self._request("GET", path, params=parameters))

    def _send(self, kind: type[T], method: str, path: str, /, **body: Any) -> T:
        """Whatever the body holds, it is for the base to say what is wrong with it."""
        return self._parsed(kind, self._request(method, path, content=json.dumps(body) if body else None))

    def _parsed(self, kind: type[T], answer: bytes) -> T:
        try:
            return TypeAdapter(kind).validate_python(from_json(answer), extra="ignore")  # of a later release
        except ValueError:
            raise ApiError(f"what answers at {self._url} is not a base station of this version") from None

    def _request(self, method: str, path: str, **options: Any) -> bytes:
        with self._reaching():
            return self._checked(self._http.request(method, path, **options)).content

    def _pieces(self, subject: str, name: str, parameters: dict[str, Any]) -> Iterator[bytes]:
        path = f"/{subject}/{_named(name)}"
        with self._reaching(), self._http.stream("GET", path, params=parameters) as response:
            yield from self._checked(response).iter_bytes()

    @contextmanager
    def _reaching(self) -> Iterator[None]:
        try:
            yield
        except httpx.InvalidURL as error:
            raise ApiError(f"the request cannot be sent: {error}") from None
        except (httpx.TransportError, OverflowError, UnicodeError) as error:  # no such port or host
            if "CERTIFICATE_VERIFY_FAILED" in str(error):
                raise ApiError(
                    f"{self._url} is not trusted: {error}. Name its CA in $SSL_CERT_FILE"
                ) from error
            raise Unreachable(self._url) from error

    def _stream(self, query: str, after: int) -> Generator[str, None, None]:
        parameters: dict[str, Any] = {"query": query, "after": after}
        with self._http.stream("GET", "/stream", params=parameters, timeout=SILENT_STREAM_S) as response:
            unended = ""  # behind a proxy, a stream may end in the middle of a line with no error
            for text in self._checked(response).iter_text():
                *lines, unended = (unended + text).split("\n")
                yield from lines

    def _checked(self, response: httpx.Response) -> httpx.Response:
        if response.is_success:
            return response
        if is_turned_away(response):
            raise Unreachable(self._url)
        try:
            reason = schemas.Problem.model_validate_json(response.read()).reason
        except ValueError:
            if response.is_server_error:  # a proxy's, since the base always gives a reason
                raise Unreachable(self._url) from None
            raise ApiError(
                f"{response.url} answered {response.status_code} {response.reason_phrase}"
            ) from None
        raise ERRORS.get(response.status_code, ApiError)(
            reason + self._why_unknown * (response.status_code == 401)
        )


def patiently(read: Callable[[], T], patience_s: float = PATIENCE_S) -> T:
    """Tries again while the base is away."""
    until_s = time.monotonic() + patience_s
    while time.monotonic() < until_s:
        with suppress(Unreachable):
            return read()
        time.sleep(RECONNECT_S)
    return read()


def _trusting(url: str, certificates: str) -> ssl.SSLContext | bool:
    if "https:" not in url:
        return True
    tls = httpx.create_ssl_context()  # heeds SSL_CERT_FILE
    if certificates:
        tls.load_verify_locations(cadata=certificates)
    return tls


def _override(is_asked: bool, at_once: bool) -> dict[str, bool]:
    """So that the audit log mentions an override only where one was asked for."""
    return ({"override_energy": True} if is_asked else {}) | ({"at_once": True} if at_once else {})


def _query_path(name: str) -> str:
    return f"/queries/{_named(name)}"


def _named(name: str) -> str:
    """Any other text could lead to another endpoint, as `..` would."""
    if not NAME.fullmatch(name):
        raise ApiError(f"{name!r} is not a name: it may hold only letters, digits and underscores")
    return name
