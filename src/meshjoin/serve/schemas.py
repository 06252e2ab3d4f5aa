"""What the API takes and gives. The server, its OpenAPI description and the client all use these.

Times that end in `_ms` count from the start of the run. Where the scenario has an origin, real
times and coordinates stand beside them.
"""

from datetime import datetime
from typing import Annotated, Any, Literal

from pydantic import BaseModel, BeforeValidator, ConfigDict, Field

from meshjoin.deployment import MAX_NODE_ID, ColumnType
from meshjoin.serve.access import Role

LONGEST_SQL = 16_384
FOR_EVER_DAYS = 99_999  # JSON has no infinity

Days = Annotated[float, BeforeValidator(lambda days: min(days, FOR_EVER_DAYS))]
# JSON does not tell 7.0 from 7.
WHOLE = BeforeValidator(lambda n: int(n) if type(n) is float and n.is_integer() else n)
NodeId = Annotated[int, Field(ge=0, le=MAX_NODE_ID), WHOLE]
Metres = Annotated[float, Field(ge=-1e8, le=1e8)]
Seconds = Annotated[float, Field(ge=1, le=1e7)]
FaultKind = Literal["crash", "sleep", "pause", "partition", "wipe", "rollback", "backhaul"]
QueryState = Literal["running", "paused", "dropped", "refused"]
Scope = Literal["window", "report"]
Format = Literal["csv", "geojson", "parquet"]
TableFormat = Literal["csv", "geojson"]
Value = Any  # what JSON holds. A number that no double prints as is a Decimal


class _Request(BaseModel):
    model_config = ConfigDict(extra="forbid", strict=True, allow_inf_nan=False)


class Problem(BaseModel):
    """The body of every answer that is not a success."""

    reason: str


class Health(BaseModel):
    status: Literal["ok", "stalled", "unwritable", "behind", "ended"]
    now_ms: int


EPOCH = "Meshjoin-Epoch"  # a header of a page of reports: the base has lost some since its cursor
USER_NAME = "[A-Za-z0-9][A-Za-z0-9_.@-]*"


class Identity(BaseModel):
    role: Role
    temporary_token: str
    user: str | None = Field(None, description="None for the tokens in api.json.")
    display_key: str | None = Field(
        default=None, description="With `display`, for api.json's operator. Its proof is a viewer's token."
    )


class NewUser(BaseModel):
    name: str = Field(pattern=f"^{USER_NAME}$", max_length=64)
    role: Role


class User(NewUser):
    added: datetime


class UserWithToken(User):
    token: str = Field(description="It is shown only this once.")


class Station(BaseModel):
    node: int
    kind: str
    x: int
    y: int
    latitude: float | None
    longitude: float | None
    battery_j: float
    static: dict[str, Value]
    retired: bool = False


class Renaming(BaseModel):
    node: int
    former_name: str
    changed_ms: int = Field(description="Its readings have the former name until then.")
    applies_from_ms: int = Field(description="So have the windows that end before then.")


class Deployment(BaseModel):
    name: str
    run_id: str
    start: datetime | None = Field(description="When time 0 was, if the scenario says.")
    warmup_ms: int
    duration_ms: int
    finish_ms: int = Field(description="When the run ends. From then on, nothing can be changed.")
    deadline_ms: int
    season_days: float
    range_m: float
    ram_bytes: int
    tables: dict[str, list[str]] = Field(description="The measured columns of each table.")
    stations: list[Station]
    fleet_version: int = Field(0, description="Of the last change to a station.")
    renamings: list[Renaming] = Field(
        [], description="As when a gauge is taken to another station. Oldest first."
    )


class Node(BaseModel):
    node: int
    parent: int | None
    state: str = Field(description="dormant, quiet, sending, doubted or unreachable.")
    heard_ms: int | None
    sensor: Literal["ok", "no readings", "unknown"] | None = Field(description="Null for a relay.")
    last_reading_ms: int | None = Field(description="The newest that the base knows it to have taken.")
    radio_mw: float
    battery_j: float
    days_left: Days
    changed: int = Field(0, description="The last part of the first `mark` that had this line as it is.")


class Gateway(BaseModel):
    node: int
    state: Literal["working", "deaf", "disconnected", "relaying"] = Field(
        description="One that is deaf has a wire, but hears nobody or has just started. "
        "One that is relaying has lost its wire, and sends by radio to its parent."
    )
    parent: int | None
    nodes: int = Field(description="How many battery nodes have planned paths that end at it.")
    zone: int = Field(0, description="The number of its zone, if the mesh has several.")


class Delay(BaseModel):
    """From the end of a window to its first report, over recent windows."""

    p50_ms: int
    p99_ms: int
    max_ms: int


class Notice(BaseModel):
    at_ms: int
    text: str


