"""One window of one version, from its end until all has been said of it: its state, and what changes that.

    UNREPORTED --> ANSWERING --> BLANK, INCOMPLETE --> OUTDATED <--> REVISING --> CLOSED

A window is in one state, which only `Incomplete.apply` changes. Each state says what wakes it:

| state | is woken by |
|---|---|
| UNREPORTED | word of a source in its unsettled pairs, a change in who is given up, or its deadline |
| ANSWERING, REVISING | its answer. What is learnt meanwhile goes into the next revision |
| BLANK | its turn, when the backlog has room. Its report was a copy of an earlier window's |
| DORMANT | any word of a source that it names, or its age. This base has not judged it |
| INCOMPLETE | word of a source that it waits for, its age, or the time for another try at a failed answer |
| OUTDATED | its turn to be judged. It may have something new to say |
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import Enum, auto

import numpy as np

from meshjoin.base.catalog import Entry
from meshjoin.base.evidence.intake import Running
from meshjoin.base.evidence.proof import Unsettled, indexes_in
from meshjoin.base.repair.needs import Need, Needs
from meshjoin.base.results.answers import may_pass
from meshjoin.deployment import BASE
from meshjoin.net.ports import NEVER
from meshjoin.planner.placement import BlockKey
from meshjoin.store.store import Report


class State(Enum):
    UNREPORTED = auto()
    ANSWERING = auto()
    BLANK = auto()
    DORMANT = auto()
    INCOMPLETE = auto()
    OUTDATED = auto()
    REVISING = auto()
    CLOSED = auto()  # it is final, or evicted


class Event(Enum):
    RESTORED = auto()  # its report has been read from the store
    SPARED = auto()  # and names only sources that have been silent since it began
    STATED = auto()  # its statement has gone to be answered
    NEWS = auto()
    EVICTED = auto()
    # Its report is out, and:
    FINAL = auto()
    COPIED = auto()  # it has never been judged
    OVERTAKEN = auto()  # there has been news since its statement
    STUCK = auto()  # nothing that it waits for can be had now
    HOPEFUL = auto()  # some of it can


TRANSITIONS = {
    (State.UNREPORTED, Event.RESTORED): State.INCOMPLETE,
    (State.UNREPORTED, Event.STATED): State.ANSWERING,
    (State.ANSWERING, Event.FINAL): State.CLOSED,
    (State.ANSWERING, Event.COPIED): State.BLANK,
    (State.ANSWERING, Event.OVERTAKEN): State.OUTDATED,
    (State.ANSWERING, Event.STUCK): State.INCOMPLETE,
    (State.ANSWERING, Event.HOPEFUL): State.INCOMPLETE,
    (State.BLANK, Event.NEWS): State.OUTDATED,
    (State.DORMANT, Event.NEWS): State.OUTDATED,
    (State.INCOMPLETE, Event.SPARED): State.DORMANT,
    (State.INCOMPLETE, Event.NEWS): State.OUTDATED,
    (State.INCOMPLETE, Event.EVICTED): State.CLOSED,
    (State.OUTDATED, Event.STATED): State.REVISING,
    (State.OUTDATED, Event.EVICTED): State.CLOSED,
    (State.REVISING, Event.FINAL): State.CLOSED,
    (State.REVISING, Event.OVERTAKEN): State.OUTDATED,
    (State.REVISING, Event.STUCK): State.INCOMPLETE,
    (State.REVISING, Event.HOPEFUL): State.OUTDATED,
}
"""News in any other state changes nothing. Any other event there is a bug."""


@dataclass(eq=False)
class Weighing:
    """What `Waits` has made of a verdict. It holds for as long as its grounds do."""

    indexes: np.ndarray  # those of the window's needs, in their order
    grounds: tuple = ()
    is_settled: bool = False
    excuses: tuple[list[bool], set[int], bool] | None = None  # whom it may name; the others; any is in reach


@dataclass(eq=False)
class Verdict:
    """What a window was found to lack, pair by pair. Its statement must rest on the same proof."""

    version: Entry  # its own, or that one's bridge
    running: Running | None  # in the mesh then
    by_readings: frozenset[BlockKey] = frozenset()  # the blocks that were not proved by digests
    unsettled: list[Unsettled | None] = field(default_factory=list)  # by block
    involved: np.ndarray | None = None  # the stations whose word could change that. None once it is void
    partners: tuple[set[int], Running | None, Needs] | None = None  # of those sources, under that plan
    weighing: Weighing | None = None  # while it has no report

    @property
    def spares_partners(self) -> bool:
        return any(len(indexes_in(*pairs[:2])) > len(pairs.wanted) for pairs in self.unsettled if pairs)


@dataclass(eq=False)
class Window:
    entry: Entry
    start_ms: int
    end_ms: int
    latest: Report | None = None
    state: State = State.UNREPORTED
    judged_at: int = -1  # the version of the evidence's news
    verdict: Verdict | None = None  # unless it rests, or has never been judged
    needs: Mapping[int, Need] = field(default_factory=dict)  # of the sources that may yet settle it
    holed: list[int] = field(default_factory=list)  # those of them whose logs are known to have a hole in it
    held_since_ms: int = NEVER  # since when its revision has waited for a source that is within reach
    is_ageing: bool = False  # the partners of its missing sources may soon overwrite it
    was_woken: bool = False  # since its statement went to be answered
    proof_due_ms: int = NEVER  # until when it stays in memory to change a name: see `Eviction`
    retry_ms: int = 0  # if it is owed a try, when that is due
    heavy_ms: int = -1  # until when many sources were away, whose past it leaves to the backlog
    names: bytes | None = None  # while it rests: those of `latest`, which then lacks them
    _spared_partners: bool = False

    @property
    def is_answering(self) -> bool:
        return self.state is State.ANSWERING or self.state is State.REVISING

    @property
    def is_judged(self) -> bool:
        return self.judged_at >= 0

    @property
    def involved(self) -> np.ndarray | None:
        """The stations whose word could change its verdict. None if it has no valid one."""
        return self.verdict.involved if self.verdict else None

    @property
    def is_owed_a_try(self) -> bool:
        return bool(self.latest and may_pass(self.latest.failure))

    @property
    def awaited(self) -> list[int]:
        return [*self.needs, *[BASE] * self.is_owed_a_try]

    @property
    def spares_partners(self) -> bool:
        """A source of some unsettled pair is not waited for."""
        return self.verdict.spares_partners if self.verdict else self._spared_partners

    def drop_verdict(self) -> None:
        """It must then be judged again before any statement."""
        self._spared_partners, self.verdict, self.holed = self.spares_partners, None, []
