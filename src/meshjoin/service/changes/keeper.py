"""Keeps the gateways' journals and the store in step, in both directions.

Nothing on a disk can show that the disk is old. So each head has a receipt: a commit of the store. A store
whose history lacks that commit has gone back. A head is left after its commit, so it can be out of date, but
is never false.
"""

import json
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from datetime import UTC, datetime

from meshjoin import disk
from meshjoin.base.program import Base
from meshjoin.gateway import messages as g
from meshjoin.service.changes.contents import AUDIT, CATALOG, RECORDS, USER
from meshjoin.service.changes.history import History, Stamped
from meshjoin.service.changes.mirror import Mirror, State
from meshjoin.service.changes.replay import Listed, Verdict, named, replay
from meshjoin.service.changes.saved import Saved
from meshjoin.service.changes.sealed import Head, Receipt, Seal
from meshjoin.service.changes.stamps import Stamps
from meshjoin.service.changes.trust import Trust
from meshjoin.service.folder import Folder
from meshjoin.service.shared_records import file_lacking
from meshjoin.store.errors import StoreError
from meshjoin.store.lineage import life_of_commit

RENEW_EVERY_MS = 600_000  # while no report is added. A gateway writes each head to its flash
REPORTS_EVERY_MS = 5_000  # while some are, so that their loss begins an epoch
RECORDS_EVERY_MS = 1_000  # at most, unless an operator waits for them
SET_ASIDE_NAME = "lost-changes-{}.json"


