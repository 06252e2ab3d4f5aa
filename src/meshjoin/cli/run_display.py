"""What the operator sees of a run: its clock, its results as they come, and a summary."""

from pathlib import Path
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn, TimeRemainingColumn

from meshjoin.deployment import Deployment
from meshjoin.emulator.run_folder import Summary


class RunDisplay:
    def __init__(self, deployment: Deployment, out: Path) -> None:
        self._deployment, self._settings, self._out = deployment, deployment.settings, out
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

    def show_time(self, now_ms: int) -> None:
        settings = self._settings
        phase = "Running" if now_ms < settings.duration_ms else "Draining"
        phase = "Forming the mesh" if now_ms < settings.warmup_ms else phase
        text = f"{phase} {_clock(now_ms)} of {_clock(settings.finish_ms)}"
        self._progress.update(self._task, completed=now_ms, description=text)

    def show_time_and_results(self, now_ms: int) -> None:
        self.show_time(now_ms)

    def show_summary(self, summary: Summary, speed: float) -> None:
        settings = self._settings
        verb = "Ran" if summary.ended_ms >= settings.finish_ms else "Stopped after"
        lines = [
            f"{verb} {_clock(summary.ended_ms)} of {settings.name} at {speed:.1f} times real time.",
            f"Radio    {summary.frames:,} frames, {summary.rejected_frames:,} rejected; "
            f"{summary.radio_j:,.1f} J after warm-up",
            f"Memory   at most {summary.peak_ram_bytes:,} of {settings.hardware.ram_bytes:,} bytes at a node",
            f"Battery  {summary.days:,.0f} days in this weather until node {summary.hottest_node} is empty; "
            f"the season is {settings.season_days:g}",
        ]
        if summary.outages:
            lines.append(f"Outages  {summary.outages} that the scenario did not plan: see outages.csv")
        print(*lines, f"The run is in {self._out}", sep="\n")


def _clock(time_ms: int) -> str:
    minutes, seconds = divmod(time_ms // 1000, 60)
    return f"{minutes // 60}:{minutes % 60:02}:{seconds:02}"
