"""A standby: it replays the shared log into its own store, until the active base falls silent.

| its store is                                          | so it                        |
|-------------------------------------------------------|------------------------------|
| at the head                                           | may take over                |
| behind, and the log has the rest                      | replays that                 |
| of an older version, like the active base's           | only adds to its commit log  |
| missing, damaged, or behind what the log can replay   | copies another base's        |
| ahead of the log, or on another history               | refuses to serve             |

It never discards a commit that the others lack: it may be etcd that has lost it.
"""

import logging
import sqlite3
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from meshjoin import disk
from meshjoin.standby.etcd import Etcd, NoAnswer
from meshjoin.standby.handover import Rivals
from meshjoin.standby.log import EtcdLog, Head, Holding, Sight
from meshjoin.standby.roster import Roster
from meshjoin.standby.term import LEASE_S, Deposed, Term, uptime_s
from meshjoin.standby.tokens import SharedTokens
from meshjoin.standby.transfer import Sender, fetch
from meshjoin.store import migrations, paths
from meshjoin.store.copies import Copies
from meshjoin.store.entries import Position, SharedEntry
from meshjoin.store.errors import DamagedStore, NotActive, StoreError, UnreadableStore
from meshjoin.store.file import connect
from meshjoin.store.lineage import Lineage
from meshjoin.store.recovery import extend_older_log, take_as_a_standbys

LOOK_EVERY_S, ANNOUNCE_EVERY_S = 0.1, 1.0
WINDING_UP_S = 6.0
OFFER_LASTS_S = 3.0
DEFER_S = 2.0  # for which it leaves a takeover to a standby that more gateways reach

logger = logging.getLogger(__name__)


