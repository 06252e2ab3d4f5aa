"""One gauge with an alarm on it."""

from dataclasses import replace

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from tests.support.mesh import Mesh, deployment_of, summary

HALF_MINUTE = "TUMBLING (SIZE 30 SECONDS)"
PEAK = "SELECT node, max(mm) AS v FROM rain WHERE mm > 5 GROUP BY node"


def gauge(lookups=None, tips_only=False, seconds=1_500, **limits):
    deployment = deployment_of("base", "rain", seconds=seconds)
    rain = deployment.settings.tables["rain"]
    rain = replace(rain, columns=(replace(rain.columns[0], **limits),), tips_only=tips_only)
    settings = replace(deployment.settings, tables={**deployment.settings.tables, "rain": rain})
    return Mesh(replace(deployment, settings=settings, lookups=lookups or {}))


def watching(mesh, select=PEAK, window=HALF_MINUTE, **rule):
    mesh.running(summary("wet", select, window))
    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "wet", Rule(**{"place": ["node"], "value": "v"} | rule))
    return mesh


def rain(mesh, mm, for_s):
    mesh.measure(rain=mm)
    return mesh.run_to(mesh.now_s + for_s)


def alarms(mesh, rule="wet"):
    return [each for each in mesh.base.store.read(records.open_alarms) if each.rule == rule]


def story(mesh, rule="wet"):
    events = mesh.base.store.read(records.events)
    return [e.change for e in events if e.alarm.rule == rule and "known" not in e.change]
