"""Three stores in this process, and two real members of etcd."""

import logging
import math
import re
import socket
import sqlite3
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from datetime import timedelta
from functools import partial
from random import Random
from zipfile import ZipFile

import pyarrow.parquet as pq
import pytest

from meshjoin.backup.folder import back_up
from meshjoin.base.results.windows import FAILOVER_MS
from meshjoin.deployment import DAY_MS
from meshjoin.gateway import messages as g
from meshjoin.service.clock import WallClock
from meshjoin.service.config import Api, Config, Gateways
from meshjoin.service.folder import Folder
from meshjoin.service.founding import found, on_one_machine
from meshjoin.service.standby import StandbyLoop
from meshjoin.standby import log as keys
from meshjoin.standby import term
from meshjoin.standby.barrier import Barrier
from meshjoin.standby.confirmed import Confirmed
from meshjoin.standby.etcd import Etcd, NoAnswer, get, put
from meshjoin.standby.follower import Follower
from meshjoin.standby.term import Deposed
from meshjoin.store import migrations, paths
from meshjoin.store.copies import Copies
from meshjoin.store.differences import apply_changes
from meshjoin.store.entries import Entry, SharedEntry
from meshjoin.store.errors import NotActive, UncertainCommit, UnreadableStore
from meshjoin.store.recovery import place_log
from tests.support.archives import DAY_FILE, archive_readings
from tests.support.deployments import commands, free_ports, once, showers
from tests.support.installed import program
from tests.support.known_issues import known_issue, promised

DAY = "2025-01-01T00:00:00Z"


class OneBase:
    def __init__(self, path):
        self.folder = Folder.open(path)
        self.start()

    def start(self):
        self.follower = Follower(self.folder.roster, self.folder.store_path, self.folder.key)
        self.log = self.follower.log
        return self

    def stop(self):
        self.follower.close()

    def caught_up(self):
        once(self.follower.catch_up)
        return self

    def take_over(self):
        return once(lambda: (sight := self.follower.catch_up()) and self.follower.take_over(sight))

    def say(self, *words):
        for word in words:
            with closing(self.folder.open_store()) as store:
                store.put_state("said", word)

    @property
    def said(self):
        with closing(self.folder.open_store()) as store:
            return store.state("said")


@pytest.fixture
def bases(tmp_path, monkeypatch):
    """The first is active. Any may take over at once, and none gives up on a slow etcd."""
    program("etcd")
    for name, value in {
        "follower.LEASE_S": 0,
        "follower.ANNOUNCE_EVERY_S": 0.1,
        "term.TRIM_EVERY_S": 0.2,
    }.items():
        monkeypatch.setattr(f"meshjoin.standby.{name}", value)
    monkeypatch.setattr("meshjoin.standby.follower.Etcd", lambda roster: Etcd(roster, roster.machines[:1]))
    for name in "LEAST", "MOST":
        monkeypatch.setattr(f"meshjoin.standby.etcd.{name}_PATIENCE_S", 60)
    api, gateways, *ports = free_ports(15)
    config = Config(start=DAY, commissioned=DAY, api=Api(port=api), gateways=Gateways(port=gateways))
    folder = Folder.create(tmp_path / "a", showers(tmp_path / "scenario", 1), config)
    with closing(folder.open_store()) as store:
        store.put_state("said", "alone")
    found(folder, on_one_machine(config, 3, ports))
    roster = Folder.open(folder.path).roster.model_copy(update={"kept_commits": 3})
    (roster.home / "bases.toml").write_text(roster.as_toml())
    with ExitStack() as held:
        start = held.enter_context(commands(tmp_path / "log"))
        for path in folder.path, roster.home / "b":
            start("standby", "etcd", path)
        made = [OneBase(path) for path in (folder.path, roster.home / "b", roster.home / "c")]
        for each in made:
            held.callback(each.stop)
        made[0].caught_up()
        made[2].caught_up()
        made[0].take_over()
        yield made


def entries_in(base):
    return len(base.log.etcd.transact([], [get("log/", "log/~")]).values)


