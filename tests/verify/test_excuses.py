"""An engine that is made to break a promise quietly must not pass."""

import json
from dataclasses import replace

import numpy as np
import pytest

from meshjoin.base.catalog import Entry
from meshjoin.base.results.completeness import CompletenessCheck
from meshjoin.base.retention import Keeping
from meshjoin.deployment import Hardware
from meshjoin.node.log import horizon_ms
from meshjoin.query.statements import version_of
from meshjoin.serve.logs import LOG_NAME, Audit
from meshjoin.verify.outages import Outages
from meshjoin.verify.verdict import verify
from meshjoin.verify.violation import Promise
from tests.support.fleet import change
from tests.support.known_issues import promised
from tests.support.mesh import (
    FLAGS,
    FLASH_FLOOD,
    STORM,
    TOTAL,
    WETTER,
    Mesh,
    columns_of,
    deployment_of,
    line_of,
    summary,
)

HOUR_MS = 3_600_000


@pytest.mark.parametrize(
    "sql",
    [
        summary("q", "SELECT sum(mm) FROM rain"),
        summary("q", "SELECT node, ts FROM rain WHERE mm > 50"),
        TOTAL,
        FLASH_FLOOD,
        summary("q", "SELECT node, sum(mm) FROM rain WHERE x > 200 GROUP BY node"),
    ],
    ids=["total", "listing", "join", "pairs", "some stations"],
)
def test_reports_that_hide_a_dead_sensor_do_not_pass(monkeypatch, sql):
    def verdict():
        mesh = line_of("base", "rain", "rain", "soil", seconds=120).not_sampling(2, 0, 1_000).running(sql)
        mesh.measure(**STORM)
        return mesh.verdict()

    def hiding(*arguments, **options):
        statement = honest(*arguments, **options)
        hidden.update(statement.no_reading)
        return replace(statement, no_reading=())

    assert verdict().ok
    honest, hidden = CompletenessCheck.statement, set()
    monkeypatch.setattr(CompletenessCheck, "statement", hiding)
    broken = verdict().broken()
    assert hidden == {2}
    promised(Promise.NEVER_PARTIAL in broken, "the reports pass")


def test_a_window_that_leaves_out_the_readings_of_a_retired_gauge_does_not_pass(monkeypatch):
    monkeypatch.setattr(Entry, "with_leavers", lambda entry, _: entry)
    mesh = columns_of("base", "rain rain", seconds=960)
    mesh.running(summary("q", "SELECT count(*) FROM rain", "TUMBLING (SIZE 10 MINUTES)"))
    change(mesh.run_to(900), lambda fleet: fleet.retire(2))
    verdict = mesh.verdict(operated=True)
    assert mesh.reports(600)[-1].excluded == (2,)
    assert not verdict.ok


@pytest.mark.parametrize(
    ("step_ms", "lost_h", "kept_h"), [(10_000, 92, 90), (10_001, 47, 45), (1_000, 10, 9)]
)
def test_a_log_is_excused_only_what_its_own_samples_could_have_overwritten(step_ms, lost_h, kept_h):
    scenario, asked_ms = line_of("base", "rain").running(until_s=1).scenario, 200 * HOUR_MS
    trace = replace(scenario.readings[1], ts=np.arange(0, asked_ms, step_ms))
    outages = Outages(replace(scenario, readings={1: trace}), (), 0)
    outages, settings = outages.first_asked_at(asked_ms, scenario.deployment), scenario.deployment.settings
    assert outages.has_hole(1, asked_ms - lost_h * HOUR_MS, asked_ms, asked_ms)
    assert not outages.has_hole(1, asked_ms - kept_h * HOUR_MS, asked_ms, asked_ms)
    assert lost_h * HOUR_MS <= horizon_ms(settings.tables["rain"], settings.hardware.flash_bytes)


def test_windows_that_retention_has_removed_are_excused_and_no_later_ones():
    listing = summary("q", "SELECT node, ts FROM rain")
    mesh = line_of("base", "rain", "soil", seconds=900).running(listing, TOTAL).run_to(1_100)
    while mesh.base.retention.step(mesh.simulation.now_ms, Keeping(600_000)):
        pass
    assert Promise.IN_ORDER in mesh.verdict().broken()
    motes, facts = mesh.simulation.world.motes, json.loads((path := mesh.folder / "run.json").read_text())
    measured = replace(mesh.scenario, readings={node: motes[node].sensor.trace for node in (1, 2)})
    for early_ms in 0, 60_000:
        path.write_text(json.dumps(facts | {"removed_before_ms": mesh.archive.floor().windows_ms - early_ms}))
        assert verify(measured, mesh.folder).ok == (not early_ms)


