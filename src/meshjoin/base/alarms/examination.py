"""Whether places that have no row in a window are quiet there, given their sources' readings.

The query is answered again as if the missing samples had been the worst, and as if its tables of ranges had
no end, and as if no reading were worse than in the flood. A place that then has a row is unknown.
This runs beside the loop.
"""

from collections import Counter
from collections.abc import Iterator, Mapping
from itertools import product
from typing import NamedTuple

import numpy as np

from meshjoin.alarms.findings import Place
from meshjoin.alarms.verdicts import QUIET, Window
from meshjoin.base.alarms.places import Watch, lacking, named
from meshjoin.base.alarms.samples import FLOOD_LEVELS, Samples
from meshjoin.base.results.answers import reason_for
from meshjoin.query.answers.answerer import ANSWER_LIMIT_S
from meshjoin.query.answers.sources import uncovered
from meshjoin.query.boxes import Readings
from meshjoin.query.model import fold_case

MOST_OPEN_COLUMNS = 4  # whose missing values are tried in every mix of least and greatest
TRIED_TIMES = 5  # of a window, at which a table that goes by time must have a row
MILDER_LEVELS = 64  # at which a table is tried for a row, on the safe side of a reading that has none
READINGS_AT_ONCE = 500_000


class Case(NamedTuple):
    """Of one place."""

    samples: Mapping[int, Samples]  # by station. Sources whose partners are all dry may be left out
    value: float | None  # of its alarm's last match


def examine(watch: Watch, window: Window, cases: Mapping[Place, Case]) -> dict[Place, str]:
    """As `Window.examined` holds them. Raises only OSError, which is no fault of the query."""
    try:
        found = dict(_beyond_their_times(watch, window, cases))
        for some in _batches({place: case for place, case in cases.items() if place not in found}):
            found |= {
                place: why
                for place, why in reversed([*_doubts(watch, some), *_past_a_table(watch, some)])
                if place in some
            }
    except OSError:
        raise
    except Exception as error:
        return dict.fromkeys(cases, f"its readings could not be examined: {reason_for(error)}")
    return {place: found.get(place, QUIET) for place in cases}


def uncovered_at(watch: Watch, start_ms: int, end_ms: int) -> set[int]:
    """The nodes for which a table that goes by time, such as a forecast, lacks a part of that span."""
    times_ms = (
        np.linspace(start_ms, end_ms - 1, TRIED_TIMES).astype(int).tolist() if watch.goes_by_time else ()
    )
    return set[int]().union(*(watch.watchers.all - watch.watchers_at(ms).all for ms in times_ms))


def _beyond_their_times(
    watch: Watch, window: Window, cases: Mapping[Place, Case]
) -> Iterator[tuple[Place, str]]:
    lacked = uncovered_at(watch, window.start_ms, window.end_ms)
    for place in cases if lacked else ():
        if nodes := lacked & watch.sources.at(place):
            yield place, f"a table that it joins has no row for this time at {named(nodes)}"


def _batches(cases: Mapping[Place, Case]) -> Iterator[dict[Place, Case]]:
    some, sizes = dict[Place, Case](), dict[int, int]()
    for place, case in cases.items():
        if sizes.keys() < {*sizes, *case.samples} and sum(sizes.values()) > READINGS_AT_ONCE:
            yield some
            some, sizes = {}, {}
        some[place] = case
        sizes |= {station: len(each.ts) for station, each in case.samples.items()}
    yield some


def _doubts(watch: Watch, cases: Mapping[Place, Case]) -> Iterator[tuple[Place, str]]:
    """The first for a place is the best reason."""
    answerer, rule, stations = watch.entry.answerer, watch.rule, watch.entry.deployment.stations
    samples = {station: each for case in cases.values() for station, each in case.samples.items()}
    gaps = {s: each.is_missing.any(axis=1).sum() for s, each in samples.items() if each.is_missing.any()}
    causes = {stations[s].node: f"{count:,} of {len(samples[s].ts):,} samples" for s, count in gaps.items()}
    varying = {
        s: np.flatnonzero(samples[s].is_missing.any(axis=0) & (samples[s].least < samples[s].most))
        for s in gaps
    }
    columns = sorted({(stations[s].kind, at) for s, own in varying.items() for at in own.tolist()})

    def skipped(place: Place) -> str:
        return lacking([stations[s].node for s in cases[place].samples if s in gaps], causes)

    uses = Counter(table.name for _, table in answerer.scopes.uses())
    gappy = [place for place, case in cases.items() if not gaps.keys().isdisjoint(case.samples)]
    for place in gappy:  # where one source's worst may be high and another's low, it cannot be worked out
        kinds = Counter(stations[s].kind for s in cases[place].samples if len(varying.get(s, ())))
        if kinds and (len(columns) > MOST_OPEN_COLUMNS or any(min(n, uses[k]) > 1 for k, n in kinds.items())):
            yield place, skipped(place)
    texts = {side: answerer.sandbox.prepare(text, is_admitted=True) for side, text in watch.stretched.items()}
    for highs in product((True, False), repeat=min(len(columns), MOST_OPEN_COLUMNS)) if gaps or texts else ():
        readings = _filled(watch, samples, dict(zip(columns, highs, strict=False)))
        if gaps:
            matches, lingering = watch.matches(answerer.answer(readings))
            yield from ((place, skipped(place)) for place in gappy if place in matches or place in lingering)
        for is_upward, text in texts.items():
            matches, lingering = watch.matches(answerer.sandbox.run(text, readings, None, ANSWER_LIMIT_S))
            for place, value in (lingering | {p: m.value for p, m in matches.items()}).items():
                last = cases[place].value if place in cases else None
                is_worse = value is not None and last is not None and rule.sign * (value - last) > 0
                if is_upward == (rule.worst == "highest") or is_worse:
                    yield (
                        place,
                        f"a reading is {'above' if is_upward else 'below'} the range of {_lookups(watch)}",
                    )


