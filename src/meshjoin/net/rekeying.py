"""Spreads a change of key from neighbour to neighbour, and says when each key is used. See docs/keys.md.

A node that has a new bulletin offers it, ever more rarely, as in Trickle. One that lacks it asks for its
pages, which are broadcast. A node that was away finds out by a frame that it or a neighbour cannot open:
whoever hears one offers what it has, and the one that is behind fetches. While no key has changed, nothing
is sent. Only spans of time matter here, so the clock may be any that does not go back.

    age of the change   a node seals with   and accepts
    under its lead      the old key         both
    for GRACE_MS more   the new key         both
    from then on        the new key         the new key

Anybody can send these messages, so all that they make a node send or check comes out of a ration. Where
broadcasts collide, a fetch can take minutes. Offers that answer each other meanwhile would fill the channel
and use that up, so there each waits twice as long as the last.
"""

from random import Random

from meshjoin.net.link import Link
from meshjoin.net.ports import NEVER, Mac
from meshjoin.net.timing import Timing
from meshjoin.wire.bulletin import LONGEST_BYTES
from meshjoin.wire.clear import (
    ASKED_AT_ONCE,
    OLDEST_MS,
    PAGE_HEADER_BYTES,
    Clear,
    KeyAsk,
    KeyOffer,
    KeyPage,
    clear_frame,
    read_clear,
)
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.keyring import MOST_KEYS, Edition, Key, Keyring, proof_of
from meshjoin.wire.messages import Fact, Keyed
from meshjoin.wire.receipts import for_the_radio

LEAD_MS, SHORT_BYTES, LEAD_MS_PER_BYTE = 120_000, 512, 100
GRACE_MS = 30_000  # in which what was sealed with the old key is delivered
ANSWER_TRIES = 4  # over which neighbours spread their answers, so that they hear each other first
ENOUGH_OFFERS = 2  # heard from others, after which a node keeps its own back
LEAST_OFFERS = 4  # turns that a node has to offer a new bulletin, however old the change
SERVED_AT_ONCE = 3
YIELDING = 4  # times as long as its last pages were held back, for which a server rests
PATIENT_PAUSES = 6  # for which pages that others wanted can put an ask off
MOST_IDLE_ASKS = 6  # with pauses that double, so together they outlast a burst of loss
LONGEST_WAIT_MS = 10_000  # for the channel, that a rest is in proportion to
SPARE_RATION, RATION_PER_PAGE = 32, 4  # in frames. A genuine new bulletin renews them all
COLLIDING_RATION_PER_PAGE = 16  # hidden neighbours each miss other pages, so a server sends many copies
RATION_EVERY_MS = 60_000  # a frame. That is 24 J a day on the sampled radio, of the 120 that a season allows
SIGNATURE_RATION = 4  # for checking one in vain


def lead_ms(size_bytes: int) -> int:
    """In which such a bulletin crosses the mesh, so that no frame meets a node that cannot open it."""
    return LEAD_MS + LEAD_MS_PER_BYTE * max(size_bytes - SHORT_BYTES, 0)


class _Fetch:
    """Of one bulletin. Its pages lie in the vault."""

    def __init__(self, edition: Edition, pages: int) -> None:
        self.edition, self.lacking = edition, (1 << pages) - 1
        self.server = self.began_ms = self.idle_asks = self.latest_ask_ms = 0