def test_a_deployment_keeps_what_it_had_and_only_the_active_base_commits(bases):
    a, b, _ = bases
    assert a.said == b.caught_up().said == "alone"
    a.say(large := Random(1).randbytes(3_000_000))
    assert b.caught_up().said == large
    with pytest.raises(NotActive):
        b.say("unasked")
    assert b.said == large and b.follower.failure is None


def test_a_base_that_has_not_noticed_its_successor_can_commit_nothing(bases, monkeypatch):
    a, b, c = bases
    monkeypatch.setattr(term, "BLOCKED_S", -1)  # so that no heartbeat tells it
    b.take_over()
    with pytest.raises(Deposed):
        a.say("too late")
    with pytest.raises(Deposed):
        a.follower.term.make_sure()
    assert a.said == c.caught_up().said == "alone"


def test_nor_give_an_order_once_its_lease_may_have_run_out(bases, monkeypatch):
    a, *_ = bases
    a.follower.term.make_sure()

    def cut_off(*_):
        raise NoAnswer

    monkeypatch.setattr(a.log.etcd, "call", cut_off)
    now_s = term.uptime_s
    monkeypatch.setattr(term, "uptime_s", lambda: now_s() + term.LEASE_S)
    a.follower.term.give_up_s = term.uptime_s() + 0.3
    with pytest.raises(Deposed):
        a.follower.term.make_sure()


def test_the_heartbeats_stop_while_the_loop_is_blocked(bases, monkeypatch):
    a, *_ = bases
    monkeypatch.setattr(term, "BLOCKED_S", 0.1)
    disk_answers, beats = threading.Event(), []

    def loop():
        a.follower.term.watch_loop()
        disk_answers.wait()
        once(lambda: a.log.look().beat > beats[-1])
        a.follower.term.abandon("it has been seen to beat again")

    with ThreadPoolExecutor() as threads:
        looping = threads.submit(loop)
        try:
            once(lambda: beats.append(a.log.look().beat) or beats.count(beats[-1]) > 30)
        finally:
            disk_answers.set()
        looping.result()


@pytest.fixture
def leap_s():
    return 0


@pytest.fixture
def successor(bases, monkeypatch, leap_s):
    """It takes over with no gateway, half a minute after the last commit that it saw."""
    a, b, _ = bases
    b.stop()
    loop = StandbyLoop(b.folder, b.folder.roster)
    with closing(loop.follower), closing(loop):
        machine = WallClock(b.folder.deployment.settings.start_unix_ms)
        with closing(a.folder.open_store()) as store, store.transaction(machine.machine_ms() - 30_000):
            pass
        with monkeypatch.context() as then:
            then.setattr("meshjoin.standby.follower.uptime_s", lambda: term.uptime_s() - 30)
            loop.start()
        a.stop()
        asked_ms = machine.machine_ms()
        unix_ns = time.time_ns
        monkeypatch.setattr(time, "time_ns", lambda: unix_ns() + leap_s * 10**9)
        loop._follow()
        assert asked_ms - 1_000 < loop.now_ms < asked_ms + 1_800_000
        loop.run_until(lambda: loop._is_active)
        yield loop, asked_ms


def test_the_active_base_passes_the_generation_of_a_clock_that_was_ahead_and_a_deposed_one_does_not(
    bases, successor
):
    loop, ahead = successor[0], int(1000 * time.time()) + DAY_MS
    hello = g.Hello(g.VERSION, 9, 0, 1, ahead, loop.now_ms, bases[1].folder.credentials_of(0).token.encode())
    assert loop.judge(hello)[:2] == (9, ahead + 1)
    loop._welcomed.clear()
    bases[2].take_over()
    assert isinstance(loop.judge(hello._replace(generation=ahead + 2)), g.Goodbye)


@pytest.mark.parametrize("leap_s", [0, 3_600, -3_600])
def test_a_successors_clock_does_not_go_back_to_the_last_commit_or_follow_a_leap(successor):
    loop, asked_ms = successor
    assert asked_ms <= loop.now_ms < asked_ms + 1_800_000


