"""The rules of docs/desk-rules.md over five weeks, against rows that are worked out here with no SQL."""

import re
import shlex
from dataclasses import replace
from decimal import Decimal
from functools import cache
from pathlib import Path
from statistics import median

import numpy as np
import pytest
from typer.testing import CliRunner

from meshjoin.alarms.model import Rule
from meshjoin.alarms.verdicts import QUIET
from meshjoin.cli.main import app
from meshjoin.cli.offline import refusals
from meshjoin.deployment import DAY_MS, Column, Deployment, Lookup, Settings, Station, Table
from meshjoin.query.answers.slopes import leanings
from meshjoin.query.statements import split_statements
from meshjoin.rehearsal.record import Record
from meshjoin.rehearsal.rehearse import entry_of, rehearse
from meshjoin.rehearsal.windows import Windows
from meshjoin.scenario.model import Scenario, ScheduledQuery, Trace
from meshjoin.scenario.write import write_scenario

PAGE = (Path(__file__).parents[2] / "docs/desk-rules.md").read_text()
BLOCKS = re.findall(r"```sql\n(.*?)```", PAGE, re.DOTALL)
TEXTS = [(each.name, each.sql) for block in BLOCKS for each in split_statements(block)]
OPTIONS = {name: words for words, name in re.findall(r"^-- (--.*)\nCREATE QUERY (\w+)", PAGE, re.MULTILINE)}

MINUTE, QUARTER, HOUR, PERIOD, END = 60_000, 900_000, 3_600_000, 300_000, 35 * DAY_MS
KINDS = dict(enumerate(["rain"] * 7 + ["soil"] * 4 + ["river"] * 2, 1))
GAUGES, PROBES, RIVERS = ([n for n in KINDS if KINDS[n] == kind] for kind in ("rain", "soil", "river"))
BLOCKED, STUCK = 3, 13
LIMITS = [
    (lo, hi, m, most * k)
    for lo, hi, k in [(0, 70, 2), (70, 101, 1)]
    for m, most in [(15, 5), (60, 14), (180, 25), (1440, 45)]
]
RATING = [
    (n, *map(Decimal, band)) for n in RIVERS for band in [("0", "1", "6", "1.5"), ("1", "9", "6", "2.1")]
]


def catchment(node):
    return node % 2


def area(node):
    return 1 + node % 3


