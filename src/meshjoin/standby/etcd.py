"""The little that is needed of etcd's HTTP API: transactions, compaction and the list of members.

A call that gets no answer may yet take effect, however much later. So each must be safe to repeat.
"""

import re
import time
from base64 import b64decode, b64encode
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import httpx

from meshjoin.standby.roster import Machine, Roster

LEAST_PATIENCE_S, MOST_PATIENCE_S = 0.5, 4.0  # it doubles once every member has failed, as all may be slow
MARGIN, DECAY = 3, 0.8  # an answer makes it so many times its own delay, or that share of what it was
SLOWEST_BYTES_PER_S = 250_000
_ACTIVE_PEER = re.compile(r'^etcd_network_active_peers\{.*Remote="(\w+)"\} [1-9]', re.MULTILINE)

Json = dict[str, Any]


class NoAnswer(OSError):
    """Or a refusal. The next call goes to another member."""


class Value(NamedTuple):
    data: bytes
    revision: int  # in which it was last put


class Outcome(NamedTuple):
    has_succeeded: bool
    revision: int
    values: dict[str, Value]  # all that its steps have got


class Etcd:
    """For any thread."""

    def __init__(self, roster: Roster, members: Sequence[Machine] = ()) -> None:
        self._urls = [each.url(each.etcd_port) for each in members or (roster.own, *roster.others)]
        self._http = httpx.Client(verify=roster.tls(), trust_env=False)
        self._turn, self._failures, self._patience_s = 0, 0, LEAST_PATIENCE_S

    def call(self, method: str, request: Json, expected_bytes: int = 0) -> Json:
        turn, members = self._turn, len(self._urls)
        url = f"{self._urls[turn % members]}/v3/{method}"
        patience_s = min(self._patience_s * 2 ** min(self._failures // members, 8), MOST_PATIENCE_S)
        began_s = time.monotonic()
        try:
            timeout_s = patience_s + expected_bytes / SLOWEST_BYTES_PER_S
            response = self._http.post(url, json=request, timeout=timeout_s)
            if response.is_error:
                raise ValueError(response.text[:200])
            answer = response.json()
        except (httpx.HTTPError, OSError, ValueError) as error:
            if turn == self._turn:
                self._turn, self._failures = turn + 1, self._failures + 1
            raise NoAnswer(f"{url}: {error}") from None
        self._patience_s = max(
            LEAST_PATIENCE_S, MARGIN * (time.monotonic() - began_s), DECAY * min(self._patience_s, patience_s)
        )
        self._failures = 0
        return answer

    def transact(
        self, conditions: Sequence[Json], then: Sequence[Json], otherwise: Sequence[Json] = ()
    ) -> Outcome:
        sent_bytes = sum(len(step.get("request_put", {}).get("value", "")) for step in then)
        answer = self.call(
            "kv/txn", {"compare": conditions, "success": then, "failure": otherwise}, sent_bytes
        )
        values = {
            b64decode(each["key"]).decode(): Value(
                b64decode(each.get("value", "")), int(each["mod_revision"])
            )
            for response in answer.get("responses", ())
            for each in response.get("response_range", {}).get("kvs", ())
        }
        return Outcome(answer.get("succeeded", False), int(answer["header"]["revision"]), values)

    def prove_quorum(self) -> None:
        """Returns once two members have all that was committed before the call."""
        self.transact([], [no_change()])

    def has_quorum(self) -> bool:
        with suppress(NoAnswer):
            self.prove_quorum()
            return True
        return False

    def members(self) -> list[Json]:
        return self.call("cluster/member/list", {})["members"]

    def member_at(self, machine: Machine) -> Json | None:
        return next(
            (each for each in self.members() if machine.url(machine.peer_port) in each["peerURLs"]), None
        )

    def peers(self) -> set[str]:
        """The ids of the members to which the one that answered last is connected."""
        try:
            url = f"{self._urls[self._turn % len(self._urls)]}/metrics"
            metrics = self._http.get(url, timeout=MOST_PATIENCE_S).raise_for_status().text
        except httpx.HTTPError as error:
            raise NoAnswer(f"{url}: {error}") from None
        return {str(int(each, 16)) for each in _ACTIVE_PEER.findall(metrics)}

    def distrust(self) -> None:
        """The member that answered last."""
        self._turn += 1

    def close(self) -> None:
        self._http.close()


def holds(key: str, data: bytes) -> Json:
    return {"key": _coded(key), "target": "VALUE", "value": _coded(data)}


def is_unchanged(key: str, revision: int) -> Json:
    """A key that is absent has revision 0."""
    return {"key": _coded(key), "target": "MOD", "mod_revision": revision}


def was_put_once(key: str) -> Json:
    return {"key": _coded(key), "target": "VERSION", "version": 1}


def put(key: str, data: bytes) -> Json:
    return {"request_put": {"key": _coded(key), "value": _coded(data)}}


def get(key: str, until: str = "") -> Json:
    return {"request_range": {"key": _coded(key), "range_end": _coded(until)}}


def delete(key: str, until: str = "") -> Json:
    return {"request_delete_range": {"key": _coded(key), "range_end": _coded(until)}}


def no_change() -> Json:
    """It makes a transaction a write. A member that was frozen may answer a mere read from the past."""
    return delete("~")


def _coded(data: str | bytes) -> str:
    return b64encode(data.encode() if isinstance(data, str) else data).decode()
