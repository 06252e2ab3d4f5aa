"""SQL leaves open which of several equal rows `arg_max` takes. The verifier must not blame the choice."""

from tests.known_issues import known_issue, promised
from tests.stories.mesh import columns_of, line_of, summary


def test_a_tie_within_one_table_is_no_violation():
    select = "SELECT arg_max(node, saturation) AS wettest FROM soil WHERE node = 2 OR ts % 30000 >= 10000"
    line_of("base", "soil", "soil", seconds=60).running(summary("q", select)).keeps_every_promise()


@known_issue("verify-blames-a-tie")
def test_nor_is_one_under_a_join():
    select = """SELECT r.node, arg_max(s.node, s.saturation) AS wettest
        FROM rain r JOIN soil s ON r.x + 180 = s.x WHERE r.y = 0 GROUP BY 1"""
    mesh = columns_of("base", "rain rain rain", "soil soil soil soil", seconds=60)
    verdict = mesh.running(summary("q", select)).verdict()
    promised(not verdict.violations, verdict.violations)