@pytest.mark.parametrize("why", ["ruled out", "slow"])
def test_a_sensor_that_is_ruled_out_or_slow_is_not_taken_for_a_hidden_one(why):
    mesh = line_of("base", "rain", "rain", seconds=480)
    mesh.sampling_every(300_000, "rain") if why == "slow" else mesh.not_sampling(1, 0, 1_000)
    where = "WHERE x > 200" * (why == "ruled out")
    mesh.running(summary("q", f"SELECT node, sum(mm) FROM rain {where} GROUP BY node")).keeps_every_promise()


@pytest.mark.parametrize("dead", [2, 4], ids=["gauge", "probe"])
def test_nor_is_one_that_is_dormant_until_the_rain_comes(dead):
    for sql in FLASH_FLOOD, WETTER, FLAGS, TOTAL:
        mesh = line_of("base", "rain", "rain", "soil", "soil", "rain", seconds=360)
        mesh.not_sampling(dead, 200, 1_000).running(sql).run_to(420).measure(**STORM)
        mesh.keeps_every_promise()


@pytest.mark.parametrize(
    ("method", "path", "made"),
    [
        ("DELETE", "queries/Q", lambda mesh: mesh.base.catalog_api.drop(300_000, "q")),
        ("POST", "queries/q/pause", lambda mesh: mesh.base.catalog_api.pause(300_000, "q")),
        ("POST", "queries", lambda mesh: mesh.base.submit(300_000, summary("more", "SELECT ts FROM rain"))),
        ("PUT", "alarm-rules/a", lambda mesh: mesh.base.submit(300_000, summary("a", "SELECT ts FROM rain"))),
        ("POST", "fleet/changes", lambda mesh: change(mesh, lambda fleet: fleet.retire(2))),
    ],
)
def test_in_a_run_with_an_api_a_change_passes_only_if_the_audit_log_has_its_request(method, path, made):
    def passes(path):
        mesh = line_of("base", "rain", "rain", seconds=240).running(summary("q", "SELECT sum(mm) FROM rain"))
        (mesh.folder / LOG_NAME).touch()
        Audit(mesh.folder).record("asked", method=method, path=f"/api/v1/{path}")
        made(mesh.run_to(300))
        return mesh.verdict(operated=True).ok

    assert passes(path) and not passes("users/someone")


def test_a_change_of_the_fleet_is_paid_for_once_and_not_all_season():
    road = deployment_of("base", "relay", *["rain " * 8] * 3, seconds=600, hardware=Hardware(battery_j=6_500))
    mesh = Mesh(replace(road, settings=replace(road.settings, must_last_season=True)))
    mesh.running(summary("q", "SELECT max(mm) FROM rain", "TUMBLING (SIZE 2 MINUTES)"))
    change(mesh.run_to(300), lambda fleet: fleet.retire(25))
    season_days = int(mesh.verdict(operated=True).energy.days) + 2  # too long, if it were paid all season
    settings = replace((deployment := mesh.scenario.deployment).settings, season_days=season_days)
    mesh.scenario = replace(mesh.scenario, deployment=replace(deployment, settings=settings))
    verdict = mesh.verdict(operated=True)
    assert verdict.ok and verdict.delivery.windows
    assert verdict.energy.days < season_days < verdict.settled_days
    assert verdict.settled_days > max(175, 1.1 * verdict.energy.days)


def test_a_paused_query_that_is_edited_has_stopped_only_once():
    mesh = line_of("base", "rain", "rain", seconds=240).running(summary("q", "SELECT sum(mm) FROM rain"))
    (mesh.folder / LOG_NAME).touch()
    for method, path in ("POST", "q/pause"), ("PUT", "q"):
        Audit(mesh.folder).record("asked", method=method, path=f"/api/v1/queries/{path}")
    mesh.run_to(300).base.catalog_api.pause(300_000, "q")
    versions = [version_of(mesh.run_to(320).base.catalog_api.admitted("q").sql)]
    mesh.base.catalog_api.replace(320_000, summary("q", "SELECT max(mm) FROM rain"), versions=versions)
    assert mesh.verdict(operated=True).ok


def test_a_refused_submission_excuses_no_other_query():
    mesh = line_of("base", "rain", seconds=240).running(summary("q", "SELECT sum(mm) FROM rain"))
    (mesh.folder / LOG_NAME).touch()
    for event, more in ("asked", {}), ("answered", {"status": 422}):
        Audit(mesh.folder).record(event, method="POST", path="/api/v1/queries", **more)
    mesh.run_to(300).base.submit(300_000, summary("unasked", "SELECT ts FROM rain"))
    promised(not mesh.verdict(operated=True).ok, "it passes for an operator's")
