"""A threshold is lowered in the middle of a long window, after the rain that passes it has fallen."""

import json
from dataclasses import replace
from decimal import Decimal

import pytest

from meshjoin.deployment import Lookup
from meshjoin.verify.verdict import verify
from tests.support.mesh import Mesh, deployment_of, summary

OVER = "FROM rain JOIN limits USING (kind) WHERE mm > most"
TOTAL = "SELECT node FROM rain JOIN limits USING (kind) GROUP BY node, most HAVING max(mm) > most"
SELECTS = {
    "flags": f"SELECT DISTINCT node {OVER}",
    "count": f"SELECT node {OVER} GROUP BY node HAVING count(*) = 6",
    "total": TOTAL,
    "pairs": "SELECT DISTINCT r.node FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200) "
    "JOIN limits l ON l.kind = r.kind WHERE r.mm > l.most AND s.saturation > 30",
}
TUMBLING, HOPPING = "TUMBLING (SIZE 10 MINUTES)", "HOPPING (SIZE 10 MINUTES, ADVANCE BY 2 MINUTES)"


def limits(mm):
    return Lookup(("kind", "most"), (("rain", Decimal(mm).quantize(Decimal("0.001"))),))


def after_a_shower(select, window, strategy="auto"):
    """Gauge 2 had 7 mm for a minute, early in the window from 600 s. The threshold is 8."""
    deployment = deployment_of("base", "relay", "rain rain", "soil", seconds=1_080)
    mesh = Mesh(replace(deployment, lookups={"limits": limits(8)}))
    mesh.running(summary("alarm", select, window), strategy=strategy, until_s=640)
    mesh.measure(at=[2], rain=7.0)
    mesh.run_to(700).measure(rain=0.0)
    return mesh


def load(mesh, at_s, mm):
    mesh.run_to(at_s)
    return mesh.base.catalog_api.load_table(mesh.simulation.now_ms, "limits", limits(mm)).first_windows_ms[
        "alarm"
    ]


def alarms(mesh):
    """By the end of each window: what its one report lists."""
    assert {(report.status, report.revision) for report in mesh.reports()} == {("complete", 0)}
    return {r.window_end // 1000: mesh.archive.rows(r)["node"].to_pylist() for r in mesh.reports()}


@pytest.mark.parametrize("strategy", ["auto", "filter-only"])
@pytest.mark.parametrize("name", SELECTS)
def test_the_window_that_is_under_way_raises_the_alarm(name, strategy):
    mesh = after_a_shower(SELECTS[name], TUMBLING, strategy)
    assert load(mesh, 1_080, 6) == 600_000
    assert mesh.verdict(operated=True).violations == ()
    assert alarms(mesh) == {1_200: [2]}


@pytest.mark.parametrize("name", SELECTS)
def test_a_rolling_window_follows_each_change_two_minutes_later(name):
    mesh = after_a_shower(SELECTS[name], HOPPING)
    assert (load(mesh, 830, 6), load(mesh, 1_000, 9), load(mesh, 1_001, 8)) == (360_000, 600_000, 600_000)
    assert mesh.verdict(operated=True).violations == ()
    assert alarms(mesh) == {840: [], 960: [2], 1_080: [2], 1_200: [], 1_320: []}


def test_a_threshold_that_the_mesh_does_not_hold_changes_without_a_frame():
    changed, left = (after_a_shower(TOTAL, HOPPING) for _ in range(2))
    load(changed, 830, 6)
    spent_mj = [[mesh.run_to(1_300).radio_mj(node) for node in range(5)] for mesh in (changed, left)]
    assert spent_mj[0] == spent_mj[1] and alarms(changed)[960] == [2]


@pytest.mark.parametrize("kind", ["crash", "rollback", "wipe"])
@pytest.mark.parametrize("name", ["flags", "total"])
def test_the_change_outlives_the_base(name, kind):
    mesh = after_a_shower(SELECTS[name], TUMBLING)
    load(mesh, 900, 6)
    mesh.run_to(905).fault(kind, 0, for_s=10)
    assert mesh.verdict(operated=True).violations == ()
    assert alarms(mesh) == {1_200: [2]}


@pytest.mark.parametrize(
    ("file", "entry", "change", "complaint"),
    [
        ("tables.json", 0, {"loaded_ms": 700_000}, "window to 840 s, revision 0: does not use the table"),
        ("tables.json", 0, {"loaded_ms": 850_000}, "takes up the table limits of 850 s at 830 s"),
        ("queries.json", 1, {"renews": None}, "window to 960 s, revision 0: this window is not owed"),
        (
            "queries.json",
            1,
            {"submitted_ms": 700_000},
            "window to 840 s, revision 0: this window is not owed",
        ),
        ("queries.json", 1, {"tables_version": 0}, "window to 960 s, revision 0: does not use the table"),
        ("queries.json", 0, {"dropped_ms": 800_000}, "continues a text that was not running"),
    ],
)
def test_the_verifier_holds_a_run_to_the_rule(file, entry, change, complaint):
    mesh = after_a_shower(SELECTS["flags"], HOPPING)
    load(mesh, 830, 6)
    assert mesh.verdict(operated=True).violations == ()
    entries = json.loads((mesh.folder / file).read_text())
    entries[entry] |= change
    (mesh.folder / file).write_text(json.dumps(entries))
    violations = verify(mesh.scenario, mesh.folder, operated=True).violations
    assert any(complaint in violation.detail for violation in violations), violations


@pytest.mark.parametrize("select", [SELECTS["flags"], f"SELECT node, ts {OVER}"])
def test_what_stayed_at_home_is_fetched_before_the_window_ends(select):
    mesh = after_a_shower(select, "HOPPING (SIZE 15 MINUTES, ADVANCE BY 5 MINUTES)")
    assert load(mesh, 1_000, 6) == 300_000 and not mesh.has_reached_base(2, 640, 700)
    assert mesh.run_to(1_150).has_reached_base(2, 640, 700)
    assert mesh.verdict(operated=True).violations == () and set(alarms(mesh)[1_200]) == {2}


def test_the_first_window_is_on_time_however_much_now_passes():
    """The air could not carry in time all that those sources took."""
    deployment = deployment_of("base", "relay", "relay", "rain " * 8, seconds=3_960)
    mesh = (
        Mesh(replace(deployment, lookups={"limits": limits(900)})).sampling_every(1_000, "rain").noisy(8_000)
    )
    mesh.running(summary("alarm", SELECTS["flags"], "HOPPING (SIZE 1 HOUR, ADVANCE BY 5 MINUTES)"))
    assert load(mesh, 3_780, 790) == 300_000
    mesh.run_to(4_320)
    assert (mesh.reports(300)[-1].status, mesh.reports(300)[-1].total_rows) == ("complete", 8)
    assert not mesh.reports(300)[0].missing, mesh.story_of(300)
