"""The client of etcd, before members that are slow."""

import ssl
from types import SimpleNamespace

import httpx

from meshjoin.service.config import Config
from meshjoin.service.founding import on_one_machine
from meshjoin.standby import etcd
from tests.standby.members import DAY, answer


def test_it_learns_once_that_all_members_are_slow_and_is_soon_impatient_again(monkeypatch):
    members = SimpleNamespace(delay_s=1.5, now_s=0, patience_s=None)

    def respond(request):
        members.patience_s = request.extensions["timeout"]["read"]
        members.now_s += min(members.delay_s, members.patience_s)
        if members.patience_s < members.delay_s:
            raise httpx.ReadTimeout("timed out")
        return httpx.Response(200, json={"header": {}})

    machines = on_one_machine(Config(start=DAY, commissioned=DAY), 3, range(1, 14))
    client = etcd.Etcd(SimpleNamespace(tls=ssl.create_default_context), machines)
    client._http = httpx.Client(transport=httpx.MockTransport(respond))
    monkeypatch.setattr(etcd, "time", SimpleNamespace(monotonic=lambda: members.now_s), raising=False)

    def answered(calls):
        return [bool(answer(lambda: client.call("kv/txn", {}))) for _ in range(calls)]

    assert answered(20) == [False] * 6 + [True] * 14
    members.delay_s = 0.01
    assert all(answered(12)) and members.patience_s == etcd.LEAST_PATIENCE_S
