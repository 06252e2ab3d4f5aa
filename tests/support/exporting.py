"""A valley whose queries change, and its exports."""

from dataclasses import replace
from xml.etree import ElementTree

from meshjoin.base.results.published import Published
from meshjoin.deployment import Lookup
from meshjoin.emulator.board import MESHJOIN
from meshjoin.serve.exports.fews import pi_xml
from meshjoin.serve.exports.results import ResultsExport
from meshjoin.serve.results import Results
from tests.support.mesh import Mesh, deployment_of, summary

TOTALS = "SELECT node, sum(mm) AS total FROM rain GROUP BY node"
MINUTE = "TUMBLING (SIZE 1 MINUTE)"


def valley(select=TOTALS, window=MINUTE):
    """Gauge N measures N mm. 1 is at Mill and 2 at Weir, and 3 has yet to be added."""
    plain, codes = deployment_of("base", "rain rain rain", seconds=1_500), (None, "Mill", "Weir", "Mill")
    stations = tuple(replace(each, static={"station": codes[each.node]}) for each in plain.stations)
    settings = replace(plain.settings, start_unix_ms=1_774_656_000_000)
    mesh = Mesh(
        replace(plain, settings=settings, stations=stations, lookups={"t": Lookup(("total",), ((1,),))})
    )
    mesh.with_software(replace(MESHJOIN, base="tests.support.fleet:WithoutTheLast"))
    mesh.running(summary("q", select, window), strategy="ship-all")
    for node in 1, 2, 3:
        mesh.measure([node], rain=float(node))
    return mesh


def rewrite(mesh, at_s, select=TOTALS, window=MINUTE, at_once=False):
    catalog_api = mesh.run_to(at_s).base.catalog_api
    assert catalog_api.replace(1000 * at_s, summary("q", select, window), at_once=at_once).admitted


def results_of(mesh):
    deployment = mesh.base.deployment
    return Results(Published(mesh.simulation.store_path, deployment), deployment, None, "run")


def exported(mesh, from_s, to_s):
    return ResultsExport(results := results_of(mesh), results.archive.queries(), 1000 * from_s, 1000 * to_s)


def cells(export, *columns):
    return [tuple(map(row.get, columns)) for table in export.tables() for row in table.to_pylist()]


def series(mesh, export, by="locationId"):
    found = ElementTree.fromstring(b"".join(pi_xml(results_of(mesh), export, ()))).findall("{*}series")
    keys = [" ".join(each.findtext(f"{{*}}header/{{*}}{tag}") for tag in by.split()) for each in found]
    assert len(set(keys)) == len(keys)
    return {key: " ".join(e.get("value") for e in each[1:]) for key, each in zip(keys, found, strict=True)}
