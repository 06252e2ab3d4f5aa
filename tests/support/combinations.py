"""Draws the combinations that wrong totals have come from, on a mesh of three gauges and two probes.

Windows are no multiple of the round, and several end together. Nodes reboot in bursts, and are struck as a
window ends and again as the next does. Texts, a table and the fleet change in mid-window. The verifier judges
every report against DuckDB. For more seeds than the tests draw:

    python -m tests.support.combinations FIRST COUNT
"""

import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from decimal import Decimal
from random import Random
from typing import NamedTuple

from meshjoin.base.catalog.tables import with_tables
from meshjoin.deployment import Lookup
from meshjoin.query.statements import statement_name
from meshjoin.verify.outages import SLACK_MS, Outages
from meshjoin.verify.record import read_record
from meshjoin.wire.frame import Frame
from meshjoin.wire.messages import Message, Reply
from tests.support.fleet import change
from tests.support.mesh import WARMUP_S, Mesh, columns_of, summary
from tests.support.rolling_joins import NEAR

BASE, RELAY, GAUGES, PROBES = 0, 1, (2, 3, 4), (5, 6)
PANES_S = 305, 310, 330, 370, 450, 450, 600
CALM_S = 520  # at the end. With the drain, that is long enough for every revision to be owed
FIRST_LIMITS = dict(zip(GAUGES, (7, 7, 6.55), strict=True))
OWN_LIMIT = "JOIN limits l ON l.node = r.node WHERE r.mm > l.most"
TOTALS = (
    "SELECT node, count(*), sum(mm) FROM rain GROUP BY node HAVING count(*) > @",
    "SELECT count(*), sum(mm), max(mm) FROM rain",
    "SELECT node, max(mm), count(*) FROM rain WHERE mm > @ GROUP BY node",
    "SELECT DISTINCT node FROM rain WHERE mm > @ + 2",
    f"SELECT r.node, count(*), sum(r.mm - l.most), min(r.mm) FROM rain r {OWN_LIMIT} GROUP BY 1",
    f"SELECT r.node, min(r.mm), avg(r.mm) FROM rain r {OWN_LIMIT} GROUP BY 1 HAVING count(*) > @",
)
JOINS = (
    f"SELECT r.node, count(*), sum(r.mm - l.most) {NEAR} {OWN_LIMIT} AND s.saturation > 96 GROUP BY 1",
    f"SELECT count(*), sum(r.mm * s.saturation) {NEAR} WHERE r.mm > @",
    f"SELECT count(DISTINCT s.node) {NEAR} {OWN_LIMIT} AND r.mm + s.saturation > 100 + @",
)
PARTNERS_JOINS = (
    f"SELECT r.node, max(r.mm), count(*) {NEAR} WHERE r.mm > @ AND abs(r.ts - s.ts) < 30000 GROUP BY 1",
    f"SELECT r.node, count(*) {NEAR} WHERE r.mm + 3 * r.node > 12 + @ AND s.saturation > 96 GROUP BY 1",
    f"SELECT DISTINCT s.node {NEAR} WHERE r.mm > @ + 2 AND s.saturation > 96",
    f"SELECT r.node, s.node AS probe, r.ts {NEAR} WHERE r.mm > @ + 2.3 AND s.saturation > 98.3",
)
BY_GAUGE = f"{NEAR} JOIN limits l ON l.node = r.node WHERE"
RESHAPED_JOINS = (  # which are compiled otherwise, or pair others, once a source has left
    f"SELECT r.node, count(*) {BY_GAUGE} r.mm > @ AND s.saturation > 90 + l.most GROUP BY 1",
    f"SELECT DISTINCT r.node {BY_GAUGE} r.mm > @ + 2 AND s.saturation > 91.4 + l.most",
    f"SELECT s.node, sum(s.saturation * (l.most - 7)), max(r.mm) {BY_GAUGE} r.mm > @ GROUP BY 1",
    "SELECT a.node, count(*) FROM rain a JOIN rain b ON a.node < b.node AND a.mm > @ AND b.mm > 9 GROUP BY 1",
    "SELECT r.node, count(*) FROM rain r JOIN soil s ON r.node * s.node % 7 IN (3, 4) AND r.mm > @ + 2 "
    "GROUP BY 1",
)
CORRECTED = "SELECT r.node, sum(r.mm * l.most), max(r.mm * l.most)"
LATECOMERS = (
    f"{CORRECTED} FROM rain r JOIN limits l ON l.node = r.node WHERE r.mm > @ GROUP BY 1",
    f"{CORRECTED} {BY_GAUGE} r.mm > @ GROUP BY 1",
    "SELECT node, ts, mm FROM rain WHERE mm > @ + 1",
)
FIRST_WITH_PARTNERS, FIRST_RESHAPED, FIRST_LATE = 10_000, 50_000, 60_000  # earlier seeds keep their meaning
REBOOTS = "crash", "wipe", "rollback"
MOST_REPEATS = 20  # of one answer to one request


