"""Questions about the past, through the API, on a small mesh. The truth is the verifier's."""

from collections import Counter
from contextlib import closing
from dataclasses import replace
from decimal import Decimal

import pytest

from meshjoin.deployment import Hardware
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe, Weather
from meshjoin.scenario.model import Fault, ScheduledQuery, Trace
from meshjoin.serve.errors import Refused
from meshjoin.serve.questions import Asking
from meshjoin.verify.question import Question
from meshjoin.verify.truth import Truth
from meshjoin.verify.verdict import verify
from tests.support.served import WARMUP_S, VirtualMesh, flood

NEAR = "FROM rain g JOIN soil p ON ST_DWithin(g.pos, p.pos, 250)"
READINGS = "SELECT node, ts, mm FROM rain"
TOTALS = "SELECT node, count(*) AS readings, sum(mm) AS total FROM rain GROUP BY node"
PROBES = "SELECT node, count(*) AS readings, sum(saturation) AS total FROM soil GROUP BY node"
SHAPES = [
    READINGS,
    PROBES,
    f"SELECT g.node, g.ts, p.node AS probe, p.ts AS probe_ts {NEAR} WHERE g.mm > 14 AND p.saturation > 95",
    f"SELECT DISTINCT p.node {NEAR} WHERE g.mm > 12 AND p.saturation > 93",
    f"SELECT g.catchment, count(*), sum(g.mm * p.saturation) AS wet {NEAR} WHERE g.mm > 9 GROUP BY 1",
    "SELECT ts // 60000 AS minute, max(mm) AS peak FROM rain GROUP BY 1 ORDER BY 1; ",
]
DURATION_S = 3600


