"""Which changes a copy has seen, and which of them last set each thing: a dotted version vector.

Each life of a base counts its own changes, so two lives that go on from one old store never give two changes
the same name. Of any two copies, the stamps then say which things one has newer, and which both have changed.
No clock comes into that.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple, Self

from pydantic import BaseModel

MOST_LIVES = 400  # that made a change. All that are older count as seen
MOST_REMOVED = 200  # things. One that is not listed has been removed, if its last change has been seen
EARLIER_RELEASES = 0  # the life of all that was set before there were stamps


class Dot(NamedTuple):
    """Names one change."""

    life: int
    number: int


class Stamp(NamedTuple):
    digest: str | None  # None once the thing has been removed
    changed: Dot
    asked: Dot | None = None  # its last change by an operator, and not by the base itself


class Stamps(BaseModel, frozen=True):
    seen: dict[int, int] = {}  # by life: the number of its last change
    things: dict[str, Stamp] = {}

    def has_seen(self, dot: Dot) -> bool:
        is_forgotten = len(self.seen) >= MOST_LIVES and dot.life < min(self.seen)
        return is_forgotten or dot.number <= self.seen.get(dot.life, 0)

    def lacks_any_of(self, other: Self) -> bool:
        return not all(self.has_seen(Dot(*each)) for each in other.seen.items())

    def digest_of(self, thing: str) -> str | None:
        return stamp.digest if (stamp := self.things.get(thing)) else None

    def next_dot(self, life: int) -> Dot:
        return Dot(life, self.seen.get(life, 0) + 1)

    def noting(self, digests: Mapping[str, str], dot: Dot, is_asked: bool) -> Self:
        """After a change that has left things with these digests. If none differs, it is the same."""
        changed = {
            thing: Stamp(digests.get(thing), dot, dot if is_asked else old and old.asked)
            for thing in sorted({*digests, *self.things})
            if digests.get(thing) != self.digest_of(thing)
            for old in [self.things.get(thing)]
        }
        return self._with([dot], changed) if changed else self

    def newer_in(self, other: Self) -> set[str]:
        """The things that are otherwise there, by a change that this copy has not seen."""

        def is_newer(thing: str) -> bool:
            if stamp := other.things.get(thing):
                return not self.has_seen(stamp.changed)
            own = self.things[thing]
            return other.has_seen(own.asked or own.changed)

        things = {*self.things, *other.things}
        return {each for each in things if self.digest_of(each) != other.digest_of(each) and is_newer(each)}

    def asked_since(self, other: Self) -> set[str]:
        """The things that an operator has changed here, unknown to the other copy."""
        return {name for name, each in self.things.items() if each.asked and not other.has_seen(each.asked)}

    def taking(self, other: Self, things: Iterable[str]) -> Self:
        """Once it has those things as the other has them, and has decided against the rest of its news."""
        taken = {
            thing: other.things.get(thing) or self.things[thing]._replace(digest=None) for thing in things
        }
        return self._with(map(Dot._make, other.seen.items()), taken)

    def _with(self, dots: Iterable[Dot], stamps: Mapping[str, Stamp]) -> Self:
        seen = dict(sorted([*self.seen.items(), *dots]))  # so the highest of each life is kept
        things = {name: each for name, each in self.things.items() if name not in stamps} | dict(stamps)
        for name in [name for name, each in things.items() if not each.digest][:-MOST_REMOVED]:
            del things[name]
        return type(self)(seen=dict(list(seen.items())[-MOST_LIVES:]), things=things)
