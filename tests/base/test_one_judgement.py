"""What the operator is shown of a query agrees with what the base has decided, or would."""

import pytest

from meshjoin.alarms.model import Rule
from tests.support.admission import PROBES, behind_six_gauges, submit
from tests.support.mesh import line_of, summary

WET = summary("probes", "SELECT max(mm) FROM rain")


def preview(mesh, sql):
    return mesh.base.catalog_api.begin_preview(mesh.simulation.now_ms, sql)()


def test_a_preview_refuses_an_edit_that_takes_away_the_column_of_an_alarm():
    mesh = line_of("base", "rain").running(
        sql := summary("q", "SELECT node, max(mm) AS mm FROM rain GROUP BY 1")
    )
    mesh.base.alarms.set_rule(now_ms := mesh.simulation.now_ms, "q", Rule(place=("node",), value="mm"))
    shown = preview(mesh, edited := sql.replace("AS mm", "AS peak"))
    assert (shown["admitted"], shown["reason"]) == (
        False,
        mesh.base.catalog_api.replace(now_ms, edited).reason,
    )


def test_a_preview_admits_the_text_that_runs_by_an_override_as_a_submission_does():
    mesh = behind_six_gauges(heard=1).running()
    assert mesh.base.catalog_api.submit(mesh.simulation.now_ms, PROBES, override_energy=True).overridden
    assert preview(mesh, PROBES)["admitted"] and submit(mesh, PROBES).admitted


@pytest.mark.parametrize(("end", "earlier"), [("drop", WET), ("pause", PROBES)], ids=["drop", "pause"])
def test_a_query_that_the_survey_refuses_shows_as_refused_though_its_name_was_used_before(end, earlier):
    mesh = behind_six_gauges(heard=1).running(earlier, until_s=2)
    getattr(mesh.base.catalog_api, end)(2_000, "probes")
    assert submit(mesh.run_to(3), PROBES).admitted
    mesh.run_to(200).fault("crash", 0, for_s=5)
    assert not submit(mesh.run_to(240), WET.replace("mm", "inches")).admitted
    latest = mesh.base.catalog.latest("probes")
    assert (latest.state, latest.sql) == ("refused", PROBES) and latest.reason.startswith("energy")
    assert "is spelt probes" in submit(mesh, WET.replace("probes", "Probes")).reason
    assert submit(mesh, WET).admitted and mesh.base.catalog.latest("probes").state == "running"