def test_neither_a_slow_takeover_nor_a_wait_for_etcd_puts_a_deadline_off(successor):
    back_ms = (base := successor[0]._base).windows.back_ms
    base.step(base.step_at_ms + 8_000)
    assert base.windows.back_ms == back_ms


def test_a_call_to_a_base_that_is_leaving_may_be_repeated_elsewhere(successor):
    successor[0].close()
    with pytest.raises(NotActive):
        successor[0].call(lambda *_: None)


def test_a_standby_that_is_behind_cannot_take_over(bases):
    a, b, _ = bases
    stale = once(b.follower.catch_up)
    a.say("since")
    a.stop()
    assert not b.follower.take_over(b.log.look()._replace(head=stale.head))
    assert b.take_over() and b.said == "since"


def test_a_commit_whose_answer_is_lost_counts_once_even_if_it_comes_again_later(bases, monkeypatch):
    a, b, _ = bases
    transact, sent = a.log.etcd.transact, []

    def losing_the_first(conditions, *steps):
        outcome = transact(conditions, *steps)
        if len(conditions) == 2 and not sent:
            sent.append((conditions, *steps))
            raise NoAnswer
        return outcome

    before = b.caught_up().follower.position.number
    monkeypatch.setattr(a.log.etcd, "transact", losing_the_first)
    a.say("first", "second")
    assert not transact(*sent[0]).has_succeeded
    assert (b.caught_up().said, b.follower.position.number) == ("second", before + 2)


def test_a_base_whose_disk_fails_after_the_log_took_a_commit_goes_no_further(bases, monkeypatch):
    a, *_ = bases

    def fail(*_):
        raise sqlite3.OperationalError("disk I/O error")

    with monkeypatch.context() as patched, pytest.raises(UncertainCommit):
        patched.setattr(Copies, "_apply", fail)
        a.say("in doubt")
    with pytest.raises(Deposed):
        a.say("on top")
    a.stop()
    assert a.start().caught_up().said == "in doubt"


def test_a_flipped_bit_in_etcd_is_not_replayed(bases):
    a, b, _ = bases
    b.caught_up()
    a.say("whole")
    whole = a.log.etcd.transact([], [get(key := keys.entry_key(a.follower.position.number))]).values[key].data
    a.log.etcd.transact([], [put(key, whole[:-9] + bytes([whole[-9] ^ 1]) + whole[-8:])])
    assert not b.follower.catch_up() and b.said == "alone"
    a.log.etcd.transact([], [put(key, whole)])
    assert b.caught_up().said == "whole"


def test_the_log_is_trimmed_only_as_far_as_two_bases_hold_it(bases):
    a, b, c = bases
    c.caught_up().stop()
    a.say(*range(12))
    with suppress(NoAnswer):  # its own thread may just have compacted
        a.follower.term._trim()
    assert entries_in(a) == 12
    b.caught_up()
    once(lambda: entries_in(a) == 3)
    assert c.start().caught_up().said == 11


def test_a_fresh_backups_store_follows_the_log_and_fetches_nothing(bases, tmp_path, caplog):
    a, _, c = bases
    a.say("first")
    c.caught_up().stop()
    back_up(a.folder.path, tmp_path / "backup.zip")
    for path in paths.log_of(c.folder.store_path), c.folder.store_path:
        paths.remove(path)
    with ZipFile(tmp_path / "backup.zip") as backup:
        backup.extract("base.sqlite", c.folder.path)
    a.say("later")
    with caplog.at_level(logging.INFO):
        caplog.clear()
        assert c.start().caught_up().said == "later"
    assert "set aside" not in caplog.text and "fetched" not in caplog.text


