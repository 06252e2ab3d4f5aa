"""How each machine stands, for the operator."""

import time
from contextlib import suppress
from typing import NamedTuple

from meshjoin.standby.etcd import Etcd, NoAnswer, get
from meshjoin.standby.follower import ANNOUNCE_EVERY_S
from meshjoin.standby.log import HOLDS, LAST, EtcdLog, Holding
from meshjoin.standby.roster import Machine, Roster

VOTES, ACTIVE, STANDBY, NO_BASE = "votes", "active", "standby", "none"


class Standing(NamedTuple):
    machine: Machine
    member: str
    base: str

    @property
    def is_well(self) -> bool:
        return self.member == VOTES and self.base in (ACTIVE, STANDBY, NO_BASE)


def survey(roster: Roster) -> list[Standing]:
    log, bases = EtcdLog(Etcd(roster)), {each.name: "unknown, without a quorum" for each in roster.bases}
    for _ in range(2 * len(roster.machines)):
        with suppress(NoAnswer):
            bases = dict.fromkeys(bases, "absent") | _speaking(log)
            break
    return [Standing(each, _member(roster, each), bases.get(each.name, NO_BASE)) for each in roster.machines]


def _speaking(log: EtcdLog) -> dict[str, str]:
    """The bases that announce themselves while this listens."""
    head, since = log.look().head, log.holdings()[1]
    time.sleep(2 * ANNOUNCE_EVERY_S)
    active, bases = log.look().active.name, {}
    for key, (data, revision) in log.etcd.transact([], [get(HOLDS, HOLDS + LAST)]).values.items():
        name, held = key.removeprefix(HOLDS), Holding(*log.unpacked(data))
        if revision > since:
            is_behind = held.is_copying or held.number < head.number
            bases[name] = "catching up" if is_behind else ACTIVE if name == active else STANDBY
    return bases


def _member(roster: Roster, machine: Machine) -> str:
    etcd = Etcd(roster, [machine])
    for _ in range(2):
        with suppress(NoAnswer):
            return "catching up" if etcd.call("maintenance/status", {}).get("isLearner") else VOTES
    return "absent"
