"""What tells several bases that one of their machines, or their log, is not what it was."""

import socket
import threading
from contextlib import closing
from queue import SimpleQueue
from unittest.mock import Mock

import pytest

from meshjoin.gateway import messages as g
from meshjoin.gateway.sessions import Wires, over_tls
from meshjoin.service.changes.sealed import Seal
from meshjoin.standby import member, tokens
from meshjoin.standby.recovery import Report
from meshjoin.standby.roster import is_listening
from meshjoin.standby.term import uptime_s
from meshjoin.standby.vigil import Uptime
from tests.standby.members import founded
from tests.support.deployments import PATIENCE_S, once
from tests.support.two_bases import Pair


@pytest.mark.slow
def test_no_base_serves_from_a_log_that_lacks_what_a_gateway_has_seen(tmp_path):
    """The gateway hands back the base's own receipt, with a number that the log has not reached."""
    with founded(tmp_path) as members:
        pair = Pair(members)
        folder, machine = pair.folders[pair.active], pair.roster.machine(pair.active)
        credentials, seal = folder.credentials_of(0), Seal(folder.tls_path.read_bytes())

        kept = [b""]

        def hello(session):
            return g.Hello(g.VERSION, session, 0, 1, 0, 0, credentials.token.encode())

        def have_stopped():
            while not inbox.empty():
                session, message = inbox.get()
                if isinstance(message, g.Welcome):
                    session.send([g.Keeps(kept[-1])])
                elif isinstance(message, g.Keep):
                    head = seal.open_head(message.deposit)
                    receipt = head.receipt.model_copy(update={"number": 10**9})
                    kept.append(seal.head(head.model_copy(update={"receipt": receipt})))
                    session.end("it dials again")
            said = members.log.read_text()
            assert "The store has gone back" not in said
            return said.count("no base will serve") == 2

        with closing(Wires(inbox := SimpleQueue())) as gateway:
            gateway.dial(over_tls(machine.host, machine.gateway_port, credentials.certificate), hello)
            once(have_stopped)
        assert all(base.wait(PATIENCE_S) for base in pair.bases.values())


def test_a_proxy_with_nothing_behind_it_does_not_pass_for_a_machine():
    def hang_up():
        for _ in range(2):
            proxy.accept()[0].close()

    with pytest.MonkeyPatch.context() as patch, socket.create_server(("127.0.0.1", 0)) as proxy:
        machine = Mock(host="127.0.0.1", copy_port=(port := proxy.getsockname()[1]))
        patch.setattr("meshjoin.standby.roster.HANG_UP_S", PATIENCE_S, raising=False)
        threading.Thread(target=hang_up, daemon=True).start()
        assert not is_listening(f"https://127.0.0.1:{port}") and not tokens._may_run(machine)
        patch.undo()  # from here on it is like a frozen process
        assert is_listening(f"https://127.0.0.1:{port}") and tokens._may_run(machine)


def test_a_member_that_has_paused_does_not_wait_on_the_last_report_of_a_machine_that_then_dies(
    tmp_path, monkeypatch
):
    with founded(tmp_path) as members:
        paused = member.Member(members.rosters["b"])
        paused._has_paused = paused._may_vote = True
        paused._vigil._noted = {name: (Uptime(name, 0), uptime_s()) for name in "ac"}
        reports = {
            name: Report(name=name, position=(5, index), may_vote=True, uptime=Uptime(name, 1e6))
            for name, index in (("a", 10), ("c", 11))
        }
        monkeypatch.setattr(member, "Listener", lambda _: Mock(reports=reports))
        monkeypatch.setattr(paused, "_say", lambda _: paused.stop())
        assert paused._recover()