@pytest.mark.parametrize("is_new", [False, True])
def test_a_base_that_has_an_old_copy_fetches_only_what_that_lacks(bases, tmp_path, caplog, is_new):
    """A new one has been given the store of a backup."""
    a, b, c = bases
    with closing(a.folder.open_store()) as store, store.transaction():
        for at in range(8_000):
            store.add_batches(at, at + 1, Random(at).randbytes(400))
    c.caught_up().stop()
    if is_new:
        back_up(a.folder.path, tmp_path / "backup.zip")
        for path in paths.log_of(c.folder.store_path), c.folder.store_path:
            paths.remove(path)
        with ZipFile(tmp_path / "backup.zip") as backup:
            backup.extract("base.sqlite", c.folder.path)
    a.say(*range(12))
    b.caught_up()
    once(lambda: entries_in(a) == 3)
    with caplog.at_level(logging.INFO):
        caplog.clear()
        assert c.start().caught_up().said == 11
    [fetched] = re.findall(r"has fetched (\S+) bytes", caplog.text)
    assert int(fetched.replace(",", "")) < c.folder.store_path.stat().st_size / 10


def test_and_all_if_that_copy_has_damage_that_it_has_yet_to_find(bases, monkeypatch):
    def with_a_row_lost(changes, path):
        apply_changes(changes, path)
        with closing(sqlite3.connect(path)) as db, db:
            db.execute("DELETE FROM state WHERE key = 'said'")

    a, b, c = bases
    monkeypatch.setattr("meshjoin.standby.transfer.apply_changes", with_a_row_lost)
    c.caught_up().stop()
    a.say(*range(12))
    b.caught_up()
    once(lambda: entries_in(a) == 3)
    assert c.start().caught_up().said == 11


@pytest.mark.parametrize(("alone", "together"), [(2, 1), (1, 1), (1, 2), (1, 12)])
def test_a_base_with_commits_that_the_log_lacks_refuses_and_keeps_them(bases, alone, together):
    a, b, c = bases
    b.caught_up().stop()
    b.say(*["by itself"] * alone)
    a.say(*range(together))
    c.caught_up()
    once(lambda: entries_in(a) <= 3)
    with pytest.raises(UnreadableStore, match="log lacks"):
        b.start().caught_up()
    assert b.said == "by itself"


def test_a_standby_whose_rows_come_out_differently_copies_another_store(bases, monkeypatch):
    a, b, _ = bases
    b.caught_up()
    a.say("the same")
    monkeypatch.setattr("meshjoin.store.copies.unpack", lambda _: [])
    assert b.caught_up().said == "the same" and (b.folder.path / "base.sqlite.replaced").exists()


def test_so_does_one_whose_two_copies_are_damaged(bases):
    _, b, _ = bases
    b.caught_up().stop()
    for path in b.folder.store_path, paths.log_of(b.folder.store_path):
        path.write_bytes(b"rubbish" * 1000)
    assert b.start().caught_up().said == "alone"


def test_an_older_release_does_not_follow_a_newer(bases, monkeypatch):
    b = bases[1].caught_up()
    monkeypatch.setattr(migrations, "SCHEMA_VERSION", migrations.SCHEMA_VERSION - 1)
    with pytest.raises(UnreadableStore, match="upgrade this one"):
        b.caught_up()


def test_no_base_answers_until_it_has_all_that_was_confirmed(bases):
    a, b, _ = bases
    at_a, at_b = (Barrier(each.folder.roster, each.folder.store_path) for each in (a, b.caught_up()))
    a.say("confirmed")
    with pytest.raises(NotActive):
        at_b.catch_up()
    b.caught_up()
    assert (at_a.catch_up(), at_b.catch_up()) == (None, at_a.urls[0])


def test_only_the_latest_beliefs_are_kept(bases):
    a, b, _ = bases
    for seed in range(11):
        a.follower.term.bequest.leave(last := Random(seed).randbytes(300_000))
    assert b.take_over().beliefs() == last
    assert len(a.log.etcd.transact([], [get(keys.BELIEFS, keys.BELIEFS + keys.LAST)]).values) == 3


def test_beliefs_go_as_their_changes_and_a_deposed_base_leaves_none(bases):
    a, b, _ = bases
    data, sizes = bytearray(Random(1).randbytes(600_000)), []
    for at in range(0, 600_000, 50_000):
        data[at : at + 10] = b"changed"
        sizes.append(a.follower.term.bequest.leave(bytes(data)))
    assert sizes[0] > 500_000 and max(sizes[1:]) < 20_000
    assert len(a.log.etcd.transact([], [get(keys.BELIEFS, keys.BELIEFS + keys.LAST)]).values) == 5
    successor = b.take_over()
    a.follower.term.bequest.leave(b"late")
    assert successor.beliefs() == data


