"""The operator's word that a machine is lost, for which the other two may be waiting.

They then go on as if it had come back with an empty disk. Its member is removed, so that is how it will
come back: whatever it holds can never be mixed with what they commit from now on.
"""

import time
from contextlib import suppress

from meshjoin.standby.etcd import Etcd, NoAnswer
from meshjoin.standby.member import RETRY_EVERY_S
from meshjoin.standby.recovery import Report, send_report
from meshjoin.standby.roster import Roster
from meshjoin.standby.survey import ABSENT, member_standing
from meshjoin.standby.wal import NOTHING

PATIENCE_S = 90.0


def go_on_without(roster: Roster, name: str) -> None:
    """Returns once the other two both vote, since one alone would confirm what nobody else has.

    Raises OSError."""
    lost = roster.machine(name)
    if member_standing(roster, lost) != ABSENT:
        raise OSError(f"machine {name} is not lost: its member of etcd is running")
    rest = [each for each in roster.machines if each != lost]
    both, singly = Etcd(roster, rest), [Etcd(roster, [each]) for each in rest]
    give_up_s = time.monotonic() + PATIENCE_S
    while time.monotonic() < give_up_s:
        for each in singly:
            with suppress(NoAnswer):
                send_report(each, lambda: Report(name=name, position=NOTHING, may_vote=False))
        with suppress(NoAnswer):
            both.prove_quorum()
            if all(each and not each.get("isLearner") for each in map(both.member_at, rest)):
                if not (member := both.member_at(lost)):
                    return
                both.call("cluster/member/remove", {"ID": member["ID"]})
        time.sleep(RETRY_EVERY_S)
    names = " and ".join(each.name for each in rest)
    raise OSError(f"{names} have formed no quorum: is `meshjoin standby etcd` running on both?")
