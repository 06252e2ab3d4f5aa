"""What the operator sees of a run: its clock, its results as they come, and a summary."""

import sqlite3
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn, TimeRemainingColumn

from meshjoin.base.results.published import Published
from meshjoin.cli.text import clock, listed
from meshjoin.deployment import Deployment
from meshjoin.emulator.run_folder import Summary
from meshjoin.store.errors import UnreadableStore
from meshjoin.store.paths import STORE_NAME
from meshjoin.store.store import QueryRecord, Report

MOST_NAMED = 3  # queries or nodes, in one line
CLOCK_LINE_EVERY_MS = 300_000  # where there is no terminal for a progress bar


class RunDisplay:
    def __init__(self, deployment: Deployment, out: Path) -> None:
        self._settings, self._out = deployment.settings, out
        self._archive = Published(out / STORE_NAME, deployment)
        self._last_report = self._clock_line_due_ms = 0
        self._decisions: set[tuple[int, bool, str | None]] = set()
        self._said: set[str] = set()
        self._in_mesh: set[int] = set()
        self._console = Console(highlight=False, soft_wrap=True)
        columns = TextColumn("{task.description}"), BarColumn(), TimeRemainingColumn()
        self._progress = Progress(
            *columns, console=self._console, transient=True, disable=not self._console.is_terminal
        )
        self._task = self._progress.add_task("Booting", total=self._settings.finish_ms)

    def __enter__(self) -> Self:
        self._progress.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._progress.stop()

    def prolong(self, deployment: Deployment) -> None:
        self._settings = deployment.settings
        self._progress.update(self._task, total=self._settings.finish_ms)

    def show_time(self, now_ms: int) -> None:
        settings = self._settings
        phase = "Running" if now_ms < settings.duration_ms else "Draining"
        phase = "Forming the mesh" if now_ms < settings.warmup_ms else phase
        text = f"{phase} {clock(now_ms)} of {clock(settings.finish_ms)}"
        self._progress.update(self._task, completed=now_ms, description=text)

    def show_time_and_results(self, now_ms: int) -> None:
        self.show_time(now_ms)
        if now_ms >= self._clock_line_due_ms and not self._console.is_terminal:
            self._clock_line_due_ms += CLOCK_LINE_EVERY_MS
            self._say(self._progress.tasks[0].description)
        # What cannot be read now, as on a full disk or before a rebuild, is shown the next time.
        with suppress(sqlite3.OperationalError, UnreadableStore), self._archive.visit() as has_store:
            if has_store:
                self._show_results()

    def _show_results(self) -> None:
        self._show_admissions()
        self._show_joins()
        windows: dict[tuple[int, bool], list[Report]] = defaultdict(list)
        for report in self._archive.reports(after=self._last_report):
            windows[report.window_end, report.revision > 0].append(report)
            self._last_report = report.report
        for reports in windows.values():
            style = "yellow" if any(r.status != "complete" or r.no_reading for r in reports) else None
            line = _describe(reports, self._in_mesh)
            self._say(line, style or ("bold" if any(r.rows for r in reports) else "dim"))

    def show_summary(self, summary: Summary, speed: float) -> None:
        self._progress.stop()
        settings = self._settings
        verb = "Ran" if summary.ended_ms >= settings.finish_ms else "Stopped after"
        lines = [
            f"{verb} {clock(summary.ended_ms)} of {settings.name} at {speed:.1f} times real time.",
            f"Windows  {self._tally()}",
            f"Radio    {summary.frames:,} frames, {summary.rejected_frames:,} rejected; "
            f"{summary.radio_j:,.1f} J after warm-up",
            f"Memory   at most {summary.peak_ram_bytes:,} of {settings.hardware.ram_bytes:,} bytes at a node",
            f"Battery  {summary.days:,.0f} days in this weather until node {summary.hottest_node} is empty; "
            f"the season is {settings.season_days:g}",
        ]
        if summary.joined_in_mesh is not None:
            lines.insert(2, f"Joins    {summary.joined_in_mesh:.0%} of the matching pairs joined in the mesh")
        if summary.outages:
            lines.append(f"Outages  {summary.outages} that the scenario did not plan: see outages.csv")
        lines += [
            f"Refused  {each.name}: {each.reason}" for each in self._archive.queries() if not each.admitted
        ]
        print(*lines, f"The run is in {self._out}", sep="\n")

    def _show_admissions(self) -> None:
        decided = {(each.id, each.admitted, each.warning): each for each in self._archive.queries()}
        records = [record for decision, record in decided.items() if decision not in self._decisions]
        self._decisions.update(decided)  # one may change, when it is judged again after the survey
        for line in (f"Notice: {notice.text}" for notice in self._archive.notices()):
            if line not in self._said:
                self._said.add(line)
                self._say(line, "yellow")
        for record in records:
            if not record.admitted:
                self._say(f"Refused {record.name}: {record.reason}", "red")
        if admitted := [record for record in records if record.admitted]:
            self._say(f"Admitted {_names(admitted)}")
        if warned := [record for record in admitted if record.warning]:
            self._say(f"Warning for {_names(warned)}: {warned[-1].warning}", "yellow")

    def _show_joins(self) -> None:
        if new := self._archive.joining_in_mesh() - self._in_mesh:
            self._in_mesh |= new
            names = _names([record for record in self._archive.queries() if record.id in new])
            self._say(f"Joining in the mesh, on the way up, and marked * below: {names}")

    def _tally(self) -> str:
        totals = self._archive.totals()
        windows = sum(t.reports for t in totals if not t.revised)
        at_once = sum(t.reports for t in totals if not t.revised and t.status == "complete")
        in_the_end = sum(t.reports for t in totals if t.status == "complete")
        rows = sum(t.rows for t in totals)
        return f"{windows:,} reported, {at_once:,} complete at once, {in_the_end:,} in the end; {rows:,} rows"

    def _say(self, line: str, style: str | None = None) -> None:
        self._console.print(line, style=style, markup=False)


def _describe(reports: list[Report], in_mesh: set[int]) -> str:
    """One line for reports that came together, on windows with the same end. Older queries come first."""
    last, rows = reports[-1], Counter[str]()
    for report in sorted(reports, key=lambda report: report.query_id):
        rows[report.query + "*" * (report.query_id in in_mesh)] += report.rows
    missing = sorted({node for report in reports for node in report.missing})
    status = "complete" if all(report.status == "complete" for report in reports) else "incomplete"
    status += f", missing {listed(missing, MOST_NAMED)}" if missing else ""
    if failures := sorted({f"{report.query} ({report.failure})" for report in reports if report.failure}):
        status += f", no answer to {listed(failures, MOST_NAMED)}"
    if blind := sorted({node for report in reports for node in report.no_reading}):
        status += f", no reading from {listed(blind, MOST_NAMED)}"
    matches = listed([f"{query} {count:,}" for query, count in (+rows).items()], MOST_NAMED)
    window = f"{'revised' if last.revision else 'window '} to {clock(last.window_end)}"
    return f"{clock(last.reported_at)}  {window}  queries {len(rows):<3} {status}  rows: {matches or 'none'}"


def _names(records: list[QueryRecord]) -> str:
    return listed([record.name for record in records], MOST_NAMED)
