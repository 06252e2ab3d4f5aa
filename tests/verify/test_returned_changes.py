"""A change of the fleet that comes back from a gateway renews texts that were submitted after its date."""

from meshjoin.base.fleet_change import carry_out
from meshjoin.deployment import Lookup
from meshjoin.serve.fleet_edits import Edits
from tests.support.mesh import columns_of, summary

SHORT = "TUMBLING (SIZE 30 SECONDS)"


def waiting():
    """For its first report."""
    first = summary("q", "SELECT count(*) FROM rain", "TUMBLING (SIZE 5 MINUTES)")
    return columns_of("base", "rain rain", seconds=900).running(first).run_to(400)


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