def _past_a_table(watch: Watch, cases: Mapping[Place, Case]) -> Iterator[tuple[Place, str]]:
    """However its join is spelt: the place matches with milder readings, though not with the mildest. Or a
    reading has no row in a table of ranges, and a milder one would have."""
    answerer, sign, stations = watch.entry.answerer, watch.rule.sign, watch.entry.deployment.stations
    samples = {station: each for case in cases.values() for station, each in case.samples.items()}
    if all(each.flood is None for each in samples.values()) and not watch.stretched:
        return
    why = f"a reading is {'above' if sign > 0 else 'below'} the range of {_lookups(watch)}"
    now = _filled(watch, samples, {})

    def matching(values: np.ndarray) -> set[Place]:
        is_new = not np.array_equal(values, now.values)
        return set[Place]().union(
            *watch.matches(answerer.answer(now._replace(values=values))) if is_new else ()
        )

    caps = np.repeat(now.values[None], FLOOD_LEVELS, axis=0)
    for station, each in samples.items():
        if each.flood is not None:
            caps[:, now.station == station] = each.flood[:, None]
    capped = sign * np.minimum(sign * caps, sign * now.values)
    if found := set[Place]().union(*map(matching, np.unique(capped, axis=0))):
        mildest = np.where((capped != now.values).any(axis=0), _mildest(now.values, sign), now.values)
        yield from ((place, why) for place in found - matching(mildest))
    tables = answerer.tables.intersection(map(fold_case, watch.entry.deployment.lookups))
    if watch.stretched and (off := uncovered(answerer, tables, now)):
        keys = zip(now.station.tolist(), now.ts.tolist(), strict=True)
        rows = [at for at, (station, ts) in enumerate(keys) if (stations[station].node, ts) in off]
        worst = {now.station[at]: at for at in sorted(rows, key=lambda at: sign * now.values[at].sum())}
        row = np.repeat(sorted(worst.values()), MILDER_LEVELS)
        step = np.tile(np.arange(MILDER_LEVELS), len(worst))
        values = (
            now.values[row] + (_mildest(now.values, sign) - now.values)[row] * step[:, None] // MILDER_LEVELS
        )
        tried = Readings(now.station[row], now.ts[row] + step, values)
        counts = Counter(node for node, _ in uncovered(answerer, tables, tried))
        beyond = {s for s in tried.station.tolist() if 0 < counts[stations[s].node] < MILDER_LEVELS}
        yield from ((place, why) for place, case in cases.items() if not beyond.isdisjoint(case.samples))


def _mildest(values: np.ndarray, sign: int) -> np.ndarray:
    """Zero, or where the worst is the lowest, some times as much."""
    return np.minimum(values, 0) if sign > 0 else 4 * abs(values) + 1


def _filled(
    watch: Watch, samples: Mapping[int, Samples], is_high: Mapping[tuple[str, int], bool]
) -> Readings:
    deployment, parts = watch.entry.deployment, [watch.entry.answerer.sandbox.no_readings]
    for station, each in sorted(samples.items()):
        highs = [is_high.get((deployment.stations[station].kind, at), True) for at in range(deployment.width)]
        parts.append(Readings(np.full(len(each.ts), station), each.ts, each.filled(np.array(highs))))
    return Readings(*map(np.concatenate, zip(*parts, strict=True)))


def _lookups(watch: Watch) -> str:
    read = (name for name in watch.entry.deployment.lookups if fold_case(name) in watch.entry.answerer.tables)
    return " or ".join(read) or "its table"
