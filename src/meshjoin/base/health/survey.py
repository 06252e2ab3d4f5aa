"""Whether the survey shows that links lose frames in bursts of seconds. It does so before any query has sent.

Each node counts its neighbours' frames, which come about a second apart. Scattered losses leave a link's two
counts nearly alike. A burst takes several frames from one way alone, so they differ more. So do those of
links that are simply lopsided. The base knows when it heard each frame, and can tell the two apart if it has
lost enough. See journal/decisions/bursts-in-the-survey.md.
"""

import math
from collections import defaultdict
from collections.abc import Iterable

from meshjoin.wire.messages import QUALITY_STEPS, Hello

STEADY_DISPERSION = 1.35  # scattered losses give 1, and lopsided links or bursts of half a second up to this
BRIEF_DISPERSION = 1.18  # midway between the mean of those links, and that of those bursts
STANDARD_ERRORS, FEWEST_LINKS = 2, 24
FEWEST_RUNS = 10  # of two losses in a row, that bursts could add to those of chance
SCATTERED_SHARE = 0.15  # of those, that show


def shows_bursts(hellos: Iterable[Hello]) -> bool:
    mean, error = _dispersion(hellos)
    return mean > STEADY_DISPERSION + error


def hints_at_bursts(hellos: Iterable[Hello]) -> bool:
    """Brief ones. Some lopsided links look the same, and only traffic can tell."""
    mean, error = _dispersion(hellos)
    return mean > max(BRIEF_DISPERSION, 1 + error)


def _dispersion(hellos: Iterable[Hello]) -> tuple[float, float]:
    """The mean of Pearson's chi-squared for each link's two counts, and what chance could add to it."""
    counts = {(src, hello.node): count for hello in hellos if hello.surveyed for src, count in hello.heard}
    frames, squares = 2 * QUALITY_STEPS, []
    for (src, dst), there in counts.items():
        if src < dst and (back := counts.get((dst, src))) and (heard := there + back) < frames:
            squares.append((there - back) ** 2 * (frames - 1) / (heard * (frames - heard)))
    if (links := len(squares)) < FEWEST_LINKS:
        return 1, math.inf
    return sum(squares) / links, STANDARD_ERRORS * math.sqrt(2 / links)


def are_losses_scattered(frames: Iterable[tuple[int, int]], survey_ms: int) -> bool:
    """Going by when the base heard which node. False if it lost too few frames to tell."""
    lost = defaultdict[int, set[int]](lambda: set(range(QUALITY_STEPS)))
    later: dict[int, int] = {}
    for ms, node in sorted(frames, reverse=True):  # each has its own step, but may come early in the next
        later[node] = min(ms * QUALITY_STEPS // survey_ms, later.get(node, QUALITY_STEPS) - 1)
        lost[node].discard(later[node])
    runs = sum(step + 1 in steps for steps in lost.values() for step in steps)
    by_chance = sum(len(steps) * (len(steps) - 1) for steps in lost.values()) / QUALITY_STEPS
    by_bursts = sum(len(steps) - 1 for steps in lost.values() if steps) - by_chance
    return by_bursts >= FEWEST_RUNS and runs - by_chance < SCATTERED_SHARE * by_bursts