class Rekeying:
    def __init__(
        self, node: int, ring: Keyring, link: Link, mac: Mac, timing: Timing, random: Random, collides: bool
    ) -> None:
        self.wake_at_ms = NEVER
        self.is_gateway = False
        """It fetches older bulletins too, in case one shuts out somebody whom the base has forgotten."""
        self._node, self._ring, self._link, self._mac, self._random = node, ring, link, mac, random
        self._try_ms, self._page_bytes = timing.crowded_ms, link.payload_bytes - PAGE_HEADER_BYTES
        self._changes: list[tuple[Key, int]] = []  # that are not over, and when each key is first used
        self._change_at_ms = self._turn_at_ms = self._answer_at_ms = NEVER
        self._ask_at_ms = self._serve_at_ms = self._handed_ms = NEVER
        self._turns = self._offers_heard = self._answers_heard = self._owed = self._sent = 0
        self._is_baffled, self._collides = False, collides
        self._rest_ms = self._rested_ms = 0  # after its last answer, and when that is over
        self._fetch: _Fetch | None = None
        self._declined = Edition()  # a genuine one that does not supersede its own
        self._rival = b""  # at a gateway, the last such
        self._rationed_until_ms = -NEVER  # when all that it has spent will have been made up
        if ring.edition.serial:  # it cannot tell how old that change is
            ring.keep_from(ring.keys[-1])
            mac.transmit(for_the_radio(node, ring.keys))

    @property
    def bulletins(self) -> tuple[bytes, ...]:
        """Its own, if any. At a gateway, then the last that it has fetched and not taken."""
        return tuple(each for each in (self._ring.bulletin.data, self._rival) if each)

    def statement(self) -> list[Fact]:
        """What it tells the base of its key: nothing while that is the first, or a change is under way."""
        ring = self._ring
        is_settled = ring.edition.serial and len(ring.keys) == 1
        return [Keyed(self._node, proof_of(ring.sending.secret))] if is_settled else []

    def take(self, now_ms: int, bulletin: bytes, age_ms: int) -> None:
        """At a gateway, from the base."""
        if len(bulletin) <= LONGEST_BYTES and bulletin != self._ring.bulletin.data:
            self._ring.draft(0, bulletin)
            self._finish(now_ms, len(bulletin), now_ms - age_ms)
            self._rearm()

    def on_unopened(self, now_ms: int, frame: Frame) -> None:
        """A sealed frame has been rejected."""
        ring = self._ring
        may_be_the_key = (ring.edition.serial or frame.key) and not ring.is_shut_out
        if may_be_the_key and not self._is_baffled and frame.src not in ring.bulletin.stolen:
            self._is_baffled = True
            self._answer_soon(now_ms)
            self._rearm()

    def on_clear(self, now_ms: int, frame: Frame) -> bool:
        """Returns whether the frame made sense."""
        message, own = read_clear(frame), self._ring.edition
        if isinstance(message, KeyOffer):
            self._on_offer(now_ms, frame.src, message)
        elif isinstance(message, KeyPage):
            self._on_page(now_ms, message)
        elif message and message.server == self._node and message.check == own.check:
            self._owed |= message.pages << message.first & (1 << self._pages_of(own)) - 1
            self._serve_at_ms = now_ms if self._serve_at_ms == NEVER else self._serve_at_ms
        self._rearm()
        return message is not None

    def follow_changes(self, now_ms: int) -> None:
        if now_ms < self._change_at_ms:
            return
        ring, before = self._ring, len(self._ring.keys)
        for key, used_ms in self._changes:
            if now_ms >= used_ms + GRACE_MS:
                ring.keep_from(key)
            elif now_ms >= used_ms:
                ring.send_with(key)
        self._changes = [(key, used_ms) for key, used_ms in self._changes if key in ring.keys[1:]]
        steps_ms = (ms for _, used_ms in self._changes for ms in (used_ms, used_ms + GRACE_MS))
        self._change_at_ms = min((ms for ms in steps_ms if ms > now_ms), default=NEVER)
        if len(ring.keys) < before:
            self._mac.transmit(for_the_radio(self._node, ring.keys))

    def on_timer(self, now_ms: int) -> None:
        self.follow_changes(now_ms)
        if self._turn_at_ms <= now_ms:
            if not self._turns or self._offers_heard < ENOUGH_OFFERS:
                self._offer(now_ms, False)
            self._turns += 1
            self._plan_turn(now_ms)
        if self._answer_at_ms <= now_ms:
            if self._answers_heard < ENOUGH_OFFERS:
                self._offer(now_ms, self._is_baffled)
                self._rest(now_ms)
            self._answer_at_ms, self._is_baffled = NEVER, False
        if self._ask_at_ms <= now_ms:
            self._ask(now_ms)
        if self._serve_at_ms <= now_ms:
            self._serve(now_ms)
        self._rearm()

    def _on_offer(self, now_ms: int, src: int, offer: KeyOffer) -> None:
        ring, theirs = self._ring, offer.edition
        if theirs == ring.edition:
            self._offers_heard += 1
            self._answers_heard += offer.is_baffled or not self._is_baffled
            if offer.is_baffled:  # it may have booted, or missed the key before this one
                ring.send_with(ring.keys[-1])
        elif not ring.is_shut_out:
            is_newer = theirs.serial > ring.edition.serial
            if not is_newer or theirs == self._declined:
                self._answer_soon(now_ms)
            if (is_newer or self.is_gateway) and theirs != self._declined:
                self._consider(now_ms, src, offer)

    def _consider(self, now_ms: int, src: int, offer: KeyOffer) -> None:
        """It stays with a bulletin and a server for as long as pages come."""
        fetch, edition = self._fetch, offer.edition
        is_coming = fetch is not None and self._ask_at_ms != NEVER and fetch.idle_asks < 2
        if is_coming or not 0 < edition.size_bytes <= LONGEST_BYTES:
            return
        if not fetch or fetch.edition != edition:
            self._fetch = fetch = _Fetch(edition, self._pages_of(edition))
        fetch.server, fetch.began_ms, fetch.idle_asks = src, now_ms - self._try_ms - offer.age_ms, 0
        self._ask_at_ms = now_ms + self._random.randrange(ANSWER_TRIES * self._try_ms)

    def _on_page(self, now_ms: int, page: KeyPage) -> None:
        fetch, at = self._fetch, page.number * self._page_bytes
        if page.check == self._ring.edition.check & 0xFFFF and self._owed >> page.number & 1:
            self._owed ^= 1 << page.number  # whoever wanted it has probably heard it too
        if not fetch or page.check != fetch.edition.check & 0xFFFF:
            return
        if not fetch.lacking >> page.number & 1:  # an ask would only take air time from the pages
            self._ask_at_ms = max(self._ask_at_ms, min(now_ms + self._pause_ms(0), fetch.latest_ask_ms))
            return
        self._ring.draft(at, page.data[: min(self._page_bytes, fetch.edition.size_bytes - at)])
        fetch.lacking, fetch.idle_asks = fetch.lacking ^ 1 << page.number, 0
        self._ask_at_ms = now_ms + self._pause_ms(0)
        if not fetch.lacking and self._has_ration(now_ms):
            self._finish(now_ms, fetch.edition.size_bytes, fetch.began_ms)

    def _finish(self, now_ms: int, size_bytes: int, began_ms: int) -> None:
        ring, before = self._ring, self._ring.edition
        self._fetch, self._ask_at_ms = None, NEVER
        bulletin = ring.finish_draft(size_bytes)
        if ring.edition == before:
            self._spend(now_ms, SIGNATURE_RATION)
            if bulletin:
                self._declined, self._rival = Edition.of(bulletin), bulletin.data * self.is_gateway
            return
        self._declined, self._owed, self._rationed_until_ms = before, 0, -NEVER
        if now_ms < self._rested_ms < self._answer_at_ms < NEVER:  # it has something new to say
            self._answer_at_ms -= self._rested_ms - now_ms
        self._rest_ms = self._rested_ms = 0
        if not ring.is_shut_out:
            self._changes = [*self._changes[2 - MOST_KEYS :], (ring.keys[-1], began_ms + lead_ms(size_bytes))]
            self._mac.transmit(for_the_radio(self._node, ring.keys))
            self._change_at_ms, self._turns = now_ms, 0
            self.follow_changes(now_ms)
            self._plan_turn(now_ms)

    def _plan_turn(self, now_ms: int) -> None:
        gap_ms, self._offers_heard = ANSWER_TRIES * self._try_ms << self._turns, 0
        is_wanted = (
            self._changes and now_ms + gap_ms // 2 < self._changes[-1][1] + GRACE_MS
        ) or self._turns < LEAST_OFFERS
        self._turn_at_ms = now_ms + gap_ms - self._random.randrange(gap_ms // 2) if is_wanted else NEVER

    def _answer_soon(self, now_ms: int) -> None:
        if self._answer_at_ms == NEVER:
            wait_ms = self._try_ms + self._random.randrange(ANSWER_TRIES * self._try_ms)
            self._answer_at_ms, self._answers_heard = max(now_ms, self._rested_ms) + wait_ms, 0

    def _rest(self, now_ms: int) -> None:
        """From answering. The longest rest lets the ration refill. One that was not needed starts afresh."""
        if self._collides:
            least_ms = ANSWER_TRIES * self._try_ms
            is_needed = now_ms <= self._rested_ms + self._rest_ms + 4 * least_ms
            self._rest_ms = min(2 * self._rest_ms * is_needed or least_ms, RATION_EVERY_MS)
            self._rested_ms = now_ms + self._rest_ms

    def _offer(self, now_ms: int, is_baffled: bool) -> None:
        left_ms = self._changes[-1][1] - now_ms if self._changes else -OLDEST_MS
        age_ms = lead_ms(self._ring.edition.size_bytes) - left_ms
        if self._has_ration(now_ms, SPARE_RATION // 2 + self._pages_of(self._ring.edition)):  # to serve it
            self._send(now_ms, KeyOffer(self._ring.edition, max(age_ms, 0), is_baffled))

    def _ask(self, now_ms: int) -> None:
        fetch, self._ask_at_ms = self._fetch, NEVER
        if fetch and not fetch.lacking:  # it had no ration left for the signature
            self._ask_at_ms = now_ms + LONGEST_WAIT_MS
            if self._has_ration(now_ms):
                self._finish(now_ms, fetch.edition.size_bytes, fetch.began_ms)
        elif fetch and fetch.idle_asks < MOST_IDLE_ASKS:
            first = _lowest(fetch.lacking)
            pages = fetch.lacking >> first & (1 << ASKED_AT_ONCE) - 1
            self._send(now_ms, KeyAsk(fetch.server, fetch.edition.check, first, pages))
            self._ask_at_ms = now_ms + self._pause_ms(fetch.idle_asks)
            fetch.idle_asks, fetch.latest_ask_ms = (
                fetch.idle_asks + 1,
                now_ms + PATIENT_PAUSES * self._pause_ms(0),
            )
        else:  # which asks all the neighbours for their offers
            self._answer_soon(now_ms)

    def _serve(self, now_ms: int) -> None:
        """If the channel held the last pages back, it rests in proportion, which leaves air time for the
        rounds."""
        ring, size, self._serve_at_ms = self._ring, self._page_bytes, now_ms + self._try_ms
        if self._link.is_busy(BROADCAST):
            return
        if (held_ms := now_ms - self._handed_ms - SERVED_AT_ONCE * self._try_ms) > 0:
            self._serve_at_ms, self._handed_ms = now_ms + YIELDING * min(held_ms, LONGEST_WAIT_MS), NEVER
            return
        self._handed_ms, self._serve_at_ms = (now_ms, self._serve_at_ms) if self._owed else (NEVER, NEVER)
        for _ in range(min(SERVED_AT_ONCE, self._owed.bit_count())):
            number = _lowest(self._owed)
            self._owed ^= 1 << number
            self._send(now_ms, KeyPage(number, ring.edition.check & 0xFFFF, ring.read(number * size, size)))

    def _send(self, now_ms: int, message: Clear) -> None:
        if self._has_ration(now_ms):
            self._spend(now_ms, 1)
            self._sent += 1
            self._link.repeat(now_ms, [clear_frame(self._node, self._sent, message)])

    def _has_ration(self, now_ms: int, beyond_frames: int = 0) -> bool:
        per_page = COLLIDING_RATION_PER_PAGE if self._collides else RATION_PER_PAGE
        frames = SPARE_RATION + per_page * self._pages_of(self._ring.edition) - beyond_frames
        return self._rationed_until_ms - now_ms < frames * RATION_EVERY_MS

    def _spend(self, now_ms: int, frames: int) -> None:
        self._rationed_until_ms = max(self._rationed_until_ms, now_ms) + frames * RATION_EVERY_MS

    def _pause_ms(self, idle_asks: int) -> int:
        least_ms = 2 * ANSWER_TRIES * self._try_ms << idle_asks
        return least_ms + self._random.randrange(ANSWER_TRIES * self._try_ms)

    def _pages_of(self, edition: Edition) -> int:
        return -(-edition.size_bytes // self._page_bytes)

    def _rearm(self) -> None:
        self.wake_at_ms = min(
            self._change_at_ms, self._turn_at_ms, self._answer_at_ms, self._ask_at_ms, self._serve_at_ms
        )


def _lowest(bits: int) -> int:
    return (bits & -bits).bit_length() - 1