class Draw(NamedTuple):
    end_s: int  # of the last window that is owed
    strategy: str
    texts: list[str]
    stopped: list[tuple[int, int, int]]  # a sensor, and from when to when
    events: list[tuple]  # each begins with its time and its kind


def draw(seed: int) -> Draw:
    dice = Random(f"combinations {seed}")
    pane_s = dice.choice(PANES_S)
    last_s, texts, events = 6 * pane_s, [], []
    for number in range(dice.randint(2, 4)):
        selects = JOINS if number and dice.random() < 0.35 else TOTALS
        size, advance = dice.choice(
            ((1, 1), (2, 2), (3, 3), (2, 1), (3, 1), (4, 1)) if number else ((1, 1), (2, 1))
        )
        window = f"HOPPING (SIZE {size * pane_s} SECONDS, ADVANCE BY {advance * pane_s} SECONDS)"
        select = dice.choice(selects)
        texts.append(summary(f"q{number}", select.replace("@", "7"), window))
        for _ in range(dice.choice((0, 0, 1, 2))):
            other = dice.choice((select, dice.choice(selects))).replace("@", dice.choice(("6", "7", "7.05")))
            sql = summary(f"q{number}", other, window)
            events.append((dice.randint(pane_s, last_s), "text", sql, dice.random() < 0.8))
    if short_s := dice.choice((0, 10, 10, 21, 25)):
        heavy = "SELECT DISTINCT node FROM rain WHERE mm > 50"
        texts.append(summary("short", heavy, f"TUMBLING (SIZE {short_s} SECONDS)"))
    mm = FIRST_LIMITS
    for at_s in sorted(dice.randint(pane_s, last_s) for _ in range(dice.choice((0, 1, 3)))):
        mm = {**mm, dice.choice(GAUGES): dice.choice((6.55, 7, 7, 7.5, 8))}
        events.append((at_s, "table", mm))
    if dice.random() < 0.3:
        events.append((dice.randint(pane_s, last_s), "retire", dice.choice((GAUGES[-1], PROBES[-1]))))
    from_s = dice.randint(1, 4) * pane_s + dice.randint(-25, 5)
    stopped = [(dice.choice(GAUGES), from_s, from_s + dice.randint(1, 3) * pane_s + dice.randint(0, 30))]
    events += [
        (dice.randint(WARMUP_S, last_s), "rain", dice.choice((0, 6))) for _ in range(dice.randint(0, 2))
    ]
    events += (faults := [each for _ in range(dice.randint(1, 4)) for each in _faults(dice, pane_s)])
    if seed >= FIRST_WITH_PARTNERS and dice.random() < 0.5:
        sql, retirements, fault = _leavers_and_partner(
            dice, pane_s, RESHAPED_JOINS * 2 * (seed >= FIRST_RESHAPED)
        )
        texts.append(sql)
        faults.append(fault)
        events = [*(each for each in events if each[1] != "retire"), *retirements, fault]
    if seed >= FIRST_LATE:
        events += _latecomers(dice, pane_s, mm)
    end_s = max(last_s, *(at_s + for_s for at_s, *_, for_s in faults)) + CALM_S
    strategy = dice.choice(("auto", "path", "path"))
    return Draw(end_s, strategy, texts, stopped * (dice.random() < 0.4), sorted(events, key=lambda e: e[0]))


