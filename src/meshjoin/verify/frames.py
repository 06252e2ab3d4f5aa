"""Could a real radio have produced this frame log?

Each rule gives the frames that break it. The energy figures mean something only if none do.
"""

from collections.abc import Iterator

import numpy as np
from scipy.sparse import csr_array

from meshjoin.deployment import Deployment
from meshjoin.verify.energy import audience
from meshjoin.verify.outages import Outages
from meshjoin.verify.record import EVERYONE, Frames, Integers, Mask
from meshjoin.verify.violation import Promise, Violation, seconds

ACK_WITHIN_US = 5000
ROUNDING_US = 1  # airtimes are whole microseconds
LUCK_SIGMAS = 5  # an honest medium is this lucky less than once in a million runs


class FrameCheck:
    def __init__(
        self, frames: Frames, deployment: Deployment, ratios: csr_array, outages: Outages, burst_ms: int
    ) -> None:
        self._frames, self._deployment, self._ratios, self._outages = frames, deployment, ratios, outages
        self._burst_ms = burst_ms
        self._size = len(deployment.stations)
        self._start_ms = frames.start_us // 1000

    def check(self) -> Iterator[Violation]:
        for rule, offenders in self._rules():
            if len(offenders):
                first = offenders.min()
                sender = self._deployment.stations[self._frames.src[first]].node
                where = f"first from node {sender} at {seconds(self._start_ms[first])}"
                yield Violation(Promise.OVER_THE_AIR, f"{len(offenders)} frames {rule}, {where}")
        yield from self._check_loss()

    def _rules(self) -> Iterator[tuple[str, Integers]]:
        frames, outages, radio = self._frames, self._outages, self._deployment.settings.radio
        yield "were too long", np.flatnonzero(frames.payload_bytes > radio.payload_bytes)
        yield "were acknowledgements with a payload", np.flatnonzero(frames.ack & (frames.payload_bytes > 0))
        yield "acknowledged nothing that was just heard", self._unprompted_acks()
        yield (
            "came from a radio that was off",
            np.flatnonzero(outages.radio_surely_off(frames.src, self._start_ms)),
        )
        yield "overlapped another from the same radio", self._sent_at_once()
        heard, by = frames.heard_frame, frames.heard_by
        src, dst, at_ms = frames.src[heard], frames.dst[heard], self._start_ms[heard]
        yield "were heard where there is no link", heard[self._pdr(src, by) == 0]
        yield "were overheard", heard[(dst != EVERYONE) & (dst != by)]
        yield "were heard by a radio that was off", heard[outages.radio_surely_off(by, at_ms)]
        yield "were heard across a partition", heard[outages.surely_apart(src, by, at_ms)]
        if not radio.is_sampled:  # or `spans` has the rules
            hasty = frames.start_us < frames.queued_us + radio.hop_latency_ms * 1000
            yield "did not wait out the hop latency", np.flatnonzero(hasty & ~frames.ack)
            yield "were heard through another transmission", self._heard_through_collisions()

    def _pdr(self, src: Integers, dst: Integers) -> np.ndarray:
        return self._ratios[src, dst] if len(src) else np.zeros(0)

    def _unprompted_acks(self) -> Integers:
        """Sorted by link and then by time, an acknowledgement must come straight after its own frame."""
        frames, size = self._frames, self._size
        prompts = frames.heard_frame[frames.dst[frames.heard_frame] == frames.heard_by]
        prompts, acks = prompts[~frames.ack[prompts]], np.flatnonzero(frames.ack)
        frame = np.concatenate([prompts, acks])
        link = np.concatenate(
            [frames.src[prompts] * size + frames.dst[prompts], frames.dst[acks] * size + frames.src[acks]]
        )
        at_us = np.concatenate([frames.end_us[prompts] - ROUNDING_US, frames.start_us[acks]])
        order = np.lexsort((at_us, link))
        frame, link, at_us = frame[order], link[order], at_us[order]
        prompted = np.zeros(len(frame), dtype=bool)
        in_time = np.diff(at_us) <= ACK_WITHIN_US + 2 * ROUNDING_US
        prompted[1:] = ~frames.ack[frame[:-1]] & (np.diff(link) == 0) & in_time
        return frame[frames.ack[frame] & ~prompted]

    def _sent_at_once(self) -> Integers:
        frames = self._frames
        order = np.argsort(frames.src, kind="stable")
        earlier, later = order[:-1], order[1:]
        same_radio = frames.src[earlier] == frames.src[later]
        return later[same_radio & (frames.start_us[later] < frames.end_us[earlier])]

    def _heard_through_collisions(self) -> Integers:
        frames = self._frames
        sent_by = _grouped(np.arange(len(frames.src)), frames.src, self._size)
        speakers, listeners = self._ratios.nonzero()
        in_earshot = _grouped(speakers, listeners, self._size)
        offenders = [np.zeros(0, dtype=np.int64)]
        for receiver, heard in enumerate(_grouped(frames.heard_frame, frames.heard_by, self._size)):
            audible = [receiver, *in_earshot[receiver]]
            one, other = self._overlapping(np.sort(np.concatenate([sent_by[src] for src in audible])))
            victim, noise = np.concatenate([one, other]), np.concatenate([other, one])
            suspect = np.isin(victim, heard)
            victim, noise = victim[suspect], noise[suspect]
            shielded = self._outages.maybe_apart(
                frames.src[noise], np.full_like(noise, receiver), self._start_ms[noise]
            )
            offenders.append(victim[~shielded])
        return np.unique(np.concatenate(offenders))

    def _overlapping(self, some: Integers) -> tuple[Integers, Integers]:
        """Every two of these frames, which are in order of their start, that share a moment."""
        later_count = (
            np.searchsorted(self._frames.start_us[some], self._frames.end_us[some]) - np.arange(len(some)) - 1
        )
        later_count = np.maximum(later_count, 0)
        earlier = np.repeat(np.arange(len(some)), later_count)
        nth = np.arange(len(earlier)) - np.repeat(np.cumsum(later_count) - later_count, later_count)
        return some[earlier], some[earlier + 1 + nth]

    def _check_loss(self) -> Iterator[Violation]:
        """Collisions only add to the losses, so the links' delivery ratios bound what can be heard."""
        frames = self._frames
        frame, listener = audience(frames, self._ratios)
        src, at_ms = frames.src[frame], self._start_ms[frame]
        deaf = self._outages.radio_surely_off(listener, at_ms) | self._outages.surely_apart(
            src, listener, at_ms
        )
        kinds: dict[str, Mask] = {
            "acknowledgements": frames.ack,
            "unicasts": ~frames.ack & (frames.dst != EVERYONE),
            "broadcasts": frames.dst == EVERYONE,
        }
        for kind, chosen in kinds.items():
            tried = chosen[frame] & ~deaf
            pdr, heard = self._pdr(src[tried], listener[tried]), chosen[frames.heard_frame].sum()
            if heard > pdr.sum() + self._luck(pdr) + 1:
                detail = f"{heard} {kind} were heard, where the links deliver about {pdr.sum():.0f}"
                yield Violation(Promise.OVER_THE_AIR, detail)

    def _luck(self, pdr: np.ndarray) -> float:
        """Under bursty loss the frames of one burst share their fate, which widens the spread."""
        radio = self._deployment.settings.radio
        frames_per_burst = 1 + 2 * self._burst_ms / max(radio.hop_latency_ms * (not radio.is_sampled), 10)
        return LUCK_SIGMAS * float(np.sqrt(frames_per_burst * (pdr * (1 - pdr)).sum()))


def _grouped(values: Integers, keys: Integers, groups: int) -> list[Integers]:
    order = np.argsort(keys, kind="stable")
    return np.split(values[order], np.searchsorted(keys[order], np.arange(1, groups)))
