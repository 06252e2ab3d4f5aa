"""What ordinary trials never draw, and where wrong answers have come from.

An odd trial is a small mesh with sensors that keep no beat, and with SQL that few would write. Queries with
awkward windows come and go, which changes the length of a round, and nodes are struck just as it changes.
Half of the trials are long enough for nodes to be away for most of an hour.
"""

from collections.abc import Iterator
from dataclasses import replace
from importlib.resources import files
from random import Random

import numpy as np

from meshjoin.base.catalog.queries import INSTALL_MS
from meshjoin.deployment import Settings, Table, value_range
from meshjoin.lab.aim import MINUTE_MS, with_faults
from meshjoin.scenario.generate.faults import CATCH_UP_MS, draw_fault, with_random_back
from meshjoin.scenario.generate.queries import window_clause
from meshjoin.scenario.model import Fault, Scenario, ScheduledQuery, Trace

UNUSUAL_SQL, TIED_SQL = (
    [line for line in files("meshjoin.lab").joinpath(name).read_text().splitlines() if line[:2].strip("-")]
    for name in ("unusual.sql", "tied.sql")
)
FIRST_TIED_SEED = 20_000_000  # from here on, two queries of an odd trial hang on ties
AWKWARD_WINDOWS_S = (
    (20, 20),
    (21, 21),
    (22, 22),
    (25, 25),
    (29, 29),
    (40, 40),
    (50, 50),
    (100, 50),
    (20, 60),
)
"""Each calls for a round that is shorter than the usual 30 s."""
EVEN_WINDOWS_S = ((30, 30), (30, 30), (60, 60), (90, 30))
SHORTEST_ABSENCE_MS = 600_000
STRETCH_MS = 20_000, 150_000  # for which a sensor keeps to one pace
WILD_SHARE, NULL_SHARE = 0.01, 0.1  # of the values of a sensor that has any such


def with_oddities(scenario: Scenario, dice: Random) -> Scenario:
    scenario = _with_uneven_sampling(scenario, dice)
    settings = scenario.deployment.settings
    unusual = [_query(f"unusual_{n}", dice.choice(UNUSUAL_SQL), EVEN_WINDOWS_S, dice) for n in (1, 2, 3)]
    if scenario.seed >= FIRST_TIED_SEED:
        unusual[1:] = [_query(f"tied_{n}", dice.choice(TIED_SQL), EVEN_WINDOWS_S, dice) for n in (1, 2)]
    visitors = [_visitor(f"visitor_{n}", settings, dice) for n in range(1, dice.randint(2, 5))]
    scenario = replace(scenario, queries=(*scenario.queries, *unusual, *visitors))
    faults = [fault for visitor in visitors for fault in _beside_its_changes(scenario, visitor, dice)]
    return with_faults(scenario, *map(with_random_back, [*faults, *_long_absences(scenario, dice)]))


def _query(name: str, select: str, windows_s: tuple[tuple[int, int], ...], dice: Random) -> ScheduledQuery:
    select = select.replace("@mm", f"{dice.randint(0, 100) / 10}").replace("@wet", f"{dice.randint(70, 97)}")
    select = select.replace("@pairs", "rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)")
    return ScheduledQuery(name, f"CREATE QUERY {name} AS\n{select}\n{window_clause(*dice.choice(windows_s))}")


