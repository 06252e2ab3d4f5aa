"""What the API takes and gives for the archive, and the client's calls for it."""

from datetime import timedelta

from pydantic import BaseModel, Field

from meshjoin.query.statements import NAME
from meshjoin.serve.calls import Calls
from meshjoin.serve.errors import ApiError
from meshjoin.serve.mark_client import Moment, When, as_when
from meshjoin.serve.questions import Milliseconds
from meshjoin.serve.schemas import Override

USUAL_EVERY = timedelta(hours=6)


class Archiving(Override):
    every_ms: Milliseconds = Field(USUAL_EVERY // timedelta(milliseconds=1), description="It divides a day.")
    step_ms: Milliseconds = Field(0, description="Keep only totals of this step. 0 keeps whole readings.")
    start: When | None = Field(None, description="Null: where this archive began, or else now.")
    dry_run: bool = Field(False, description="Only give the cost and the decision.")


class ArchiveCost(BaseModel):
    """If no query brings any of the readings."""

    daily_readings: int
    daily_radio_j: float
    hottest_node: int | None
    daily_hottest_j: float
    backlog_readings: int = Field(description="Since `start`, as far as the logs reach.")
    backlog_radio_j: float
    days_left: float | None = Field(description="Until the first battery dies, with a margin.")
    days_left_without: float | None


class ArchiveDecision(BaseModel):
    admitted: bool
    reason: str | None
    warning: str | None
    overridden: str | None
    can_override: bool
    cost: ArchiveCost | None = Field(description="Null if the schedule makes no sense.")


class StationShare(BaseModel):
    """Shares are of the time that has come due, and null while there is none."""

    node: int
    home: float | None
    lost: float | None = Field(description="Its log has a hole there.")
    lacking_from_ms: int | None = Field(description="The oldest moment that is still to come home.")
    wraps_ms: int | None = Field(description="When its log may begin to overwrite that.")


class TableArchive(BaseModel):
    table: str
    every_ms: int
    step_ms: int
    start_ms: int
    folder: str = Field(description="On the base's machine.")
    failure: str | None = Field(description="Why its files cannot be written.")
    home: float | None
    stations: list[StationShare] = Field(description="The least at home first.")


class ArchiveCalls(Calls):
    def archives(self) -> list[TableArchive]:
        return self._parsed(list[TableArchive], self._request("GET", "/archives"))

    def set_archive(
        self, table: str, every: timedelta = USUAL_EVERY, *, step: timedelta | None = None,
        start: Moment | None = None, override_energy: bool = False, dry_run: bool = False,
    ) -> ArchiveDecision:  # fmt: skip
        """Raises `Refused`, unless it is a `dry_run`."""
        every_ms, step_ms = (each // timedelta(milliseconds=1) for each in (every, step or timedelta()))
        return self._send(
            ArchiveDecision, "PUT", _path_of(table), every_ms=every_ms, step_ms=step_ms, start=as_when(start),
            override_energy=override_energy, dry_run=dry_run,
        )  # fmt: skip

    def stop_archive(self, table: str) -> None:
        """Its files stay."""
        self._request("DELETE", _path_of(table))


def _path_of(table: str) -> str:
    if not NAME.fullmatch(table):
        raise ApiError(f"{table!r} is not a table's name")
    return f"/archives/{table}"