class StormyMesh(VirtualMesh):
    """Its one live query keeps most readings at home, so the past is on the nodes."""

    def __init__(self, folder, hardware=None, live=None):
        recipe = Recipe(
            nodes=20,
            weather=Weather.STORM,
            warmup_s=WARMUP_S,
            duration_s=DURATION_S,
            hardware=hardware or Hardware(),
        )
        queries = (ScheduledQuery("flood", live or flood(mm=30)),)
        self.scenario = replace(build_scenario(recipe, folder), queries=queries)
        self.gauges = [
            station.node for station in self.scenario.deployment.stations if station.kind == "rain"
        ]
        super().__init__(folder, change=lambda _: self.scenario)

    def answered(self, client, question, within_s=900):
        for _ in range(within_s // 10):
            self.advance(10)
            if (question := client.question(question.id)).ended_ms:
                return question
        raise AssertionError(f"it never ended: {question}")

    def truth(self, question, without=()):
        """`without` are the nodes to leave out. No test crashes a node and then counts on its readings."""
        kept = dict(self.scenario.readings)
        for node in without:
            kept[node] = Trace(kept[node].ts[:0], kept[node].values[:0])
        truth, size_ms = Truth(replace(self.scenario, readings=kept), None), question.to_ms - question.from_ms
        meaning = truth.meaning_of(Question("once", question.sql.rstrip("; "), size_ms, size_ms, range(0)))
        rows = truth.window_rows(meaning, question.from_ms)
        return Counter(tuple(float(v) if isinstance(v, Decimal) else v for v in row) for row in rows)


def rows_of(client, question):
    return Counter(
        tuple(v for k, v in row.items() if k != "provisional") for row in client.answer(question.id)
    )


def asking(sql, from_s, to_s, **more):
    return Asking(sql=sql, from_ms=round(1000 * from_s), to_ms=round(1000 * to_s), **more)


@pytest.fixture
def mesh(tmp_path):
    with closing(StormyMesh(tmp_path)) as mesh:
        mesh.advance(1800)
        yield mesh


def test_questions_of_every_shape_get_the_truth_and_the_live_query_keeps_its_promises(tmp_path):
    with closing(StormyMesh(tmp_path)) as mesh, mesh.client() as client:
        mesh.advance(1800)
        spans_s = [(n * 200 + 3.217, n * 200 + 404.5) for n in range(len(SHAPES))]
        asked = [client.ask(asking(sql, *span_s)) for sql, span_s in zip(SHAPES, spans_s, strict=True)]
        for question in asked:
            question = mesh.answered(client, question)
            assert (question.state, question.missing) == ("complete", [])
            assert question.rows and rows_of(client, question) == mesh.truth(question), question.sql
        assert [query.name for query in client.queries()] == ["flood"]
        mesh.advance(DURATION_S + 120 - mesh.now_ms // 1000)
    verdict = verify(mesh.scenario, tmp_path)
    assert verdict.violations == () and verdict.delivery.complete_at_first == verdict.delivery.windows > 100


def test_the_cost_is_shown_first_and_what_was_fetched_once_is_never_fetched_again(mesh, client):
    whole = asking(PROBES, 0, 1500)
    cost = client.preview_question(whole).cost
    assert cost.readings_to_fetch == cost.readings == 150 * cost.sources and client.questions() == []
    radios = mesh._simulation.world.medium.transceivers
    before_mj = sum(radio.spent_mj for node, radio in radios.items() if node)
    question = client.ask(whole)
    assert client.ask(whole).id == question.id and question.state == "waiting"
    with pytest.raises(Refused, match="has no answer"):
        next(client.answer(question.id))
    question = mesh.answered(client, question)
    spent_j = (sum(radio.spent_mj for node, radio in radios.items() if node) - before_mj) / 1000
    assert cost.radio_j / 2 < spent_j < 1.2 * cost.radio_j

    mesh.strike_base("crash", 5)
    assert client.question(question.id) == question and rows_of(client, question) == mesh.truth(question)
    mesh._simulation.inject(Fault(mesh.now_ms, None, "partition", (0,)))
    again = client.ask(asking("SELECT node, min(saturation) FROM soil GROUP BY 1", 100, 900))
    assert again.cost.readings_to_fetch == 0
    again = mesh.answered(client, again)
    assert again.state == "complete" and rows_of(client, again) == mesh.truth(again)


def test_a_question_carries_on_after_the_base_crashes_in_the_middle(mesh, client):
    question = client.ask(asking(PROBES, 0, 1800))
    while not (question := client.question(question.id)).readings:
        mesh.advance(1)
    assert question.state == "fetching" and question.awaited and question.readings < question.cost.readings
    mesh.strike_base("crash", 40)
    question = mesh.answered(client, question)
    assert question.state == "complete" and rows_of(client, question) == mesh.truth(question)


def test_nothing_is_fetched_for_the_past_while_a_live_window_waits(mesh, client):
    mesh.advance(20)  # too near the round's end
    question = client.ask(asking(PROBES, 0, 1800))
    [latest] = client.latest()
    while client.question(question.id).state == "waiting":
        mesh.advance(1)
    assert client.latest()[0].window_end_ms == latest.window_end_ms + 30_000


def test_a_source_that_is_cut_off_is_waited_for_and_then_named(mesh, client):
    gone, back = mesh.gauges[:2]
    mesh.cut_off(gone, for_s=10_000)
    mesh.cut_off(back, for_s=100)
    question = mesh.answered(client, client.ask(asking(TOTALS, 0, 600)), within_s=1200)
    assert question.state == "incomplete" and question.excluded == [gone]
    assert [(each.node, each.cause) for each in question.missing] == [(gone, "unreachable")]
    assert rows_of(client, question) == mesh.truth(question, without=[gone])
    assert not any(row["provisional"] for row in client.answer(question.id))


def test_a_span_older_than_the_logs_is_named_as_a_hole_and_the_rest_is_given(tmp_path):
    with closing(StormyMesh(tmp_path, hardware=Hardware(flash_bytes=2_560))) as mesh, mesh.client() as client:
        mesh.advance(3000)
        old = client.ask(asking("SELECT node, ts, saturation FROM soil", 0, 3000))
        oldest_ms = old.cost.oldest_logged_ms
        assert 0 < oldest_ms < 2_800_000
        old = mesh.answered(client, old)
        assert old.state == "incomplete" and len(old.missing) == old.cost.sources
        assert {each.cause for each in old.missing} == {"hole"} and old.ended_ms < 3_200_000
        logged = old.model_copy(update={"from_ms": oldest_ms + 200_000})
        assert mesh.truth(logged) <= rows_of(client, old) < mesh.truth(old)


def test_what_live_queries_brought_in_is_used_even_where_the_logs_have_lost_it(tmp_path):
    live = f"CREATE QUERY flood AS {READINGS} WINDOW TUMBLING (SIZE 30 SECONDS)"
    with closing(StormyMesh(tmp_path, Hardware(flash_bytes=2_560), live)) as mesh, mesh.client() as client:
        mesh.advance(3000)
        recent, old = client.ask(asking(TOTALS, 2600, 2900)), client.ask(asking(READINGS, 600, 900))
        assert recent.cost.readings_to_fetch == 0 and old.to_ms < old.cost.oldest_logged_ms
        recent, old = mesh.answered(client, recent), mesh.answered(client, old)
        assert recent.state == "complete" and rows_of(client, recent) == mesh.truth(recent)
        assert old.state == "complete" and rows_of(client, old) == mesh.truth(old)


def test_a_question_keeps_the_lookup_table_that_it_was_asked_with(mesh, client):
    client.load_table("limits", "most\n1000\n")
    question = client.ask(asking("SELECT count(*) AS below FROM rain, limits WHERE mm < most", 0, 100))
    client.load_table("limits", "most\n-1\n")
    mesh.strike_base("crash", 5)
    question = mesh.answered(client, question)
    assert [row["below"] for row in client.answer(question.id)] == [10 * len(mesh.gauges)]


@pytest.mark.parametrize("kind", ["pause", "crash"])
def test_a_gauge_that_was_down_in_the_time_asked_about_is_named_and_has_a_gap_if_it_rebooted(tmp_path, kind):
    with closing(StormyMesh(tmp_path)) as mesh, mesh.client() as client:
        gauge = mesh.gauges[0]
        mesh._simulation.inject(Fault(300_000, 400_000, kind, (gauge,)))
        mesh.advance(1800)
        question = mesh.answered(client, client.ask(asking(TOTALS, 200, 500)))
        assert [(each.node, each.cause) for each in question.missing] == [(gauge, "hole")]
        counts = {row["node"]: row["readings"] for row in client.answer(question.id)}
        assert not question.excluded and counts == dict.fromkeys(mesh.gauges[1:], 30) | {gauge: 20}
        gaps = [(gap.node, gap.start_ms // 10_000, gap.end_ms) for gap in question.gaps]
        assert gaps == ([(gauge, 29, 400_000)] if kind == "crash" else [])
        assert [row["node"] for row in client.answer(question.id) if row["provisional"]] == [gauge] * len(
            gaps
        )


@pytest.mark.parametrize(
    ("wrong", "reason"),
    [
        (asking(READINGS, 0, 5000), "must end in the past"),
        (asking(READINGS, 50, 50), "must begin before it ends"),
        (asking("SELECT node\nFROM rain WHERE mmm > 1", 0, 60), "line 2, column 17: .*mmm"),
        (asking("SELECT random() FROM rain", 0, 60), "line 1, .*random"),
        (asking(f"{READINGS} WINDOW TUMBLING (SIZE 30 SECONDS)", 0, 60), "with no window"),
        (
            asking("SELECT max(a.mm - c.mm) FROM rain a, soil b, rain c", 0, 1800),
            "the base .node 0. would need",
        ),
    ],
)
def test_a_mistake_or_too_large_a_question_is_refused_with_its_reason(mesh, client, wrong, reason):
    assert not client.preview_question(wrong).admitted
    with pytest.raises(Refused, match=reason):
        client.ask(wrong)
    assert client.questions() == []


def test_a_question_that_a_battery_cannot_afford_needs_an_override_and_can_be_cancelled(tmp_path):
    hardware = Hardware(battery_j=5_000)  # not quite a season, even at rest
    with closing(StormyMesh(tmp_path, hardware=hardware)) as mesh, mesh.client() as client:
        mesh.advance(600)
        with pytest.raises(Refused, match=r"energy: node \d+ would spend .* override"):
            client.ask(asking(TOTALS, 0, 500))
        dear = asking(TOTALS, 0, 500, override_energy=True)
        denied = mesh.http("POST", "/api/v1/questions", mesh.access.viewer_token, json=dear.model_dump())
        assert denied.status_code == 403
        first, second = client.ask(dear), client.ask(dear.model_copy(update={"sql": READINGS}))
        assert first.overridden and client.cancel(first.id).state == "cancelled"
        assert rows_of(client, mesh.answered(client, second)) == mesh.truth(second)
        assert [question.state for question in client.questions()] == ["cancelled", "complete"]


def test_the_same_question_sees_a_table_that_has_changed_since_it_was_first_asked(mesh, client):
    over = asking("SELECT DISTINCT node FROM rain, limits WHERE mm >= least", 0, 300)
    client.load_table("limits", "least\n9000\n")
    before = client.ask(over)
    client.load_table("limits", "least\n0\n")
    after = client.ask(over)
    assert client.ask(over).id == after.id
    assert [mesh.answered(client, each).rows for each in (before, after)] == [0, len(mesh.gauges)]