class Status(BaseModel):
    """The mesh as the base knows it, which is only what has come over the air."""

    now_ms: int
    strategy: str
    commissioned: bool = Field(description="False while the mesh is still surveying its links.")
    round_ms: int
    days_left: Days
    season_left_days: float = Field(0, description="Of the season that is running.")
    weakest_node: int
    warnings: list[str]
    notices: list[Notice] = Field(description="What the store has lost, or may have. The newest is last.")
    windows: int
    complete_at_first: int
    incomplete_windows: int = Field(description="The recent ones that are still waiting for a source.")
    rejected_frames: int = Field(description="Forged, stale or broken frames that reached the base.")
    repeated_frames: int = Field(description="Fresh copies of frames that it had: retries, or replays.")
    delay: Delay | None
    nodes: list[Node] = Field(description="Those on batteries.")
    mark: str = Field("", description="Give it as `since` in the next request.")
    only_changes: bool = Field(False, description="The nodes that are left out are as they were at `since`.")
    gateways: list[Gateway] = Field(description="Node 0 is the first.")
    fleet_version: int = Field(0, description="When it changes, read the deployment again.")


class Missing(BaseModel):
    node: int
    cause: str = Field(description="unreachable, hole (its log lacks the window), late, retired or marked.")


class Gap(BaseModel):
    """A span in which a summary leaves out one node's readings: from its start, until just before its end."""

    node: int
    start_ms: int
    end_ms: int
    start: datetime | None
    end: datetime | None


class Doubt(Gap):
    """A span of one node's stamps that may be over a second out, as it had long been cut off."""

    bound_ms: int = Field(description="By which they are out at most.")


class Epoch(BaseModel):
    """The base has lost reports. Earlier windows that you lack can be fetched with a question."""

    epoch: int = Field(description="The number that the following reports bear.")
    after: int = Field(description="The cursor to go on from. It is this event's id.")
    follows: int = Field(description="The base no longer has any report above this that you have had.")
    resumes_ms: int = Field(
        description="Every window that ends later is reported from here on, perhaps again."
    )
    resumes: datetime | None
    resumes_ms_by_query: dict[str, int] = Field(
        description="The exact time for each, which may be sooner. No window that ends by then comes again."
    )


class Report(BaseModel):
    id: str = Field(
        description="Unique across runs. Of a window's reports, the one with the highest number counts."
    )
    report: int = Field(description="Rises in order of publication, and jumps when the base restarts.")
    follows: int = Field(description="The report before it, of any query, or 0. So a gap shows.")
    follows_in_query: int = Field(
        description="The same among the reports of this name, for a filtered stream."
    )
    stand_in: bool = Field(False, description="An earlier release made it again after a wipe.")
    epoch: int = Field(0, description="Changes after the base has lost reports: see `/epochs`. At first 0.")
    query: str
    query_id: int = Field(
        description="Changes when it is replaced, resumed or given a new table. Never used again."
    )
    version: str = Field(description="Of the text that it answers, which may no longer be the query's.")
    window_start_ms: int
    window_end_ms: int
    reported_at_ms: int
    window_start: datetime | None
    window_end: datetime | None
    reported_at: datetime | None
    kind: Literal["listing", "summary"] = Field(
        description="A revision adds rows to a listing, and replaces all the rows of a summary."
    )
    revision: int
    status: Literal["complete", "incomplete"]
    failure: str | None = Field(
        description="Why its answer could not be worked out. It is then incomplete, and brings no rows."
    )
    missing: list[Missing]
    excluded: list[int] = Field(description="The missing nodes of which a summary leaves out every reading.")
    gaps: list[Gap] = Field(description="What a summary leaves out of the other missing nodes.")
    no_reading: list[int] = Field(
        description="Sources that are known to have taken no reading. They hide no row, but saw nothing."
    )
    doubtful_time: list[Doubt] = Field(
        [], description="Readings there may truly belong to another window. Rows are exact by their stamps."
    )
    rows: int = Field(description="How many rows this revision adds, or all of a summary's.")
    total_rows: int = Field(description="How many the window has so far.")
    provisional_rows: int = Field(description="How many of a summary's could change with what is left out.")


class Rows(BaseModel):
    """Rows never come without the report that says whether they are all there is."""

    report: Report
    columns: list[str]
    rows: list[list[Value]]
    total: int
    next_offset: int | None


class Matches(BaseModel):
    """Where the rows of one window come from."""

    report: Report
    nodes: list[int]


class Sql(_Request):
    sql: str = Field(min_length=1, max_length=LONGEST_SQL, description="One CREATE QUERY statement.")


class Override(_Request):
    # Gains what was refused for energy alone: 36 of 64 first refusals of drawn workloads would have fitted.
    # Off, since it gives up the promise that batteries last the season. Turn it on when the query matters
    # more than that, or will be dropped soon. See journal/checks/drawn-workloads.md.
    override_energy: bool = Field(
        False, description="Admit it even if a battery would not last the season. That goes on the record."
    )


class Start(Override):
    # Gains a first report up to a window's length sooner. Off for plain queries, since reading the logs costs
    # energy. Turn it on for long windows that are needed today. See journal/decisions/beginning-at-once.md.
    at_once: bool = Field(False, description="Begin with the next window to end, as an alarm always does.")


class Submission(Sql, Start):
    pass


class Decision(BaseModel):
    query: str
    admitted: bool
    reason: str | None = Field(description="Why it was refused.")
    warning: str | None
    overridden: str | None = Field(default=None, description="The refusal that an operator overrode.")
    can_override: bool = Field(default=False, description="It was refused for energy alone.")


