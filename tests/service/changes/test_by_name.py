"""Two histories of the catalog come together name by name, and nothing that is stored changes its meaning."""

from contextlib import suppress
from random import Random

import pytest

from meshjoin.base.catalog.edits import NoSuchQuery
from meshjoin.base.catalog.fleet import FLEET
from meshjoin.base.results.epochs import Epochs
from meshjoin.base.results.published import Published
from meshjoin.deployment import Lookup
from meshjoin.serve.audit import changes_made
from meshjoin.serve.exports.results import ResultsExport
from meshjoin.serve.results import Results
from meshjoin.service.changes.saved import CROWDED, UNVOUCHED
from tests.support.mesh import TOTAL, query, summary
from tests.support.site_changes import (
    LIMITED,
    all_that_is_set,
    answer_to,
    change,
    hear,
    load,
    order,
    run,
    set_rule,
    submit,
)
from tests.support.site_losses import (
    PROBES,
    WIDE_TABLE,
    by_a_restore,
    by_a_snapshot,
    change_everything,
    move,
)
from tests.support.sites import Gateway, life_of, new_site


@pytest.fixture
def site(tmp_path):
    with life_of(site := new_site(tmp_path), 10, Gateway()) as life:
        hear(life)
    return site


def in_force(life):
    catalog, deployment = life.base.catalog, life.base.catalog.deployment_with(None)
    texts = {catalog.latest(each.name) for each in catalog.records}
    for entry in catalog.running:
        assert all(
            entry.deployment.lookups[n] == deployment.lookups[n] for n in {"limits"} & entry.answerer.tables
        )
        assert [s for s in entry.deployment.stations if s.kind == "soil"] == [
            s for s in deployment.stations if s.kind == "soil"
        ] or "soil" not in entry.answerer.tables
    assert len({each.record.name for each in catalog.running}) == len(catalog.running)
    return (
        {each.name: (each.sql, each.state) for each in texts if each.state in ("running", "paused")}
        | {name: table.rows for name, table in deployment.lookups.items()}
        | {each.node: (each.x, each.y, each.is_absent) for each in life.deployment.stations}
        | {f"rule {name}": rule for name, rule, _ in all_that_is_set(life)["rules"]}
        | dict(deployment.settings.tables)
    )


def test_every_kind_of_change_comes_back_beside_others_that_were_made_meanwhile(site):
    with life_of(site, 20, gateway := Gateway()) as life:
        life.add_user("ada")
        set_rule(life, "flash_flood", place=("gauge",))
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        change_everything(life)
        lost = in_force(life)
    lose()
    with life_of(site, 400) as life:
        life.at(410)._speak()
        submit(life, PROBES)
        order(life, {"do": "add", "node": 77, "kind": "soil", "x": 40, "y": 40})
        run(life, 410, 700)
        before, archive = all_that_is_set(life), Published(life.store_path, life.deployment)
        life.meet(gateway)
        assert in_force(life) == lost | {"probes": (PROBES, "running"), 77: (40, 40, False)}
        assert "Not put back" not in life.notices
        assert all_that_is_set(life)["tables"][:1] == before["tables"]
        assert life.deployment.index_of[77] == len(before["fleet"]) - 1, "stored readings have that index"
        run(life, 700, 950)
        told = Epochs(archive).announce(life.base.store.epoch).resumes_ms_by_query["limited"]
        first = next(each for each in archive.reports() if each.query == "limited")
        assert first.window_end - 30_000 <= told < first.window_end, "its readers lack the windows between"
        order(life, {"do": "replace", "node": 5, "by": 55}, WIDE_TABLE)
        merged = all_that_is_set(life)
    lose()
    with life_of(site, 1_000, gateway) as life:
        assert all_that_is_set(life) == merged


def test_a_text_and_its_table_that_only_fit_together_come_back_together(site):
    with life_of(site, 20, gateway := Gateway()) as life:
        load(life, 8)
        submit(life, LIMITED)
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        life.base.catalog_api.drop(life.now_ms, "limited")
        assert not life.base.catalog_api.load_table(life.now_ms, "limits", Lookup(("top",), ((9,),))).reason
        submit(life, LIMITED.replace("l.most", "l.top"))
        lost = in_force(life)
    lose()
    with life_of(site, 400) as life:
        submit(life, PROBES)
        life.meet(gateway)
        assert in_force(life) == lost | {"probes": (PROBES, "running")}


