"""Work that is too long for the base's process, and the child process that does it.

Threads share the interpreter with the base's loop, so an export runs in a process of its own, at the lowest
priority. It opens the store itself, holds no transaction open, and writes to a pipe, so it goes no faster
than its client reads. It ends when the pipe closes, as it does if the base is killed.
"""

import os
import pickle
import signal
import sys
from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple, Self

from meshjoin.base.history.history import History
from meshjoin.base.results.archive import Archive
from meshjoin.base.store import Database
from meshjoin.deployment import Deployment
from meshjoin.scenario.model import Origin
from meshjoin.serve.data import tables
from meshjoin.serve.data.formats import FORMATS
from meshjoin.serve.data.source import Source
from meshjoin.serve.data.stations import Period, station_readings
from meshjoin.serve.results import Results
from meshjoin.serve.schemas import Format
from meshjoin.serve.schemas.readings import Subject


class Setting(NamedTuple):
    """Enough to make a `Source` in another process."""

    store: str  # a URL, which may have a password, and so never goes on a command line
    deployment: Deployment
    origin: Origin | None
    run_id: str

    @classmethod
    def of(cls, results: Results, installed: Deployment) -> Self:
        """The past season is large, and only the planner needs it."""
        url, deployment = results.archive.database.url, replace(installed, history={})
        return cls(url.render_as_string(hide_password=False), deployment, results.origin, results.run_id)

    def open(self) -> Source:
        archive = Archive(Database(self.store), self.deployment)
        results = Results(archive, self.origin, self.run_id)
        return Source(archive.fleet().deployment, results, History(archive))


class ExportJob(NamedTuple):
    subject: Subject
    name: str  # of a table or a query
    chosen: list[int]  # its stations, or its ids
    period: Period
    format: Format

    def run(self, source: Source) -> Iterator[bytes]:
        if self.subject in ("readings", "coverage"):
            of_table = tables.readings if self.subject == "readings" else tables.coverage
            export = of_table(source, self.name, self.chosen, self.period)
        else:
            of_query = tables.results if self.subject == "results" else tables.windows
            export = of_query(source, self.chosen, self.period)
        about = {self.subject: self.name, "run_id": source.results.run_id, **self.period._asdict()}
        return FORMATS[self.format](source, export, about | {"note": export.note})


class StationJob(NamedTuple):
    station: int
    period: Period
    points: int
    now_ms: int

    def run(self, source: Source) -> Iterator[bytes]:
        yield station_readings(source, *self).model_dump_json().encode()


Job = ExportJob | StationJob


def main() -> None:
    os.nice(19)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    setting, job = pickle.load(sys.stdin.buffer)
    for data in job.run(setting.open()):
        sys.stdout.buffer.write(data)
        sys.stdout.buffer.flush()
