"""What the clients sent and got back, and what was done to the mesh meanwhile.

A record is a folder: `scenario/`, `record.jsonl` with one event to a line, and `rows/N.parquet`, which
holds report N's rows exactly as they were first downloaded. Beside these, the checker reads only the
emulator's `run/saved.parquet`: a client cannot tell which readings a sum should hold at a fault's edge.

    outage   a fault. It began between `start_ms[0]` and `start_ms[1]`, and ended within `end_ms`
    loss     of one copy of the store: which, how, and whether the run said that it rebuilt it
    order    a change to a query: when it was sent and answered, the answer, and the query afterwards
    table    a load of the lookup table: when it was sent and answered, the answer, and its readers afterwards
    report   an event of the stream, and which `client` got it
    epoch    one that tells of a loss of reports, and which `client` got it
    listed   a page of the archive, as the client that downloads rows got it
    rows     a digest of a report's rows, each time that they were downloaded
    gone     a report that had been listed, and was not there when its rows were asked for
    head     the newest report's number, asked for once the clock had shown `now_ms`
    plan     whether a preview, or the plan of a query, came when it was asked for
    sheet    a report's whole window as CSV: the file's name, how many rows it had, and their status
    denial   the answer to a request that has to be turned away
    listing  the queries, at the `first` and at the `last`
    end      all reports as they were read back at last, the nodes' memory, what the run logged, and
             the losses of the store that it found and no fault had caused. Also when requests got 502
"""

import json
import threading
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import pyarrow.parquet

Event = dict[str, Any]
Row = tuple[Any, ...]

EVENTS_NAME = "record.jsonl"
LIMITS, FIRST_LIMIT_MM = "limits", 8.5  # the lookup table that is changed, and its one value at the start
MISTAKEN = "mistaken"  # the query that is submitted only to be refused, and is listed as such


class Pen:
    """Writes a record, for any number of threads."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._lock = folder, threading.Lock()
        (folder / "rows").mkdir()

    def note(self, event: str, **fields: object) -> None:
        with self._lock, (self._folder / EVENTS_NAME).open("a") as file:
            print(json.dumps({"event": event, **fields}), file=file)

    def keep_rows(self, report: int, parquet: bytes) -> None:
        (self._folder / "rows" / f"{report}.parquet").write_bytes(parquet)


@dataclass
class Record:
    scenario: Path
    events: dict[str, list[Event]]
    rows: dict[int, list[Row]]

    @classmethod
    def load(cls, folder: Path) -> Self:
        events = defaultdict(list)
        for event in map(json.loads, (folder / EVENTS_NAME).read_text().splitlines()):
            events[event["event"]].append(event)
        rows = {int(path.stem): _read_rows(path) for path in (folder / "rows").iterdir()}
        return cls(folder / "scenario", events, rows)

    @property
    def end(self) -> Event:
        return self.events["end"][0]

    @property
    def reports(self) -> list[Event]:
        return self.end["reports"]

    @property
    def saved(self) -> pyarrow.Table:
        return pyarrow.parquet.read_table(self.scenario.parent / "run" / "saved.parquet")

    @property
    def lost_reports(self) -> dict[int, Event]:
        """By number: those that any client got, and that the store did not hold at the end."""
        kept = {report["report"] for report in self.reports}
        return {number: report for number, report in self._seen.items() if number not in kept}

    @property
    def _seen(self) -> dict[int, Event]:
        seen = [report for event in self.events["listed"] for report in event["reports"]]
        seen += [event["report"] for event in self.events["report"]]
        return {report["report"]: report for report in seen}

    def lost_histories(self) -> list[list[Event]]:
        """Each time that the store lost reports: all that it had held, as far as any client got.

        The watcher of one query may have been ahead of the rest. Its last reports then follow ones that
        nobody saw, and so come after the newest that somebody did.
        """
        lost, histories = self.lost_reports, []
        known = {report["report"]: report for report in self.reports} | lost
        numbers = [0, *sorted(known)]

        def before(report: Event) -> int:
            return numbers[bisect_right(numbers, min(report["follows"], report["report"] - 1)) - 1]

        for last in sorted(lost.keys() - set(map(before, lost.values()))):
            history = [known[last]]
            while number := before(history[-1]):
                history.append(known[number])
            histories.append(history[::-1])
        return histories


def _read_rows(path: Path) -> list[Row]:
    columns = pyarrow.parquet.read_table(path).columns
    return list(zip(*(column.to_pylist() for column in columns), strict=True))