def test_what_cannot_run_beside_a_later_change_is_listed_and_takes_nothing_with_it(site):
    with life_of(site, 20, gateway := Gateway()) as life:
        load(life, 8)
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        for sql in LIMITED, TOTAL:
            submit(life, sql)
        set_rule(life, "flash_flood", place=("gauge",))
        change(life, lambda fleet: (fleet.add(77, "soil", (40, 40)), fleet.add(78, "soil", (50, 40))))
    lose()
    with life_of(site, 400) as life:
        assert not life.base.catalog_api.load_table(life.now_ms, "limits", Lookup(("top",), ((9,),))).reason
        assert life.base.catalog_api.replace(
            life.now_ms, summary("flash_flood", "SELECT count(*) AS n FROM rain")
        ).admitted
        change(life, lambda fleet: fleet.add(77, "rain", (40, 40)))
        life.meet(gateway)
        assert {"total", 78} <= in_force(life).keys() and not {"limited", "rule flash_flood"} & in_force(
            life
        ).keys()
        assert "here: alarm rule flash_flood, node 77, query limited." in life.notices
        run(life, 400, 600)
    [listed] = site.glob("lost-changes-*.json")
    assert all(each in listed.read_text() for each in ("l.most", "gauge", "soil"))


@pytest.mark.parametrize("seed", range(4))
def test_through_any_chain_of_losses_each_name_ends_as_its_last_change_left_it(site, seed):
    dice, gateway, at_s = Random(seed), Gateway(), 20

    def change_some(life):
        for _ in range(dice.randint(1, 3)):
            name, value, api = dice.choice("ab"), dice.randrange(10**6), life.base.catalog_api
            sql = summary(
                name, f"SELECT count(*) + {value} AS n FROM soil s, limits l WHERE s.saturation > most"
            )
            before = in_force(life)
            with suppress(NoSuchQuery):
                dice.choice(
                    [
                        lambda sql=sql: api.submit(life.now_ms, sql, replace=True),  # noqa: B023
                        lambda name=name: dice.choice([api.drop, api.pause])(life.now_ms, name),  # noqa: B023
                        lambda value=value: load(life, value),
                        lambda value=value: set_rule(life, "flash_flood", clear_after=1 + value % 50),
                        lambda v=value: change(life, lambda fleet: fleet.move(4 + v % 2, (300, v % 90))),
                    ]
                )()
            after = in_force(life)
            true.update({key: after.get(key) for key in before | after if before.get(key) != after.get(key)})

    with life_of(site, at_s, gateway) as life:
        load(life, 1)
        true = in_force(life)
    losses = [by_a_snapshot(site)]
    for at_s in range(100, 1_300, 200):
        dice.choice(losses)()
        with life_of(site, at_s) as life:
            if dice.random() < 0.7:
                change_some(life)
            life.at(at_s + 10).meet(gateway)
            assert in_force(life) == {key: value for key, value in true.items() if value}
            change_some(life.at(at_s + 20))
        losses.append(dice.choice([by_a_restore, by_a_snapshot])(site))


def test_a_request_that_changes_nothing_is_unvouched_while_any_gateway_may_know_better(site):
    with life_of(site, 20, first := Gateway()) as life:
        change(life, lambda fleet: fleet.add(60, "gateway", (50, 50)))
    with life_of(site, 100, first) as life:
        submit(life, TOTAL)
        assert answer_to(life, "POST", "queries") is None
        token = changes_made.set([])
        try:
            assert answer_to(life, "POST", "queries/flash_flood/resume") == UNVOUCHED
            life.meet(Gateway(60))
            life.at(110)._speak()
            assert answer_to(life, "POST", "queries/flash_flood/resume") is None
        finally:
            changes_made.reset(token)


def test_old_versions_of_a_table_never_fill_a_gateway(site):
    def load_noise(life, number):
        lookup = Lookup(("most", "noise"), ((number, Random(number).randbytes(10_000).hex()),))
        assert not life.base.catalog_api.load_table(life.now_ms, "limits", lookup).reason
        assert answer_to(life, "PUT", "tables/limits") is None

    early = by_a_restore(site)
    with life_of(site, 100, gateway := Gateway(room_bytes=200_000)) as life:
        for number in range(30):
            load_noise(life, number)
        submit(life, LIMITED)
    late = by_a_restore(site)
    with life_of(site, 200, gateway) as life:
        for number in 30, 31:
            load_noise(life, number)
        exactly, latest = all_that_is_set(life), in_force(life)
    late()
    with life_of(site, 300, gateway) as life:
        assert all_that_is_set(life) == exactly
    early()
    with life_of(site, 400, gateway) as life:
        assert in_force(life) == latest and not [
            t for t in life.base.store.table_versions() if t.name == FLEET
        ]


