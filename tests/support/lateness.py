"""Meshes laid out by hand, and the windows that they report late."""

from meshjoin.deployment import Deployment, Station
from tests.support.mesh import Mesh, deployment_of


def placed(places, **options):
    stations = tuple(Station(node, *place, {}) for node, place in enumerate(places))
    return Mesh(Deployment(deployment_of("base", **options).settings, stations))


def late_windows(mesh):
    firsts = [report for report in mesh.reports() if report.revision == 0]
    assert firsts
    return [(report.query, report.window_start) for report in firsts if report.missing]
