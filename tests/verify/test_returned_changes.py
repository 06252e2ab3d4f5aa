"""A change of the fleet that comes back from a gateway renews texts that were submitted after its date."""

import json

import pytest

from meshjoin.base.fleet_change import carry_out
from meshjoin.deployment import Lookup
from meshjoin.serve.fleet_edits import Edits
from meshjoin.serve.logs import LOG_NAME, Audit
from meshjoin.verify.verdict import verify
from tests.support.mesh import columns_of, summary

SHORT = "TUMBLING (SIZE 30 SECONDS)"
FIRST = summary("q", "SELECT count(*) FROM rain", "TUMBLING (SIZE 5 MINUTES)")


def waiting():
    """For its first report."""
    return columns_of("base", "rain rain", seconds=900).running(FIRST).run_to(400)


def violations_after_a_move_of_300_s(mesh):
    base, now_ms = mesh.base, mesh.simulation.now_ms
    gauge = base.deployment.stations[2]
    (edits := Edits(base.deployment, 300_000)).move(2, (gauge.x + 1, gauge.y))
    carry_out(base, now_ms, edits.lookup, at_ms=300_000)
    base.rebuild(now_ms)
    base.doubt_fleet(False)
    return mesh.verdict(operated=True).violations


def test_a_replaced_text_owes_nothing_from_before_its_own_submission():
    (mesh := waiting()).base.doubt_fleet(True)
    for at_s in 400, 550:
        sql = summary("q", f"SELECT count(*) + {at_s} FROM rain", SHORT)
        assert mesh.run_to(at_s).base.desk.replace(1000 * at_s, sql, at_once=True).admitted
    assert violations_after_a_move_of_300_s(mesh) == ()


def test_nor_does_a_text_take_up_too_early_a_table_that_it_has_always_had():
    desk = (mesh := waiting()).base.desk
    desk.load_table(400_000, "limits", Lookup(("most",), ((8,),)))
    assert desk.submit(400_000, summary("over", "SELECT count(*) FROM rain, limits WHERE mm > most")).admitted
    assert violations_after_a_move_of_300_s(mesh) == ()


def violations_after_a_stop(then, is_taken_back=True, has_reason=True):
    """The base stops its first text, or the one that has replaced that, for a change of 300 s."""
    (mesh := waiting()).base.doubt_fleet(True)
    base, texts = mesh.base, [FIRST, summary("q", "SELECT max(mm) FROM rain", SHORT)]
    (mesh.folder / LOG_NAME).touch()
    Audit(mesh.folder).record("asked", method="POST", path="/api/v1/fleet/changes")
    if then != "runs":
        Audit(mesh.folder).record("asked", method="PUT", path="/api/v1/queries/q")
        assert base.desk.replace(400_000, texts[1], at_once=True).admitted
    (edits := Edits(base.deployment, 300_000)).move(2, (base.deployment.stations[2].x + 1, 0))
    unfit = {texts[then == "is replaced by one that objects"]: "q could not run" if has_reason else None}
    change = carry_out(base, 400_000, edits.lookup, at_ms=300_000, unfit=unfit)
    base.rebuild(400_000)
    base.doubt_fleet(False)
    mesh.verdict(operated=True)
    facts = json.loads((path := mesh.folder / "run.json").read_text())
    path.write_text(json.dumps(facts | {"taken_back": [change.version] * is_taken_back}))
    return [each.detail for each in verify(mesh.scenario, mesh.folder, operated=True).violations]


@pytest.mark.parametrize("then", ["runs", "is mended", "is replaced by one that objects"])
def test_a_text_that_objects_to_it_is_stopped_with_no_request(then):
    assert violations_after_a_stop(then) == []


@pytest.mark.parametrize("how", [{"is_taken_back": False}, {"has_reason": False}])
def test_but_no_other_stop_is_excused(how):
    assert "stops of q: 1" in violations_after_a_stop("runs", **how)[0]
