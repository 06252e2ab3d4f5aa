"""Only one base is active, and one that has been taken over commits nothing, whatever it believes."""

import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, closing

import pytest
from sqlalchemy import select, text

from meshjoin.base.errors import LeaseLost, UnreadableStore
from meshjoin.base.store import Database, Store
from meshjoin.base.store.identity import claim
from meshjoin.base.store.lease import Lease, Timing
from meshjoin.base.store.schema.core import notices
from tests import postgres

PATIENCE_S = 120
PATIENT = Timing(expiry_s=600, give_up_s=600, renew_s=0.05, poll_s=0.02)
# As on a virtual machine whose clock stands still while it is frozen: only the fence can stop it.
UNAWARE = Timing(expiry_s=0.2, give_up_s=600, renew_s=600)


class Contender:
    def __init__(self, location, name, timing):
        self.database, self.lost = Database(location), threading.Event()
        self.lease = Lease(self.database, name, lambda reason: self.lost.set(), timing)

    def becomes_active(self):
        (timer := threading.Timer(PATIENCE_S, (stop := threading.Event()).set)).start()
        assert self.lease.wait(stop)
        timer.cancel()
        self.store = Store(self.database, durable=True, now_ms=0)
        return self

    def close(self):
        self.lease.release()
        self.database.close()


@pytest.fixture
def base():
    with ExitStack() as stack:
        yield lambda *of, timing=PATIENT: stack.enter_context(closing(Contender(*of, timing)))


def test_a_standby_waits_until_the_active_base_lets_go(base, location):
    active, standby = base(location, "north").becomes_active(), base(location, "south")
    active.store.put_state("who", "north")
    stop, reasons = threading.Event(), []
    assert not standby.lease.wait(stop, lambda why: (reasons.append(why), stop.set()))
    assert reasons == ["north is active"]
    active.lease.release()
    assert standby.becomes_active().lease.fence > active.lease.fence
    with pytest.raises(LeaseLost):
        active.store.put_state("who", "north again")
    assert standby.store.state("who") == "north"


def test_the_fencing_number_rises_even_past_a_store_that_was_lost(base, location):
    first = base(postgres.new_database(), "north").becomes_active()
    time.sleep(0.01)
    assert base(location, "north").becomes_active().lease.fence > first.lease.fence


def test_renewals_move_the_expiry_on_even_during_a_write(base):
    active, seen = base(postgres.new_database(), "north").becomes_active(), set()
    with active.database.write() as db:
        while len(seen) < 3:
            seen.add(db.scalar(text("SELECT expires_unix_ms FROM lease")))
            active.lease.check()


def test_a_base_that_does_not_know_that_it_was_taken_over_commits_nothing(base):
    old = base(url := postgres.new_database(), "north", timing=UNAWARE).becomes_active()
    new = base(url, "south").becomes_active()
    old.lease.check()
    with pytest.raises(LeaseLost, match="another has taken the store over"):
        old.store.put_state("who", "north")
    assert old.lost.is_set() and new.store.state("who") is None


FROZEN_IN_A_WRITE = f"""
import os, signal, sys
from meshjoin.base.store import Database, Store
from meshjoin.base.store.lease import Lease, Timing

database = Database(sys.argv[1])
assert Lease(database, "north", timing={UNAWARE}).take()
store = Store(database, True, 0)
store.put_state("who", "north")
with store.transaction(5):
    store.put_state("who", "north, frozen")
    print(flush=True)
    sys.stdin.readline()
"""


def test_a_base_that_freezes_in_the_middle_of_a_write_holds_up_nobody_and_never_finishes_it(base):
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    url = postgres.new_database()
    with subprocess.Popen([sys.executable, "-c", FROZEN_IN_A_WRITE, url], text=True, **pipes) as old:
        try:
            assert old.stdout.readline()
            old.send_signal(signal.SIGSTOP)
            began_s, new = time.monotonic(), base(url, "south").becomes_active()
            assert time.monotonic() - began_s < 30 and new.store.state("who") == "north"
            with new.store.transaction(6):  # the same rows
                new.store.put_state("who", "south")
        finally:
            old.send_signal(signal.SIGCONT)
        assert "LeaseLost" in old.communicate("\n")[1]
    assert new.store.state("who") == "south"


def test_a_base_whose_connection_breaks_stops_since_its_last_write_may_have_been_committed(base):
    active = base(postgres.new_database(), "north").becomes_active()
    with pytest.raises(LeaseLost, match="connection broke"), active.store.transaction() as db:
        postgres.server().execute(
            f"SELECT pg_terminate_backend({db.scalar(text('SELECT pg_backend_pid()'))}, 60000)"
        )
    with pytest.raises(LeaseLost):
        active.store.note_lost("nor does it write again")
    assert active.lost.is_set() and active.database.rows(select(notices)) == []


@pytest.mark.slow
def test_a_base_that_cannot_reach_the_server_gives_up_by_itself_and_a_standby_waits_for_the_server(base):
    with closing(postgres.Server()) as server:
        active = base(url := server.new_database(), "north", timing=Timing(6, 5, 0.05, 0.02)).becomes_active()
        active.store.put_state("who", "north")
        server.crash()
        assert active.lost.wait(PATIENCE_S)
        stop, reasons, standby = threading.Event(), [], base(url, "south")
        assert not standby.lease.wait(stop, lambda why: (reasons.append(why), stop.set()))
        assert "cannot be read" in reasons[0]
        server.start()
        assert standby.becomes_active().store.state("who") == "north"


def test_a_store_belongs_to_one_deployment(database):
    for _ in range(2):
        claim(database, "tarrow")
    with pytest.raises(UnreadableStore, match="belongs to the deployment tarrow, and this is alder"):
        claim(database, "alder")


@pytest.mark.slow
def test_a_base_whose_renewal_is_never_answered_gives_up_all_the_same(base):
    with closing(postgres.Server()) as server:
        active = base(server.new_database(), "north", timing=Timing(6, 5, 0.05, 0.02)).becomes_active()
        frozen = server.execute(f"SELECT pid FROM pg_stat_activity WHERE usename = '{postgres.USER}'")
        for (pid,) in frozen:
            os.kill(pid, signal.SIGSTOP)
        try:
            assert active.lost.wait(PATIENCE_S)
        finally:
            for (pid,) in frozen:
                os.kill(pid, signal.SIGCONT)
