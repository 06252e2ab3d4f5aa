"""A text that the release admitted keeps its blocks, and so its evidence, until it is renewed."""

from contextlib import closing
from dataclasses import replace

import pytest

from meshjoin.base.catalog import planning, queries
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.join import Join
from meshjoin.query.pushdown.driver import plan_by_old_rules
from meshjoin.store.store import Store
from tests.query.pushdown.basin import DEPLOYMENT, plan
from tests.support.calibration import BY_FACTOR, calibrated, factors, left_out
from tests.support.fleet import change
from tests.support.mesh import STORM, columns_of, complete, summary
from tests.support.releases import unpack
from tests.support.rolling_joins import NEAR

CREWS, PAIRS = "JOIN crews c ON c.zone = r.zone", "rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 5)"
WIDE = "SELECT sum(mm) FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 8) WHERE"
DIGESTS_OF_A52FD72 = {
    f"SELECT r.node, sum(mm), count(*), min(mm) FROM rain r {CREWS} GROUP BY 1": "bcf3add4f0f7ac4a",
    f"SELECT c.crew, sum(mm * c.size) FROM rain r {CREWS} WHERE mm > 1 GROUP BY 1": "f342a54516346ad1",
    f"SELECT DISTINCT r.node FROM rain r {CREWS} WHERE mm > c.size": "a0c59582fc9044f3",
    f"SELECT r.node, r.ts FROM rain r {CREWS} WHERE mm > c.size": "a0c59582fc9044f3",
    f"SELECT sum(mm) FROM {PAIRS} {CREWS}": "122ff711cf91fa70",
    f"SELECT s.node, sum(mm) FROM {PAIRS} {CREWS} GROUP BY 1": "c18576e49a7efd69",
    "SELECT sum(mm * bank) FROM rain": "5dca399e75aa971c",
    f"{WIDE} EXISTS (SELECT 1 FROM limits l WHERE l.zone = r.zone) AND mm > 1": "6437cf0ca2b902ce",
    f"{WIDE} len(list_filter([r.zone], lambda z: z = s.zone)) > 0 AND mm > 1": "6437cf0ca2b902ce",
    "WITH w AS (SELECT r.node, mm, ST_Distance(r.pos, s.pos) AS d FROM rain r, soil s WHERE d < 5 AND mm > 1)"
    " SELECT node, sum(mm) FROM w GROUP BY 1": "4b3d9f8a3f28ff5e",
}
WET = BY_FACTOR.replace("GROUP", "WHERE mm > 9.3 GROUP")
LISTED = "EXISTS (SELECT 1 FROM factors WHERE gauge = r.node AND factor > 0)"
TEXTS = {
    "repeated": f"SELECT r.node, sum(mm), count(*) FROM rain r {BY_FACTOR}",
    "weighed": f"SELECT r.node, sum(mm * factor) FROM rain r {WET}",
    "repeated join": f"SELECT r.node, sum(mm * saturation) {NEAR} {BY_FACTOR}",
    "weighed join": f"SELECT r.node, sum(mm * factor) {NEAR} {WET}",
    "subquery": f"SELECT r.node, sum(mm) {NEAR} WHERE mm > 9.3 AND {LISTED} GROUP BY 1",
}
ROWS = (1, 1.05), (1, 1.2), (2, None), (3, 1.1)


@pytest.mark.parametrize(("select", "digest"), DIGESTS_OF_A52FD72.items())
def test_the_old_rules_give_the_very_blocks_that_the_release_gave(select, digest):
    now = plan(select)
    assert plan_by_old_rules(now.sql, DEPLOYMENT).blocks[0].digest == digest != now.blocks[0].digest


def test_an_upgrade_notes_the_releases_last_text(tmp_path):
    unpack("a52fd72", tmp_path)
    with closing(Store(tmp_path / "killed" / "base.sqlite", durable=False, now_ms=0)) as store:
        assert store.state(queries.LAST_OLD_VERSION) == max(
            each.id for each in store.queries() if each.admitted
        )


def as_the_release(sql, mesh, **_):
    return replace(plan_by_old_rules(sql, mesh), needed=())


def upgraded(select, monkeypatch):
    """In mid-window, after gauge 1 has been destroyed."""
    with monkeypatch.context() as release:
        release.setattr(planning, "plan_query", as_the_release)
        mesh = calibrated(select, *ROWS)
        mesh.run_to(500).measure(rain=0)
        mesh.run_to(1_000).measure(rain=9)
        mesh.run_to(1_260).fault("crash", 1)
        mesh.run_to(1_400).base.store.put_state(queries.LAST_OLD_VERSION, mesh.base.catalog.latest("q").id)
    mesh.fault("crash", 0, for_s=10)
    return mesh.run_to(1_500)


def check_that_it_keeps_its_part(mesh):
    assert left_out(mesh) in ([(1, 1_200_000, 2_100_000)], [(1, 1_230_000, 2_100_000)])


@pytest.mark.parametrize("select", TEXTS.values(), ids=TEXTS)
def test_a_dead_gauge_keeps_its_part_of_an_open_window(select, monkeypatch):
    check_that_it_keeps_its_part(upgraded(select, monkeypatch))


@pytest.mark.parametrize("select", TEXTS.values(), ids=TEXTS)
@pytest.mark.parametrize("renewal", ["table", "fleet"])
def test_and_hands_it_on_to_todays_blocks(select, renewal, monkeypatch):
    mesh = upgraded(select, monkeypatch)
    if renewal == "table":
        assert mesh.base.catalog_api.load_table(1_500_000, "factors", factors(*ROWS, (3, 1.5))).version
    else:
        change(mesh, lambda fleet: fleet.retire(3))
    assert not mesh.base.catalog.running[-1].query.has_old_rules
    check_that_it_keeps_its_part(mesh)


