"""A node's duty in the cells that are joined inside the mesh: feeding, relaying and holding.

A duty arrives in parts and replaces the old one whole, working state included. A node serves only
rounds that end after it installed its duty, so it never takes up half of a round that it forgot.
"""

from meshjoin.node.log import Log
from meshjoin.node.pools import Memory
from meshjoin.node.ports import NEVER
from meshjoin.node.relay import ROLL_CHILDREN, Relay
from meshjoin.node.site import TO_BASE, Outgoing, Share
from meshjoin.query.code import Predicate
from meshjoin.wire import series
from meshjoin.wire.cadence import MAX_ROUND_TICKS, Cadence, next_multiple
from meshjoin.wire.duty import Feed, Role, decode_duty
from meshjoin.wire.messages import ROUTED, Bundle, Claim, DutyPart, Fact, Lane, Leg, Topic

ROLE_BYTES = 32 + 2 * 3 * ROLL_CHILDREN  # working state: timers, and a roll for each operand
LARGEST_BATCH_BITS = 8_000  # a larger one would not fit a packet: the base will ask for it


class Cells:
    def __init__(self, node: int, log: Log | None, relay: Relay, memory: Memory, cadence: Cadence) -> None:
        self.wake_at_ms = NEVER
        self._node = node
        self._log = log
        self._relay = relay
        self._memory = memory
        self._cadence = cadence
        self._version = self._arriving_version = 0
        self._parts: dict[int, bytes] = {}
        self._installed_ms = 0
        self._roles: dict[int, Role] = {}
        self._feed_at_ms: dict[tuple[int, Feed], int] = {}
        self._shares: dict[tuple[int, int], Share] = {}  # by cell and round

    def on_part(self, now_ms: int, part: DutyPart) -> bool:
        """True if this version of the duty is now installed."""
        pool = self._memory.duty
        if part.version <= self._version or part.version < self._arriving_version:
            return part.version == self._version
        if part.version > self._arriving_version:
            self._install(now_ms, [])
            pool.give_back(pool.used_bytes)
            self._arriving_version, self._parts = part.version, {}
        if part.data and part.number not in self._parts and pool.take(_held_bytes(part)):
            self._parts[part.number] = part.data
        if len(self._parts) != part.total:
            return False
        duty = b"".join(data for _, data in sorted(self._parts.items()))
        roles = decode_duty(duty)
        installed_bytes = len(duty) + len(roles) * ROLE_BYTES  # in place of the parts
        can_run = all(_can_run(role, self._cadence.tick_ms) for role in roles)
        if not can_run or not pool.take(installed_bytes - pool.used_bytes):
            return False
        self._version, self._parts = part.version, {}
        self._install(now_ms, roles)
        return True

    def on_bundle(self, now_ms: int, src: int, bundle: Bundle) -> None:
        topic = bundle.topic
        role = self._roles.get(topic.cell) if topic else None
        if topic is None or role is None:
            return
        if topic.leg == Leg.INBOUND and role.toward_site is not None:
            delay_ms = role.timing.probe_ms if topic.side == ROUTED else 0
            self._relay.join_wave(now_ms, bundle, None if src == self._node else src, delay_ms)
        elif share := self._share(now_ms, role, topic):
            claims = [fact for fact in bundle.facts if isinstance(fact, Claim) and fact.topic == topic]
            self._send(now_ms, [out for claim in claims for out in share.on_claim(now_ms, src, claim)])
            self._rearm()

    def on_timer(self, now_ms: int, slot: int) -> None:
        for (cell, feed), at_ms in self._feed_at_ms.items():
            if at_ms <= now_ms:
                self._feed(now_ms, self._roles[cell], feed, slot)
        for key, share in list(self._shares.items()):
            if share.close_ms <= now_ms:
                self._send(now_ms, self._shares.pop(key).close())
            elif share.wake_at_ms <= now_ms:
                self._send(now_ms, share.remind(now_ms))
        self._rearm()

    def _install(self, now_ms: int, roles: list[Role]) -> None:
        for share in self._shares.values():
            share.close()
        self._installed_ms, self._shares = now_ms, {}
        self._roles = {role.cell: role for role in roles}
        self._memory.tuples.is_reserved = any(role.hold for role in roles)
        self._feed_at_ms = {
            (role.cell, feed): next_multiple(now_ms, role.timing.round_ms) + feed.side * role.timing.probe_ms
            for role in roles
            for feed in role.feeds
        }
        self._relay.route_cells(
            {role.cell: role.toward_site for role in roles if role.toward_site is not None}
        )
        self._rearm()

    def _feed(self, now_ms: int, role: Role, feed: Feed, slot: int) -> None:
        timing, delay_ms = role.timing, feed.side * role.timing.probe_ms
        end_ms = (now_ms - delay_ms) // timing.round_ms * timing.round_ms
        self._feed_at_ms[role.cell, feed] = end_ms + timing.round_ms + delay_ms
        span = timing.span(end_ms)
        if span is None or self._log is None or now_ms >= end_ms + timing.close_ms:
            return
        stretches = self._log.read(*span, now_ms)
        if [stretch[:2] for stretch in stretches] != [span]:
            return
        holds, readings = Predicate(feed.code).holds, stretches[0].readings
        try:
            passing = [(ts, values) for ts, values in readings if holds((ts, *feed.statics, *values), ())]
        except IndexError:
            return  # the code is for another table
        coded = series.encode(passing, *span, self._cadence) if passing else None
        if len(passing) <= series.MAX_READINGS and (coded is None or coded.length <= LARGEST_BATCH_BITS):
            topic = Topic(end_ms, timing.round_ms, role.cell, feed.side)
            self.on_bundle(now_ms, self._node, Bundle(Lane.SITE, [Claim(topic, slot, coded)], topic))

    def _share(self, now_ms: int, role: Role, topic: Topic) -> Share | None:
        open_now = self._installed_ms < topic.end_ms <= now_ms < topic.end_ms + role.timing.close_ms
        if role.hold is None or not open_now or role.timing.span(topic.end_ms) is None:
            return None
        key = (role.cell, topic.end_ms)
        if key not in self._shares:
            self._shares[key] = Share(topic, role.timing, role.hold, self._memory.tuples, self._cadence)
        return self._shares[key]

    def _send(self, now_ms: int, outgoing: Outgoing) -> None:
        grouped: dict[tuple[int, Topic], list[Fact]] = {}
        for dst, claim in outgoing:
            grouped.setdefault((dst, claim.topic), []).append(claim)
        for (dst, topic), claims in grouped.items():
            if dst == TO_BASE:
                self._relay.post(now_ms, Lane.TREE, claims)
            else:
                self._relay.send(now_ms, dst, Bundle(Lane.SITE, claims, topic))

    def _rearm(self) -> None:
        times = [*self._feed_at_ms.values(), *(share.wake_at_ms for share in self._shares.values())]
        self.wake_at_ms = min(times, default=NEVER)


def _held_bytes(part: DutyPart) -> int:
    """Its data and its number."""
    return len(part.data) + part.number.bit_length() // 8 + 1


def _can_run(role: Role, tick_ms: int) -> bool:
    matches = role.hold.matches if role.hold else ()
    try:
        for code in (*(feed.code for feed in role.feeds), *(match.code for match in matches)):
            Predicate(code)
    except ValueError:
        return False
    is_round = role.timing.round_ms in range(tick_ms, MAX_ROUND_TICKS * tick_ms + 1, tick_ms)
    return all((role.cell, is_round, role.timing.advance_ms, *(m.advance_ms for m in matches)))
