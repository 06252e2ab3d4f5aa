"""What the channel around the gateways carried, span by span: the first thing to read when a window is late.

Everything for the base passes through the gateways' neighbours, so their channel is the mesh's bottleneck.
A late window then shows as one of three things: a channel that is full of something else, a round whose
sources arrive many times over, or an idle channel, which puts the fault further out.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import pyarrow.compute as pc

from meshjoin.lab.review.wiretap import BatchReader, Role, Tapped, Wiretap, frame_log, kind_of
from meshjoin.scenario.model import Scenario
from meshjoin.scenario.topology import delivery_ratios
from meshjoin.wire import messages as m
from meshjoin.wire.facts import size_bytes

UNFINISHED = "unfinished packet"
_Answer = m.Logged | m.Bounded | m.Hole | m.Digested | m.Subtotal | m.Subtotals


@dataclass
class Span:
    """Of the frames that a gateway or one of its neighbours sent, or was sent."""

    start_ms: int
    air_ms: Counter[str] = field(default_factory=Counter)
    """By kind of traffic, with retries and acknowledgements. Exchanges can run side by side, so the sum may
    exceed the span."""
    retried_ms: float = 0
    frames: int = 0
    queued_ms: float = 0  # for which all those frames together waited for the channel
    delivered_bytes: int = 0  # to a gateway
    asked: int = 0  # sources, each as often as a gateway sent a request or a call that named it
    arrived: Counter[int] = field(default_factory=Counter)
    """By the end of a round: the sources whose first batch of it was sent to a gateway."""
    repeated: int = 0  # sources in batches that had been sent before


def spans(scenario: Scenario, run: Path, step_ms: int, to_ms: int | None = None) -> list[Span]:
    """In order. One with no frame is left out."""
    deployment, found = scenario.deployment, dict[int, Span]()
    settings, gateways = deployment.settings, {deployment.stations[at].node for at in deployment.gateways}
    heard_by = (delivery_ratios(scenario)[:, deployment.gateways] > 0).nonzero()[0]
    near = sorted(gateways | {deployment.stations[at].node for at in heard_by})
    log = frame_log(run, to_ms and 1000 * to_ms)
    log = log.filter(pc.field("src").isin(near) | pc.field("dst").isin(near))
    tapped, shares = list(Wiretap(run, settings).read(log)), dict[int, dict[str, float]]()
    for each in tapped:
        if each.message is not None:
            late_ms = each.start_us // 1000 - settings.deadline_ms
            shares |= dict.fromkeys(each.carriers, _shares(each.message, late_ms))
    reader, covered, delivered = BatchReader(settings), defaultdict[int, set[int]](set), set[int]()
    for each, queued_us in zip(tapped, log["queued_us"].to_pylist(), strict=True):
        frame, now_ms = each.frame, each.start_us // 1000
        span = found.setdefault(start_ms := now_ms - now_ms % step_ms, Span(start_ms))
        _add_air(span, each, settings.radio.airtime_us(len(frame.payload)) / 1000, shares)
        if each.role == Role.ACK:
            continue
        span.frames, span.queued_ms = span.frames + 1, span.queued_ms + (each.start_us - queued_us) / 1000
        if frame.dst in gateways and each.heard and each.original not in delivered:
            delivered.add(each.original)
            span.delivered_bytes += len(frame.payload)
        if each.message is None or not gateways & {frame.src, frame.dst}:
            continue
        span.asked += _asked(each.message) * (frame.src in gateways)
        for batch in reader.read(now_ms, frame.src, each.message, each.version):
            new = set(batch.covered) - covered[batch.end_ms]
            covered[batch.end_ms] |= new
            span.arrived += {batch.end_ms: len(new)}
            span.repeated += len(batch.covered) - len(new)
    return list(found.values())


def _add_air(span: Span, tapped: Tapped, air_ms: float, shares: dict[int, dict[str, float]]) -> None:
    span.retried_ms += air_ms * (tapped.role == Role.RETRY)
    span.air_ms.update({kind: air_ms * x for kind, x in shares.get(tapped.original, {UNFINISHED: 1}).items()})


def _shares(message: m.Message, late_ms: int) -> dict[str, float]:
    """Of its bytes, by kind of traffic. Evidence is old if its span ended before `late_ms`."""
    if not isinstance(message, m.Detour | m.Upward | m.Reply) or not message.facts:
        return {kind_of(message): 1}
    sizes = Counter[str]()
    for fact in message.facts:
        if isinstance(fact, m.Packed | _Answer):
            kind = "stray batch" if isinstance(fact, m.Packed) else "answer"
            sizes["old " * (fact.end_ms < late_ms) + kind] += size_bytes(fact)
        else:
            sizes["news"] += size_bytes(fact)
    return {kind: size / sizes.total() for kind, size in sizes.items()}


def _asked(message: m.Message) -> int:
    if isinstance(message, m.FloodedRequest):
        return 0 if message.is_for_presence else message.sources.bit_count()
    return sum(_requests(message.branch)) if isinstance(message, m.Dispatch) else 0


def _requests(branch: m.Branch) -> Iterator[bool]:
    yield bool(branch.order and branch.order.request)
    for onward in branch.onward.values():
        yield from _requests(onward)
