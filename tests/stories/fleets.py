"""A mesh whose base was installed with only some of the nodes. The others lie spare until they are added."""

from dataclasses import replace
from unittest.mock import patch

from meshjoin.base.program import Base
from meshjoin.base.results.archive import Archive
from meshjoin.base.store import Edit
from meshjoin.scenario.model import Fault
from meshjoin.verify.verdict import verify
from tests.stories.mesh import Mesh


class _Archive(Archive):
    def joined_in_mesh(self, saved, found):
        """That figure needs the emulator and the base to have the same list of stations."""


class Depot(Mesh):
    def __init__(self, deployment, spares=()):
        super().__init__(deployment)
        kept = tuple(station for station in deployment.stations if station.node not in spares)
        self.installed, self._spares = replace(deployment, stations=kept), spares

    def running(self, *queries, until_s=240, **options):
        """Spares have no power until they are switched on. The verifier expects each to be added in the
        end."""
        with patch("meshjoin.emulator.virtual.resolve_name", return_value=self._make_base):
            super().running(*queries, until_s=0, **options)
        world = self.simulation.world
        self.archive = _Archive(self.simulation.store_path, self.installed)
        world.folder.archive = lambda: _Archive(self.simulation.store_path, self.installed)
        self._shelved = {node: world.inject(Fault(0, None, "crash", (node,))) for node in self._spares}
        return self.run_to(until_s)

    def run_to(self, time_s):
        with patch("meshjoin.emulator.virtual.resolve_name", return_value=self._make_base):
            return super().run_to(time_s)

    def switch_on(self, node):
        self.simulation.world.end(self._shelved.pop(node), 1)

    def edit(self, action, node, **details):
        return self.base.edit_fleet(self.simulation.now_ms, [Edit(action, node, **details)])

    def verdict(self):
        """By the verifier, which works the fleet out for itself, and asks DuckDB for each window's truth."""
        self.run_to(self.deployment.settings.finish_ms / 1000).simulation.finish()
        world = self.simulation.world
        measured = replace(self.scenario, readings={n: world.motes[n].sensor.trace for n in self._times})
        return verify(measured, self.folder, world.outages, operated=True)

    def _make_base(self, _, *arguments, **options):
        return Base(self.installed, *arguments, **options)