def test_nothing_is_said_to_whoever_lacks_the_key(bases):
    own = bases[0].folder.roster.own
    tls = ssl.create_default_context(cafile=bases[0].folder.roster.home / "certificate.pem")
    for port in own.etcd_port, own.peer_port, own.copy_port:
        with (
            suppress(ssl.SSLError, ConnectionResetError, BrokenPipeError),
            socket.create_connection((own.host, port)) as plain,
        ):
            line = tls.wrap_socket(plain, server_hostname=own.host)
            line.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            assert not line.recv(1)


def test_a_member_that_answers_reads_from_the_past_lets_no_base_answer_from_there(bases, monkeypatch):
    a, b, _ = bases
    barrier, call, past = Barrier(b.folder.roster, b.caught_up().folder.store_path), Etcd.call, {}

    def as_if_thawed(etcd, method, request, *rest):
        answer = call(etcd, method, request, *rest)
        is_a_read = all("request_range" in step for step in request["success"])
        return past.setdefault(str(request), answer) if is_a_read else answer

    monkeypatch.setattr(barrier._log.etcd, "call", partial(as_if_thawed, barrier._log.etcd))
    barrier.catch_up()
    a.say("confirmed")
    with pytest.raises(NotActive):
        barrier.catch_up()


def test_a_backup_must_hold_all_that_was_confirmed_and_nothing_else(bases, monkeypatch):
    a, b, _ = bases
    old = b.caught_up().follower.position
    a.say("confirmed")
    monkeypatch.setattr("meshjoin.standby.confirmed.stored_number", lambda _: math.inf)  # so it does not wait
    confirmed = Confirmed(b.folder.roster, b.folder.store_path)
    with pytest.raises(OSError, match="behind the others by 1 "):
        confirmed.require_in(old)
    for _ in "at the head", "beyond it":
        confirmed.require_in(position := b.caught_up().follower.position)
        with pytest.raises(OSError, match="log lacks"):
            confirmed.require_in(position._replace(digest="of another history"))
        a.say("later")


def test_a_new_base_turns_to_another_if_one_cannot_send_its_store(bases):
    a, b, c = bases
    c.follower._sender.close()
    once(lambda: {"a", "c"} <= a.log.holdings()[0].keys())
    assert b.caught_up().said == "alone"


def test_a_new_base_may_have_its_commit_log_on_another_disk(bases, tmp_path):
    _, b, _ = bases
    b.stop()
    place_log(b.folder.store_path, log := tmp_path / "b.commits", b.folder.key)
    assert b.start().caught_up().said == "alone" and log.stat().st_size


def test_a_loop_that_spins_is_superseded_well_within_the_deadline(bases, monkeypatch):
    a, b, _ = bases
    monkeypatch.setattr(term, "BLOCKED_S", math.inf)
    a.follower.term.watch_loop()
    now_s, beats = term.uptime_s, []
    monkeypatch.setattr(term, "uptime_s", lambda: now_s() + 21)
    before = a.log.look().beat
    once(lambda: beats.append(a.log.look().beat) or beats.count(beats[-1]) > 30 or len({*beats}) > 3)
    assert len({before, *beats}) <= 2, "only one that was under way"
    a.follower.term._beat()
    assert b.take_over()._patience.seconds == 40


@known_issue("slow-takeover")
def test_a_loop_that_spins_is_superseded_within_the_time_that_windows_keep_in_reserve(bases, monkeypatch):
    """Its lease must still run out after its last heartbeat."""
    a, *_ = bases
    monkeypatch.setattr(term, "BLOCKED_S", math.inf)
    a.follower.term.watch_loop()
    too_late_s = a.follower.term._alive_s + FAILOVER_MS / 1000 - term.LEASE_S + 0.1
    monkeypatch.setattr(term, "uptime_s", lambda: too_late_s)
    beats = set()
    for _ in range(4):
        a.follower.term._beat()
        beats.add(a.log.look().beat)
    promised(len(beats) <= 2, "it goes on sending heartbeats")


