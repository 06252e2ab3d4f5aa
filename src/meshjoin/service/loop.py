"""A deployment's loop: it takes a generation, sets its clock, and says which gateways may speak to it."""

import logging
import time
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from datetime import UTC, datetime
from functools import partial
from queue import Empty
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

from meshjoin.base.catalog.fleet import with_changes
from meshjoin.base.program import Base
from meshjoin.gateway import messages as g
from meshjoin.gateway.interface import Gateway
from meshjoin.gateway.remote import DIALLING_MS
from meshjoin.query.logical import Query
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.serve.audit import changes_made
from meshjoin.serve.host import NoEmulator
from meshjoin.serve.users import stored_users
from meshjoin.service.alone import alone_since, stop_for_good
from meshjoin.service.base_loop import BaseLoop
from meshjoin.service.changes.contents import VALUE
from meshjoin.service.changes.keeper import Keeper
from meshjoin.service.changes.mirror import Mirror
from meshjoin.service.changes.saved import ON_ONE_DISK, UNVOUCHED, changed_by
from meshjoin.service.changes.sealed import Receipt
from meshjoin.service.changes.stamps import Stamps
from meshjoin.service.clock import ANCHOR, EMULATED_TICK_MS, EmulatedClock, WallClock
from meshjoin.service.drills import EmulatorHandle, ask_emulator_of, has_emulator
from meshjoin.service.folder import Folder
from meshjoin.service.restored import (
    note_given_queries,
    note_loss,
    take_up_backup,
    unstored_queries,
)
from meshjoin.service.settings import follow_store, store_edits
from meshjoin.service.shared_records import complete_audit, share_audit
from meshjoin.store.abandoned import give_up_earlier_log
from meshjoin.store.restored import MAY_LACK_FLEET
from meshjoin.store.store import NUMBERS_PER_MS, StoreError
from meshjoin.wire.frame import CLOCK_SKEW_MS

GENERATION = "epoch"
LAST_GENERATION = 2**62  # that is passed, so that the next ones still fit a message
WENT_BACK = (
    "went back from"  # a key of the state: the last generation of which it has been found to lack commits
)
STOLEN = "it has been reported as stolen"

T = TypeVar("T")
log = logging.getLogger(__name__)