class Keeper:
    def __init__(self, folder: Folder, base: Base, now_ms: int) -> None:
        self._folder, self._base, self._home = folder, base, folder.path.resolve()
        self._seal = Seal(folder.tls_path.read_bytes())
        self.history, self.saved = History(base.store, folder.store_path), Saved(folder, base.store)
        self.trust = Trust(base, now_ms, folder.roster.cluster if folder.roster else "")
        self.mirrors: dict[g.Peer, Mirror] = {}
        self._held: dict[int, Stamped | None] = {}  # by gateway, connected or not
        self._head: Head | None = None  # but for its extent
        self._renew_ms = self._look_ms = self._records_ms = self._last_report = 0

    def meet(self, session: g.Peer, node: int) -> None:
        self.mirrors[session] = Mirror(node, self._seal)

    def take(self, now_ms: int, session: g.Peer, message: g.Message) -> Mirror | None:
        """Returns the session's mirror, if all that it keeps has now been shown. Raises StoreError."""
        if isinstance(message, g.Goodbye):
            self.mirrors.pop(session, None)
        if not (mirror := self.mirrors.get(session)):
            return None
        mirror.take(now_ms, message, self.history.now)
        self._send(session, mirror)
        return mirror if mirror.state is State.SHOWN else None

    def lacks(self, receipt: Receipt) -> bool:
        store, number = self._base.store, receipt.number
        return number > store.position.number or self._life_of(number) != receipt.life

    def take_in(self, now_ms: int, mirror: Mirror, rebuild: Callable[[], None]) -> None:
        """Whatever it has newer. Only then may it be written to. Raises StoreError."""
        head = mirror.head
        for theirs in mirror.journal, head and Stamped(head.stamps, {}):
            if head and theirs and self.history.now().stamps.lacks_any_of(theirs.stamps):
                self._replay(now_ms, theirs, head.receipt, rebuild)
        mirror.journal, mirror.state = None, State.IDLE
        if mirror.node in self._base.deployment.index_of:
            self.trust.note_shown(now_ms, mirror.node, bool(head and head.is_witness))

    def confirm(self, thing: str, gateways: set[int], is_idle: bool) -> Stamps | None:
        """After a request about it: the stamps to wait for. Raises StoreError.

        One that `is_idle`, having changed nothing, must not be undone by a lost change. But a repeated resume
        does not say which text is meant, so for the catalog None says that it may be."""
        self.history.look_at_records()
        if thing == CATALOG:
            stamps = self.history.now().stamps
            is_news = self.history.has_changed(stamps, thing) and not is_idle
            return stamps if is_news or self.trust.knows_all(gateways) else None
        if thing in RECORDS or (thing != USER and self.trust.awaited(gateways)):
            self.history.restate(thing)
        return self.history.now().stamps

    def dismiss(self, session: g.Peer) -> None:
        """A gateway that is retired hears of no more removals, so it must not vouch for any user."""
        if mirror := self.mirrors.pop(session, None):
            mirror.dismiss()
            self._send(session, mirror)

    def speak(self, now_ms: int, term: int, sessions: Mapping[g.Peer, int], gateways: set[int]) -> None:
        for session in [each for each, mirror in self.mirrors.items() if mirror.has_failed(now_ms)]:
            del self.mirrors[session]
            session.end("it has not stored or shown its journal")
        awaited = (State.READING,) if self.trust.has_met_one else (State.WAITING, State.READING)
        is_showing = any(each.state in awaited for each in self.mirrors.values())
        self.trust.follow(now_ms, gateways, is_showing)
        with suppress(StoreError):
            self._look_at_news(now_ms)
            present = self.history.now()
            head = self._head_now(now_ms, term, present)
            mirrors = {each: self.mirrors[each] for each in sessions.keys() & self.mirrors.keys()}
            for session, mirror in mirrors.items():
                mirror.follow(now_ms, present, head)
                self._send(session, mirror)
                if mirror.state is State.IDLE:
                    self._held[mirror.node] = mirror.held if self._is_elsewhere(mirror) else None
            held = {node: each for node, each in self._held.items() if node in gateways}
            others = filter(self._is_elsewhere, mirrors.values())
            is_copying = any(each.room_bytes or each.state is State.WAITING for each in others)
            self.saved.follow(now_ms, present.stamps, held, self._base.deployment, is_copying)

    def warnings(self, now_ms: int) -> list[str]:
        reading = (each.node for each in self.mirrors.values() if each.state is State.READING)
        lacks = [f"this store lacks changes until the journal of gateway {n} has been read" for n in reading]
        return [*lacks, *self.saved.warnings(now_ms)]

    def _is_elsewhere(self, mirror: Mirror) -> bool:
        return not (mirror.folder and mirror.folder.is_relative_to(self._home))

    def _replay(self, now_ms: int, theirs: Stamped, receipt: Receipt, rebuild: Callable[[], None]) -> None:
        base, seen = self._base, str(receipt.unix_s)

        def tell(verdict: Verdict, aside: dict[str, Listed]) -> str:
            taken, overruled, unkept = map(named, verdict)
            told = [f"Put back: {taken}"] * bool(taken)
            if verdict.changes_the_catalog and CATALOG not in verdict.taken:
                told += ["Those apply from now on: earlier windows go by this store's own texts and tables"]
            told += [f"Not put back, since they clash with changes here: {overruled}"] * bool(overruled)
            for when, (names, text) in aside.items():
                if when == seen:
                    told += [f"Repeat those that you want, from {self._file(seen, text)}"]
                else:
                    told += [
                        f"An earlier loss had set aside {names}: see {self._file(f'earlier-{when}', text)}"
                    ]
            advice = "Lost, unless another gateway has them, so connect all before you repeat any"
            told += [f"{advice}: {unkept}"] * bool(unkept)
            when = f"{datetime.fromtimestamp(receipt.unix_s, UTC):%F %T} UTC"
            return ". ".join([f"The store lacked changes that a gateway had at {when}", *told]) * bool(told)

        self.trust.note_lack()
        base.orders.carry_out(now_ms)  # which a rebuild would forget
        verdict = replay(base, now_ms, self.history.now(), theirs, tell, seen)
        if verdict.values:
            self.trust.is_outdated = True
        if verdict.changes_the_catalog:
            rebuild()
        file_lacking(self._folder, (json.loads(each)[1] for each in theirs.contents.get(AUDIT, {}).values()))
        self.history.read_again()

    def _file(self, label: str, text: str) -> str:
        """Writes changes that are set aside to a file, and returns its name. Raises StoreError."""
        path = self._folder.path / SET_ASIDE_NAME.format(label)
        try:
            disk.put(path, text.encode(), mode=0o600)
        except OSError as error:
            raise StoreError(f"{path} cannot be written: {error}") from error
        return path.name

    def _look_at_news(self, now_ms: int) -> None:
        """At records and reports. No operator waits for those."""
        if now_ms >= self._records_ms and self.history.look_at_records():
            self._records_ms = now_ms + RECORDS_EVERY_MS
        if now_ms >= self._look_ms:
            self._look_ms = now_ms + REPORTS_EVERY_MS
            if (report := self._base.store.last_report) != self._last_report:
                self._last_report, self._renew_ms = report, now_ms

    def _head_now(self, now_ms: int, term: int, present: Stamped) -> Head:
        """The same one, until there is cause for another."""
        store, roster, last = self._base.store, self._folder.roster, self._head
        news = present.stamps, self.trust.knows_users, term
        if not last or news != (last.stamps, last.is_witness, last.receipt.term) or now_ms >= self._renew_ms:
            receipt = Receipt(
                term=term,
                number=(number := store.position.number),
                life=self._life_of(number),
                unix_s=int(time.time()),
                is_of_several=bool(roster),
                cluster=roster.cluster if roster else "",
            )
            last = Head(receipt=receipt, stamps=present.stamps, is_witness=self.trust.knows_users)
            self._head, self._renew_ms = last, now_ms + RENEW_EVERY_MS
        return last

    def _life_of(self, number: int) -> str:
        return self._base.store.read(lambda db: life_of_commit(db, number))

    @staticmethod
    def _send(session: g.Peer, mirror: Mirror) -> None:
        if mirror.unsent:
            messages, mirror.unsent = mirror.unsent, []
            session.send(messages)
