"""Whether places that have no row in a window are quiet there, given their sources' readings.

The query is answered again as if the missing samples had been the worst. A place that then has a row is
unknown. So is one with a reading that the query's tables do not cover, or that is too high for it.
This runs beside the loop.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from itertools import product

import numpy as np
import pyarrow as pa

from meshjoin.alarms.findings import Place
from meshjoin.alarms.verdicts import QUIET, Window
from meshjoin.base.alarms.headroom import overtopped
from meshjoin.base.alarms.places import Watch, lacking, named
from meshjoin.base.alarms.samples import Samples
from meshjoin.base.results.answers import reason_for
from meshjoin.query.answers.together import answer_versions
from meshjoin.query.boxes import Readings

MOST_OPEN_COLUMNS = 4  # whose missing values are tried in every mix of least and greatest
READINGS_AT_ONCE = 500_000

Case = Mapping[int, Samples]
"""Of one place, by index. Sources whose partners are all dry may be left out."""


def examine(watch: Watch, window: Window, cases: Mapping[Place, Case]) -> dict[Place, str]:
    """As `Window.examined` holds them. Raises only OSError, which is no fault of the query."""
    try:
        found = dict[Place, str]()
        for some in _batches(cases):
            samples = {index: each for case in some.values() for index, each in case.items()}
            readings, end_ms = _standing(watch, window, samples), window.reaches_ms or window.end_ms
            found |= reversed([*_uncovered(watch, some, readings), *_skips(watch, window, some, samples)])
            if watch.searched:
                found |= overtopped(watch, end_ms, {p: some[p] for p in some if p not in found}, readings)
    except OSError:
        raise
    except Exception as error:
        return dict.fromkeys(cases, f"its readings could not be examined: {reason_for(error)}")
    return {place: found.get(place, QUIET) for place in cases}


def _batches(cases: Mapping[Place, Case]) -> Iterator[dict[Place, Case]]:
    some, sizes = dict[Place, Case](), dict[int, int]()
    for place, case in cases.items():
        if sizes.keys() < {*sizes, *case} and sum(sizes.values()) > READINGS_AT_ONCE:
            yield some
            some, sizes = {}, {}
        some[place] = case
        sizes |= {index: len(each.ts) for index, each in case.items()}
    yield some


def _skips(
    watch: Watch, window: Window, cases: Mapping[Place, Case], samples: Case
) -> Iterator[tuple[Place, str]]:
    """The first for a place is the best reason."""
    answerer, stations = watch.entry.answerer, watch.entry.deployment.stations
    gaps = {s: each.is_missing.any(axis=1).sum() for s, each in samples.items() if each.is_missing.any()}
    causes = {stations[s].node: f"{count:,} of {len(samples[s].ts):,} samples" for s, count in gaps.items()}
    varying = {
        s: np.flatnonzero(samples[s].is_missing.any(axis=0) & (samples[s].least < samples[s].most))
        for s in gaps
    }
    columns = sorted({(stations[s].kind, at) for s, own in varying.items() for at in own.tolist()})

    def skipped(place: Place) -> str:
        return lacking([stations[s].node for s in cases[place] if s in gaps], causes)

    uses = answerer.sensor_uses
    gappy = [place for place, case in cases.items() if not gaps.keys().isdisjoint(case)]
    for place in gappy:  # where one source's worst may be high and another's low, it cannot be worked out
        kinds = Counter(stations[s].kind for s in cases[place] if len(varying.get(s, ())))
        if kinds and (len(columns) > MOST_OPEN_COLUMNS or any(min(n, uses[k]) > 1 for k, n in kinds.items())):
            yield place, skipped(place)
    mixes = product((True, False), repeat=min(len(columns), MOST_OPEN_COLUMNS)) if gaps else ()
    filled = [_filled(watch, samples, dict(zip(columns, highs, strict=False))) for highs in mixes]
    for rows in _answers(watch, filled, window.reaches_ms or window.end_ms) if filled else ():
        matches, lingering = watch.matches(rows)
        yield from ((place, skipped(place)) for place in gappy if place in matches or place in lingering)


def _answers(watch: Watch, filled: Sequence[Readings], end_ms: int) -> Iterator[pa.Table]:
    """With each of these, which differ only in their values. Raises QueryFailed."""
    count = max(READINGS_AT_ONCE // max(len(filled[0].ts), 1), 1)
    for some in (filled[first : first + count] for first in range(0, len(filled), count)):
        answers = answer_versions(watch.entry.answerer, some[0], np.array([e.values for e in some]), end_ms)
        for failure in answers.failures.values():
            raise failure
        yield from (answers.rows.filter(answers.window == at) for at in range(len(some)))


def _standing(watch: Watch, window: Window, samples: Case) -> Readings:
    """A source of which no sample was due is judged by its last, as if that were taken now."""
    parts = [_filled(watch, samples, {})]
    for index in (index for index, each in samples.items() if not len(each.ts)):
        parts.append(Readings(np.array([index]), np.array([window.end_ms - 1]), samples[index].last[None]))
    return Readings(*map(np.concatenate, zip(*parts, strict=True)))


def _uncovered(watch: Watch, cases: Mapping[Place, Case], readings: Readings) -> Iterator[tuple[Place, str]]:
    deployment = watch.entry.deployment
    for cover in watch.covers or ():
        beyond, table = cover.uncovered(watch.entry.answerer, readings), " or ".join(sorted(cover.lookups))
        what = "no row for this time" if cover.is_timed else "nothing for a reading"
        for place, case in cases.items():
            if nodes := beyond.intersection(deployment.registry.nodes_at(case)):
                yield place, f"{table or watch.lookups} has {what} at {named(nodes)}"


def _filled(
    watch: Watch, samples: Mapping[int, Samples], is_high: Mapping[tuple[str, int], bool]
) -> Readings:
    deployment, parts = watch.entry.deployment, [watch.entry.answerer.sandbox.no_readings]
    for index, each in sorted(samples.items()):
        highs = [is_high.get((deployment.stations[index].kind, at), True) for at in range(deployment.width)]
        parts.append(Readings(np.full(len(each.ts), index), each.ts, each.filled(np.array(highs))))
    return Readings(*map(np.concatenate, zip(*parts, strict=True)))