def _visitor(name: str, settings: Settings, dice: Random) -> ScheduledQuery:
    """It stays for a few windows. Flags and totals are what the nodes keep from one round to the next."""
    select = dice.choice(
        (
            "SELECT DISTINCT node FROM rain WHERE mm > @mm",
            "SELECT DISTINCT s.node FROM @pairs WHERE r.mm > @mm AND s.saturation > @wet",
            "SELECT count(*) AS n, sum(saturation) AS total FROM soil",
            "SELECT r.node, count(*) AS n FROM @pairs WHERE r.mm > @mm GROUP BY 1",
            dice.choice(UNUSUAL_SQL),
        )
    )
    submit_ms = dice.randint(settings.warmup_ms // 2, settings.duration_ms - INSTALL_MS - MINUTE_MS)
    drop_ms = submit_ms + dice.randint(1, INSTALL_MS + 4 * MINUTE_MS)
    return replace(_query(name, select, AWKWARD_WINDOWS_S, dice), submit_ms=submit_ms, drop_ms=drop_ms)


def _beside_its_changes(scenario: Scenario, visitor: ScheduledQuery, dice: Random) -> Iterator[Fault]:
    """A node may miss the new length of a round altogether, or come back in the midst of the change."""
    for change_ms in (visitor.submit_ms, visitor.drop_ms or 0):
        kind = dice.choice(("pause", "pause", "pause", "crash", "crash", "sleep", "rollback", "base"))
        start_ms = change_ms + dice.randint(-MINUTE_MS // 2, MINUTE_MS)
        fault = draw_fault(scenario.deployment, kind, start_ms, dice)
        yield replace(fault, end_ms=start_ms + dice.randint(500, dice.choice((10, 40, 150)) * 1000))


def _long_absences(scenario: Scenario, dice: Random) -> Iterator[Fault]:
    """Each ends early enough for the revisions to be owed."""
    settings = scenario.deployment.settings
    room_ms = settings.finish_ms - CATCH_UP_MS - settings.warmup_ms
    for _ in range(dice.randint(1, 3) if room_ms > SHORTEST_ABSENCE_MS else 0):
        length_ms = dice.randint(SHORTEST_ABSENCE_MS, room_ms)
        start_ms = settings.warmup_ms + dice.randint(0, room_ms - length_ms)
        kind = dice.choice(("sleep", "sleep", "partition", "pause", "crash"))
        yield replace(draw_fault(scenario.deployment, kind, start_ms, dice), end_ms=start_ms + length_ms)


def _with_uneven_sampling(scenario: Scenario, dice: Random) -> Scenario:
    """The weather stays: each new sample has the value of the last one that the generator made."""
    deployment, readings = scenario.deployment, {}
    tables = {name: _odd_table(table, dice) for name, table in deployment.settings.tables.items()}
    for node, trace in scenario.readings.items():
        table = tables[deployment.stations[deployment.index_of[node]].kind]
        ts = np.fromiter(_sample_times(table, deployment.settings.finish_ms, dice), np.int64)
        values = trace.values[np.maximum(np.searchsorted(trace.ts, ts, "right") - 1, 0)]
        readings[node] = Trace(ts, values)
        for column, own in zip(table.columns, values.T, strict=True):
            for share, odd in (
                (WILD_SHARE, value_range(column)),
                (NULL_SHARE * column.nullable, [column.null]),
            ):
                for row in dice.sample(range(len(own)), int(dice.choice((0, 0, share)) * len(own))):
                    own[row] = dice.choice(odd)
    settings = replace(deployment.settings, tables=tables)
    return replace(scenario, deployment=replace(deployment, settings=settings), readings=readings)


def _odd_table(table: Table, dice: Random) -> Table:
    columns = tuple(replace(column, nullable=dice.random() < 0.25) for column in table.columns)
    period_ms = dice.choice((table.period_ms, table.period_ms, 7_000, 13_000, 30_000, 60_000))
    return Table(table.name, period_ms, dice.choice((1, 2, 4)), columns)


def _sample_times(table: Table, finish_ms: int, dice: Random) -> Iterator[int]:
    """Stretches that are steady, hurried, erratic or nearly silent. Some sensors begin on a window's edge."""
    period_ms, least_ms = table.period_ms, -(-table.period_ms // table.burst)
    paces_ms = [(period_ms, period_ms)] * 2
    if dice.random() < 0.75:
        paces_ms += [(least_ms, least_ms), (period_ms, period_ms + 300), (least_ms, 2 * period_ms)]
        paces_ms += [(3 * period_ms, 8 * period_ms)]
    at_ms = dice.choice((0, 1, period_ms - 1, dice.randrange(period_ms), dice.randrange(period_ms)))
    while at_ms < finish_ms:
        pace_ms, until_ms = dice.choice(paces_ms), min(at_ms + dice.randint(*STRETCH_MS), finish_ms)
        while at_ms < until_ms:
            yield at_ms
            at_ms += dice.randint(*pace_ms)
