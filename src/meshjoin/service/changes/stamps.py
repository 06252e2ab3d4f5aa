"""Which changes a copy has seen, and which of them last set each thing: a dotted version vector.

Each life of a base counts its own changes, so two lives that go on from one old store never give two changes
the same name. Of any two copies, the stamps then say which things one has newer, and which both have changed.
Only where both have does the clock decide: a life is named by when it began.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple, Self

from pydantic import BaseModel

MOST_LIVES = 400  # that made a change. All that are older count as seen
MOST_REMOVED = (
    200  # things, in a head. One that is not listed has been removed, if its last change has been seen
)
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

    def noting(
        self, digests: Mapping[str, str], dot: Dot, is_asked: bool, unasked: Collection[str] = ()
    ) -> Self:
        """The stamps after a change that has left things with these digests. If none differs, they are the
        same. No operator is behind what has become of the `unasked`."""
        changed = {
            thing: Stamp(
                digests.get(thing), dot, dot if is_asked and thing not in unasked else old and old.asked
            )
            for thing in sorted({*digests, *self.things})
            if digests.get(thing) != self.digest_of(thing)
            for old in [self.things.get(thing)]
        }
        return self._with([dot], changed) if changed else self

    def restating(self, thing: str, dot: Dot) -> Self:
        """The stamps after an operator has asked for a thing to be as it is."""
        return self._with([dot], {thing: Stamp(self.digest_of(thing), dot, dot)})

    def newer_in(self, other: Self) -> set[str]:
        """The things that the other copy has changed, or removed, unknown to this one."""

        def is_newer(thing: str) -> bool:
            if stamp := other.things.get(thing):
                return not self.has_seen(stamp.changed)
            own = self.things[thing]
            return other.has_seen(own.asked or own.changed)

        return set(filter(is_newer, {*self.things, *other.things}))

    def asked_since(self, other: Self) -> set[str]:
        """The things that an operator has changed here, unknown to the other copy and later than there."""
        theirs = {name: each.asked for name, each in other.things.items() if each.asked}
        return {
            name
            for name, (_, _, asked) in self.things.items()
            if asked and not other.has_seen(asked) and asked >= theirs.get(name, asked)
        }

    def asked_before_in(self, other: Self) -> set[str]:
        """The things of which this copy has seen an operator's last change there. Whatever has become of them
        since was the base's own doing, as when it stores expired marks again, so it clashes with nothing."""
        return {name for name, each in other.things.items() if each.asked and self.has_seen(each.asked)}

    def taking(self, other: Self, kept: Collection[str]) -> Self:
        """The stamps after taking all that the other has newer, but for the things that are `kept` as they
        were."""
        newer = self.newer_in(other) - {*kept}
        return self._with(
            map(Dot._make, other.seen.items()), {each: other.things.get(each) for each in newer}
        )

    def abridged(self, left_out: tuple[str, ...]) -> Self:
        """For a head, which has little room: without the things of those kinds, and the older removals."""
        things = {name: each for name, each in self.things.items() if not name.startswith(left_out)}
        for name in [name for name, each in things.items() if not each.digest][:-MOST_REMOVED]:
            del things[name]
        return type(self)(seen=self.seen, things=things)

    def _with(self, dots: Iterable[Dot], stamps: Mapping[str, Stamp | None]) -> Self:
        seen = dict(sorted([*self.seen.items(), *dots]))  # so the highest of each life is kept
        things = {name: each for name, each in self.things.items() if name not in stamps}
        things |= {name: each for name, each in sorted(stamps.items()) if each}
        return type(self)(seen=dict(list(seen.items())[-MOST_LIVES:]), things=things)
