"""When the base calls the roll, and for how long it then listens.

A roll call is a flood. It renews every node's gradient, has each check its parent and send its round another
way if need be, and shows who is alive. It costs every node about as much as three rounds, so it is kept for
when the base's picture of the mesh is out of date as a whole:

    the base has just started
    the base hears nobody, so that a call costs nothing
    much of the mesh has never been heard

A base that lacks the survey has the nodes answer with their hellos. In a large mesh those take a third of the
channel for minutes. If windows are owed meanwhile, the map stands in for them (`Topology.guesses`).

After a change of the fleet, only the zones that have changed are called.
"""

from collections.abc import Iterable
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from meshjoin.base.health.monitor import WIDE_NODES, Monitor
from meshjoin.deployment import USUAL_FRAME_BYTES, Deployment
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import PACKET_LIFE_MS, Timing
from meshjoin.planner.mesh import Mesh
from meshjoin.wire.messages import Flood

HELLO_TRIES = 1.0  # the air time near the base that one node's hello takes
LEAST_TRIES = 48
FLOWING_TRIES = 30  # between answers, at most, while they are queued behind other traffic
UNHEARD_CALLS = 3  # in a row, with no frame from anyone, that show the base to be cut off
UNHEARD_TRIES = 54  # in which the base has sent all its copies, and some neighbour would have passed one on
MOST_PATIENCE = 16  # times as long, in air so full that each call would bury the echo of the last
REPEAT_MS, LONGEST_REPEAT_MS = 5_000, 1_200_000
REST_MS, LONGEST_REST_MS = 15_000, 120_000  # after a call, doubling while calls follow each other closely
ISOLATED_REST_MS = 6_000  # the mesh may hear a base that does not hear it
MANY_SHARE = 0.2  # of a small mesh


class Outcome(NamedTuple):
    called_ms: int
    silent: np.ndarray  # the stations that ignored it, or none if answers were still coming in
    is_isolated: bool  # not even a neighbour was heard


