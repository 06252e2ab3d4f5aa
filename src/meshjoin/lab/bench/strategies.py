"""Every strategy on each case, beside the lower bound. All strategies run on the same stack and scenario."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from statistics import fmean

from meshjoin.lab.bench.bound import Bound, lower_bound
from meshjoin.lab.bench.case import Case, Figures
from meshjoin.lab.bench.cases import CASES, sized
from meshjoin.lab.bench.suite import Job, Options, Table
from meshjoin.planner.strategy import Strategy

BOUND = "lower bound"
ORDER = tuple(map(Strategy, ("auto", "at-base", "path", "centroid", "region", "filter-only", "ship-all")))

Key = tuple[str, str, int]  # case, strategy or BOUND, seed


@dataclass(frozen=True)
class Bounding:
    case: Case
    effort: float = 0

    def run(self) -> Bound:
        return lower_bound(self.case.scenario())


def jobs(options: Options) -> dict[Key, Job]:
    chosen: dict[Key, Job] = {}
    for name in options.cases:
        for seed in options.seeds:
            case = sized(name, seed, options)
            chosen[name, BOUND, seed] = Bounding(case)
            for strategy in (each for each in ORDER if each in options.strategies):
                chosen[name, strategy.value, seed] = replace(case, strategy=strategy)
    return chosen


def tables(outcomes: Mapping[Key, Figures | Bound]) -> Iterator[Table]:
    bounds: dict[str, list[Bound]] = defaultdict(list)
    runs: dict[tuple[str, str], list[Figures]] = defaultdict(list)
    for (name, strategy, _), outcome in outcomes.items():
        bounds[name].append(outcome) if isinstance(outcome, Bound) else runs[name, strategy].append(outcome)
    names, strategies = (list(dict.fromkeys(key[part] for key in runs)) for part in (0, 1))
    yield Table(
        f"Days until the first battery is empty / radio energy in J, for {over(key[2] for key in outcomes)}",
        ["case", BOUND, *strategies, "matches that auto joins in the mesh", "where auto runs the joins"],
        [
            [
                f"{name} ({CASES[name].description})",
                _days_and_joules(bounds[name]),
                *(_days_and_joules(runs.get((name, strategy), [])) for strategy in strategies),
                _joined(runs.get((name, Strategy.AUTO), [])),
                places_of(runs.get((name, Strategy.AUTO), [])),
            ]
            for name in names
        ],
    )
    yield Table(
        "Each strategy in detail: means, but for the worst seed's days, completeness and delay",
        ["case", "strategy", "days", "worst days", "radio J", "times the bound", "hottest radio mW",
         "joined_in_mesh", "complete at first", "p99 delay s", "promises"],
        [[name, strategy, *_details(figures, bounds[name])] for (name, strategy), figures in runs.items()],
    )  # fmt: skip


def over(seeds: Iterable[int]) -> str:
    first, *others = sorted(set(seeds))
    return f"the mean of seeds {first} to {others[-1]}" if others else f"seed {first}"


def places_of(runs: Sequence[Figures]) -> str:
    """How many blocks run in each way. Each seed has its own history, so the number may be a range."""
    counts = [Counter(run.places) for run in runs]
    ranges = {way: sorted({each[way] for each in counts}) for way, _ in sum(counts, Counter()).most_common()}
    return "; ".join(f"{n[0]}{f' to {n[-1]}' * (len(n) > 1)} {way}" for way, n in ranges.items()) or "-"


def _days_and_joules(runs: Sequence[Figures | Bound]) -> str:
    if not runs:
        return "-"
    days, radio_j = fmean(run.days for run in runs), fmean(run.radio_j for run in runs)
    broken = " BROKEN" * any(run.problems for run in runs)
    return f"{days:,.0f} / {radio_j:,.{0 if radio_j >= 10 else 2}f}{broken}"


def _joined(runs: Sequence[Figures]) -> str:
    shares = [run.joined_in_mesh for run in runs if not math.isnan(run.joined_in_mesh)]
    return f"{fmean(shares):.0%}" if shares else "-"


def _details(runs: Sequence[Figures], bounds: Sequence[Bound]) -> list[object]:
    radio_j, bound_j = fmean(run.radio_j for run in runs), sum(bound.radio_j for bound in bounds)
    broken = sum(len(run.problems) for run in runs)
    return [
        fmean(run.days for run in runs),
        min(run.days for run in runs),
        radio_j,
        radio_j * len(bounds) / bound_j if bound_j else math.nan,
        fmean(run.hottest_mw for run in runs),
        _joined(runs),
        f"{min(run.complete_share for run in runs):.1%}",
        max(run.delay_p99_s for run in runs),
        f"{broken} BROKEN" if broken else "kept",
    ]
