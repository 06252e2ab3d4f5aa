"""Runs the jobs of the chosen suites together, through any mapper, and writes what they show."""

import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from meshjoin.lab.bench import family, futile, growth, limits, retries, sensitivity, weather
from meshjoin.lab.bench.exhibits import Chart, Exhibit, Table
from meshjoin.lab.bench.suite import Job, Options, Outcome, Suite

SUITES = {
    "weather": Suite(weather.jobs, weather.exhibits),
    "family": Suite(family.jobs, family.exhibits),
    "futile": Suite(futile.jobs, futile.exhibits),
    "retries": Suite(retries.jobs, retries.exhibits),
    "sensitivity": Suite(sensitivity.jobs, sensitivity.exhibits),
    "growth": Suite(growth.growth_jobs, growth.growth_exhibits),
    "speed": Suite(growth.speed_jobs, growth.speed_exhibits),
    "admission": Suite(limits.jobs, limits.exhibits),
}
REPORT_NAME = "results.md"

Mapper = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]
"""Applies a picklable function to every item, anywhere and in any order. The built-in `map` is one."""


@dataclass(frozen=True)
class Died:
    """A job that raised. The others go on, as a full run takes many minutes."""

    problems: tuple[str, ...]


def run_job(job: Job) -> tuple[Job, Outcome]:
    try:
        return job, job.run()
    except Exception:
        return job, Died((traceback.format_exc(),))


class Bench:
    def __init__(self, names: Sequence[str], options: Options) -> None:
        self._jobs: dict[str, Mapping[Any, Job]] = {name: SUITES[name].jobs(options) for name in names}
        distinct = dict.fromkeys(job for jobs in self._jobs.values() for job in jobs.values())
        self.jobs = sorted(distinct, key=lambda job: -job.effort)
        self.outcomes: dict[Job, Outcome] = {}

    def run(self, mapper: Mapper = map) -> Iterator[Job]:
        """Yields each job as it ends."""
        for job, outcome in mapper(run_job, self.jobs):
            self.outcomes[job] = outcome
            yield job

    @property
    def problems(self) -> list[tuple[str, str, int, str]]:
        """For each job that had any: its suite, its key, how many, and the first."""
        return [
            (name, str(key), len(found), found[0].strip().splitlines()[-1])
            for name, jobs in self._jobs.items()
            for key, job in jobs.items()
            if (found := self.outcomes[job].problems)
        ]

    def exhibits(self) -> Iterator[Exhibit]:
        """A suite in which a job died shows nothing, and the job is listed among the problems."""
        for name, jobs in self._jobs.items():
            outcomes = {key: self.outcomes[job] for key, job in jobs.items()}
            if not any(isinstance(outcome, Died) for outcome in outcomes.values()):
                yield from SUITES[name].exhibits(outcomes)
        if problems := self.problems:
            yield Table(
                "Runs that broke a promise, or died", ["suite", "run", "problems", "the first"], problems
            )

    def write(self, folder: Path) -> list[Exhibit]:
        exhibits = list(self.exhibits())
        (folder / REPORT_NAME).write_text("\n".join(exhibit.markdown() for exhibit in exhibits))
        for exhibit in exhibits:
            if isinstance(exhibit, Chart):
                exhibit.save(folder)
        return exhibits
