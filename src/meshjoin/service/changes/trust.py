"""What a base may do before its gateways have shown their journals. Any start may be on an old disk.

It opens no window and changes nothing of the catalog until all have shown, or have had time to. Users wait
for more: a quorum of the gateways that the store knows. Any two quorums of one fleet share a gateway, and a
removal is saved once a quorum of every fleet that there has been has it, or all that is left of one.
That always includes node 0, so a store that is known to be old waits for that too.
"""

from collections.abc import Sequence, Set
from contextlib import suppress
from itertools import groupby

from meshjoin.base.program import Base
from meshjoin.deployment import BASE, Deployment
from meshjoin.gateway.remote import DIALLING_MS
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.serve.users import UNDOUBTED, settle_doubt, stored_users
from meshjoin.service.restored import has_heard_its_mesh
from meshjoin.store.errors import StoreError
from meshjoin.store.restored import MAY_LACK_FLEET

OTHERS_DIAL_MS = 6_000  # after the first gateway. One that is running tries at least this often
VOUCHED = "vouched for"  # a key of the state, once gateways have: the id of the bases' cluster then, or ""


def is_quorum(nodes: Set[int], gateways: Set[int]) -> bool:
    """Node 0 breaks a tie, since it is never retired."""
    return 2 * len(nodes & gateways) + (BASE in nodes) > len(gateways)


def saves_a_removal(nodes: Set[int], fleets: Sequence[Set[int]]) -> bool:
    """Most of today's gateways have it, and a quorum of each earlier fleet, or all that is left of that."""
    today = fleets[-1]
    return 2 * len(nodes) > len(today) and all(is_quorum(nodes, f) or f & today <= nodes for f in fleets)


def fleets_of(deployment: Deployment) -> list[set[int]]:
    """The gateways after each change to them, oldest first."""
    fleets = [{each.node for each in deployment.fleet.first if deployment.is_gateway(each)} | {BASE}]
    for _, changes in groupby(deployment.fleet.changes, key=lambda change: change[0]):
        is_gone = {each.node: each.is_absent for _, each in changes if deployment.is_gateway(each)}
        if (nodes := {node for node in {*fleets[-1], *is_gone} if not is_gone.get(node)}) != fleets[-1]:
            fleets.append(nodes)
    return fleets


class Trust:
    def __init__(self, base: Base, now_ms: int, cluster: str) -> None:
        """Several bases have their quorum's word, but not for the store that they began with."""
        self._base, self._cluster, store = base, cluster, base.store
        self._is_restored, vouched = bool(store.state(MAY_LACK_FLEET)), store.state(VOUCHED)
        has_run = vouched is not None or has_heard_its_mesh(store)  # or it may have no gateway yet
        self._is_new = is_new = not (has_run or store.read(stored_users))
        self._is_held = self._is_restored or (has_run and not cluster)
        self.knows_users = not self._is_restored and (is_new or bool(cluster and vouched == cluster))
        self._is_settled, self._doubts_users = False, store.state(UNDOUBTED) is not None
        self.is_outdated = False
        """The base was built with settings that the store has since outgrown, so it must begin again."""
        self._expects_journals = self._is_restored or vouched is not None
        self._held_until_ms = TS_LIMIT_MS if self._is_restored else now_ms + DIALLING_MS
        self._shown_ms: dict[int, int] = {}  # by gateway
        self._witnesses: set[int] = set()  # see `Head.is_witness`
        self.tell_base(self._is_held)
        if cluster and self.knows_users:
            with suppress(StoreError):
                self._note_vouched()

    @property
    def has_met_one(self) -> bool:
        return bool(self._shown_ms)

    def note_shown(self, now_ms: int, node: int, is_a_witness: bool) -> None:
        self._shown_ms.setdefault(node, now_ms)
        self._witnesses |= {node} if is_a_witness else set()

    def note_lack(self) -> None:
        """A gateway has changes that the store lacks, so others may have more."""
        self._expects_journals, self._is_new, self.knows_users = True, False, self._is_settled
        self.tell_base(self._base.catalog_api.may_lack_fleet)

    def awaited(self, gateways: set[int]) -> list[int]:
        return sorted(gateways - self._shown_ms.keys())

    def knows_all(self, gateways: set[int]) -> bool:
        """Of the catalog, a change to which is saved by any one gateway."""
        return self.knows_users and (self._is_new or not self.awaited(gateways))

    def follow(self, now_ms: int, gateways: set[int], is_showing: bool) -> None:
        """`is_showing` while a journal is being read, or the first gateway has yet to show its head."""
        if self.is_outdated:
            return self.tell_base(True)
        with suppress(StoreError):
            if self._is_held:
                self._follow_hold(now_ms, gateways, is_showing)
            if not (self._is_settled or self._is_held):
                self._follow_users(gateways)
        return None

    def tell_base(self, is_held: bool) -> None:
        self._base.doubt_fleet(is_held)
        self._base.catalog_api.may_lack_users = not self.knows_users

    def _follow_hold(self, now_ms: int, gateways: set[int], is_showing: bool) -> None:
        """If no gateway comes, windows are owed all the same, unless the store is known to be old."""
        base, first_ms = self._base, min(self._shown_ms.values(), default=None)
        is_showing &= base.catalog_api.may_lack_fleet
        # A store that is known to be old may lack gateways, too.
        have_all_shown = not self._is_restored and not self.awaited(gateways)
        if first_ms is None:
            self.tell_base(now_ms < self._held_until_ms or is_showing)
        elif have_all_shown or (now_ms >= first_ms + OTHERS_DIAL_MS and not is_showing):
            if self._is_restored:
                base.store.put_state(MAY_LACK_FLEET, False)
                base.windows.back_ms = first_ms  # no deadline has run until then
            self._is_held = False
            self.tell_base(False)

    def _follow_users(self, gateways: set[int]) -> None:
        store = self._base.store
        are_first = self.has_met_one and not self._expects_journals  # as after an upgrade
        is_vouched = is_quorum(self._witnesses, gateways) and (
            BASE in self._shown_ms or not self._doubts_users
        )
        if is_vouched or not self.awaited(gateways) or are_first:
            with store.transaction():
                settle_doubt(store, are_vouched_for=bool(self._witnesses))
                self._note_vouched()
            self._is_settled = self.knows_users = True
            self.tell_base(False)

    def _note_vouched(self) -> None:
        if self._base.store.state(VOUCHED) != self._cluster:
            self._base.store.put_state(VOUCHED, self._cluster)