@cache
def readings():
    """In tenths, and for rivers in centimetres."""
    dice, ts = np.random.default_rng(5), np.arange(0, END, PERIOD)
    sky = np.zeros(len(ts))
    for start in dice.integers(0, len(ts) - 100, 22):
        length = dice.integers(6, 60)
        sky[start : start + length] += dice.uniform(3, 25) * np.sin(np.linspace(0, np.pi, length))

    def stored(days):
        return np.convolve(sky, np.exp(-np.arange(3_000) * PERIOD / (days * DAY_MS)))[: len(ts)]

    values = {n: dice.poisson(sky * dice.uniform(0.7, 1.3)) for n in GAUGES}
    values |= {n: (500 + stored(2) * dice.uniform(0.3, 0.5)).clip(0, 1_000) for n in PROBES}
    values |= {n: 50 + np.roll(stored(0.1), 9) / 3 + dice.integers(0, 3, len(ts)) for n in RIVERS}
    values[BLOCKED][len(ts) // 2 :] = 0
    values[STUCK][1_000:1_400] = 77
    return {n: Trace(ts, each.astype(np.int32)[:, None]) for n, each in values.items()}


@cache
def scenario():
    columns = {"rain": Column("mm", 5, 1), "soil": Column("saturation", 5, 1), "river": Column("stage", 5, 2)}
    tables = {name: Table(name, PERIOD, 1, (column,)) for name, column in columns.items()}
    stations = tuple(
        Station(
            n,
            kind,
            60 * (n % 4),
            60 * (n // 4),
            {"station": n, "catchment": catchment(n), "area_km2": area(n)},
        )
        for n, kind in {0: "base", **KINDS}.items()
    )
    lookups = {
        "limits": Lookup(("lo", "hi", "minutes", "most_mm"), tuple(LIMITS)),
        "rating": Lookup(("station", "lo", "hi", "c", "b"), tuple(RATING)),
    }
    deployment = Deployment(Settings("desk", tables, 300_000, END), stations, lookups=lookups)
    queries = tuple(ScheduledQuery(*each) for each in TEXTS)
    return Scenario(Path(), deployment, 1, frozenset(), queries, (), None, readings())


def taken(node, start, end):
    return readings()[node].values[start // PERIOD : end // PERIOD, 0]


def rain(node, start, end):
    return int(taken(node, start, end).sum()) / 10


def stage(node, end):
    return int(taken(node, end - QUARTER, end).max()) / 100


def by_soil(start, end):
    last = (end - QUARTER) // HOUR * HOUR
    for node in GAUGES:
        wet = (
            np.mean([taken(n, last, last + QUARTER) for n in PROBES if catchment(n) == catchment(node)]) / 10
        )
        for lo, hi, minutes, most in LIMITS:
            if lo <= wet < hi and (total := rain(node, end - minutes * MINUTE, end)) > most:
                yield node, minutes, total, total / most


def areal(start, end):
    for which in (0, 1):
        own = [n for n in GAUGES if catchment(n) == which]
        yield which, sum(rain(n, start, end) * area(n) for n in own) / sum(map(area, own))


def rise(start, end):
    rises = ((n, round(stage(n, end) - stage(n, start + QUARTER), 2)) for n in RIVERS)
    return [each for each in rises if each[1] > 0.15]


def response(start, end):
    for node in (n for n in RIVERS if stage(n, end) > 1.2):
        own = [n for n in GAUGES if catchment(n) == catchment(node)]
        most = max(rain(n, end - (k + 1) * QUARTER, end - k * QUARTER) for n in own for k in range(2, 9))
        if most > 5:
            yield node, stage(node, end), most


def flow(start, end):
    for node, lo, hi, c, b in RATING:
        if lo <= (h := stage(node, end)) < hi and (q := float(c) * h ** float(b)) > 8:
            yield node, q


def rain_index(start, end):
    weights = 0.9 ** (np.arange((end - start) // QUARTER)[::-1] * QUARTER / DAY_MS)
    return [(n, taken(n, start, end).reshape(-1, 3).sum(axis=1) @ weights / 10) for n in GAUGES]


def rain_30_days(start, end):
    return [(n, rain(n, start, end)) for n in GAUGES]


def storms(start, end):
    for node in GAUGES:
        spells = []
        for at in start + QUARTER * np.flatnonzero(taken(node, start, end).reshape(-1, 3).sum(axis=1)):
            if not spells or at - spells[-1][1] >= 6 * HOUR:
                spells.append([at, at])
            spells[-1][1] = at + QUARTER
        yield from ((node, a, b, rain(node, a, b)) for a, b in spells if 6 * HOUR <= end - b < 7 * HOUR)


def blocked(start, end):
    for node in GAUGES:
        others = median(rain(n, start, end) for n in GAUGES if n != node and catchment(n) == catchment(node))
        if others > 10 and rain(node, start, end) < others / 5:
            yield node, rain(node, start, end), others


def stuck(start, end):
    return [(n, stage(n, end)) for n in RIVERS if len(set(taken(n, start, end))) == 1]


RULES = by_soil, areal, rise, response, flow, rain_index, rain_30_days, storms, blocked, stuck


def test_the_page_has_these_ten_and_the_base_admits_them_together():
    assert [name for name, _ in TEXTS[3:]] == [each.__name__ for each in RULES]
    assert refusals(scenario()) == []


@pytest.mark.parametrize("rule", RULES)
def test_a_rule_gives_its_rows(rule):
    record, count = Record.of_scenario(scenario()), 0
    answerer = entry_of(record.deployment, TEXTS, rule.__name__).answerer
    for answers in Windows(answerer, record, (0, END), lambda: None).answers():
        rows = np.array([[*map(float, row.values())] for row in answers.rows.to_pylist()])
        for at, span in enumerate(answers.spans.tolist()):
            given, expected = sorted(rows[answers.window == at].tolist()), sorted(rule(*span))
            assert len(given) == len(expected) and np.allclose(given, expected, rtol=1e-12), span
            count += len(given)
    assert count >= 3


@pytest.mark.parametrize("name", [name for name, words in OPTIONS.items() if "--covers" not in words])
def test_a_rule_that_states_no_covers_is_proved_to_have_no_top(name):
    answerer = entry_of(scenario().deployment, TEXTS, name).answerer
    assert not leanings(answerer, answerer.deciding_names, [], None, has_bands=False).open


@pytest.mark.parametrize("name", OPTIONS)
def test_a_rule_with_its_options_raises_alarms_and_clears_them(name, tmp_path):
    write_scenario(replace(scenario(), folder=tmp_path / "desk"))
    words = ["alarm", "try", name, *shlex.split(OPTIONS[name]), "--scenario", str(tmp_path / "desk")]
    result = CliRunner().invoke(app, words)
    assert result.exit_code == 0 and "Warning" not in result.stderr, result.output
    _, *alarms = result.stdout.splitlines()
    assert alarms and sum("still open" in each for each in alarms) <= len(alarms) // 2


def test_storms_that_are_followed_side_by_side_give_the_alarms_of_one_pass(monkeypatch):
    """An alarm takes 15 hours to clear, so some storms begin with one open."""

    def alarms():
        rule = Rule(place=["station"], value="rise_m", clear_after=60)
        return rehearse(
            Record.of_scenario(scenario()), (0, 20 * DAY_MS), TEXTS, {}, "rise", rule
        ).tried.alarms

    monkeypatch.setattr("meshjoin.rehearsal.examination.examine", lambda _, __, c: dict.fromkeys(c, QUIET))
    together = alarms()
    monkeypatch.setattr("meshjoin.rehearsal.alarms.STORMS_AT_ONCE", 1)
    assert together == alarms()
    assert len(together) > 2 and any(each.last_match_ms - each.since_ms > 10 * HOUR for each in together)