class Follower:
    """While it exists, this process can commit to that store only in a term."""

    def __init__(self, roster: Roster, store_path: Path, key: bytes) -> None:
        self.log = EtcdLog(Etcd(roster))
        self.tokens = SharedTokens(roster, self.log)
        self.term: Term | None = None
        self.dialling: Callable[[], Iterable[int]] = tuple
        """The gateways that stand by just now. Asked at each offer, since the loop may be late."""
        self._roster, self._path, self._key = roster, store_path, key
        self._sender = Sender(roster, store_path)
        self._copies: Copies | None = None
        self._stamp_ms = self._lead_ms = 0  # the latest commit's time, and its lead over the uptime
        self._copying_after: int | None = None
        self._beat, self._said = (0, uptime_s()), ""
        self._has_caught_up = self._has_waited = self._is_stopping = False
        self._asked = Counter[str]()  # how often each base has been asked for its store
        self._in_session, self._offered_s, self._rivals = set[int](), -OFFER_LASTS_S, Rivals()
        self._announcers_failure: Exception | None = None
        Copies.share(store_path, self)
        threading.Thread(target=self._keep_announcing, name="announcer", daemon=True).start()

    @property
    def least_now_ms(self) -> int:
        """The mesh's time by the commits that it has seen, whatever this machine's clock says."""
        return self._stamp_ms and self._lead_ms + int(1000 * uptime_s())

    @property
    def position(self) -> Position | None:
        return self._copies.position if self._copies else None

    @property
    def failure(self) -> str | None:
        """Of the latest commit."""
        return copies.failure if (copies := self._copies) else None

    def append(self, shared: SharedEntry) -> None:
        if not self.term:
            raise NotActive("this base is a standby")
        self.term.append(shared)

    def abandon(self, reason: str) -> None:
        if self.term:
            self.term.abandon(reason)

    def stop(self) -> None:
        """Ends any wait for a quorum. Safe in a signal handler."""
        self._is_stopping = True
        if self.term:
            self.term.give_up_s = uptime_s() + WINDING_UP_S

    def close(self) -> None:
        self.stop()
        if self.term:
            self.term.resign()
        self._sender.close()
        if copies := self._copies:
            copies.close()
        Copies.share(self._path, None)

    def offer(self, gateways: Iterable[int]) -> None:
        """The gateways that have sessions. Call it again and again while this base is fit to be active."""
        self._in_session, self._offered_s = set(gateways), uptime_s()

    def catch_up(self) -> Sight | None:
        """One try. Returns a sight at whose head the store now is. Raises UnreadableStore."""
        if self._announcers_failure:
            raise self._announcers_failure
        try:
            if not self._sender.is_open:
                self.tokens.leave()
                self._sender.open()
            sight = self.log.look(is_sure=not self._has_caught_up)
            if sight.beat != self._beat[0]:
                self._beat = sight.beat, uptime_s()
            if sight.head.at_ms > self._stamp_ms:
                self._stamp_ms = sight.head.at_ms
                self._lead_ms = sight.head.at_ms - int(1000 * uptime_s())
            if self._reach(sight):
                self._has_caught_up, self._copying_after = True, None
                self._say(f"This base is a standby, and {sight.active.name or 'none'} was last active")
                return sight
        except NoAnswer as error:
            if uptime_s() - self._beat[1] > LEASE_S:
                self._say("This base cannot reach a quorum of etcd", error)
        except (StoreError, OSError, sqlite3.Error) as error:
            self._say("This base cannot catch up", error)
            time.sleep(ANNOUNCE_EVERY_S)
        return None

    def take_over(self, sight: Sight) -> Term | None:
        """Tries to become the active base, if that has resigned or let its lease run out. Raises Deposed if
        this one is stopped."""
        overdue_s = self._overdue_s(sight)
        if (
            overdue_s < 0
            or (overdue_s < DEFER_S and self._is_outdone(sight))
            or not self._is_on_two_machines()
        ):
            return None
        self.term = term = Term(self._roster, self.log)
        if self._is_stopping or not (self._has_room() and term.begin(sight)):
            self.term = None
        return self.term

    @property
    def _gateways(self) -> list[int]:
        return sorted({*self._in_session, *self.dialling()})

    def _overdue_s(self, sight: Sight) -> float:
        return uptime_s() - self._beat[1] - (LEASE_S if sight.active.name else 0)

    def _has_room(self) -> bool:
        return disk.if_there_is_room(lambda: disk.require_room(self._path.parent))

    def _is_outdone(self, sight: Sight) -> bool:
        with suppress(NoAnswer):
            offers = self.log.offers()
            others = offers.keys() - {self._roster.name, sight.active.name}
            return any(offers[name].beats(self._gateways) for name in others)
        return False

    def _is_on_two_machines(self) -> bool:
        """At first the log is on one alone, and so is the store that it goes on from."""
        with suppress(NoAnswer):
            voters = [each for each in self.log.etcd.members() if not each.get("isLearner")]
            holders = {name for name, each in self.log.holdings()[0].items() if not each.is_copying}
            if len(voters) > 1 and (holders - {self._roster.name} or self.log.has_had_a_term()):
                return True
            if not self._has_waited:
                logger.warning(
                    "No base takes over until a second machine votes, and a second base has the store."
                )
            self._has_waited = True
        return False

    def _reach(self, sight: Sight) -> bool:
        if sight.head.version > migrations.SCHEMA_VERSION:
            raise UnreadableStore("another base runs a newer release of meshjoin: upgrade this one")
        try:
            copies = self._copies
            if not copies and self._has_a_copy():
                take_as_a_standbys(self._path)
                is_older = extend_older_log(self._path, lambda after: self.log.read(after, sight.head.number))
                if is_older and not self._has_shut_out_older_releases(sight):
                    raise StoreError("its store is upgraded once the active base, of an older release, stops")
                copies = self._copies = Copies(self._path, self._key, durable=True)
            if copies and self._replay(copies, sight.head):
                return copies.position == sight.head.position
        except DamagedStore as error:
            self._say("This base's store is set aside", error)
            self._put_away(paths.set_aside)
        self._copy_from_another(sight)
        return False

    def _has_shut_out_older_releases(self, sight: Sight) -> bool:
        """It does so once none is active. A migrated store could take no further commit of theirs."""
        version = migrations.SCHEMA_VERSION
        return sight.head.version == version or (
            self._overdue_s(sight) >= 0 and self.log.raise_version(sight, version)
        )

    def _has_a_copy(self) -> bool:
        """A link to no log is none: whatever that log has held, the other bases hold too."""
        paths.claim_log(self._path)  # which raises if its disk is away
        with suppress(FileNotFoundError):
            return not paths.are_both_lost(self._path)
        return False

    def _replay(self, copies: Copies, head: Head) -> bool:
        """Returns whether the log was enough."""
        if copies.position.number >= head.number:
            if copies.position != head.position:
                head = self.log.look().head
                if copies.position.number >= head.number and copies.position != head.position:
                    self._refuse()
            return True
        for shared in self.log.read(copies.position.number, head.number):
            if not shared.entry.follows(copies.position):
                self._refuse()
            if self._is_stopping or shared.version != migrations.SCHEMA_VERSION:
                return self._is_stopping
            copies.follow(shared)
        return copies.position == head.position

    def _copy_from_another(self, sight: Sight) -> None:
        """A standby is asked before the active base, which has more to do. Then each has its turn."""
        sources = {
            name: each.number
            for name, each in self.log.holdings()[0].items()
            if name != self._roster.name and each.version == migrations.SCHEMA_VERSION and not each.is_copying
        }
        if not sources:
            raise StoreError("it needs a copy of the store, and no other base of this release has one")
        name = max(sources, key=lambda name: (-self._asked[name], name != sight.active.name, sources[name]))
        self._asked[name] += 1
        self._say(f"This base is copying the store of {name}")
        self._copying_after = sources[name]
        self._announce()
        draft = Path(f"{self._path}.fetched")
        try:
            size_bytes = fetch(self._roster, self._roster.machine(name), draft, self._copies)
            logger.info("It has fetched %s bytes.", f"{size_bytes:,}")
            if copies := self._copies:
                with closing(connect(draft)) as db:
                    own, other = copies.read_here(lambda: Lineage.of(copies.db)), Lineage.of(db)
                if other.leads_to(own):
                    raise StoreError(f"the store of {name} is no further on")
                if not own.leads_to(other):
                    self._refuse()
            self._put_away(paths.remove)
            draft.replace(self._path)
        finally:
            paths.remove(draft)

    def _put_away(self, how: Callable[[Path], None]) -> None:
        if copies := self._copies:
            copies.close()
            self._copies = None
        for path in paths.log_of(self._path), self._path:
            how(path)
            disk.sync(path.parent)

    def _refuse(self) -> NoReturn:
        raise UnreadableStore(
            f"{self._path} holds commits that the other bases' log lacks, so this base will not serve. "
            "If they are not wanted, move base.sqlite* and base.commits* away. Otherwise see docs/standby.md"
        )

    def _keep_announcing(self) -> None:
        try:
            while not self._is_stopping:
                with suppress(NoAnswer):
                    self._announce()
                    if self.term:
                        self._make_way()
                    if self.tokens.have_been_renewed():
                        raise Deposed("another base has renewed the temporary tokens")
                time.sleep(ANNOUNCE_EVERY_S)
        except Exception as error:
            self._announcers_failure = error
            self.abandon(f"one of its threads has failed: {error!r}")

    def _make_way(self) -> None:
        """Not by what it knew before a long turn of its loop."""
        offers = self.log.offers() if self._has_offered() else {}
        if name := self._rivals.better_connected(self._gateways, offers):
            self.abandon(f"more gateways reach base {name}")

    def _has_offered(self) -> bool:
        return uptime_s() < self._offered_s + OFFER_LASTS_S

    def _announce(self) -> None:
        if (after := self._copying_after) is not None:
            self.log.announce(
                self._roster.name, Holding(after, migrations.SCHEMA_VERSION, is_copying=True), None
            )
        elif self._has_caught_up and (copies := self._copies):
            is_fit = self._has_offered() and self._has_room()
            holding = Holding(copies.position.number, migrations.SCHEMA_VERSION)
            self.log.announce(self._roster.name, holding, self._gateways if is_fit else None)

    def _say(self, text: str, cause: Exception | None = None) -> None:
        if text != self._said:
            self._said = text
            logger.log(
                logging.WARNING if cause else logging.INFO, "%s.", f"{text}: {cause}" if cause else text
            )
