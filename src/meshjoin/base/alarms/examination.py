"""Whether places that have no row in a window are quiet there, given their sources' readings.

The query is answered again as if the missing samples had been the worst. A place that then has a row is
unknown. So is one with a reading that the query's tables do not cover, or that is too high for it, or whose
flood may be hidden: see `headroom` and `trials`. This runs beside the loop.
"""

from collections import Counter
from collections.abc import Iterator, Mapping
from itertools import product
from typing import NamedTuple

import numpy as np

from meshjoin.alarms.findings import Place
from meshjoin.alarms.verdicts import QUIET, Window
from meshjoin.base.alarms.headroom import overtopped
from meshjoin.base.alarms.places import Watch, lacking, named
from meshjoin.base.alarms.samples import FALL, FOURS, HIGH, LOW, RISE, Life, Samples
from meshjoin.base.alarms.trials import Scene, hidden
from meshjoin.base.results.answers import reason_for
from meshjoin.query.boxes import Readings

MOST_OPEN_COLUMNS = 4  # whose missing values are tried in every mix of least and greatest
READINGS_AT_ONCE = 500_000
MIXED_READINGS = 5_000_000  # up to which one column's missing samples are also tried in every mix of four

Sampled = Mapping[int, Samples]
"""By index."""


class Case(NamedTuple):
    """Of one place. Sources whose partners are all dry may be left out."""

    samples: Sampled
    life: Life
    dropped: Sampled  # of the sources that a table has taken from it during its alarm


def examine(watch: Watch, window: Window, cases: Mapping[Place, Case]) -> dict[Place, str]:
    """As `Window.examined` holds them. Raises only OSError, which is no fault of the query."""
    try:
        found, end_ms = dict[Place, str](), window.reaches_ms or window.end_ms
        for some in _batches({place: each.samples for place, each in cases.items()}):
            samples = {index: each for case in some.values() for index, each in case.items()}
            scene = Scene(watch, end_ms, _standing(watch, window, samples))
            found |= reversed(
                [*_uncovered(watch, some, scene.readings), *_skips(watch, end_ms, some, samples)]
            )
            if watch.searched:
                lowered = scene.readings._replace(values=scene.lowered(0))
                found |= overtopped(watch, end_ms, {p: some[p] for p in some if p not in found}, lowered)
            left = {p: each for p, each in some.items() if p not in found}
            found |= reversed([*hidden(scene, left, {place: cases[place].life for place in left})])
        found |= _dropped(
            watch, window, {p: each for p, each in cases.items() if each.dropped and p not in found}
        )
    except OSError:
        raise
    except Exception as error:
        return dict.fromkeys(cases, f"its readings could not be examined: {reason_for(error)}")
    return {place: found.get(place, QUIET) for place in cases}


def _dropped(watch: Watch, window: Window, cases: Mapping[Place, Case]) -> Iterator[tuple[Place, str]]:
    for place, (samples, life, dropped) in cases.items():
        scene = Scene(
            watch, window.reaches_ms or window.end_ms, _standing(watch, window, {**samples, **dropped})
        )
        pasts = (each for each in life.pasts if place in scene.matches([scene.readings.values], each))
        if any(not scene.always_matches(place, each) for each in pasts):
            nodes = named(watch.entry.deployment.registry.nodes_at(dropped))
            yield place, f"it would match with {nodes}, which a table has lost"


def _batches(cases: Mapping[Place, Sampled]) -> Iterator[dict[Place, Sampled]]:
    some, sizes = dict[Place, Sampled](), dict[int, int]()
    for place, case in cases.items():
        if sizes.keys() < {*sizes, *case} and sum(sizes.values()) > READINGS_AT_ONCE:
            yield some
            some, sizes = {}, {}
        some[place] = case
        sizes |= {index: len(each.ts) for index, each in case.items()}
    yield some


def _skips(
    watch: Watch, end_ms: int, cases: Mapping[Place, Sampled], samples: Sampled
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
    if gaps:
        readings, columns = _filled(watch, samples, {}), columns[:MOST_OPEN_COLUMNS]
        mixes = FOURS if len(readings.ts) * len(FOURS) * len(columns) <= MIXED_READINGS else []
        plain = [dict(zip(columns, each, strict=True)) for each in product((HIGH, LOW), repeat=len(columns))]
        mixed = [
            each | {c: mix}
            for each in plain
            for c in columns
            if each[c] == HIGH
            for mix in (RISE, FALL, *mixes)
        ]
        versions = (_filled(watch, samples, each).values for each in [*plain, *mixed])
        matches = Scene(watch, end_ms, readings).matches(versions, must_answer=True)
        yield from ((place, skipped(place)) for place in gappy if place in matches)


def _standing(watch: Watch, window: Window, samples: Sampled) -> Readings:
    """A source of which no sample was due is judged by its last, as if that were taken now."""
    parts = [_filled(watch, samples, {})]
    for index in (index for index, each in samples.items() if not len(each.ts)):
        parts.append(Readings(np.array([index]), np.array([window.end_ms - 1]), samples[index].last[None]))
    return Readings(*map(np.concatenate, zip(*parts, strict=True)))


def _uncovered(
    watch: Watch, cases: Mapping[Place, Sampled], readings: Readings
) -> Iterator[tuple[Place, str]]:
    deployment = watch.entry.deployment
    for cover in watch.covers or ():
        beyond, table = cover.uncovered(watch.entry.answerer, readings), " or ".join(sorted(cover.lookups))
        what = "no row for this time" if cover.is_timed else "nothing for a reading"
        for place, case in cases.items():
            if nodes := beyond.intersection(deployment.registry.nodes_at(case)):
                yield place, f"{table or watch.lookups} has {what} at {named(nodes)}"


def _filled(watch: Watch, samples: Sampled, mixes: Mapping[tuple[str, int], int]) -> Readings:
    deployment, parts = watch.entry.deployment, [watch.entry.answerer.sandbox.no_readings]
    for index, each in sorted(samples.items()):
        own = [mixes.get((deployment.stations[index].kind, at), HIGH) for at in range(deployment.width)]
        parts.append(Readings(np.full(len(each.ts), index), each.ts, each.filled(own)))
    return Readings(*map(np.concatenate, zip(*parts, strict=True)))
