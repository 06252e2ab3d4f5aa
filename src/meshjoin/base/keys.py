"""The base's part in a change of key: it signs the bulletin, has every gateway hold it, and notes who has it.

Who has been stolen only ever grows. The gateways and the nodes keep the bulletin too, and a gateway tells of
any that it meets. So a base whose store is old learns what it has lost, and if it has meanwhile signed
another, it signs one that has both.

A node is listed as lacking the key until it has itself stated that it accepts no other. That stays true
however late it arrives. One roll call brings most such statements. A node that is heard, and has made none,
is pinged for it.
"""

from collections.abc import Collection, Iterable
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from meshjoin.base.health.detector import Detector
from meshjoin.base.repair.repair import Repair
from meshjoin.deployment import Deployment
from meshjoin.gateway.several import Gateways
from meshjoin.net.rekeying import GRACE_MS, lead_ms
from meshjoin.net.timing import PACKET_LIFE_MS
from meshjoin.store.errors import StoreError
from meshjoin.store.store import Store
from meshjoin.wire.bulletin import Authority, Bulletin, read_bulletin
from meshjoin.wire.keyring import proof_of

KEYS = "keys"  # a key of the state
TELL_EVERY_MS = 5_000  # a gateway that has not shown the bulletin
SAVE_EVERY_MS = 30_000  # who has the key. To lose that only lists them again, until they are asked
ASK_EVERY_MS = 30_000


class Change(NamedTuple):
    """The latest, as the store has it."""

    serial: int = 0
    stolen: tuple[int, ...] = ()
    given_ms: int | None = None  # when a gateway first had it
    has_called_roll: bool = False
    having: tuple[int, ...] = ()  # the ids of those that are known to have its key

    @classmethod
    def in_store(cls, store: Store) -> "Change":
        serial, stolen, given_ms, has_called_roll, having = store.state(KEYS) or cls()
        return cls(serial, tuple(stolen), given_ms, has_called_roll, tuple(having))

    def followed_by(self, stolen: Iterable[int], after_serial: int = 0) -> "Change":
        """The one that shuts these out too. Once it is stored, a rebuild of the base takes it up."""
        return Change(max(self.serial, after_serial) + 1, tuple(sorted({*self.stolen, *stolen})))