class RollCall:
    def __init__(self, deployment: Deployment, monitor: Monitor, first_at_ms: int) -> None:
        self.called_ms: int | None = None
        """While the base is listening for the answers."""
        self.has_ended_once = bool(monitor.zone)
        self.parts = {zone: RollCall(deployment, each, NEVER) for zone, each in monitor.parts.items()}
        """The call of each zone by itself, if there are several."""
        self.answered_ms = self.crowded_out_ms = 0
        """When an answer last came, and when anything did that answers queue behind: a detour, or a wave."""
        self._hellos_until_ms = 0
        self._stamp_s = 0
        self._unheard_ms: list[int] = []  # the latest calls, if they were
        self._patience = 1  # doubles with each call in a row that is not echoed, though frames are heard
        self._deployment, self._monitor, self._timing = deployment, monitor, Timing.of(deployment.settings)
        self._is_restart = first_at_ms > self._timing.surveyed_ms
        self._next_at_ms, self._repeat_ms = first_at_ms, REPEAT_MS
        self._earliest_end_ms = self._latest_end_ms = self._ended_ms = 0
        self._rested_ms, self._rest_ms = first_at_ms, REST_MS

    @property
    def is_isolated(self) -> bool:
        """The latest calls brought no frame from anyone."""
        return len(self._unheard_ms) == UNHEARD_CALLS

    @property
    def is_at_rest(self) -> bool:
        return self.called_ms is None and self._next_at_ms == NEVER

    def are_hellos_late(self, now_ms: int) -> bool:
        """Some that it has asked for have yet to be sent, although the warm-up is over."""
        return self._deployment.settings.warmup_ms < now_ms < self._hellos_until_ms

    def of(self, zone: int) -> "RollCall":
        """The one that this zone's nodes are answering, if any."""
        return self.parts[zone] if zone and self.called_ms is None else self

    def confine_first(self, now_ms: int, zones: Iterable[int]) -> None:
        """The base has kept its picture of the other zones."""
        self.has_ended_once, self._next_at_ms = True, NEVER
        for zone in zones:
            self.parts[zone].hasten(now_ms)

    def is_due(self, now_ms: int, is_unechoed: bool) -> bool:
        """`is_unechoed` if no neighbour has passed the latest flood on."""
        if self.called_ms is not None or now_ms < min(self._rested_ms, self._next_at_ms):
            return False
        is_alone = self._monitor.reach.reachable.sum() == len(self._monitor.topology.roots)
        is_alone &= not self._monitor.zone
        return self._next_at_ms <= now_ms or (self.has_ended_once and (is_unechoed or is_alone))

    def on_heard(self, now_ms: int) -> None:
        """A base that was cut off calls at once."""
        if self._unheard_ms and self.called_ms is None:
            self._unheard_ms, self._next_at_ms = [], now_ms

    def hasten(self, now_ms: int) -> None:
        if self.has_ended_once:
            self._next_at_ms = min(self._next_at_ms, now_ms)

    def begin(self, now_ms: int, flood: Flood) -> Flood:
        """Returns the flood with the call in it."""
        timing, topology, settings = self._timing, self._monitor.topology, self._deployment.settings
        spread_s = 0 if topology.is_mostly_known else self._hellos_s()
        is_late = now_ms + 1000 * spread_s > settings.warmup_ms
        if is_late and self._is_restart and 1000 * spread_s > timing.longest_round_ms:
            topology.guess()
        spread_s *= 1 + is_late  # windows need the channel too
        mesh = Mesh.mapped(self._deployment) if spread_s else topology.mesh
        costs = mesh.forest(mesh.tries)[0]
        known = np.isfinite(costs) & ((spread_s > 0) | topology.has_links) & self._monitor.has
        for part in self.parts.values():
            part.called_ms, part._next_at_ms = None, NEVER
        farthest_etx = min(int(costs[known].max(initial=0)), 3 * mesh.deepest) + 1
        wait_ms = timing.turn_ms(farthest_etx) + LEAST_TRIES * timing.crowded_ms * (1 + flood.is_bursty)
        self.called_ms, self._next_at_ms, self._stamp_s = now_ms, NEVER, flood.stamp_s
        self._hellos_until_ms = now_ms + 1000 * spread_s
        self._earliest_end_ms = now_ms + 1000 * spread_s + wait_ms
        self._latest_end_ms = self._earliest_end_ms + 500 * spread_s + wait_ms
        return flood._replace(roll_call=farthest_etx, hellos_over_s=spread_s)

    def _hellos_s(self) -> int:
        """That all of them take. A hello is as short on a radio that allows long frames."""
        settings = self._deployment.settings
        usual = replace(settings.radio, payload_bytes=min(settings.radio.payload_bytes, USUAL_FRAME_BYTES))
        hello_ms = Timing.of(replace(settings, radio=usual)).crowded_ms
        return int(HELLO_TRIES * hello_ms * Mesh.mapped(self._deployment).largest_district) // 1000 + 1

    def end(self, now_ms: int, last_heard_ms: int, echoed_s: int) -> Outcome | None:
        """If it is over. The base last heard any frame at that time, and the flood with that stamp."""
        monitor, called_ms, try_ms = self._monitor, self.called_ms, self._timing.crowded_ms
        if called_ms is None:
            return None
        stations, nobody = int(monitor.has.sum()), np.zeros(0, int)
        if echoed_s < self._stamp_s:
            wait_ms = UNHEARD_TRIES * try_ms * (1 + monitor.bursts.is_bursty)
            self._patience = self._patience if last_heard_ms >= now_ms - wait_ms else 1
            if now_ms - called_ms < self._patience * wait_ms:
                return None
            self._patience = min(2 * self._patience, MOST_PATIENCE)
            self._unheard_ms = [ms for ms in self._unheard_ms[1 - UNHEARD_CALLS :] if ms > last_heard_ms]
            self._unheard_ms += [called_ms] * (called_ms > last_heard_ms)
            is_isolated = self.is_isolated
            self.called_ms, self.has_ended_once = None, True
            self._next_at_ms = self._rested_ms = now_ms + ISOLATED_REST_MS * is_isolated
            if is_isolated:
                monitor.note_isolation(now_ms)
            return Outcome(called_ms, nobody, is_isolated)
        silent = np.flatnonzero(
            (monitor.detector.heard_ms < called_ms) & ~monitor.detector.is_root & monitor.has
        )
        flowing_ms = FLOWING_TRIES * try_ms * (1 + monitor.bursts.is_bursty)
        is_flowing = now_ms - self.answered_ms < flowing_ms
        has_everyone = not len(silent) and monitor.topology.is_known[monitor.has].all()
        # If many more are silent than were known to be, their answers may be taking a long way round.
        unexplained = monitor.reach.reachable[silent].sum()
        end_ms = self._latest_end_ms if 4 * unexplained > stations or is_flowing else self._earliest_end_ms
        is_queued = (
            unexplained >= min(WIDE_NODES, MANY_SHARE * stations)
            and now_ms - last_heard_ms < flowing_ms
            and now_ms - self.crowded_out_ms < self._timing.pause_ms(monitor.bursts.is_bursty)
        )
        if is_queued:  # behind evidence, or before a poor link. So their silence is no sign of failure
            end_ms, silent = self._latest_end_ms + PACKET_LIFE_MS, nobody
        if now_ms < end_ms and not has_everyone:
            return None
        is_soon = called_ms - self._ended_ms < self._rest_ms + REST_MS
        self._rest_ms = min(2 * self._rest_ms, LONGEST_REST_MS) if is_soon else REST_MS
        self.called_ms, self.has_ended_once, self._ended_ms = None, True, now_ms
        self._rested_ms, self._unheard_ms, self._patience = now_ms + self._rest_ms, [], 1
        if not monitor.topology.is_mostly_known:
            self._repeat_ms = min(4 * self._repeat_ms, LONGEST_REPEAT_MS)
            self._next_at_ms = now_ms + self._repeat_ms
        monitor.end_roll_call(now_ms, silent)
        return Outcome(called_ms, nobody if is_flowing else silent, False)
