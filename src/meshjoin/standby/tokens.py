"""The temporary tokens of several bases. Clients take them from base to base, so all have the same.

They end once every base that has them has stopped. etcd lists those bases, and one that refuses a connection
to its `copy_port` has stopped. So a base that starts strikes its name off before it listens there.
"""

from typing import NamedTuple

from meshjoin.standby.etcd import NoAnswer, get, is_unchanged, no_change, put
from meshjoin.standby.log import TOKENS, EtcdLog, packed
from meshjoin.standby.roster import Machine, Roster, takes_connections

CONNECT_S = 1.0


class _Listed(NamedTuple):
    tokens: list[str]  # none while they are the folders' first
    holders: list[str]
    revision: int


class SharedTokens:
    """Each method may raise NoAnswer, and is safe to repeat."""

    def __init__(self, roster: Roster, log: EtcdLog) -> None:
        self._roster, self._log = roster, log
        self._own: _Listed | None = None

    def leave(self) -> None:
        listed = self._read(is_sure=True)
        self._write(listed._replace(holders=[name for name in listed.holders if name != self._roster.name]))

    def join(self, fresh: list[str]) -> list[str]:
        """Returns those of the bases that run, or the fresh ones if none does."""
        tokens, holders, revision = self._read(is_sure=True)
        running = [each.name for each in self._roster.others if each.name in holders and _may_run(each)]
        self._own = self._write(
            _Listed(tokens if running else fresh, [*running, self._roster.name], revision)
        )
        return self._own.tokens

    def have_been_renewed(self) -> bool:
        """By a base that took this one for stopped, as a firewall can make it."""
        if not (own := self._own):
            return False
        listed = self._read(is_sure=False)
        return listed.revision > own.revision and listed.tokens != own.tokens

    def _read(self, is_sure: bool) -> _Listed:
        if found := self._log.etcd.transact([], [get(TOKENS), *[no_change()] * is_sure]).values.get(TOKENS):
            tokens, holders = self._log.unpacked(found.data)
            return _Listed(tokens, holders, found.revision)
        return _Listed([], [each.name for each in self._roster.bases], 0)

    def _write(self, listed: _Listed) -> _Listed:
        step = put(TOKENS, packed((listed.tokens, listed.holders)))
        outcome = self._log.etcd.transact([is_unchanged(TOKENS, listed.revision)], [step])
        if not outcome.has_succeeded:
            raise NoAnswer("another base is starting")
        return listed._replace(revision=outcome.revision)


def _may_run(machine: Machine) -> bool:
    return takes_connections(machine.host, machine.copy_port, CONNECT_S) is not False
