"""The call: one flood that fetches whatever the windows lack, by every route that works.

A call names sources, and asks them one of two things. A crowd that is missing from a round *runs the round
again*: each source makes its batch afresh from its log, and the batches are merged and joined on their way
home, like a wave. Others send their readings. Besides, every node that missed the flood before says that it
is back, so those that are long dead need not be named.

Each source that is lacking has one state, and the table says when that state is cause for a call.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from enum import IntEnum
from functools import reduce

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import ALIVE, DOWN, Event
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.needs import FEW_SOURCES, Lacking, Needs
from meshjoin.base.repair.pages import MOST_PAGES, pages_for
from meshjoin.base.round import Round
from meshjoin.deployment import BASE
from meshjoin.gateway.interface import Gateway
from meshjoin.net.link import longest_packet_bytes
from meshjoin.net.timing import next_multiple
from meshjoin.planner.mesh import sums_to_root
from meshjoin.planner.workload import Workload
from meshjoin.wire import band, codec
from meshjoin.wire.messages import Flood, FloodedRequest
from meshjoin.wire.sets import members

CROWD = 30  # sources, that are cheaper to call than to reach one by one through a damaged mesh
HOP_TRIES, PAGE_TRIES, LEAST_HOPS = 4, 30, 12  # for a call to cross the mesh and its answers to come back
STALLED_TRIES = 40  # without an answer to a source route
FLOWING_TRIES = 70  # in which more than a few sources come, while a queue drains
DEAF_CALLS = 2  # that a source ignores, before it is taken to be cut off
LONGEST_SPAN_MS = 90_000
MOST_BYSTANDERS = 16  # that may be made to send their readings for nothing


class State(IntEnum):
    """Of a source that a window lacks."""

    NEW = 0  # it has not been asked, or not for long
    OVERDUE = 1  # a source route should have brought it by now
    IN_CROWD = 2  # it is one of too many for source routes
    CALLED = 3  # and its answer may be on its way
    DEAF = 4  # it has ignored several calls, and says so itself if it returns


@dataclass
class Calls:
    """Arrays are by station."""

    workload: Workload
    round: Round
    controller: Controller
    monitor: Monitor
    radio: Gateway

    def __post_init__(self) -> None:
        size = len(self.workload.deployment.stations)
        self._number_of = {station: n for n, station in enumerate(self.workload.station_of.tolist())}
        self.sent_ms = self._until_ms = 0
        """When the latest flood went, and when it will have had its time."""
        self._named: list[int] = []  # by the latest call, until it has had its time
        self._called_ms, self._routed_ms = np.full((2, size), -1)
        self._ignored = np.zeros(size, int)  # calls, since it was last heard
        self._listened_ms = 0  # when the latest flood went that has had its time
        self._serial = self._replayed_ms = 0
        self.is_flowing = False
        self._lacked: Needs = {}
        self._came: list[tuple[int, int]] = []  # when so many ceased to be lacking

    def is_ready(self, now_ms: int) -> bool:
        return now_ms >= self._until_ms

    def next_flood(self, now_ms: int, is_harsh: bool, is_thorough: bool = True) -> Flood:
        """Any flood, which the caller must send. Its answers get their time before the next call."""
        self._serial = (self._serial + 1) % (1 << codec.SERIAL_BITS)
        self.sent_ms, self._until_ms = now_ms, now_ms + self._crossing_ms(1)
        return self.radio.next_flood(now_ms, is_harsh, is_thorough)._replace(serial=self._serial)

    def note_ignored(self, called_ms: int, stations: np.ndarray | list[int]) -> None:
        self._called_ms[stations] = called_ms
        self._ignored[stations] += 1

    def note_routed(self, now_ms: int, stations: list[int]) -> None:
        """A source route has been tried, to them or to a node in their way."""
        since_ms = np.maximum(self._routed_ms[stations], self.monitor.detector.heard_ms[stations])
        self._routed_ms[stations] = np.where(self._routed_ms[stations] < 0, now_ms, since_ms)

    def confirmed_cut_off(self) -> np.ndarray:
        """The base may not know every link. So a source that lies behind dead nodes, or was probed only
        over links that the map suggests, is given up only once it has ignored a call as well."""
        detector = self.monitor.detector
        has_ignored = (self._ignored > 0) & (detector.heard_ms < self._called_ms)
        was_probed = (detector.state >= DOWN) & self.monitor.topology.is_known
        return self.monitor.reach.cut_off & (was_probed | has_ignored)

    def is_unechoed(self, now_ms: int) -> bool:
        return self.is_ready(now_ms) and self.radio.last_heard_ms <= self.sent_ms > 0

    def observe(self, now_ms: int, lacking: Lacking, is_last_chance: bool) -> None:
        """In every step: whether data keep coming, and who has ignored the latest call.

        The base cannot tell slow from lost. But while a crowd's data keep coming, the rest is queued."""
        detector, urgent, try_ms = self.monitor.detector, lacking.urgent, self.radio.timing.crowded_ms
        came = sum(s not in urgent or urgent[s].start_ms > need.start_ms for s, need in self._lacked.items())
        since_ms = now_ms - FLOWING_TRIES * try_ms
        self._came = [each for each in (*self._came, (now_ms, came)) if each[0] > since_ms and each[1]]
        self._routed_ms[list(self._lacked.keys() - urgent.keys())] = -1
        self._lacked = urgent
        awaited = (detector.state[list(lacking.earliest if is_last_chance else urgent)] == ALIVE).sum()
        self.is_flowing = awaited > (2 * CROWD if is_last_chance else FEW_SOURCES) and (
            sum(count for _, count in self._came) > FEW_SOURCES
            or now_ms - self.radio.batch_frame_ms < FLOWING_TRIES * try_ms // 4
        )
        self._ignored[detector.heard_ms >= self._called_ms] = 0
        if self._listened_ms < self.sent_ms and self.is_ready(now_ms) and not self.is_flowing:
            self._listened_ms, named, self._named = self.sent_ms, set(self._named), []
            self.note_ignored(self.sent_ms, [s for s in named if detector.heard_ms[s] < self.sent_ms])
            deaf = [s for s in urgent if self._ignored[s] >= DEAF_CALLS]
            if self.sent_ms >= self.round.end_ms and detector.returned_ms.max() < self.sent_ms:
                detector.apply(now_ms, deaf, Event.PROBE_FAILED)
            detector.apply(now_ms, deaf, Event.MISSED)

    def replay_after_damage(self, now_ms: int) -> None:
        """Before any window is opened. One failure is left to the nodes around it."""
        detector, parent = self.monitor.detector, self.controller.parent
        since_ms = max(now_ms - self.controller.round_ms, self._replayed_ms + self._crossing_ms(2))
        has_failed = (detector.state != ALIVE) & (detector.suspected_ms > since_ms) & (self._ignored == 0)
        if (
            parent
            and has_failed.sum() > 1
            and self.is_ready(now_ms)
            and self._replayed_ms < self.round.end_ms
        ):
            is_behind = sums_to_root(np.array(parent), has_failed.astype(int)) > 0
            is_missing = self.round.due & (self.controller.statistics.spoke_ms < self.round.end_ms)
            if (is_behind & is_missing & (detector.state == ALIVE)).sum() > 2 * CROWD:
                self._replayed_ms, flood = now_ms, self.next_flood(now_ms, self.monitor.air.is_harsh)
                self.radio.flood(now_ms, flood._replace(is_replay=True))

    def states(self, now_ms: int, needs: Needs, is_last_chance: bool) -> dict[int, State]:
        monitor, timing, stations = self.monitor, self.radio.timing, np.array(list(needs), int)
        is_suspect = monitor.detector.state[stations] != ALIVE
        stalled_ms = STALLED_TRIES * timing.crowded_ms
        stalled_ms += timing.give_up_ms(monitor.air.is_harsh, is_probe=True) * (not is_last_chance)
        routed_ms = self._routed_ms[stations]
        is_overdue = (routed_ms >= 0) & (now_ms - routed_ms > stalled_ms) | monitor.reach.cut_off[stations]
        is_damaged = monitor.recent_failures(now_ms) > 1 or is_suspect.sum() > CROWD
        is_crowd = (~is_suspect & (is_damaged | self.round.due[stations])).sum() > CROWD
        is_crowd = np.where(is_suspect, is_suspect.sum() > CROWD, is_crowd)
        ignored, was_down = self._ignored[stations], monitor.detector.found_down_since()[stations]
        is_hopeful = (ignored < DEAF_CALLS) & (
            is_last_chance | ~was_down | (ignored == 0) & monitor.reach.cut_off[stations]
        )
        table = {
            State.CALLED: np.isin(stations, self._named),
            State.DEAF: is_crowd & is_suspect & (ignored > 0),
            State.IN_CROWD: is_crowd,
            State.OVERDUE: is_overdue & is_hopeful,
        }
        states = np.select(list(table.values()), list(table), State.NEW)
        return dict(zip(needs, map(State, states.tolist()), strict=True))

    def step(
        self, now_ms: int, needs: Needs, states: dict[int, State], lacking: Lacking, is_last_chance: bool
    ) -> list[int]:
        """Calls, if there is cause and the answers to the last call are in. Returns whom it has named."""
        if not self.is_ready(now_ms) or self._listened_ms < self.sent_ms or self.is_flowing:
            return []
        is_settled, round_, is_alive = (
            self.confirmed_cut_off(),
            self.round,
            self.monitor.detector.state == ALIVE,
        )
        is_wave_in = is_alive[list(lacking.urgent.keys() - needs.keys())].sum() <= FEW_SOURCES
        is_cause = {
            State.OVERDUE: lambda s: (
                is_last_chance or 2 * (now_ms - self.sent_ms) >= self.controller.round_ms
            ),
            State.IN_CROWD: lambda s: is_alive[s] or is_wave_in,
            State.DEAF: lambda s: self.sent_ms < round_.end_ms and is_wave_in,
        }
        causes = [
            s for s, state in states.items() if state in is_cause and is_cause[state](s) and not is_settled[s]
        ]
        if not causes:
            return []
        hopeful = {s: lacking.earliest.get(s, needs[s]) for s in causes if states[s] != State.DEAF}
        if is_alive[list(hopeful)].sum() > CROWD:
            hopeful = {s: need for s, need in hopeful.items() if is_alive[s]}
        is_thorough = bool(is_alive[list(hopeful)].sum() > CROWD or self._ignored[list(hopeful)].any())
        flood = self.next_flood(now_ms, self.monitor.air.is_harsh, is_thorough)
        if self._replayed_ms < round_.end_ms and (is_alive & round_.due)[list(hopeful)].sum() > CROWD:
            flood, self._replayed_ms = flood._replace(is_replay=True), now_ms
        others = {s: needs[s] for s in needs if not self.monitor.reach.reachable[s] and s not in hopeful}
        pages = self._pages(flood, hopeful, others or {s: needs[s] for s in causes if s not in hopeful})
        self._until_ms = now_ms + self._crossing_ms(len(pages))
        self._named = [s for s in needs if any(page.sources >> self._number_of[s] & 1 for page in pages)]
        self._routed_ms[self._named] = -1
        self.radio.flood(now_ms, flood, pages)
        return self._named

    def _pages(self, flood: Flood, hopeful: Needs, others: Needs) -> list[FloodedRequest]:
        """The others are named too if that takes no page more. Those called longest ago come first."""
        workload, frame_bytes = self.workload, self.workload.deployment.settings.radio.payload_bytes
        blank, wanted, bystanders, most = self._for_batches(flood, hopeful) or self._for_readings(
            flood, hopeful or others, others
        )
        options = (wanted | self._numbered(others), wanted)
        pages = min((pages_for(blank, each, bystanders, most, frame_bytes) for each in options), key=len)
        called_ms = self._called_ms[workload.station_of]
        pages.sort(
            key=lambda page: (
                called_ms[members(page.sources & wanted)].sum() / (page.sources & wanted or 1).bit_count()
            )
        )
        return [
            page._replace(number=number) for number, page in enumerate(pages[: MOST_PAGES if hopeful else 1])
        ]

    def _for_batches(self, flood: Flood, needs: Needs) -> tuple[FloodedRequest, int, int, int] | None:
        """Of the earliest round from which a crowd is missing. Not if it has sums: a new batch might overlap
        one that the base has or will get, and then only one of them could count."""
        round_ms, edition, missing = self.controller.round_ms, self.controller.edition, dict[int, list[int]]()
        is_alive = self.monitor.detector.state == ALIVE
        for station, need in needs.items():
            end_ms = next_multiple(need.end_ms - 1, round_ms)
            if (
                is_alive[station]
                and end_ms <= self.round.end_ms
                and station not in self.round.covered_in(end_ms)
            ):
                missing.setdefault(end_ms, []).append(station)
        end_ms = min((ms for ms, stations in missing.items() if len(stations) > CROWD), default=0)
        if not (end_ms and edition) or edition.plan.has_sums(end_ms):
            return None
        stations, most = missing[end_ms], max(MOST_BYSTANDERS, len(missing[end_ms]) // 3)
        blank = FloodedRequest(0, flood, 0, end_ms - round_ms, end_ms, (), 0, self._farthest_etx(stations))
        bystanders = self._numbered(np.flatnonzero(self.monitor.reach.reachable).tolist())
        return blank, self._numbered(stations), bystanders, most

    def _for_readings(
        self, flood: Flood, needs: Needs, others: Needs
    ) -> tuple[FloodedRequest, int, int, int]:
        """Of a short span that ends with the earliest window. Whoever answers can be asked for the rest."""
        workload, first_end_ms = self.workload, min(need.end_ms for need in needs.values())
        span_ms = LONGEST_SPAN_MS * (4 if len(needs) <= CROWD else 1)
        start_ms = max(min(need.start_ms for need in needs.values()), first_end_ms - span_ms)
        end_ms = min(max(need.end_ms for need in needs.values()), first_end_ms + LONGEST_SPAN_MS)
        named, bands = others | needs, list[band.Band | None]()
        for table in workload.directory:
            own = [workload.failing_bands(named[s].joins)[s] for s in table if s in named and named[s].joins]
            bands.append(
                reduce(band.meet, own) if own else band.NOTHING if named.keys() & set(table) else None
            )
        blank = FloodedRequest(0, flood, 0, start_ms, end_ms, tuple(bands), 0)
        if 2 * len(codec.encode(blank, 0)) > longest_packet_bytes(
            workload.deployment.settings.radio.payload_bytes
        ):
            blank = blank._replace(bands=tuple(each and band.NOTHING for each in bands))
        wanted = self._numbered(needs)
        bystanders = self._numbered(np.flatnonzero(self.monitor.reach.reachable).tolist())
        return blank, wanted, bystanders, max(MOST_BYSTANDERS, (wanted & bystanders).bit_count() // 4)

    def _farthest_etx(self, stations: list[int]) -> int:
        mesh = self.monitor.reach.mesh
        costs = mesh.tree(BASE, mesh.tries)[0][stations]
        return min(int(costs[np.isfinite(costs)].max(initial=0)), 2 * int(mesh.deepest)) + 1

    def _crossing_ms(self, pages: int) -> int:
        tries = HOP_TRIES * max(self.monitor.reach.mesh.deepest, LEAST_HOPS) + PAGE_TRIES * pages
        return tries * self.radio.timing.crowded_ms * (2 + self.monitor.air.is_harsh) // 2

    def _numbered(self, stations: Iterable[int]) -> int:
        return sum(1 << self._number_of[station] for station in stations if station in self._number_of)