def _leavers_and_partner(dice: Random, pane_s: int, more: tuple[str, ...]) -> tuple[str, list[tuple], tuple]:
    """A join, of which one or two sources are retired within a window of a partner's fault."""
    size, advance = dice.choice(((1, 1), (2, 2), (3, 3), (2, 1), (3, 1)))
    window = f"HOPPING (SIZE {size * pane_s} SECONDS, ADVANCE BY {advance * pane_s} SECONDS)"
    select = dice.choice((*JOINS, *PARTNERS_JOINS, *more)).replace("@", "7")
    leavers, at_s = dice.sample((GAUGES[-1], PROBES[-1]), dice.choice((1, 1, 2))), dice.randint(3, 4) * pane_s
    retirements = [(at_s + dice.randint(0, pane_s), "retire", node) for node in leavers]
    partner = dice.choice(PROBES if leavers[0] in GAUGES else GAUGES)
    kind = dice.choice(("crash", "crash", "pause", "partition", "wipe", "rollback"))
    fault = at_s + dice.randint(-pane_s, pane_s), "fault", kind, partner, dice.choice((2, 20, 90, pane_s))
    return summary("partners", select, window), retirements, fault


def _latecomers(dice: Random, pane_s: int, mm: dict[int, float]) -> Iterator[tuple]:
    """Queries that begin at once, and may be dropped. One is a total whose first window never ends."""
    for number in range(dice.randint(1, 2)):
        size, advance = dice.choice(((2, 2), (3, 1), (4, 1)))
        window = f"HOPPING (SIZE {size * pane_s} SECONDS, ADVANCE BY {advance * pane_s} SECONDS)"
        select, at_s = dice.choice((*LATECOMERS * 2, *TOTALS, *JOINS)), dice.randint(pane_s, 5 * pane_s)
        yield at_s, "submit", summary(f"late{number}", select.replace("@", "7"), window)
        if dice.random() < 0.4:
            yield dice.randint(at_s + 1, 6 * pane_s), "drop", f"late{number}"
    if dice.random() < 0.4:
        days = summary("days", TOTALS[2].replace("@", "7"), "HOPPING (SIZE 25 HOURS, ADVANCE BY 15 MINUTES)")
        yield dice.randint(3 * pane_s, 6 * pane_s), "submit", days
    if dice.random() < 0.4:
        yield dice.randint(pane_s, 6 * pane_s), "table", {**mm, dice.choice(GAUGES): None}


def _faults(dice: Random, pane_s: int) -> Iterator[tuple]:
    node, edge_s = dice.choice((*GAUGES, *GAUGES, *PROBES)), dice.randint(2, 5) * pane_s
    match dice.choice(("edges", "edges", "edges", "reboots", "any")):
        case "edges":
            down_s = dice.randint(3, 25)
            kind = dice.choice(("crash", "crash", "pause"))
            yield edge_s - down_s + dice.choice((0, 0, 1, 4, -3)), "fault", kind, node, down_s
            yield edge_s + pane_s - dice.randint(5, 20), "fault", "sleep", node, dice.randint(40, 130)
        case "reboots":
            step_s = dice.randint(8, 30)
            for reboot in range(dice.randint(7, 12)):
                yield edge_s - pane_s + 20 + step_s * reboot, "fault", "crash", node, 3
        case "any":
            kind = dice.choice(("crash", "pause", "sleep", "partition", "wipe", "rollback"))
            node = dice.choice((BASE, RELAY)) if kind == "crash" else node
            yield edge_s - dice.randint(0, pane_s), "fault", kind, node, dice.randint(5, pane_s + 60)


def problems(seed: int) -> list[str]:
    mesh = played(draw(seed), answers := Counter[tuple]())
    found = [*map(str, mesh.verdict(operated=True).violations), *_hidden_dead_sensors(mesh)]
    return found + [f"{times} times: {facts}" for facts, times in answers.items() if times > MOST_REPEATS]


