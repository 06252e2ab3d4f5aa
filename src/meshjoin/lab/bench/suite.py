"""A suite names the jobs that it needs, and turns their outcomes into exhibits.

Jobs are values that can be pickled and hashed. So any mapper can run them anywhere, and a job that
several suites need is run once.
"""

from collections.abc import Callable, Hashable, Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, Protocol

from meshjoin.lab.bench.exhibits import Exhibit


@dataclass(frozen=True)
class Options:
    quick: bool = False  # small meshes and few points: shows that the suites work, and measures little
    against: Path | None = None  # a checkout of an earlier version, to compare with
    first_seed: int = 1


class Outcome(Protocol):
    @property
    def problems(self) -> tuple[str, ...]:
        """The promises that the run broke, and should have kept."""


class Job(Hashable, Protocol):
    @property
    def effort(self) -> float:
        """About how many node-seconds it simulates. The longest jobs start first."""

    def run(self) -> Outcome: ...


class Suite(NamedTuple):
    """Jobs and outcomes go by the same keys, which say what each job is in the suite's own words."""

    jobs: Callable[[Options], Mapping[Any, Job]]
    exhibits: Callable[[Mapping[Any, Any]], Iterable[Exhibit]]
