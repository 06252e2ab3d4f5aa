"""A rule that holds a gauge against its neighbours, as the desk's ninth does."""

from tests.support.known_issues import known_issue, promised
from tests.support.mesh import columns_of
from tests.support.watched import rain, story, watching

BLOCKED = """WITH totals AS (SELECT node, sum(mm) AS mm FROM rain GROUP BY node)
    SELECT a.node, a.mm, median(b.mm::DOUBLE) AS others FROM totals a JOIN totals b ON a.node <> b.node
    GROUP BY a.node, a.mm HAVING others > 10 AND a.mm < others / 5"""


@known_issue("blocked-funnel-clears-in-dry-weather")
def test_a_funnel_that_is_still_blocked_does_not_clear_when_the_rain_stops():
    mesh = watching(columns_of("base", "rain rain rain", seconds=900), BLOCKED, value=None)
    mesh.measure(at=[2, 3], rain=9)
    assert story(mesh.run_to(400)) == ["raised"]
    promised(story(rain(mesh, 0, 300)) == ["raised"], "it has cleared")