def played(drawn: Draw, answers: Counter[tuple]) -> Mesh:
    def note(frame: Frame, message: Message) -> None:
        if isinstance(message, Reply) and frame.dst == BASE:
            facts = tuple(fact[:3] for fact in message.facts if hasattr(fact, "start_ms"))
            answers[facts] += bool(facts)

    mesh = columns_of("base", "relay", "rain rain rain soil soil", seconds=drawn.end_s - WARMUP_S).noisy(35)
    mesh.deployment = replace(mesh.deployment, lookups={"limits": _limits(FIRST_LIMITS)})
    for each in drawn.stopped:
        mesh.not_sampling(*each)
    mesh.running(*drawn.texts, strategy=drawn.strategy).measure(rain=6, soil=95)
    mesh.listen(note)
    base_back_s, submitted = 0, set[str]()
    for at_s, *event in drawn.events:
        mesh.run_to(at_s)
        match event:
            case "rain", mm:
                mesh.measure(rain=mm)
            case "fault", kind, node, for_s:
                mesh.fault(kind, node, for_s=for_s)
                base_back_s = max(base_back_s, (at_s + for_s) * (node == BASE))
            case _ if at_s <= base_back_s:
                pass
            case "text", sql, at_once:
                assert mesh.base.catalog_api.replace(1000 * at_s, sql, at_once=at_once).admitted
            case "submit", sql:
                assert mesh.base.catalog_api.submit(1000 * at_s, sql, at_once=True).admitted
                submitted.add(statement_name(sql))
            case "drop", name if name in submitted:
                mesh.base.catalog_api.drop(1000 * at_s, name)
            case "table", mm:
                assert mesh.base.catalog_api.load_table(1000 * at_s, "limits", _limits(mm)).version
            case "retire", node:
                change(mesh, lambda fleet, node=node: fleet.retire(node))
    return mesh


def _limits(mm: dict[int, float]) -> Lookup:
    return Lookup(
        ("node", "most"), tuple((node, each and Decimal(f"{each:.3f}")) for node, each in mm.items())
    )


def _hidden_dead_sensors(mesh: Mesh) -> Iterator[str]:
    """The first query is a total of one table, and the first two gauges are never retired.

    So it is complete only with their word for all of a window, unless one has no threshold. Of that one the
    base can know nothing if it was away, or if it rebooted and so may have lost readings."""
    record, outages = (
        read_record(mesh.folder),
        Outages(mesh.scenario, mesh.simulation.world.outages, SLACK_MS),
    )
    for report in (each for each in mesh.reports() if (each.query, each.status) == ("q0", "complete")):
        span, title = (report.window_start, report.window_end), f"q0, window to {report.window_end // 1000} s"
        away = outages.maybe_cut_off(report.window_end, report.reported_at)
        unneeded = _without_threshold(mesh, report.query_id)
        unknown = {n for n in unneeded if away[n] or outages.log_in_doubt(n, *span, report.reported_at)}
        if hidden := set(GAUGES[:2]) - record.sampled(*span) - unknown - set(report.no_reading):
            yield f"{title}: does not list {hidden}, with no reading"
        rebooted = {
            node
            for fault in mesh.simulation.world.outages
            if fault.kind in REBOOTS and span[0] < fault.start_ms < span[1]
            for node in fault.nodes
        }
        if guessed := rebooted & unneeded & set(report.no_reading):
            yield f"{title}: lists {guessed} with no reading, whose log may have lost some"


def _without_threshold(mesh: Mesh, query_id: int) -> set[int]:
    text = mesh.archive.query(query_id)
    tables = with_tables(mesh.deployment, mesh.archive.every_table_version(), text.tables_version).lookups
    return {node for node, most in tables["limits"].rows if most is None and OWN_LIMIT in text.sql}


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    failed = 0
    for seed in range(first, first + count):
        failed += bool(found := problems(seed))
        print(seed, "; ".join(found[:3]) or "holds", flush=True)
    sys.exit(bool(failed))
