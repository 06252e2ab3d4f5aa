"""Readings that a query does not need, and that only some strategies send, must not decide a tie."""

from functools import partial

import pytest

from tests.query.sandbox.sample import SANDBOX
from tests.support.ties import JOIN, PROBES, answers

SPAN = "CASE r.node WHEN 1 THEN INTERVAL 1 DAY ELSE to_hours(10 * r.node) END"


@pytest.mark.parametrize(
    ("select", "answer"),
    [
        (f"SELECT arg_max(s.node, s.saturation), arg_max(r.node, r.mm) {JOIN}", (2, 1)),
        (f"SELECT 'é', MIN_BY (-s.node, s.saturation), argmin('n' || r.node, r.mm) {JOIN}", ("é", -4, "n1")),
        (f"WITH j AS (SELECT s.node, r.mm {JOIN}) SELECT (SELECT max_by(node, mm) FROM j)", (2,)),
        (f"SELECT arg_max(r.node, r.node), arg_min(r.node, -r.node::DOUBLE) {JOIN}", (5, 5)),
        (f"SELECT arg_max(nullif(r.node, 5), r.node), arg_min(r.node, nullif(r.node, 1)) {JOIN}", (3, 3)),
        (f"SELECT arg_max(r.node, r.bank_m), arg_max(r.name, r.mm) {JOIN}", (None, None)),
        (f"SELECT arg_max(r.node, r.mm ORDER BY r.node DESC) {JOIN}", (5,)),
        (f'SELECT "arg_max(r.node, r.node)" FROM (SELECT arg_max(r.node, r.node) {JOIN})', (5,)),
        (f"SELECT arg_max(r.node, {SPAN}), arg_min(r.node, {SPAN}) {JOIN}", (5, 1)),
        (f"SELECT min_by(r.ts, r.ts) {JOIN} UNION BY NAME SELECT min_by(r.ts, r.ts) FROM rain r", (1_000,)),
        ("SELECT arg_max(-node, mm) FROM rain", (-1,)),
    ],
)
def test_under_a_join_the_least_of_the_tied_is_taken(select, answer):
    assert answers(select) == answers(select, partial(SANDBOX.run, SANDBOX.prepare(select))) == {answer}


@pytest.mark.parametrize(
    "select",
    [
        "SELECT s.node FROM (FROM rain WHERE mm > 8) r "
        "ASOF JOIN (FROM soil WHERE saturation > 95) s ON r.ts >= s.ts",
        f"SELECT arg_max(10 * r.node + s.node, r.mm) FILTER (r.ts > 0) {JOIN}",
        f"SELECT arg_max(10 * r.node + s.node, r.mm, 1)[1] {JOIN}",
        f"SELECT arg_max_null(10 * r.node + s.node, r.mm) {JOIN}",
        f"SELECT (10 * r.node + s.node).arg_max(r.mm), arg_max(r.node, r.mm) {JOIN}",
        f"SELECT DISTINCT arg_max(10 * r.node + s.node, r.mm) OVER () {JOIN}",
        f"SELECT arg_max((10 * r.node + s.node)::VARCHAR COLLATE NOCASE, r.mm) {JOIN}",
    ],
)
def test_any_other_tie_is_broken_alike_whatever_else_has_reached_the_base(select):
    [answer] = answers(select)
    assert int(answer[0]) % 10 in PROBES


def test_a_whole_row_names_its_field_after_the_call_that_was_written():
    [(text,)] = answers(f"SELECT t::VARCHAR FROM (SELECT arg_max(r.node, r.node) {JOIN}) t")
    assert text == "{'arg_max(r.node, r.node)': 5}"
