"""A simulated mesh whose fleet grows, and its alarms."""

from dataclasses import replace

from meshjoin.alarms.records import open_alarms
from meshjoin.emulator.board import MESHJOIN
from tests.support.fleet import WHOLE
from tests.support.mesh import STORM, Mesh, summary

RAINFALL = "SELECT count(*) AS n, sum(mm) AS mm FROM rain"
TEN_MINUTES = "TUMBLING (SIZE 10 MINUTES)"


def growing(select=RAINFALL, window=TEN_MINUTES):
    mesh = Mesh(WHOLE).with_software(replace(MESHJOIN, base="tests.support.fleet:Growing"))
    mesh.switched_on_late(7, at_s=900).running(summary("rainfall", select, window)).measure(**STORM)
    return mesh


def alarms_at(mesh, time_s):
    return [each for each in mesh.run_to(time_s).base.base.store.read(open_alarms) if each.rule == "rainfall"]