@known_issue("etcd-stalls")
def test_a_commit_is_confirmed_within_the_deadline_while_etcd_gives_no_answer(bases, monkeypatch):
    """For 76 s, as in a drill. The clock goes on only with the commit's own tries."""
    a, b, _ = bases
    began_s, tries, loop, transact = term.uptime_s(), [], threading.current_thread(), Etcd.transact

    def stalled(*given, **more):
        if threading.current_thread() is loop and len(tries) < 76:
            tries.append(None)
            raise NoAnswer("it is starved")
        return transact(*given, **more)

    monkeypatch.setattr(term, "uptime_s", lambda: began_s + len(tries))
    monkeypatch.setattr(Etcd, "transact", stalled)
    a.say("a report")
    took_s = term.uptime_s() - began_s
    assert b.caught_up().said == "a report"
    promised(took_s <= 60, f"it took {took_s:.0f} s")


def test_a_base_whose_announcer_fails_does_not_go_on_without_it(bases, monkeypatch):
    a, *_ = bases
    monkeypatch.setattr(a.log, "announce", lambda *_: 1 / 0)
    once(lambda: a.follower.term.ending)
    with pytest.raises(ZeroDivisionError):
        a.follower.catch_up()


def test_an_older_release_commits_nothing_once_a_standby_has_begun_to_migrate(bases, monkeypatch):
    a, b, _ = bases
    b.caught_up().stop()
    head = a.log.look().head
    monkeypatch.setattr(term, "BLOCKED_S", -1)  # it stalls
    monkeypatch.setattr(migrations, "SCHEMA_VERSION", head.version + 1)
    monkeypatch.setattr(Copies, "__init__", lambda *_, **__: 1 / 0)
    with pytest.raises(ZeroDivisionError):  # where the migration begins
        b.start().caught_up()
    with pytest.raises(Deposed):
        a.follower.append(SharedEntry(Entry.after(head.position, 0, b""), head.version, 0))


def test_a_standby_knows_when_the_first_season_began_so_that_its_exports_reach_back(bases):
    a, b, _ = bases
    b.stop()
    with closing(a.folder.open_store()) as store:
        a.folder.keep_warm_up(store)
    later = b.folder.config.commissioned + timedelta(days=1)
    folder = Folder(b.folder.path, b.folder.config.model_copy(update={"commissioned": later}))
    loop = StandbyLoop(folder, folder.roster)
    with closing(loop.follower):
        loop.start()
    assert loop.deployment.settings.first_switched_on_ms == a.folder.deployment.settings.switched_on_ms


def test_a_standby_writes_the_whole_archive_from_its_own_store(bases):
    a, b, _ = bases
    b.stop()
    loop, path, rows = StandbyLoop(b.folder, b.folder.roster), b.folder.path / "archive" / DAY_FILE, []
    with closing(loop.follower):
        for from_ms in 0, 100:
            with closing(a.folder.open_store()) as store:
                rows.extend(archive_readings(store, from_ms, from_ms + 100))
            once(lambda: loop.start() and path.exists() and pq.read_table(path).to_pylist() == rows)


def test_a_standby_whose_loop_is_late_does_not_offer_a_gateway_that_has_gone(bases, monkeypatch):
    """The active base sees it go at once, and would make way."""
    monkeypatch.setattr("meshjoin.standby.follower.OFFER_LASTS_S", math.inf)
    a, b, _ = bases
    b.stop()
    loop = StandbyLoop(b.folder, b.folder.roster)

    def is_offered(gateways):
        return (offer := a.log.offers().get("b")) and offer.gateways == gateways

    with closing(loop.follower):
        loop.start()
        monkeypatch.setattr("meshjoin.service.standby.DIALLING_S", math.inf)
        loop.judge(g.Hello(g.VERSION, 1, 0, 1, 0, 0, b.folder.credentials_of(0).token.encode()))
        loop._offer()
        once(partial(is_offered, [0]))
        monkeypatch.setattr("meshjoin.service.standby.DIALLING_S", 0)
        once(partial(is_offered, []))