class Loop(BaseLoop):
    no_wait = False
    """Its owner has chosen that a restored store waits no longer for the gateways than any other."""

    def __init__(self, folder: Folder) -> None:
        super().__init__(folder.deployment, folder.store_path)
        self._folder, self._credentials = folder, folder.equip_gateways(folder.deployment)
        self._is_emulated = folder.config.clock == "emulated"
        self._told_ms = 0
        self._strangers = WeakKeyDictionary[g.Peer, int]()  # the sessions of gateways that the fleet lacks
        self._heard_out: set[int] = set()  # those of them that have been heard out
        self._welcomed: set[int] = set()  # gateways, in this life
        self._stolen: tuple[int, ...] = ()  # are turned away, even before they are retired
        self._known: Mapping[tuple[str, int], Query] = {}  # the texts that it has planned as a standby
        self._open()

    def _open(self, known_ms: int = 0, sure: WallClock | None = None) -> None:
        """Takes a generation, and sets the clock. It is no earlier than `known_ms`, or is one that is
        `sure`."""
        folder, start_unix_ms = self._folder, self.deployment.settings.start_unix_ms or 0
        with closing(folder.open_store()) as store:
            give_up_earlier_log(self.store_path)
            take_up_backup(store, folder)
            self._edited = store_edits(folder.path, folder.settings, store, not folder.roster)
            folder.keep_warm_up(store)
            folder.mark_the_rest(store)
            if not folder.roster:
                complete_audit(folder, store)
                with suppress(StoreError):  # with no room, a later start does it
                    share_audit(folder, store)
            self._written_ms, anchor = store.written_ms, store.state(ANCHOR)
            self.deployment = with_changes(folder.deployment, store.table_versions())
            self._credentials = folder.equip_gateways(self.deployment)
            # From the calendar, so that it rises even if the store is an old copy.
            self._generation = max(time.time_ns() // 1_000_000, (store.state(GENERATION) or 0) + 1)
            self._stored_generation, self._first_undated = self._generation, store.first_undated_notice()
            self._is_first_life = store.state(GENERATION) is None
            with suppress(StoreError):
                store.put_state(GENERATION, self._generation)
        self._clock = (
            EmulatedClock()
            if self._is_emulated
            else sure or WallClock(start_unix_ms, max(self._written_ms, known_ms), anchor)
        )
        self.now_ms = self._clock.now_ms()
        if isinstance(self._clock, WallClock) and not sure and self._clock.machine_ms() < self._written_ms:
            behind_s = (self._written_ms - self._clock.machine_ms()) / 1000
            raise OSError(f"this machine's clock is {behind_s:,.0f} s behind the deployment's past: set it")

    @property
    def emulator(self) -> EmulatorHandle:
        if not (self._is_emulated or has_emulator(self._folder.path)):
            raise NoEmulator("this base has no emulator: `meshjoin emulate` is not running on its machine")
        return EmulatorHandle(self.deployment, partial(ask_emulator_of, self._folder.path))

    def judge(self, hello: g.Hello) -> g.Welcome | g.Goodbye:
        """On the wires' thread."""
        if goodbye := self._turn_away(hello):
            return goodbye
        if hello.generation > self._generation and not self._may_pass(hello):
            return g.Goodbye(b"it has obeyed a base that started later")
        if self._is_emulated and hello.at_ms < max(self.now_ms, self._written_ms) - CLOCK_SKEW_MS:
            return g.Goodbye(b"its clock is behind the deployment's past")
        if hello.generation > self._generation:
            self._generation = hello.generation + 1
        self._welcomed.add(hello.node)
        welcome = g.Welcome(hello.session, self._generation)
        return welcome._replace(tick_ms=EMULATED_TICK_MS) if self._is_emulated else welcome

    def start(self) -> bool:
        """False if it was stopped while it waited for a gateway to say what time it is."""
        first, dialled_s = None, time.monotonic() + DIALLING_MS / 1000
        if self._is_emulated or self._clock.warnings:
            with suppress(Empty):
                first = self.inbox.get(timeout=None if self._is_emulated else DIALLING_MS / 1000)
        if isinstance(first, BaseException):
            raise first
        if self.is_stopping:
            return False
        self._clock.note_stamp(first[1].at_ms if first else 0)
        self.now_ms = now_ms = self._clock.now_ms()
        folder = self._folder
        with closing(folder.open_store()) as store:
            self.next_season_ms = folder.keep_season(store, now_ms, bool(store.state(MAY_LACK_FLEET)))
            if self.no_wait and store.state(MAY_LACK_FLEET):
                store.put_state(MAY_LACK_FLEET, False)
            self.deployment = with_changes(folder.deployment, store.table_versions())
            if self._is_first_life:  # so that it is not taken for a return from an outage
                with suppress(StoreError), store.transaction(now_ms):
                    pass
            self._numbers_lead = max(store.given_out_by(now_ms) - now_ms * NUMBERS_PER_MS, 0)
        given_out = now_ms * NUMBERS_PER_MS + self._numbers_lead
        if isinstance(self._clock, WallClock) and self._clock.may_lag:
            # If the store is an old copy, and the doubted time is right, numbers until then have been used.
            given_out = max(given_out, self._clock.machine_ms() * NUMBERS_PER_MS)
        self._begin(
            partial(
                Base,
                self.deployment,
                folder.key,
                self.store_path,
                "auto",
                now_ms,
                given_out=given_out,
                known=self._known,
                has_standby=bool(folder.roster),
                master=folder.master,
            )
        )
        note_loss(self._base.store, folder, now_ms)
        self._keeper = Keeper(folder, self._base, now_ms)
        self._hand_over()
        with suppress(StoreError):
            self._keeper.history.now()  # or what this start has changed would pass for an operator's doing
            for key in self._edited:
                self._keeper.history.restate(VALUE + key)
        self._follow_settings()
        note_given_queries(self._base.store, folder)
        texts = unstored_queries(self._base.store, folder, now_ms)
        self._submit_given(now_ms, texts)
        if min(texts.values(), default=now_ms) < now_ms:  # it was built to take no evidence from so far back
            self._base.orders.carry_out(now_ms)
            self._rebuild()
        generation = self._stored_generation
        self._lone_generations = (
            range(0) if folder.roster else range(alone_since(folder.path, generation), generation)
        )
        self._date_notices()
        self._take(first)
        if not folder.roster and self._base.store.read(stored_users):
            self._await_a_journal(dialled_s)
        return True

    def _submit_given(self, now_ms: int, since_ms: Mapping[ScheduledQuery, int]) -> None:
        """Submits these queries of the folder's queries.sql, each to run from its time."""
        self._base.expect(now_ms, *(query.sql for query in since_ms))
        for query, from_ms in since_ms.items():
            if (decision := self._base.submit(now_ms, query.sql, from_ms)) and not decision.admitted:
                log.warning("%s of queries.sql is refused: %s", query.name, decision.reason)

    def call(self, function: Callable[[Base, int], T]) -> T:
        made = changes_made.get()

        def noting(base: Base, now_ms: int) -> T:
            before, result = self._keeper.history.changes, function(base, now_ms)
            if made is not None:
                made.extend(range(before, self._keeper.history.changes))
            return result

        return super().call(noting)

    def await_copy(self, method: str, path: str) -> str | None:
        """An `AwaitCopy`. Several bases have saved a change by the time that it is committed."""
        if self._folder.roster or not (thing := changed_by(method, path)):
            return None

        is_idle = changes_made.get() == []

        def begin_copying(*_: object) -> Stamps | None:
            stamps = self._keeper.confirm(thing, set(self._gateways), is_idle)
            self._keep_changes()
            return stamps

        with suppress(StoreError):
            stamps = self.call(begin_copying)
            return self._keeper.saved.await_copy(stamps, thing) if stamps else UNVOUCHED
        return ON_ONE_DISK

    def _await_a_journal(self, dialled_s: float) -> None:
        """Waits briefly for a gateway's journal before any request is answered, since it may show that a user
        had been removed."""
        shown_s = time.monotonic() + DIALLING_MS / 1000
        with suppress(Empty):
            while not self._keeper.trust.has_met_one and (now_s := time.monotonic()) < shown_s:
                until_s = shown_s if self._sessions else dialled_s
                if not (item := self.inbox.get(timeout=max(until_s - now_s, 0))):
                    return
                self._take(item)

    def _turn_away(self, hello: g.Hello) -> g.Goodbye | None:
        if hello.version != g.VERSION:
            return g.Goodbye(b"it speaks version %d, and the base %d" % (hello.version, g.VERSION))
        known = self._credentials.get(hello.node)
        if self._may_have_been_added(hello.node):
            known = self._folder.credentials_of(hello.node)
        if not known or not known.admit(hello.node, hello.token):
            return g.Goodbye(b"its token is wrong")
        if hello.node in self._stolen:
            return g.Goodbye(STOLEN.encode())
        return None

    def _may_have_been_added(self, node: int) -> bool:
        """By a change that the store has lost. With the right token, it may show its journal."""
        return node not in self.deployment.index_of and node not in self._heard_out

    def _may_pass(self, hello: g.Hello) -> bool:
        """A generation whose time has yet to come is from a clock that was wrong, and a store that has gone
        back could never reach it. But a gateway that has left this base for another stays with that one."""
        gateways_ms = 0 if self._is_emulated else hello.at_ms + (self.deployment.settings.start_unix_ms or 0)
        is_to_come = hello.generation > max(time.time_ns() // 1_000_000, gateways_ms) + CLOCK_SKEW_MS
        return (
            is_to_come
            and hello.generation < LAST_GENERATION
            and hello.node not in self._welcomed
            and self._is_the_only_one()
        )

    def _is_the_only_one(self) -> bool:
        return True

    def _date_notices(self) -> None:
        """Those of a start are left before the time is known."""
        if self._first_undated and not self._clock.may_lag:
            with suppress(StoreError):
                self._base.store.date_notices(self._first_undated, self.now_ms)
                self._first_undated = 0

    def _warnings(self) -> list[str]:
        held = ["this base's store may be an old copy, so it reports no window until a gateway has connected"]
        awaited = ", ".join(map(str, self._keeper.trust.awaited(set(self._gateways))))
        shut_out = [f"named users can change nothing until more of the gateways have connected: {awaited}"]
        catalog_api = self._base.catalog_api
        has_users = catalog_api.may_lack_users and bool(self._base.store.read(stored_users))
        return [
            *super()._warnings(),
            *held * catalog_api.may_lack_fleet,
            *shut_out * has_users,
            *self._keeper.warnings(self.now_ms),
        ]

    def _carry_out(self, function: Callable[[Base, int], T]) -> T:
        with self._keeper.history.asked(True):
            return super()._carry_out(function)

    def _take(self, item: Any) -> None:
        super()._take(item)
        match item:
            case (session, message) if session in self._keeper.mirrors:
                try:
                    if mirror := self._keeper.take(self.now_ms, session, message):
                        self._catch_up(session, mirror)
                except StoreError:
                    self._keeper.mirrors.pop(session, None)
                    session.end("the base cannot yet store what it keeps")

    def _meet(self, session: g.Peer, hello: g.Hello) -> None:
        self._keeper.meet(session, hello.node)
        if hello.node in self.deployment.index_of:
            super()._meet(session, hello)
        else:  # nothing but its journal is taken from it until it has dialled again
            self._strangers[session] = hello.node
            self._welcomed.discard(hello.node)
            self._clock.note_stamp(hello.at_ms)

    def _catch_up(self, session: g.Peer, mirror: Mirror) -> None:
        """With what a gateway knows better than the store. Raises StoreError."""
        store = self._base.store
        if store.state(MAY_LACK_FLEET) and not self._keeper.trust.has_met_one:  # the time is now known
            store.skip_to(self.now_ms * NUMBERS_PER_MS + self._numbers_lead)
        if mirror.head:
            self._heed(mirror.head.receipt)
        if (generation := self._generation) != self._stored_generation:
            if not self._is_emulated:  # the start whose generation it has passed took numbers from that clock
                ahead_ms = (
                    generation
                    - (self.deployment.settings.start_unix_ms or 0)
                    + self.now_ms
                    - self._written_ms
                )
                store.skip_to(min(ahead_ms, TS_LIMIT_MS) * NUMBERS_PER_MS)
            store.put_state(GENERATION, generation)
            self._stored_generation = generation
        self._keeper.take_in(self.now_ms, mirror, self._after_replay)
        if self._keeper.trust.is_outdated:
            self._follow_settings()
        if (node := self._strangers.pop(session, None)) is not None:
            self._heard_out.add(node)
            del self._keeper.mirrors[session]
            session.end("the base did not know it, so it must dial again")
        self._keep_changes()

    def _follow_settings(self) -> None:
        folder, trust = self._folder, self._keeper.trust
        if follow_store(folder.path, folder.settings, self._base.store) or trust.is_outdated:
            trust.is_outdated, self.next_season_ms = True, 0  # at which it begins again
            trust.tell_base(True)

    def _heed(self, receipt: Receipt) -> None:
        """Raises StoreError."""
        store = self._base.store
        if receipt.is_of_several and receipt.term in self._lone_generations:
            stop_for_good(self._folder.path)
        if self._has_gone_back(receipt):
            store.skip_to(self.now_ms * NUMBERS_PER_MS + self._numbers_lead)
            when = f"{datetime.fromtimestamp(receipt.unix_s, UTC):%F %T} UTC"
            with store.transaction(self.now_ms):
                store.add_notice(f"The store has gone back: it lacks commits that a gateway saw at {when}")
                store.put_state(WENT_BACK, receipt.term)
                store.begin_epoch(self.now_ms)

    def _has_gone_back(self, receipt: Receipt) -> bool:
        """Further than it has been found to."""
        return receipt.term > (self._base.store.state(WENT_BACK) or 0) and self._keeper.lacks(receipt)

    def _after_replay(self) -> None:
        """The texts that have been put back may owe windows that others have reported meanwhile.

        The folder's own queries have given way to them, so any that the journal does not know begins
        again."""
        with suppress(StoreError):
            self._base.store.begin_epoch(self.now_ms)
        self._rebuild()
        unknown = unstored_queries(self._base.store, self._folder, self.now_ms)
        self._submit_given(self.now_ms, dict.fromkeys(unknown, self.now_ms))

    def _connect(self, plan: Callable[[int], bytes], on_later_life: Callable[[], None]) -> Gateway:
        for session, node in self._sessions.items():
            if self.deployment.index_of[node] not in self.deployment.present_gateways:
                self._keeper.dismiss(session)
        return super()._connect(plan, on_later_life)

    def _rebuild(self) -> None:
        super()._rebuild()
        self._hand_over()
        self._credentials = self._folder.equip_gateways(self.deployment)

    def _hand_over(self) -> None:
        """To the parts of a base that has just been built."""
        self._base.catalog_api.may_lack_users = not self._keeper.trust.knows_users
        self._base.alarms.is_copied = lambda: self._keeper.saved.verdicts(self.now_ms, self.deployment)

    def _speak(self) -> None:
        if self._is_emulated and self._told_ms != self.now_ms:  # the emulator waits for that
            self._told_ms = self.now_ms
            for gateway in self._gateways.values():
                gateway.tell_progress(self.now_ms)
        self._stolen = self._base.keys.change.stolen
        for session in [session for session, node in self._sessions.items() if node in self._stolen]:
            self._keeper.dismiss(session)
            session.end(STOLEN)
        super()._speak()
        self._date_notices()
        self._keep_changes()

    def _keep_changes(self) -> None:
        self._keeper.speak(self.now_ms, self._stored_generation, self._sessions, set(self._gateways))