@pytest.mark.parametrize("was_counted", [False, True])
@pytest.mark.parametrize("items", ["max(mm)", "min(mm), max(saturation)"])
def test_so_it_does_in_a_join_for_extremes_whose_matches_cdc81c1_counted(items, was_counted, monkeypatch):
    with monkeypatch.context() as release:
        if was_counted:
            release.setattr("meshjoin.query.pushdown.totals._needs_every_match", lambda *_: True)
        mesh = calibrated(f"SELECT r.node, {items} {NEAR} WHERE mm + 90 > saturation GROUP BY 1", *ROWS)
        mesh.run_to(500).measure(rain=0)
        mesh.run_to(1_000).measure(rain=9)
        mesh.run_to(1_260).fault("crash", 1)
        mesh.run_to(1_400)
    mesh.fault("crash", 0, for_s=10)
    check_that_it_keeps_its_part(mesh)


@pytest.mark.parametrize("items", ["DISTINCT r.node", "r.node, r.ts, s.node AS probe, s.ts AS soil_ts"])
def test_a_listing_by_the_old_rules_is_read_back_rightly(items, monkeypatch):
    select = f"SELECT {items} {NEAR} JOIN factors ON gauge = r.node WHERE mm > 8.9 * factor"
    mesh = upgraded(select, monkeypatch)
    assert not mesh.verdict(operated=True).violations and mesh.reports()[-1].total_rows


@pytest.mark.parametrize("is_renewed", [True, False])
def test_a_dead_gauge_that_the_subquery_rules_out_is_not_named(is_renewed, monkeypatch):
    mesh = upgraded(TEXTS["subquery"], monkeypatch)
    if is_renewed:
        assert mesh.base.catalog_api.load_table(1_500_000, "factors", factors(*ROWS, (3, 1.5))).version
    mesh.fault("crash", 2)
    assert not mesh.verdict(operated=True).violations
    assert mesh.reports(300)[-1].missing == [1]


CHOICES = {
    "subquery": f"SELECT r.node, sum(mm) {NEAR} WHERE mm > 8 AND {LISTED} GROUP BY 1",
    "listing": f"SELECT r.node, r.ts, s.node AS probe, s.ts AS at_ms {NEAR} WHERE mm > 8 AND {LISTED}",
    "lambda": f"SELECT DISTINCT r.node {NEAR} WHERE mm > 8"
    " AND len(list_filter([r.node], lambda n: n <> 2)) > 0",
    "alias": f"WITH w AS (SELECT r.node, mm, sqrt(abs(r.node - 2)) AS d {NEAR} WHERE d > 0 AND mm > 8)"
    " SELECT node, sum(mm) FROM w GROUP BY 1",
}


@pytest.mark.parametrize("select", CHOICES.values(), ids=CHOICES)
def test_however_it_is_ruled_out_and_a_dead_partner_still_is(select, monkeypatch):
    mesh = upgraded(select, monkeypatch)
    assert any(2 in join.indexes for join in joins_in_the_mesh(mesh))
    mesh.fault("crash", 2)
    assert not mesh.verdict(operated=True).violations
    assert mesh.reports(300)[-1].missing == [1] and mesh.reports(300)[-1].total_rows


@pytest.mark.parametrize("strategy", ["auto", "path", "filter-only"])
def test_a_short_window_that_the_release_left_waiting_for_it_is_completed(strategy, monkeypatch):
    mesh = columns_of("base", "rain rain rain soil", seconds=900).noisy(9)
    with monkeypatch.context() as release:
        release.setattr(planning, "plan_query", as_the_release)
        mesh.running(summary("q", CHOICES["lambda"]), strategy=strategy).measure(**STORM)
        mesh.run_to(320).fault("crash", 2)
        mesh.run_to(500).base.store.put_state(queries.LAST_OLD_VERSION, mesh.base.catalog.latest("q").id)
    assert mesh.story_of(360) == [(2, {2: "unreachable"})]
    mesh.fault("crash", 0, for_s=10)
    change(mesh.run_to(600), lambda fleet: fleet.retire(3))
    assert mesh.run_to(900).reports(360)[-1].status == "complete"
    assert [rows for rows, _ in mesh.answers(360)] == [[(1,), (3,)], []]  # it adds no row
    assert mesh.story_of(540) == [complete(rows=2)]


def joins_in_the_mesh(mesh):
    text = mesh.base.catalog.running[-1]
    return [Join(block, text.deployment) for block in text.query.blocks]


def test_one_old_block_for_two_branches_keeps_the_pairs_of_both():
    branch = (
        f"SELECT r.node FROM {PAIRS} WHERE mm > 1 AND len(list_filter([r.node], lambda n: n % 3 = N)) > 0"
    )
    now = plan(" UNION ".join(branch.replace("= N", f"= {n}") for n in (0, 1)))
    [join] = Answerer(old := plan_by_old_rules(now.sql, DEPLOYMENT), DEPLOYMENT).joins
    gauges = [DEPLOYMENT.stations[at].node for at in Join(old.blocks[0], DEPLOYMENT).left]
    assert {node % 3 for node in gauges} == {0, 1, 2}
    assert [DEPLOYMENT.stations[at].node for at in join.left] == [node for node in gauges if node % 3 < 2]
