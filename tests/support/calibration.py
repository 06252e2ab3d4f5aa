"""Three gauges and a probe in a storm, with a table of the gauges' factors."""

from dataclasses import replace
from decimal import Decimal

from meshjoin.deployment import Lookup
from tests.support.mesh import STORM, columns_of, summary

BY_FACTOR = "JOIN factors ON gauge = r.node GROUP BY 1"


def factors(*rows):
    return Lookup(("gauge", "factor"), tuple((node, by and Decimal(f"{by:.3f}")) for node, by in rows))


def calibrated(select, *rows):
    mesh = columns_of("base", "rain rain rain soil", seconds=2_400).noisy(9)
    mesh.deployment = replace(mesh.deployment, lookups={"factors": factors(*rows)})
    mesh.running(summary("q", select, "HOPPING (SIZE 30 MINUTES, ADVANCE BY 5 MINUTES)"), strategy="path")
    mesh.measure(**STORM)
    return mesh


def left_out(mesh):
    violations, report = mesh.verdict(operated=True).violations, mesh.reports(300)[-1]
    return [*violations, *report.excluded, *report.gaps]
