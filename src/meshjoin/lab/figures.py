"""What a swarm's trials add up to, and how two swarms over the same trials differ.

The waits of one trial are not independent, as one incident delays several windows. So the uncertainty of a
difference comes from drawing whole trials again, each with its result in both swarms.
"""

import json
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from meshjoin.lab.waits import Wait
from meshjoin.scenario.model import ScenarioError

LONG_WAITS_S = 30, 45, 50
DRAWS = 2_000


class Measured(NamedTuple):
    """Of one trial."""

    waits: Sequence[Wait]
    hottest_mw: float
    radio_j: float


def _waits_over(limit_s: int) -> Callable[[Measured], float]:
    return lambda trial: sum(wait.wait_ms > 1000 * limit_s for wait in trial.waits)


SUMS: dict[str, Callable[[Measured], float]] = {
    "late trials": lambda trial: any(wait.is_late for wait in trial.waits),
    "late window ends": lambda trial: sum(wait.is_late for wait in trial.waits),
    **{f"waits over {limit_s} s": _waits_over(limit_s) for limit_s in LONG_WAITS_S},
    "all waits, s": lambda trial: sum(wait.wait_ms for wait in trial.waits) / 1000,
    "hottest radios, µW": lambda trial: 1000 * trial.hottest_mw,
    "all radios, J": lambda trial: trial.radio_j,
}


def distribution(trials: Sequence[Measured]) -> str:
    waits_s = np.array([wait.wait_ms for trial in trials for wait in trial.waits]) / 1000
    if not len(waits_s):
        return "No window was reported."
    median_s, p90_s, p99_s, most_s = np.percentile(waits_s, [50, 90, 99, 100])
    long = ", ".join(f"{(waits_s > limit_s).mean():.1%} over {limit_s} s" for limit_s in LONG_WAITS_S)
    return (
        f"Waits of {len(waits_s):,} window ends: median {median_s:.1f} s, p90 {p90_s:.1f} s, "
        f"p99 {p99_s:.1f} s, longest {most_s:.1f} s; {long}; "
        f"{sum(map(SUMS['late window ends'], trials)):.0f} late."
    )


def comparison(before: Path, after: Path) -> str:
    """Of two files that `swarm --json` wrote. Only the trials that both have measured count."""
    results = _read(before), _read(after)
    if not (shared := [key for key in results[0] if key in results[1]]):
        raise ScenarioError.at(after, None, f"has no measured trial in common with {before}")
    old, new = ([each[key] for key in shared] for each in results)
    draws = np.random.default_rng(0).integers(len(shared), size=(DRAWS, len(shared)))
    lines = [f"{len(shared)} trials in common, of {len(results[0])} and {len(results[1])} measured."]
    lines += [f"Before. {distribution(old)}", f"After.  {distribution(new)}"]
    lines.append(f"{'':20}{'before':>9}{'after':>9}{'better':>8}{'worse':>7}   change, with 95% confidence")
    for name, figure in SUMS.items():
        was, now = (np.array([figure(trial) for trial in trials], float) for trials in (old, new))
        low, high = np.percentile((now - was)[draws].sum(axis=1), [2.5, 97.5])
        counts = f"{was.sum():9,.0f}{now.sum():9,.0f}{(now < was).sum():8}{(now > was).sum():7}"
        lines.append(f"{name:20}{counts}   {low:+,.0f} to {high:+,.0f}")
    return "\n".join(lines)


def _read(path: Path) -> dict[tuple[object, ...], Measured]:
    """A trial is the same whether it was drawn or replayed. One that died has no figures."""
    trials: dict[tuple[object, ...], Measured] = {}
    for number, line in enumerate(path.read_bytes().splitlines(), 1):
        try:
            facts = json.loads(line)
            key = facts["seed"], facts["summary"], (facts["replay"] or {}).get("air_seed")
            if waits := [Wait(*wait) for wait in facts["waits"]]:
                trials[key] = Measured(waits, facts["hottest_mw"], facts["radio_j"])
        except (ValueError, KeyError, TypeError):
            raise ScenarioError.at(path, number, "is not a line that `swarm --json` prints") from None
    return trials
