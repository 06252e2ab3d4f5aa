"""Runs this machine's member of etcd, and replaces it if it has lost its disk.

A member that has forgotten its votes must never vote again under its old identity. So one with no data is
removed by the other two, and added as a learner, which has no vote until it has caught up. That takes a
quorum, so no loss of disks can ever start a second, empty log: only `found` starts one.
One that has data may have old data, so it starts only as `recovery` allows. See also `vigil`.
"""

import logging
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial

from meshjoin.standby import process, wal
from meshjoin.standby.etcd import Etcd, Json, NoAnswer
from meshjoin.standby.log import EtcdLog, Head
from meshjoin.standby.recovery import Listener, Report, Wait, send_report, wait_for
from meshjoin.standby.roster import Roster, is_listening
from meshjoin.standby.vigil import Vigil

RETRY_EVERY_S = 0.25
QUIET_S = 3.0  # a shorter wait is not worth a line in the log
TURN_S = 10.0  # that a member has to catch up, if another waits for it. It doubles, as both may need longer
ALONE_S = 5.0  # without a quorum, until it stops. It doubles, as a quorum may need longer to form
FAILURES, SOUND_RUN_S = (
    2,
    60.0,
)  # its data is suspected once so many runs in a row have failed sooner than that
TIDY_EVERY_S = 60.0
MOST_UNUSED_BYTES = (
    256 << 20
)  # in etcd's file, which never shrinks by itself, and is sent whole to a new member

logger = logging.getLogger(__name__)


