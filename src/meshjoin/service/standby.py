"""The loop of one base among several. It follows the active one until it can take over, and is then a `Loop`.

There is no way back: once its term is over, it raises `Deposed`, and the process must begin again.
"""

import logging
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from queue import Empty
from typing import TypeVar

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from meshjoin.base.archiving.keeper import Keeper
from meshjoin.base.beliefs import FRESH_MS, Beliefs, program_mark
from meshjoin.base.catalog import Catalog
from meshjoin.base.catalog.fleet import with_changes
from meshjoin.base.program import Base
from meshjoin.base.results.workers import OnThreads
from meshjoin.deployment import Deployment
from meshjoin.gateway import messages as g
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.model import QueryError
from meshjoin.serve.access import Access
from meshjoin.service.alone import allow_alone
from meshjoin.service.base_loop import Stopping
from meshjoin.service.changes.sealed import Receipt
from meshjoin.service.clock import WallClock
from meshjoin.service.folder import CONFIG_NAME, WARMED_UP, Folder, warmed_up_at
from meshjoin.service.listening import record_address
from meshjoin.service.loop import Loop
from meshjoin.service.settings import follow_store
from meshjoin.standby.barrier import Barrier
from meshjoin.standby.etcd import NoAnswer
from meshjoin.standby.follower import LOOK_EVERY_S, Follower
from meshjoin.standby.log import Sight
from meshjoin.standby.roster import CERTIFICATE_NAME, Roster
from meshjoin.standby.term import LEASE_S, Term
from meshjoin.store.archived import last_number
from meshjoin.store.errors import NotActive, UnreadableStore
from meshjoin.store.store import Store

DIALLING_S = 1.5  # thrice as long as a gateway takes to dial again, and too short for `BETTER_OFFERS`
COMMITS_LAG_MS = 30_000  # by which their times may be behind, as they arrive
BELIEFS_EVERY_S = 3.0
BELIEFS_REST = 30  # times as long as it took to leave them, so they have a thirtieth of a core at most
LOG_WENT_BACK = "log that went back"  # a key of the state: the id of that cluster

T = TypeVar("T")
log = logging.getLogger(__name__)


