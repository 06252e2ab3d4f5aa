"""Draws queries that go by an order, over readings in which nothing that decides a row ties.

DuckDB then has one answer to the text as it is written, and breaking ties must not change it.

    python -m tests.support.drawn_orders FIRST COUNT
"""

import sys
from dataclasses import replace
from random import Random

from meshjoin.query.model import QueryError
from tests.support import catchments
from tests.support.ties import answerer_of, are_same, by_the_verifier, from_the_mesh, rows_of

UNIQUE = "ts", "mm", "-mm", "ts + mm / 100", "name(mm) COLLATE NOCASE"
COARSE = "node", "ts // 9000", "nullif(mm // 8, 1)", "name(node) COLLATE NOCASE"
VALUES = "mm", "ts", "nullif(node, 3)", "name(mm)"
BY_PLACE = "row_number({o})", "ntile(3{o})", "lag({v}{o})", "lead({v}, 2{o})", "lead({v}{o} IGNORE NULLS)"
BY_PLACE += ("fill(nullif(mm, 9){o})",)
BY_FRAME = "first_value({v}{o})", "last_value({v}{o} IGNORE NULLS)", "nth_value({v}, 2{o})"
RANKS = "rank({o})", "percent_rank({o})", "cume_dist({o})"
SEQUENCES = "first({v}{o})", "last({v}{o})", "any_value({v}{o})", "list({v}{o})", "string_agg(({v})::TEXT{o})"
ORDERLESS = "sum(mm)", "count(DISTINCT node)", "arg_max({v}, {u})", "min_by({v}, {u}, 2)", "median(mm)"
ORDERLESS += (
    "arg_min_null({v}, {u})",
    "arg_max_nulls_last({v}, {u})",
    "list(DISTINCT node ORDER BY node DESC)",
)
BOUNDS = "UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW", "1 FOLLOWING", "UNBOUNDED FOLLOWING"
FILTERS = (
    "mm > 3",
    "mm > 9",
    "node <> 3",
    "kind COLLATE NOCASE = 'RAIN'",
    "mm > 3 AND kind COLLATE NOCASE IN ('Rain')",
)


def _order(random, *keys):
    ways = "", " DESC", " NULLS FIRST", " DESC NULLS FIRST"
    return " ORDER BY " + ", ".join(random.choice(each) + random.choice(ways) for each in keys)


def _total(random):
    return _order(random, *random.choice([[UNIQUE], [COARSE, UNIQUE]]))


def _call(random, calls, order=""):
    return random.choice(calls).format(v=random.choice(VALUES), u=random.choice(UNIQUE), o=order)


def _window(random):
    """The order that decides is in the call, or in OVER, or in both."""
    calls = random.choice([BY_PLACE, BY_PLACE, BY_FRAME, RANKS, SEQUENCES, ORDERLESS])
    own = _total(random) * (calls is not ORDERLESS and random.random() < 0.6)
    is_total = not (own or calls in (ORDERLESS, RANKS)) or random.random() < 0.3
    order = _total(random) if is_total else random.choice(["", _order(random, COARSE)])
    first, last = sorted(random.choices(range(5), k=2))
    unit = random.choice(["", "ROWS" * is_total, "GROUPS" * bool(order), "RANGE"])
    frame = f" {unit} BETWEEN {BOUNDS[min(first, 3)]} AND {BOUNDS[max(last, 1)]}" * bool(unit)
    frame += random.choice(["", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"]) * bool(unit)
    partition = random.choice(["", *(f"PARTITION BY {key}" for key in COARSE)])
    call = f"{_call(random, calls, own)} OVER ({partition}{order}{frame})"
    rows = f"FROM rain WHERE {random.choice(FILTERS)}"
    if calls is BY_PLACE and random.random() < 0.3:
        return f"SELECT ts {rows} QUALIFY row_number({own}) OVER ({partition}{order}{frame}) <= 2"
    return f"SELECT ts, {call} {rows}"


def _aggregate(random):
    call = _call(random, SEQUENCES, _total(random)) if random.random() < 0.6 else _call(random, ORDERLESS)
    call += random.choice(["", " FILTER (mm > 6)"])
    rows = random.choice(["rain", "(FROM rain)", "rain JOIN thresholds USING (catchment)"])
    return f"SELECT catchment, {call} FROM {rows} WHERE {random.choice(FILTERS)} GROUP BY 1"


def _kept(random):
    distinct = random.choice(["", f"DISTINCT ON ({random.choice(COARSE)}) "])
    limit = random.choice([" LIMIT 3", " LIMIT 2 OFFSET 1", "" if distinct else " OFFSET 4"])
    return f"SELECT {distinct}node, ts FROM rain WHERE {random.choice(FILTERS)}{_total(random)}{limit}"


def _asof(random):
    left, right = random.choice(
        [
            ("r.ts", "s.ts"),
            ("r.mm", "s.saturation"),
            ("epoch_ms(r.ts)", "epoch_ms(s.ts) + INTERVAL 1 SECOND"),
            ("name(r.mm)", "name(s.saturation)"),
            ("name(r.mm) COLLATE NOCASE", "name(s.saturation)"),
        ]
    )
    test = f"{left} {random.choice(['<', '<=', '>', '>='])} {right}"
    test += random.choice(["", " AND r.catchment = s.catchment", " AND r.kind COLLATE NOCASE <> s.kind"])
    shown = random.choice(["", ", r.kind COLLATE NOCASE"])
    join, kept = (
        random.choice(["", "LEFT "]),
        random.choice(FILTERS[:2] + FILTERS[3:4]).replace("kind", "r.kind"),
    )
    return f"SELECT r.ts, s.ts{shown} FROM rain r ASOF {join}JOIN soil s ON {test} WHERE {kept}"


def drawn_select(random):
    """A name is a letter that rises with the number, and is a capital for every other one."""
    select = random.choice([_window, _window, _window, _aggregate, _kept, _asof])(random)
    for number in "mm", "node", "r.mm", "s.saturation":
        select = select.replace(f"name({number})", f"chr((64 + {number} + 32 * ({number} % 2))::INT)")
    return select


def untied_window(random):
    """One reading fails the filters. Over a bare scan, DuckDB itself ignores `row_number`'s own order."""
    times = random.sample(range(1_000, 30_000, 500), 24)
    values = random.sample(range(20, 260, 10), 24)
    drawn = zip(random.choices(range(1, 6), k=24), times, values, strict=True)
    return catchments.readings(*drawn, (3, 500, 10))


def outcome_of(seed):
    """`invalid` if DuckDB itself has no such form."""
    select = drawn_select(random := Random(seed))
    try:
        answerer = answerer_of(select)
    except QueryError:
        return "invalid", select
    as_written = replace(answerer.prepared, untied=None)
    for window in untied_window(random), untied_window(random):
        rows = rows_of(answerer.sandbox.run(as_written, window))
        if not are_same(rows, rows_of(answerer.answer(window))):
            return "wrong", select
        if not are_same(rows, from_the_mesh(answerer, window)):
            return "wrong from the mesh", select
    if answerer.open_tie():
        return "refused", select
    return "agrees" if are_same(rows, by_the_verifier(select, window)) else "wrong by the verifier", select


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    for seed in range(first, first + count):
        print(seed, *outcome_of(seed), sep="\t", flush=True)