class Member:
    def __init__(self, roster: Roster) -> None:
        if not shutil.which("etcd"):
            raise FileNotFoundError("several bases need the program etcd. On Debian: apt install etcd-server")
        self._roster, self._data = roster, roster.home / "etcd"
        self._own, self._others = Etcd(roster, [roster.own]), Etcd(roster, roster.others)
        self._stopping, self._is_in_the_way = threading.Event(), threading.Event()
        self._may_vote = self._is_damaged = False
        self._failures, self._turn_s, self._said, self._began_s = 0, TURN_S, "", 0.0
        self._vigil, self._alone_s, self._has_paused = Vigil(roster), ALONE_S, False
        self._learners_seen_s: dict[str, float] = {}

    def stop(self) -> None:
        self._stopping.set()

    def found(self, head: Head) -> str:
        """Makes the data of a first member, whose log goes on from that head. Returns the cluster's id."""
        log = EtcdLog(Etcd(self._roster, [self._roster.own.model_copy(update={"host": "127.0.0.1"})]))
        etcd = process.start_first(self._roster, self._data)
        try:
            while etcd.poll() is None:
                with suppress(NoAnswer):
                    log.found(head)
                    return wal.cluster_of(self._data)
                time.sleep(RETRY_EVERY_S / 2)
            raise OSError(f"etcd has ended with exit code {etcd.returncode}")
        finally:
            process.end(etcd)

    def run(self) -> None:
        """Keeps this machine's member of etcd running, until `stop`."""
        process.require_ports(self._roster)  # before it speaks for this machine, as another may be doing
        if self._roster.cluster and wal.cluster_of(self._data) not in ("", self._roster.cluster):
            self._set_aside("etcd's data is from before the last `meshjoin standby init`")
        with ExitStack() as held:
            for other in self._roster.others:
                held.enter_context(_repeating(partial(self._report_to, Etcd(self._roster, [other]))))
            held.enter_context(_repeating(self._vigil.look))
            self._began_s = time.monotonic()
            while not self._stopping.is_set():
                if self._is_damaged:
                    self._give_up_data()
                elif not wal.segments_of(self._data):
                    if peers := self._enrol():
                        self._run_etcd(peers)
                elif self._recover():
                    self._run_etcd()
                self._stopping.wait(RETRY_EVERY_S)

    def _report_to(self, other: Etcd) -> None:
        def report() -> Report:
            position = wal.NOTHING if self._is_damaged else wal.last_position(self._data)
            name, uptime = self._roster.name, self._vigil.uptime
            return Report(name=name, position=position, may_vote=self._may_vote, uptime=uptime)

        if send_report(other, report).rival == self._roster.name:
            self._is_in_the_way.set()

    def _recover(self) -> bool:
        """Returns whether etcd may start. It first says that it will, and then hears the others once more, so
        two that start at once cannot overlook each other. Of those, only the later name takes its word back,
        or both could do so again and again."""
        own, is_sole_voter = wal.last_position(self._data), wal.is_sole_voter(self._data)
        others_have_all = threading.Event()

        def ask_others() -> None:
            self._others.prove_quorum()
            others_have_all.set()

        with closing(Listener(self._roster)) as listener, _repeating(ask_others):
            while not self._stopping.wait(random.uniform(0, RETRY_EVERY_S)):
                if others_have_all.is_set():  # but a sole voter would be a quorum by itself
                    self._is_damaged, self._may_vote = is_sole_voter, not is_sole_voter
                    return self._may_vote
                reports = listener.reports
                wait, heard = wait_for(own, is_sole_voter, reports), list(filter(None, reports.values()))
                if wait and self._has_paused and self._may_vote and heard:
                    if all(self._vigil.has_lost_no_time(each.name, each.uptime) for each in heard):
                        return True
                    if len(heard) == 1:
                        name = heard[0].name
                        wait = Wait(f"it has heard only from {name}, and {name} may have gone back")
                if wait:
                    goes_first = wait.rival > self._roster.name and not self._has_paused
                    self._may_vote &= goes_first or not all(reports.values())
                    self._has_paused &= self._may_vote
                    listener.wait = wait
                    self._say(f"waits: {wait.reason}. See docs/standby.md, After a restart")
                elif self._may_vote:
                    return True
                else:
                    self._may_vote = True
                    listener.ask_anew()
        return False

    def _run_etcd(self, peers: str = "") -> None:
        self._may_vote, began_s = True, time.monotonic()
        etcd = process.start(self._roster, self._data, peers)
        try:
            self._has_paused = self._watch(etcd)
            code = etcd.poll()
        finally:
            process.end(etcd, 0 if self._has_paused else process.WINDING_UP_S)
        self._may_vote = self._has_paused  # to the others, it then counts as running
        if code is None and not self._has_paused:  # so that a member which it has made way for goes first
            self._stopping.wait(self._turn_s / 5)
        has_failed = code is not None and code >= 0 and time.monotonic() < began_s + SOUND_RUN_S
        self._failures = self._failures + 1 if has_failed else 0
        if self._failures >= FAILURES:
            self._is_damaged = process.runs_on_new_data(self._roster)
            if not self._is_damaged:
                logger.warning("etcd cannot run on this machine, even on new data. Its own data is kept.")
                self._stopping.wait(QUIET_S)
        self._said, self._began_s = "", time.monotonic()

    def _watch(self, etcd: subprocess.Popen[bytes]) -> bool:
        """Watches etcd until it ends, or should. Returns whether that is because it is out of touch."""
        began_s = time.monotonic()
        has_vote, turn_began_s, tidy_at_s = False, time.monotonic(), 0.0
        self._is_in_the_way.clear()
        while not self._stopping.wait(RETRY_EVERY_S) and etcd.poll() is None:
            if not self._is_in_the_way.is_set():
                turn_began_s = time.monotonic()
            elif self._own.has_quorum():
                self._is_in_the_way.clear()
            elif time.monotonic() > turn_began_s + self._turn_s:
                logger.warning("This member of etcd has found no quorum, and lets another try.")
                self._turn_s *= 2
                return False
            if (has_vote or self._has_paused) and self._is_out_of_touch(began_s):
                self._alone_s *= 2
                return True
            with suppress(NoAnswer):  # which is also the answer until it has caught up
                if not has_vote and (own := self._others.member_at(self._roster.own)):
                    if own.get("isLearner"):
                        self._others.call("cluster/member/promote", {"ID": own["ID"]})
                    self._own.prove_quorum()
                    has_vote, self._turn_s = True, TURN_S
                    logger.info("This member of etcd has a vote.")
                if has_vote and time.monotonic() >= tidy_at_s:
                    tidy_at_s = time.monotonic() + TIDY_EVERY_S
                    self._tidy()
        return False

    def _is_out_of_touch(self, began_s: float) -> bool:
        def is_alone() -> bool:
            return time.monotonic() > max(self._vigil.quorum_s, began_s) + self._alone_s

        if self._vigil.quorum_s > began_s:
            self._alone_s = ALONE_S
        if not (is_alone() and self._vigil.knows_another):
            return False
        is_any_away = not all(is_listening(each.url(each.etcd_port)) for each in self._roster.others)
        return is_any_away and is_alone()  # which may have changed meanwhile

    def _tidy(self) -> None:
        """It answers nothing while it copies what is in use, so it waits until that is the lesser part."""
        status = self._own.call("maintenance/status", {})
        used_bytes = int(status["dbSizeInUse"])
        if int(status["dbSize"]) - used_bytes > max(MOST_UNUSED_BYTES, 4 * used_bytes):
            self._own.call("maintenance/defragment", {})
        for alarm in self._own.call("maintenance/alarm", {"action": "GET"}).get("alarms", ()):
            if alarm["alarm"] == "NOSPACE":  # it is in the data, and outlives the quota that raised it
                self._own.call("maintenance/alarm", alarm | {"action": "DEACTIVATE"})

    def _enrol(self) -> str | None:
        """Returns all the members, as etcd wants to be told them."""
        names = {each.url(each.peer_port): each.name for each in self._roster.machines}
        own_url = self._roster.own.url(self._roster.own.peer_port)
        try:
            for each in self._others.members():
                if own_url in each["peerURLs"] or self._has_had_its_turn(each):
                    self._others.call("cluster/member/remove", {"ID": each["ID"]})
            added = self._others.call("cluster/member/add", {"peerURLs": [own_url], "isLearner": True})
        except NoAnswer as error:
            self._say("has no data, and the others have not yet let it join", error)
            return None
        logger.info("This member of etcd has no data, and is catching up with the others.")
        shutil.rmtree(self._data, ignore_errors=True)
        return ",".join(f"{names[url]}={url}" for each in added["members"] for url in each["peerURLs"])

    def _has_had_its_turn(self, other: Json) -> bool:
        """etcd takes one learner at a time. It has no vote, so its removal loses nothing."""
        if not other.get("isLearner"):
            return False
        seen_s = self._learners_seen_s.setdefault(other["ID"], time.monotonic())
        return time.monotonic() > seen_s + TURN_S * 2 ** (len(self._learners_seen_s) - 1)

    def _give_up_data(self) -> None:
        """Sets etcd's data aside, but only if the others prove to have a quorum without it, and so every
        commit."""
        if not self._others.has_quorum():
            return self._say("cannot run on its data, and waits for the other two to form a quorum")
        if self._data.exists():
            self._set_aside("etcd cannot run on its data")
        self._is_damaged, self._failures = False, 0

    def _set_aside(self, reason: str) -> None:
        shutil.rmtree(aside := self._data.with_suffix(".replaced"), ignore_errors=True)
        self._data.rename(aside)
        logger.warning("%s, and that is now %s.", reason, aside)

    def _say(self, text: str, cause: Exception | None = None) -> None:
        if text != self._said and time.monotonic() > self._began_s + QUIET_S:
            self._said, self._began_s = text, time.monotonic()
            logger.warning("This member of etcd %s.", f"{text}: {cause}" if cause else text)


@contextmanager
def _repeating(chore: Callable[[], None]) -> Iterator[None]:
    """On a thread of its own, since a machine that is silent must not hold up the rest."""
    done = threading.Event()

    def repeat() -> None:
        while not done.is_set():
            with suppress(OSError):
                chore()
            done.wait(RETRY_EVERY_S)

    threading.Thread(target=repeat, name="member", daemon=True).start()
    try:
        yield
    finally:
        done.set()
