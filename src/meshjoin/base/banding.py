"""The bands that each strategy gives, for the queries that are joined at the base.

The baselines are nothing more than other bands, so they run on the same coding, routes and repair.
"""

from collections.abc import Sequence

import numpy as np

from meshjoin.base.catalog import Entry
from meshjoin.base.profiles import Profiles
from meshjoin.base.rollout import Rollout
from meshjoin.planner.bounds import Bands, Bounds, filter_only, ship_all
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.outlook import Outlook
from meshjoin.planner.rounds import better_not_ask
from meshjoin.planner.season import choose_leads
from meshjoin.planner.strategy import Strategy
from meshjoin.query.join import Join


class Banding:
    def __init__(self, strategy: Strategy, profiles: Profiles, outlook: Outlook) -> None:
        self._strategy = strategy
        self._profiles = profiles
        self._outlook = outlook
        self._joins: list[Join] | None = None
        self._bounds: Bounds | None = None

    def choose(self, mesh: Mesh, entries: Sequence[Entry], rollout: Rollout, end_ms: int) -> Bands:
        """The bands to have after the round that ended at `end_ms`."""
        deployment, season, joins = mesh.deployment, self._profiles.season, [entry.join for entry in entries]
        changed, self._joins = joins != self._joins, joins
        if self._strategy == Strategy.SHIP_ALL or better_not_ask(mesh, np.array(rollout.parent)):
            return ship_all(deployment, joins)
        seen = np.rint(self._outlook.level).astype(int)
        typical = np.where(season.has_typical[:, None], season.typical, seen)
        if self._strategy == Strategy.FILTER_ONLY:
            return filter_only(deployment, joins, typical) if changed else rollout.bands
        if changed or self._bounds is None:
            leads = choose_leads([self._profiles.of(entry) for entry in entries], mesh.size)
            self._bounds = Bounds(deployment, joins, leads, typical)
        return self._bounds.revise(rollout.bands, self._outlook, end_ms)