class Keys:
    change: Change
    bulletin: Bulletin
    _saved: Change
    _lacking: np.ndarray  # by index
    _proof: int  # of the latest key
    _stated: set[int]  # the stations that have sent that since the last step

    def __init__(
        self,
        authority: Authority,
        store: Store,
        deployment: Deployment,
        gateways: Gateways,
        detector: Detector,
        repair: Repair,
    ) -> None:
        self._authority, self._store, self._deployment = authority, store, deployment
        self._gateways, self._detector, self._repair = gateways, detector, repair
        self._saved_ms = self._asked_ms = 0
        self._met: set[bytes] = set()  # the bulletins that gateways have told of
        self._tell_at_ms: dict[int, int] = {}  # by gateway
        self._hold(Change.in_store(store))

    @property
    def lacking(self) -> list[int]:
        """The nodes and gateways in use that are not known to have the latest key."""
        return self._deployment.registry.nodes_at(self._lacking.tolist())

    @property
    def over_ms(self) -> int | None:
        """From when no node that has the latest key accepts an earlier one."""
        given_ms = self.change.given_ms
        return None if given_ms is None else given_ms + lead_ms(len(self.bulletin.data)) + GRACE_MS

    @property
    def shown_ms(self) -> int | None:
        """When the nodes are first asked for their keys."""
        return None if (over_ms := self.over_ms) is None else over_ms + PACKET_LIFE_MS

    def revoke(self, now_ms: int, stolen: Collection[int]) -> None:
        """Raises StoreError, and then nothing has changed."""
        if not set(stolen) <= set(self.change.stolen):
            self._commit(self.change.followed_by(stolen))
            self.step(now_ms)

    def note_statement(self, index: int, proof: int) -> None:
        if proof == self._proof:
            self._stated.add(index)

    def step(self, now_ms: int) -> None:
        with suppress(StoreError):
            for member in self._gateways.members.values():
                for data in (data for data in member.bulletins if data not in self._met):
                    self._learn(read_bulletin(data, self._authority.base_key))
                    self._met.add(data)
            if self.change.serial:
                self._note_who_has_it(now_ms, self._tell_gateways(now_ms))
                self._save(now_ms)

    def _learn(self, theirs: Bulletin | None) -> None:
        if not theirs or theirs == self.bulletin or self.bulletin.supersedes(theirs):
            return
        if theirs.supersedes(self.bulletin):
            self._commit(Change(theirs.serial, theirs.stolen))
        else:
            self._commit(self.change.followed_by(theirs.stolen, theirs.serial))

    def _tell_gateways(self, now_ms: int) -> list[int]:
        """Returns those that have the bulletin."""
        given_ms, data, members = self.change.given_ms, self.bulletin.data, self._gateways.members
        for node, member in members.items():
            lacks_it = member.is_connected and data not in member.bulletins[:1]
            if lacks_it and now_ms >= self._tell_at_ms.get(node, 0):
                self._tell_at_ms[node] = now_ms + TELL_EVERY_MS
                member.revoke(now_ms, data, 0 if given_ms is None else now_ms - given_ms)
        having = (node for node, member in members.items() if data in member.bulletins[:1])
        return [node for node in having if node not in self.change.stolen]

    def _note_who_has_it(self, now_ms: int, gateways: list[int]) -> None:
        change, registry, lacking = self.change, self._deployment.registry, self._lacking
        has_it = np.isin(lacking, [*registry.indexes_of(gateways), *self._stated])
        self._stated.clear()
        if (shown_ms := self.shown_ms) is None:
            change = change._replace(given_ms=now_ms if gateways else None)
        elif change.has_called_roll:
            self._ask(now_ms, lacking[~has_it])
        elif now_ms >= shown_ms and self._repair.roll_call.has_ended_once:
            self._repair.roll_call.hasten(now_ms)
            change, self._asked_ms = change._replace(has_called_roll=True), now_ms
        if has_it.any():
            change = change._replace(having=(*change.having, *registry.nodes_at(lacking[has_it].tolist())))
        self.change, self._lacking = change, lacking[~has_it]

    def _ask(self, now_ms: int, lacking: np.ndarray) -> None:
        """Has those pinged that were heard since it last asked, once any roll call has had its answers."""
        if now_ms >= self._asked_ms + ASK_EVERY_MS and not self._repair.is_calling_roll:
            is_heard = self._detector.heard_ms[lacking] >= self._asked_ms
            self._repair.rechecks.is_wanted[lacking[is_heard]], self._asked_ms = True, now_ms

    def _save(self, now_ms: int) -> None:
        is_due = now_ms >= self._saved_ms + SAVE_EVERY_MS or self.change.given_ms != self._saved.given_ms
        if is_due and self.change != self._saved:
            self._saved_ms = now_ms
            self._store.put_state(KEYS, self.change)
            self._saved = self.change

    def _commit(self, change: Change) -> None:
        self._store.put_state(KEYS, change)
        self._tell_at_ms.clear()
        self._hold(change)

    def _hold(self, change: Change) -> None:
        self.change = self._saved = change
        self.bulletin, self._lacking = Bulletin(), np.zeros(0, int)
        self._proof, self._stated = proof_of(self._authority.group_key(*change[:2])), set()
        if change.serial:
            self.bulletin = self._authority.issue(change.serial, set(change.stolen))
            done, stations = {*change.having, *change.stolen}, self._deployment.stations
            self._lacking = np.flatnonzero([not (each.is_absent or each.node in done) for each in stations])
