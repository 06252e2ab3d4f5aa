"""How each machine stands, for the operator."""

import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import NamedTuple

from meshjoin.standby.etcd import Etcd, NoAnswer, get
from meshjoin.standby.follower import ANNOUNCE_EVERY_S
from meshjoin.standby.log import HOLDS, LAST, EtcdLog, Holding, Offer
from meshjoin.standby.recovery import WAITING, Wait
from meshjoin.standby.roster import Machine, Roster, is_listening

VOTES, ACTIVE, STANDBY, NO_BASE = "votes", "active", "standby", "none"
ABSENT = "absent"
TRIES = 3


class Standing(NamedTuple):
    machine: Machine
    member: str
    base: str

    @property
    def is_well(self) -> bool:
        return self.member == VOTES and self.base in (ACTIVE, STANDBY, NO_BASE)


def survey(roster: Roster) -> list[Standing]:
    with ThreadPoolExecutor() as threads:
        asked = {each.name: threads.submit(member_standing, roster, each) for each in roster.machines}
        bases = _bases(roster)
        for each in roster.bases:
            if bases[each.name] in (ACTIVE, STANDBY) and not is_listening(each.api_url):
                bases[each.name] = f"does not answer at {each.api_url}"
    members = {name: each.result() for name, each in asked.items()}
    members |= _by_their_links(roster, [each for each in roster.machines if members[each.name] == VOTES])
    return [Standing(each, members[each.name], bases.get(each.name, NO_BASE)) for each in roster.machines]


def _bases(roster: Roster) -> dict[str, str]:
    log, bases = EtcdLog(Etcd(roster)), {each.name: "unknown, without a quorum" for each in roster.bases}
    for _ in range(2 * len(roster.machines)):
        with suppress(NoAnswer):
            return dict.fromkeys(bases, ABSENT) | _speaking(log)
    return bases


def _speaking(log: EtcdLog) -> dict[str, str]:
    """The bases that announce themselves while this listens."""
    head, since = log.look().head, log.holdings()[1]
    time.sleep(2 * ANNOUNCE_EVERY_S)
    active, offers, bases = log.look().active.name, log.offers(), {}
    for key, (data, revision) in log.etcd.transact([], [get(HOLDS, HOLDS + LAST)]).values.items():
        name, held = key.removeprefix(HOLDS), Holding(*log.unpacked(data))
        if revision > since:
            is_behind = held.is_copying or held.number < head.number
            bases[name] = "catching up" if is_behind else role_of(name, active, offers)
    return bases


def role_of(name: str, active: str, offers: Mapping[str, Offer]) -> str:
    """Of a base that has caught up."""
    if name == active:
        return ACTIVE
    if not active:
        return "yet to take over"
    if name not in offers:  # it has yet to be upgraded
        return STANDBY
    if (own := offers[name].gateways) is None:
        return "cannot take over: check its disk, its clock and its log"
    needed = offers[active].gateways if active in offers else None
    lacking = ", ".join(str(each) for each in needed or () if each not in own)
    return f"not dialled by gateway {lacking}" if lacking else STANDBY


def member_standing(roster: Roster, machine: Machine) -> str:
    """It votes only if it commits a write. All else that a member says may be of the past."""
    etcd = Etcd(roster, [machine])
    for _ in range(TRIES):
        if not is_listening(machine.url(machine.etcd_port)):
            return ABSENT
        with suppress(NoAnswer):
            status = etcd.call("maintenance/status", {})
            if status.get("isLearner"):
                return "catching up"
            etcd.prove_quorum()
            return (
                f"has an alarm: {' '.join(status['errors'])}"
                if "alarm" in str(status.get("errors"))
                else VOTES
            )
        with suppress(NoAnswer):
            return f"waits: {Wait(*etcd.call(WAITING, {})['wait']).reason}"
    return "has no quorum"


def _by_their_links(roster: Roster, voters: list[Machine]) -> dict[str, str]:
    """Two that reach only the leader both vote, but would be no quorum without it."""
    standings = {}
    for machine in voters:
        etcd, standings[machine.name] = Etcd(roster, [machine]), "does not answer"
        for _ in range(TRIES):
            with suppress(NoAnswer):
                peers = etcd.peers()
                reached = [url for each in etcd.members() if each["ID"] in peers for url in each["peerURLs"]]
                cut = [
                    each.name
                    for each in voters
                    if each != machine and each.url(each.peer_port) not in reached
                ]
                standings[machine.name] = f"cut off from {' and '.join(cut)}" if cut else VOTES
                break
    return standings