class Replacement(Decision):
    state: Literal["running", "paused"] = Field(description="As it was before.")
    version: str = Field(description="Of the new text.")
    replaced_sql: str | None = Field(description="The text that the query had before this one.")


class Query(BaseModel):
    name: str
    query_id: int
    version: str = Field(description="Of its text. Send it as `If-Match` to replace that text and no other.")
    sql: str
    state: QueryState
    reason: str | None
    warning: str | None
    overridden: str | None = Field(description="The refusal that an operator overrode.")
    submitted_ms: int
    dropped_ms: int | None
    size_ms: int | None
    advance_ms: int | None
    next_window_end_ms: int | None = None  # after `latest`. A change of the clocks can move it
    first_window_end_ms: int | None = Field(description="Of this text. No report of it comes sooner.")
    latest: Report | None = Field(
        description="The last word on its newest window, perhaps of an earlier text: see its `version`."
    )


class TableFile(_Request):
    text: str = Field(description="The whole table, as it would stand in a scenario's tables/ folder.")
    format: TableFormat = "csv"
    types: dict[str, ColumnType] = Field(
        {},
        description="By column. Any other keeps its type, or if it is new, takes that of its cells.",
    )


class LookupTable(BaseModel):
    name: str
    version: int = Field(description="Rises with each load of any table. The scenario's own have 0.")
    loaded_ms: int
    columns: list[str]
    types: list[ColumnType | None] = Field(description="Of each column. Null until it has had a value.")
    rows: list[list[Value]]


class TableChange(BaseModel):
    name: str
    version: int
    types: dict[str, ColumnType | None] = Field(description="By column.")
    first_windows_ms: dict[str, int] = Field(
        description="For each running query that reads it, the start of the first window that uses it."
    )
    warning: str | None = Field(None, description="As when its polygons hold no station.")


class SqlError(BaseModel):
    problem: str
    line: int
    column: int


class Operand(BaseModel):
    """The shares are of the sources, in an average round."""

    table: str
    sources: list[int]
    passing: float
    matching: float
    sent: float


class Measured(BaseModel):
    operands: list[Operand]


class Block(BaseModel):
    """One or two of the query's sensor tables, and where their readings are worked on."""

    tables: list[str]
    mode: Literal["filter", "band", "matches", "flags", "totals"]
    in_mesh: bool
    how: str
    pairs: int | None = Field(description="Of sources that could match. Null for one table.")


class Price(BaseModel):
    """What the query would cost on its own under this strategy, over a season like the past one."""

    strategy: str
    radio_j_per_hour: float
    hottest_radio_mw: float
    days: Days


class Path(BaseModel):
    """A stretch of the collection tree. Tuples are counted for a round in which every source has one."""

    nodes: list[int] = Field(description="From its far end. The last is on another path, or is the base.")
    tuples_in: int = Field(description="From its own sources, and from the paths that end on it.")
    tuples_out: int = Field(description="Those that go on unjoined. Of the others, only results do.")


class Plan(BaseModel):
    sql: str
    strategy: str
    place: Literal["mesh", "base", "both"]
    round_ms: int
    notes: list[str] = Field(description="What was pushed down into the mesh, what was not, and why.")
    blocks: list[Block]
    operands: list[Operand]
    measured: Measured | None = Field(description="In the latest round, for a query that is running.")
    prices: list[Price]
    paths: list[Path]
    paths_are_laid: bool = Field(description="False before the survey: they are then a sketch on the map.")
    season_days_without: Days
    season_days_with: Days


class Explanation(Decision):
    """There is a plan unless the text has an error."""

    error: SqlError | None
    plan: Plan | None
    blind_until_ms: int | None = Field(
        default=None,
        description="If the mesh is younger than its window: when the first whole one ends.",
    )

    @classmethod
    def of(cls, described: dict[str, object]) -> "Explanation":
        """From what the base's catalog API says."""
        return cls.model_validate(
            {"error": None, "plan": described if "place" in described else None} | described
        )


class FaultOrder(_Request):
    kind: FaultKind
    nodes: list[NodeId] = Field(min_length=1)
    duration_s: Seconds | None = Field(None, description="In mesh time. Without it, until healed.")
    back_s: Seconds | None = Field(None, description="How far a rollback goes. By default, 600.")


class Fault(BaseModel):
    kind: FaultKind
    nodes: list[int]
    start_ms: int
    end_ms: int | None


class StormOrder(_Request):
    x: Metres
    y: Metres
    radius_m: float = Field(gt=0, le=1e8)
    duration_s: Seconds
    values: dict[str, dict[str, float]] = Field(description="What sensors will measure, by table and column.")


class Storm(BaseModel):
    sensors: int


class Healed(BaseModel):
    faults: int


class Memory(BaseModel):
    node: int
    peak_ram_bytes: int


class Emulated(BaseModel):
    """What only the emulator knows. A real base station would not."""

    faults: list[Fault] = Field(description="Those that are in force.")
    memory: list[Memory]