class StandbyLoop(Loop):
    _term: Term
    _beliefs: Beliefs

    def __init__(self, folder: Folder, roster: Roster) -> None:
        self._is_welcoming = self._is_active = False
        self._cluster = roster.cluster
        self._dialled_s: dict[int, float] = {}  # by gateway
        super().__init__(folder)
        record_address(folder.path / CONFIG_NAME, folder.config.gateways)
        allow_alone(folder.path)
        program_mark()
        self.follower = Follower(roster, folder.store_path, folder.key)
        self.follower.dialling = self._dialling
        self.bases, https = Barrier(roster, folder.store_path), folder.config.https
        self._certificate = folder.path / https.certificate if https else roster.home / CERTIFICATE_NAME
        self._noted: tuple[object, object] = None, None  # the store's position, and its catalog's version
        self._answerers: dict[int, Answerer] = {}  # by text. To make forty takes a second or two
        self._wall = WallClock(self.deployment.settings.start_unix_ms or 0)
        self._beliefs_due_s, self._plan = 0.0, object()
        self._archive = Keeper(folder.store_path, OnThreads())  # until it takes over
        self._last_archived = 0
        self._leaving: threading.Thread | None = None

    def shared(self, access: Access) -> Access:
        shown = x509.load_pem_x509_certificates(self._certificate.read_bytes())  # and no key beside them
        certificates = "".join(each.public_bytes(Encoding.PEM).decode() for each in shown)
        port, urls = self._folder.config.api.port, ",".join(self.bases.urls)
        return replace(access, port=port, bases=urls, certificates=certificates)

    def with_others_tokens(self, access: Access) -> Access:
        """Once it has started. They are new if no other base runs."""
        new = access.resumed(access.host, access.port)
        while not self.is_stopping:
            with suppress(NoAnswer):
                match self.follower.tokens.join([new.temporary_operator_token, new.temporary_viewer_token]):
                    case [operator, viewer]:
                        return replace(
                            access, temporary_operator_token=operator, temporary_viewer_token=viewer
                        )
                break
            self._rest()
        return access

    def judge(self, hello: g.Hello) -> g.Welcome | g.Goodbye:
        """It is asked again and again about a gateway that stands by, or that is refused for its
        generation."""
        if goodbye := self._turn_away(hello):
            return goodbye
        self._dialled_s = self._dialled_s | {hello.node: time.monotonic()}
        return super().judge(hello) if self._is_welcoming else g.Welcome(hello.session, g.STANDBY_GENERATION)

    def _may_have_been_added(self, node: int) -> bool:
        return self._is_welcoming and super()._may_have_been_added(node)

    def _is_the_only_one(self) -> bool:
        """Or the gateway's generation may be its successor's."""
        with suppress(NotActive):
            return self.bases.catch_up() is None
        return False

    def call(self, function: Callable[[Base, int], T]) -> T:
        if not self._is_active:
            raise NotActive("this base is a standby")
        try:
            return super().call(function)
        except Stopping:
            raise NotActive("this base is no longer the active one") from None

    def stop(self) -> None:
        self.follower.stop()
        super().stop()

    def start(self) -> bool:
        """Returns once it has caught up."""
        while not self._follow():
            if self.is_stopping:
                return False
            self._rest()
        self._note_catalog()
        return True

    def run_until(self, is_done: Callable[[], bool]) -> None:
        while not (self._is_active or is_done()):
            if sight := self._follow():
                self._note_catalog()
                if not self.next_season_ms:
                    return
                if self.now_ms + 1000 * LEASE_S >= sight.head.at_ms:  # or its clock would hold a takeover up
                    self._offer()
            if sight and self.now_ms >= sight.head.at_ms and (term := self.follower.take_over(sight)):
                self._take_over(term)
            else:
                self._rest()
        if self._is_active:
            super().run_until(is_done)

    def close(self) -> None:
        if self._is_active:
            super().close()

    def _open(self, known_ms: int = 0, sure: WallClock | None = None) -> None:
        """Not until it takes over."""

    def _follow(self) -> Sight | None:
        self.now_ms = self._wall.now_ms()
        if self._wall.warnings and not self._is_borne_out():  # so the leap may have put it right
            self._wall = WallClock(self.deployment.settings.start_unix_ms or 0)
            self.now_ms = self._wall.now_ms()
        return self.follower.catch_up()

    def _is_borne_out(self) -> bool:
        """The time that it has counted by itself, by the commits that it has seen."""
        return abs(self._wall.now_ms() - self.follower.least_now_ms) <= COMMITS_LAG_MS

    def _offer(self) -> None:
        self.follower.offer(self._sessions.values())

    def _dialling(self) -> list[int]:
        return [node for node, at_s in self._dialled_s.items() if time.monotonic() < at_s + DIALLING_S]

    def _note_catalog(self) -> None:
        """Planning the queries would be nine tenths of a takeover."""
        if (position := self.follower.position) != self._noted[0]:
            store = self._folder.open_store()  # which also checks that the folder is the deployment's
            if follow_store(self._folder.path, self._folder.settings, store):
                self.next_season_ms = 0  # at which it begins again
            self.deployment = warmed_up_at(self.deployment, store.state(WARMED_UP))
            if (version := (store.catalog_version, store.next_table_version)) != self._noted[1]:
                before = self.deployment
                self.deployment = with_changes(before, store.table_versions())
                catalog = Catalog(self.deployment, store, self._known)
                self._hand_answerers_to(catalog, before)
                self._known = catalog.known
                self._answerers = {}
                with suppress(QueryError, OSError):  # the rest are then made when they are needed
                    for entry in catalog.owing:
                        self._answerers[entry.record.id] = entry.answerer
                self._credentials = self._folder.equip_gateways(self.deployment)
            self._noted, self._last_archived = (position, version), store.read(last_number)
        self._archive.step(self.now_ms, self._last_archived)

    def _hand_answerers_to(self, catalog: Catalog, made_for: Deployment) -> None:
        for entry in catalog.owing if made_for.fleet.version == self.deployment.fleet.version else ():
            if (answerer := self._answerers.get(entry.record.id)) and answerer.query is entry.query:
                entry.answerer = answerer

    def _rest(self) -> None:
        with suppress(Empty):
            if isinstance(item := self.inbox.get(timeout=LOOK_EVERY_S), BaseException):
                raise item

    def _take_over(self, term: Term) -> None:
        self._term, began_s, before = term, time.monotonic(), self.deployment
        super()._open(self.follower.least_now_ms, self._wall if self._wall.warnings else None)
        self._make_sure()  # that its generation has been committed
        self._is_welcoming = True
        if not super().start():
            return
        self._require_whole_log(self._base.store)
        self._hand_answerers_to(self._base.catalog, before)
        self._beliefs, is_warm = Beliefs(self._base, self._folder.key), False
        left = term.beliefs()
        with _only_a_warning("taken up"):
            is_warm = self._beliefs.take_up(self._clock.now_ms(), left)
        self._base.store.note_lost(
            f"base {term.name} took over at {time.strftime('%F %T UTC', time.gmtime())}"
        )
        self._base.frozen_ms = FRESH_MS  # so no wait for etcd puts a deadline off
        term.watch_loop()
        self._is_active = True
        log.info(
            "This base has taken over, %s, in %.1f s.",
            "warm" if is_warm else "cold",
            time.monotonic() - began_s,
        )

    def _heed(self, receipt: Receipt) -> None:
        """If this very log has lost commits, another base's store may have them. New ones would bury them."""
        if receipt.cluster == self._cluster != "" and self._has_gone_back(receipt):
            self._base.store.put_state(LOG_WENT_BACK, self._cluster)
            self._require_whole_log(self._base.store)
        super()._heed(receipt)

    def _require_whole_log(self, store: Store) -> None:
        if store.state(LOG_WENT_BACK) == self._cluster:
            raise UnreadableStore(
                "the bases' log has lost commits that a gateway has seen, so no base will serve from it. "
                "Begin again from the folder that has most: see docs/standby.md, When something is lost"
            )

    def _speak(self) -> None:
        if self._beliefs.controller is not self._base.controller:
            self._beliefs = Beliefs(self._base, self._folder.key)
        is_due = time.monotonic() >= self._beliefs_due_s or self._beliefs.plan != self._plan
        if is_due and not (self._leaving and self._leaving.is_alive()):
            self._begin_leaving_beliefs()
        self._make_sure()
        self._offer()
        super()._speak()

    def _begin_leaving_beliefs(self) -> None:
        began_s, used_s, self._plan = time.monotonic(), time.thread_time(), self._beliefs.plan
        finish: Callable[[], bytes] = bytes
        with _only_a_warning("left for a standby"):
            finish = self._beliefs.begin_dump(self.now_ms)
        used_s = time.thread_time() - used_s

        def leave() -> None:
            with _only_a_warning("left for a standby"), suppress(NoAnswer):
                self._term.bequest.leave(finish())
            self._beliefs_due_s = began_s + max(BELIEFS_EVERY_S, BELIEFS_REST * (used_s + time.thread_time()))

        self._leaving = threading.Thread(target=leave, name="beliefs", daemon=True)
        self._leaving.start()

    def _make_sure(self) -> None:
        if failure := self.follower.failure:  # a standby's disk may be better
            self._term.abandon(failure)
        self._term.make_sure()

    def _warnings(self) -> list[str]:
        absent = (f"base {name} is not following, so it could not take over" for name in self._term.absent)
        return [*super()._warnings(), *absent]


@contextmanager
def _only_a_warning(done: str) -> Iterator[None]:
    """A cold start is always right."""
    try:
        yield
    except Exception:
        log.exception("The beliefs about the mesh could not be %s.", done)
