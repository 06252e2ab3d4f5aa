"""Changes of the fleet that follow one another."""

from unittest.mock import Mock

from meshjoin.base.catalog import planning
from meshjoin.base.fleet_change import carry_out, propose
from meshjoin.serve.fleet_edits import Edits
from tests.support.mesh import STORM, columns_of, summary
from tests.support.rolling_joins import NEAR


def test_none_plans_an_earlier_text_again_on_the_loop(monkeypatch):
    select = f"SELECT r.node, count(*) {NEAR} WHERE mm > 8 GROUP BY 1"
    mesh = columns_of("base", "rain rain soil", seconds=780)
    mesh.running(summary("q", select, "HOPPING (SIZE 10 MINUTES, ADVANCE BY 1 MINUTE)")).measure(**STORM)
    monkeypatch.setattr(planning, "planned_again", planned_again := Mock(wraps=planning.planned_again))
    for at_s in range(700, 800, 20):
        base, gauge = mesh.run_to(at_s).base, mesh.deployment.stations[1]
        (edits := Edits(base.deployment, 1000 * at_s)).move(1, (gauge.x, at_s // 100 + at_s % 100 // 20))
        proposal = propose(base, 1000 * at_s, edits.lookup)
        assert not proposal.objection()
        carry_out(base, 1000 * at_s, edits.lookup, proposal.plans)
        base.rebuild(1000 * at_s)
    assert not mesh.verdict(operated=True).violations
    assert planned_again.call_count == 0
