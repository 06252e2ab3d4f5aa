"""Could a radio that pays to listen have done this, and was all of it billed?

radio.parquet has a *span* for each stretch in which a radio listened or sent on one channel. So it shows what
the frame log cannot: preambles and tones, and who was listening. radio_time.csv must be its sums.
"""

from collections.abc import Iterator
from dataclasses import dataclass, fields
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
from scipy.sparse import csr_array

from meshjoin.deployment import Deployment
from meshjoin.scenario.model import ScenarioError
from meshjoin.verify.energy import Charges
from meshjoin.verify.outages import Outages
from meshjoin.verify.record import Frames, Integers, Mask, integers
from meshjoin.verify.violation import Promise, Violation, seconds

CHANNELS = 4
ROUNDING_S = 1e-3


@dataclass(frozen=True, eq=False)
class Spans:
    """By station, and then by time. One is billed from `start_us`, and has woken or turned by `ready_us`.

    `sampled_us` is for how long the radio had been on since its last, in samples that sensed nothing."""

    node: Integers  # its index
    start_us: Integers
    ready_us: Integers
    end_us: Integers
    channel: Integers
    sends: Mask
    sampled_us: Integers

    def at(self, chosen: Mask | Integers) -> "Spans":
        return Spans(*(getattr(self, each.name)[chosen] for each in fields(self)))

    @property
    def sent(self) -> tuple[Integers, Integers, Integers]:
        """Who was on the air, from when, and until when."""
        return self.node[self.sends], self.ready_us[self.sends], self.end_us[self.sends]

    def unbroken(self) -> "Spans":
        """A span may have been logged in parts."""
        parts = self.at(self.end_us > self.start_us)
        goes_on = np.zeros(len(parts.node) + 1, bool)
        goes_on[1:-1] = parts.ready_us[1:] == parts.end_us[:-1]
        for column in parts.node, parts.channel, parts.sends:
            goes_on[1:-1] &= column[1:] == column[:-1]
        whole = parts.at(~goes_on[:-1])
        whole.end_us[:] = parts.end_us[~goes_on[1:]]
        return whole

    def charges(self, deployment: Deployment) -> Charges:
        """Samples count as just before their span, since a span is logged as each period of account ends."""
        radio = deployment.settings.radio
        on_j = (self.end_us - self.start_us) * np.where(self.sends, radio.tx_mw, radio.rx_mw) / 1e9
        return Charges(
            np.concatenate([self.node, self.node]),
            np.concatenate([self.start_us, np.maximum(self.start_us - 1, 0)]),
            np.concatenate([on_j, self.sampled_us * radio.rx_mw / 1e9]),
        )


def read_spans(run: Path, deployment: Deployment) -> Spans:
    path, names = run / "radio.parquet", [each.name for each in fields(Spans)]
    table = _read(path, names).sort_by([(name, "ascending") for name in ("node", "start_us", "end_us")])
    columns = {name: integers(table[name]) for name in names}
    ids = np.array([station.node for station in deployment.stations])
    if len(strangers := np.setdiff1d(columns["node"], ids)):
        raise ScenarioError.at(path, None, f"node {strangers[0]} is not in this scenario")
    return Spans(node=ids.searchsorted(columns.pop("node")), sends=columns.pop("sends") > 0, **columns)


def _read(path: Path, names: list[str]) -> pa.Table:
    try:
        table = (pyarrow.csv.read_csv(path) if path.suffix == ".csv" else pq.read_table(path)).select(names)
    except (OSError, KeyError, pa.ArrowException):
        raise ScenarioError.at(
            path, None, f"a sampled radio needs this file, with {', '.join(names)}"
        ) from None
    return table.drop_null()