def test_after_a_late_replay_an_export_has_each_window_once(site):
    lose = by_a_snapshot(site)
    with life_of(site, 200, gateway := Gateway()) as life:
        move(life)
        assert life.base.catalog_api.replace(life.now_ms, query(where="r.mm > 2")).admitted
    lose()
    with life_of(site, 400) as life:
        life.at(410)._speak()
        run(life, 410, 600)
        life.meet(gateway)
        run(life, 600, 700)
        archive = Published(life.store_path, life.deployment)
        ends_ms = [each.window_end for each in archive.reports() if not each.revision]
        assert len(set(ends_ms)) < len(ends_ms)
        results = Results(archive, life.deployment, None, "run")
        export = ResultsExport(results, life.base.catalog.records, 0, max(ends_ms))
        rows = [row for table in export.tables() for row in table.to_pylist()]
        assert [row["window_end_ms"] for row in rows if row["window_status"] != "unreported"] == sorted(
            {*ends_ms}
        )


@pytest.mark.parametrize("meets_at_s", [410, 560])
def test_a_diverged_store_answers_each_owed_window_once_and_by_the_text_and_table_that_it_names(
    site, meets_at_s
):
    """Those are its own until the lost ones have been set again, and the owner is told so."""
    text = "SELECT {} AS text, (SELECT most FROM limits) AS most, count(*) AS n FROM soil"
    with life_of(site, 20, gateway := Gateway()) as life:
        load(life, 8)
        submit(life, summary("shown", text.format(1)))
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        load(life, 9)
        assert life.base.catalog_api.replace(life.now_ms, summary("shown", text.format(2))).admitted
    lose()
    with life_of(site, 400) as life:
        life.at(410)._speak()
        submit(life, PROBES)
        run(life, 410, meets_at_s)
        life.meet(gateway)
        run(life, meets_at_s, meets_at_s + 300)
        archive, shown = Published(life.store_path, life.deployment), {}
        tables = {each.version: each.lookup.rows[0][0] for each in archive.every_table_version()}
        for report in (each for each in archive.reports(query="shown") if not each.revision):
            [row], record = archive.rows(report).to_pylist(), archive.query(report.query_id)
            assert text.format(row["text"]) in record.sql and row["most"] == tables[record.tables_version]
            assert report.window_end not in shown
            shown[report.window_end] = row["text"], row["most"]
        assert [*shown] == [*range(min(shown), max(shown) + 1, 30_000)] and min(shown) <= 400_000
        assert [*shown.values()] == sorted(shown.values()) and shown[min(shown)] == (1, 8)
        assert {each for end_ms, each in shown.items() if end_ms > 1000 * meets_at_s + 180_000} == {(2, 9)}
        assert "Those apply from now on" in life.notices


@pytest.mark.parametrize("is_read", [False, True])
def test_a_table_whose_old_versions_find_no_room_redates_nothing_and_answers_no_window_wrongly(site, is_read):
    text = summary("shown", "SELECT (SELECT max(n) FROM forecast) AS n, count(*) AS k FROM soil")

    def load_forecast(life, number):
        lookup = Lookup(("n", "noise"), ((number, Random(number).randbytes(10_000).hex()),))
        assert not life.base.catalog_api.load_table(life.now_ms, "forecast", lookup).reason
        return answer_to(life, "PUT", "tables/forecast")

    with life_of(site, 20, gateway := Gateway(room_bytes=200_000)) as life:
        load(life, 8)
        load_forecast(life, 0)
        for sql in [LIMITED, *[text] * is_read]:
            submit(life, sql)
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        load(life, 9)
        answers = [load_forecast(life.at(100 + 30 * number), number) for number in range(1, 9)]
        assert answers[-1] == (CROWDED if is_read else None) and (CROWDED in life.warnings) == is_read
        limited = life.base.catalog.named("limited")
    lose()
    with life_of(site, 400, gateway) as life:
        assert life.base.catalog.named("limited") == limited and "apply from now on" not in life.notices
        life.at(406)._speak()
        run(life, 406, 700)
        archive = Published(life.store_path, life.deployment)
        shown = {e.window_end: archive.rows(e).to_pylist()[0]["n"] for e in archive.reports(query="shown")}
        assert all(n == min(max((end_ms - 220_000) // 30_000, 0), 8) for end_ms, n in shown.items())
        if is_read:
            told = Epochs(archive).announce(life.base.store.epoch).resumes_ms_by_query["shown"]
            assert {*range(told // 30_000 * 30_000 + 30_000, 600_000, 30_000)} <= shown.keys()
