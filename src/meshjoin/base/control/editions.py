"""The query plan of each zone, and the earlier editions of it whose batches may still arrive."""

import zlib
from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from meshjoin.base.evidence.intake import Edition, Running
from meshjoin.deployment import Values
from meshjoin.node import fragments
from meshjoin.planner.compiler import Compiled, number_in
from meshjoin.planner.placement import BlockKey, Placement
from meshjoin.planner.workload import Workload
from meshjoin.store.store import Store
from meshjoin.wire.messages import FragmentName
from meshjoin.wire.plan import alone, name_of, zone_of
from meshjoin.wire.sets import members

EDITIONS_KEPT = 8  # of each zone
PLAN, REWRITTEN, ZONES = "query plan", "rewritten plan", "zones"


class Editions:
    def __init__(self, workload: Workload, store: Store) -> None:
        self._workload, self._store = workload, store
        self.logs: dict[int, bytes] = {z: store.state(_key(PLAN, z)) or b"" for z in workload.zones.by_number}
        """By zone, like `latest`."""
        self.latest: dict[int, Edition] = {}
        self.running: Running | None = None
        """How the mesh runs each block, once that is known."""
        self.released_ms = np.zeros(len(workload.deployment.stations), int)
        """By index: when its zone's plan came out."""
        self.held = np.zeros_like(self.released_ms)
        """By index: the checksum of the plan of its latest batch, or 0 if it may have lost that."""
        self._by_checksum: dict[int, Edition] = {}  # oldest first
        self._names: dict[tuple[BlockKey, int], FragmentName | None] = {}  # by block and zone
        self._alone: dict[int, Compiled] = {}  # by checksum: the plans under which those are answered
        zone_of = workload.zones.of.tolist()
        told = store.state(ZONES) or [0] * len(store.state("parents") or ())
        self.rezoned = [index for index, zone in enumerate(told) if zone != zone_of[index]]
        """The stations that an earlier life had in another zone."""
        self._unsaved: dict[str, object] = {ZONES: zone_of} if any(zone_of) or any(told) else {}
        self._periods: dict[int, np.ndarray] | None = None

    def __getitem__(self, checksum: int) -> Edition:
        return self._by_checksum[checksum]

    def get(self, checksum: int) -> Edition | None:
        edition = self._by_checksum.get(checksum)
        if named := self._alone.get(checksum):
            plan = fragments.load(named.log, self._workload.deployment.settings)
            return Edition(plan, {**(edition.serves if edition else {}), **named.serves})
        return edition

    def names_for(self, key: BlockKey, ways: Sequence[Placement]) -> tuple[tuple[int, FragmentName], ...]:
        """With each zone whose plan has ever run the block in one of those ways. From now on, answers to a
        request that names it can be read."""
        zones = sorted(self._workload.zones_of(ways[0].block))
        for zone in (zone for zone in zones if (key, zone) not in self._names):
            self._names[key, zone] = None
            if (number := number_in(self._workload, ways, self.logs[zone])) is not None:
                log = alone(self.logs[zone], number)
                known = self._alone.get(checksum := zlib.crc32(log))
                self._alone[checksum] = Compiled(log, {**(known.serves if known else {}), key: (number,)})
                self._names[key, zone] = name_of(number, log)
        return tuple((zone, name) for zone in zones if (name := self._names[key, zone]))

    def note_held(self, logs: Iterable[bytes]) -> None:
        """By the gateways of a base that is starting. One that the store does not know is of a later life."""
        for log in sorted(set(logs) - {b"", *self.logs.values()}, key=lambda log: (len(log), log)):
            if zone_of(log) in self.logs:
                self.logs[zone_of(log)] = log

    def would_change(self, compiled: Mapping[int, Compiled]) -> bool:
        return any(each.log != self.logs[zone] for zone, each in compiled.items())

    @property
    def earlier_logs(self) -> list[list[bytes]]:
        """Until the first plan of this life has spread, the mesh runs an earlier one, and its far parts may
        run one that is earlier still."""
        state, zones = self._store.state, () if self.latest else self.logs.items()
        return [
            [log for log in (state(_key(REWRITTEN, z)), state(_key(PLAN, z)), held) if log]
            for z, held in zones
        ]

    def recognise(self, earlier: Iterable[Compiled]) -> None:
        for log, serves in earlier:
            old = fragments.load(log, self._workload.deployment.settings)
            self._by_checksum[old.checksum] = Edition(old, serves)

    def take_up(self, now_ms: int, compiled: Mapping[int, Compiled]) -> list[int]:
        """Returns the zones whose nodes have a new edition to fetch."""
        renewed = []
        for zone, (log, serves) in compiled.items():
            if not log.startswith(self.logs[zone]):
                self._unsaved |= {_key(REWRITTEN, zone): self.logs[zone], _key(PLAN, zone): log}
                self._names = {}
            elif log != self.logs[zone]:
                self._names = {at: name for at, name in self._names.items() if name or at[0] not in serves}
            self.logs[zone], before = log, self.latest.get(zone)
            if log and self._add(zone, log, serves) != (before and before.plan.checksum):
                renewed.append(zone)
                self._unsaved[_key(PLAN, zone)], self._periods = log, None
                self.released_ms[self._workload.zones.by_number[zone].has] = now_ms
        if self.latest:
            self.running = {
                key: tuple(plan.running[number] for number in numbers)
                for plan, serves in self.latest.values()
                for key, numbers in serves.items()
            }
        return renewed

    def _add(self, zone: int, log: bytes, serves: Mapping[BlockKey, tuple[int, ...]]) -> int:
        """Returns its checksum."""
        plan, known = fragments.load(log, self._workload.deployment.settings), self._by_checksum
        earlier = known.pop(plan.checksum, None)
        self.latest[zone] = known[plan.checksum] = Edition(
            plan, {**(earlier.serves if earlier else {}), **serves}
        )
        for checksum in [checksum for checksum, each in known.items() if each.plan.zone == zone][
            :-EDITIONS_KEPT
        ]:
            del known[checksum]
        return plan.checksum

    def save(self) -> None:
        """Inside a transaction. If that commits, say so with `mark_saved`."""
        for key, log in self._unsaved.items():
            self._store.put_state(key, log)

    def mark_saved(self) -> None:
        self._unsaved = {}

    @property
    def periods(self) -> dict[int, np.ndarray]:
        """For each period in ms, a mask of the stations that speak at its multiples without being woken."""
        if self._periods is None:
            self._periods, index_of = {}, self._workload.deployment.index_of
            for plan, _ in self.latest.values():
                for number, node in enumerate(plan.nodes):
                    for period_ms in plan.periods_ms(number):
                        if period_ms not in self._periods:
                            self._periods[period_ms] = np.zeros(len(index_of), bool)
                        self._periods[period_ms][index_of[node]] = True
        return self._periods

    def followers(
        self, measured: Iterable[tuple[int, Values]], placed: Mapping[BlockKey, Placement]
    ) -> np.ndarray:
        """A mask of the stations that must be awake while these leads measure this."""
        zones, stations = self._workload.zones, self._workload.deployment.stations
        needed, near = np.zeros(len(stations), bool), dict.fromkeys(self.latest, 0)
        leads_abroad: dict[tuple[int, int], list[int]] = {}  # by zone and fragment
        for index, values in measured:
            if edition := self.latest.get(zone := int(zones.of[index])):
                plan, source = edition.plan, edition.plan.number_of[stations[index].node]
                near[zone] |= (followers := plan.followers(source, values))
                for role in plan.passes(source, values) if followers >> plan.size else ():
                    if role.fragment.lead == role.side and plan.partners(role, source) >> plan.size:
                        leads_abroad.setdefault((zone, role.number), []).append(index)
        for zone, (plan, serves) in self.latest.items():
            needed[zones.by_number[zone].index_by_number[members(near[zone] % (1 << plan.size))]] = True
            for key, (number, *_) in serves.items():
                if key in placed and (leads := leads_abroad.get((zone, number))):
                    join, lead = self._workload.join(placed[key].block), plan.running[number].lead
                    sides = join.left, join.right
                    needed[sides[1 - lead][np.isin(sides[lead], leads)]] = True
        return needed


def _key(name: str, zone: int) -> str:
    return f"{name} of zone {zone}" if zone else name