class _Timeline:
    """Finds spans by station, channel and time."""

    def __init__(self, spans: Spans, lane_us: int) -> None:
        self._lane_us = lane_us
        lanes_us = self._key(spans.node, spans.channel, np.zeros_like(spans.node))
        order = np.argsort(lanes_us + spans.ready_us)
        self._ready = np.append(-1, (lanes_us + spans.ready_us)[order])
        self._end = np.append(-1, (lanes_us + spans.end_us)[order])

    def _key(self, node: Integers, channel: Integers, at_us: Integers) -> Integers:
        return (node * CHANNELS + channel) * self._lane_us + at_us

    def covers(self, node: Integers, channel: Integers, from_us: Integers, until_us: Integers) -> Mask:
        last = self._ready.searchsorted(self._key(node, channel, from_us), side="right") - 1
        return self._end[last] >= self._key(node, channel, until_us)

    def touches(self, node: Integers, channel: Integers, from_us: Integers, until_us: Integers) -> Mask:
        last = self._ready.searchsorted(self._key(node, channel, until_us)) - 1
        return self._end[last] > self._key(node, channel, from_us)


class SpanCheck:
    def __init__(
        self,
        run: Path,
        spans: Spans,
        frames: Frames,
        deployment: Deployment,
        ratios: csr_array,
        outages: Outages,
    ) -> None:
        self._run, self._spans, self._frames = run, spans, frames
        self._deployment, self._ratios, self._outages = deployment, ratios, outages
        logged = _read(run / "frames.parquet", ["start_us", "channel"])
        self._channel = integers(logged.sort_by("start_us")["channel"])  # in the order of `frames`

    def check(self) -> Iterator[Violation]:
        spans, frames = self._spans, self._frames
        for what, nodes, times_us, rules in (
            ("spans", spans.node, spans.start_us, self._rules_of_spans()),
            ("frames", frames.src, frames.start_us, self._rules_of_frames()),
        ):
            for rule, offenders in rules:
                if len(offenders):
                    first = offenders[times_us[offenders].argmin()]
                    node, at = self._deployment.stations[nodes[first]].node, seconds(times_us[first] // 1000)
                    detail = f"{len(offenders)} {what} {rule}, first from node {node} at {at}"
                    yield Violation(Promise.OVER_THE_AIR, detail)
        yield from self._check_sums()

    def _rules_of_spans(self) -> Iterator[tuple[str, Integers]]:
        spans, times = self._spans, self._deployment.settings.radio.listening
        is_sound = (spans.start_us <= spans.ready_us) & (spans.ready_us <= spans.end_us)
        is_sound &= (spans.channel >= 0) & (spans.channel < CHANNELS)
        yield "were out of order, or on none of the four channels", np.flatnonzero(~is_sound)
        on = np.flatnonzero(spans.end_us > spans.start_us)
        is_first = np.diff(spans.node[on], prepend=-1) > 0
        slept_us = np.where(is_first, 1, spans.start_us[on] - np.roll(spans.end_us[on], 1))
        yield "overlapped another of the same radio", on[slept_us < 0]
        is_hasty = spans.ready_us[on] < np.minimum(spans.start_us[on] + times.wake_us, spans.end_us[on])
        yield "did not pay for waking", on[is_hasty & (slept_us > 0)]
        is_off = self._outages.radio_surely_off(spans.node[on], spans.start_us[on] // 1000)
        yield "were of a radio that was off", on[is_off]
        yield "did not pay for the samples before them", self._unpaid_samples()

    def _unpaid_samples(self) -> Integers:
        """Of a sleep that no fault's start or end comes near."""
        spans, outages, times = self._spans, self._outages, self._deployment.settings.radio.listening
        later = np.flatnonzero(spans.node[1:] == spans.node[:-1]) + 1
        from_us, until_us = spans.end_us[later - 1], spans.start_us[later]
        owed_us = ((until_us - from_us - 2 * times.sample_us) // times.period_us) * times.sample_us
        changes_ms = np.array(outages.changes_ms(0, until_us.max(initial=0) // 1000 + 1), int)
        is_calm = changes_ms.searchsorted(
            from_us // 1000 - 2 * outages.slack_ms - 1
        ) == changes_ms.searchsorted(until_us // 1000, side="right")
        is_on = ~outages.radio_off(spans.node[later], from_us // 1000)
        return later[is_calm & is_on & (spans.sampled_us[later] < owed_us)]

    def _rules_of_frames(self) -> Iterator[tuple[str, Integers]]:
        frames, channel, whole = self._frames, self._channel, self._spans.unbroken()
        if len(strays := np.flatnonzero((channel < 0) | (channel >= CHANNELS))):
            yield "were on none of the four channels", strays
            return
        lane_us = max(whole.end_us.max(initial=0), frames.end_us.max(initial=0)) + 1
        sending = _Timeline(whole.at(whole.sends & (whole.ready_us < whole.end_us)), lane_us)
        listening = _Timeline(whole.at(~whole.sends), lane_us)
        is_paid = sending.covers(frames.src, channel, frames.start_us, frames.end_us)
        yield "were sent by a radio that was not billed for it", np.flatnonzero(~is_paid)
        heard = frames.heard_frame
        is_paid = listening.covers(
            frames.heard_by, channel[heard], frames.start_us[heard], frames.end_us[heard]
        )
        yield "were heard by a radio that was not billed for listening on their channel", heard[~is_paid]
        yield "were heard through another frame or a preamble", self._heard_through_noise(sending)

    def _heard_through_noise(self, sending: _Timeline) -> Integers:
        frames, in_earshot = self._frames, self._ratios.T.tocsr()
        order = np.argsort(frames.heard_by, kind="stable")
        edges = frames.heard_by[order].searchsorted(np.arange(1, in_earshot.shape[0]))
        offenders = [np.zeros(0, np.int64)]
        for receiver, heard in enumerate(np.split(frames.heard_frame[order], edges)):
            speakers = in_earshot.indices[slice(*in_earshot.indptr[receiver : receiver + 2])].astype(np.int64)
            speakers = speakers[in_earshot.data[slice(*in_earshot.indptr[receiver : receiver + 2])] > 0]
            speaker, frame = np.repeat(speakers, len(heard)), np.tile(heard, len(speakers))
            is_noise = sending.touches(
                speaker, self._channel[frame], frames.start_us[frame], frames.end_us[frame]
            )
            is_noise &= speaker != frames.src[frame]
            speaker, frame = speaker[is_noise], frame[is_noise]
            here = np.full_like(frame, receiver)
            offenders.append(frame[~self._outages.maybe_apart(speaker, here, frames.start_us[frame] // 1000)])
        return np.unique(np.concatenate(offenders))

    def _check_sums(self) -> Iterator[Violation]:
        spans, settings, stations = self._spans, self._deployment.settings, self._deployment.stations
        columns = ["setup_tx_s", "setup_rx_s", "tx_s", "rx_s"]
        stated = {
            row.pop("node"): row
            for row in _read(self._run / "radio_time.csv", ["node", *columns]).to_pylist()
        }
        edges_us = np.array([0, settings.warmup_ms, settings.duration_ms]) * 1000
        for part, name in enumerate(columns):
            (from_us, until_us), sends = edges_us[part // 2 :][:2], name.endswith("tx_s")
            on_us = np.maximum(np.minimum(spans.end_us, until_us) - np.maximum(spans.start_us, from_us), 0)
            is_within = (spans.start_us > from_us) & (spans.start_us <= until_us)
            on_us = on_us * (spans.sends == sends) + spans.sampled_us * is_within * (not sends)
            on_s = np.bincount(spans.node, on_us, len(stations)) / 1e6
            for index in self._deployment.on_battery:
                node = stations[index].node
                if not abs(stated.get(node, {}).get(name, np.nan) - on_s[index]) <= ROUNDING_S:
                    detail = (
                        f"radio_time.csv does not give node {node} the {name} of its spans, {on_s[index]:.3f}"
                    )
                    yield Violation(Promise.OVER_THE_AIR, detail)
                    break
