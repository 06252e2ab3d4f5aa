"""What both ends of a link have learnt of the sources whose readings cross it.

A model is a function of the tuples that it has coded and of nothing else, so two ends that have coded the
same tuples have the same model. A source that is new to it starts from the last one of its table, which is a
neighbour on the ground, since sources are numbered along a curve.
"""

from typing import NamedTuple

from meshjoin.deployment import NARROW_BITS, VALUE_MAX, VALUE_MIN, Values
from meshjoin.wire.bell import ONE, code_near
from meshjoin.wire.bits import Malformed
from meshjoin.wire.predictor import TREND_BYTES, Trend, code_values, learn_spread
from meshjoin.wire.rangecode import Coder
from meshjoin.wire.timestamps import FIRST_CHANCES, WANDER_BYTES, Beat, code_panes, code_times

Reading = tuple[int, Values]
Readings = tuple[Reading, ...]

KEPT_ROUNDS = 15  # for which a source is remembered after its last tuple
_SOURCE_BYTES = 3  # its number, and the round of its last tuple
_LEVEL_BYTES = 2
_WIDER_BYTES = 6  # that a level, a slope and a spread take more, where values are wide
_FIRST_DISTANCE = 400 * ONE  # of a value from zero, with nothing to go by
_NEIGHBOUR_DISTANCE = 24 * ONE  # and from a neighbour's


class Shape(NamedTuple):
    """What a table's readings are like, as they travel."""

    period_ms: int
    columns: int
    pane_ms: int = 0  # if not 0, no query reads their times, and each stands at the start of its pane


class Track(NamedTuple):
    """One source."""

    end_ms: int  # of its last tuple
    beat: Beat | None  # its last time counts from `end_ms`, and its gap from the period
    trends: tuple[Trend, ...]
    size_bytes: int

    def in_brief(self) -> "Sketch":
        beat = self.beat and Beat(self.beat.last_ms, self.beat.gap_ms)
        levels = tuple((trend.level + trend.slope + ONE // 2) // ONE for trend in self.trends)
        wanders = bool(self.beat and self.beat.wander)
        spared_bytes = (TREND_BYTES - _LEVEL_BYTES) * len(levels) + WANDER_BYTES * wanders
        return Sketch(self.end_ms, beat, levels, wanders, self.size_bytes - spared_bytes)


class Sketch(NamedTuple):
    """What is most worth keeping of a track, where there is no room for all of it."""

    end_ms: int
    beat: Beat | None
    levels: Values
    wanders: bool
    size_bytes: int

    def filled_in(self, like: Track) -> Track:
        beat, wander = self.beat, like.beat.wander if self.wanders and like.beat else None
        if beat and wander:
            beat = Beat(beat.last_ms, beat.gap_ms, wander._replace(level=0, slope=0))
        trends = (
            trend._replace(level=level * ONE, slope=0, sign=0)
            for level, trend in zip(self.levels, like.trends, strict=True)
        )
        return Track(self.end_ms, beat, tuple(trends), 0)


class Model:
    __slots__ = ("_chances", "_distances", "_latest", "tracks")

    def __init__(self, before: "Model | None" = None) -> None:
        """A copy of `before`, which stays as it is."""
        self.tracks: dict[int, Track | Sketch] = dict(before.tracks) if before else {}
        self._chances: list[int] = list(before._chances if before else FIRST_CHANCES)
        # By table: its last track, and how far a new source's first values tend to be from that.
        self._latest: dict[int, Track] = dict(before._latest) if before else {}
        self._distances: dict[int, tuple[int, ...]] = dict(before._distances) if before else {}

    @property
    def size_bytes(self) -> int:
        """What it takes of a node's RAM, packed."""
        tables_bytes = sum(track.size_bytes + 2 * len(track.trends) for track in self._latest.values())
        return 2 * len(self._chances) + tables_bytes + sum(each.size_bytes for each in self.tracks.values())

    def code(
        self, coder: Coder, source: int, table: int, shape: Shape, span: tuple[int, int], given: Readings
    ) -> Readings:
        """All the source's readings of the span, of which there is at least one. A decoder is given none."""
        (start_ms, end_ms), track, like = span, self.tracks.get(source), self._latest.get(table)
        if isinstance(track, Sketch):
            track = track.filled_in(self._latest[table])
        times, beat = [ts for ts, _ in given], None
        if shape.pane_ms:
            panes = range(start_ms, end_ms, shape.pane_ms)
            times = code_panes(coder, self._chances, panes, shape.period_ms, times)
            if not times:
                raise Malformed("a tuple of no readings")
            if track and track.beat:  # its times may come again
                beat = track.beat.shifted(track.end_ms, shape.period_ms).before(end_ms)
        else:
            beats = range(start_ms, end_ms, shape.period_ms)
            if track and track.beat:
                beat = track.beat.shifted(track.end_ms, shape.period_ms)
                beat = beat.before(start_ms) if track.end_ms > start_ms else beat
            times, beat = code_times(coder, self._chances, beats, beat, like.beat if like else None, times)
        columns = [[values[at] for _, values in given] or [0] * len(times) for at in range(shape.columns)]
        if track:
            idle = max(0, start_ms - track.end_ms) // shape.period_ms
            trends = [_resume(coder, *each, idle) for each in zip(track.trends, columns, strict=True)]
        else:
            trends = self._begin(coder, table, like, columns)
        least, most = min(map(min, columns)), max(map(max, columns))
        if least < VALUE_MIN or most > VALUE_MAX:
            raise Malformed("a value that no sensor can have measured")
        size_bytes = (
            _SOURCE_BYTES + TREND_BYTES * shape.columns + (beat.size_bytes(shape.period_ms) if beat else 0)
        )
        size_bytes += _WIDER_BYTES * shape.columns * (max(~least, most).bit_length() >= NARROW_BITS)
        beat = beat and beat.shifted(-end_ms, -shape.period_ms)
        self.tracks[source] = latest = Track(end_ms, beat, tuple(trends), size_bytes)
        if like and like.beat and not beat:  # how the table's clocks wander is worth keeping
            size_bytes += like.beat.shifted(0, shape.period_ms).size_bytes(shape.period_ms)
            latest = Track(end_ms, like.beat, latest.trends, size_bytes)
        self._latest[table] = latest
        return given or tuple(zip(times, zip(*columns, strict=True), strict=True))

    def forget_before(self, oldest_ms: int) -> None:
        self.tracks = {source: track for source, track in self.tracks.items() if track.end_ms >= oldest_ms}
        if not self.tracks:
            self._chances, self._latest, self._distances = list(FIRST_CHANCES), {}, {}

    def make_fit(self, most_bytes: int) -> int:
        """The least recent give way first. A sketch saves nearly as many bits as a track, in half the RAM,
        so tracks are kept only while the model takes under half its room. Returns what it takes."""
        if 2 * (size_bytes := self.size_bytes) <= most_bytes:
            return size_bytes
        tracks = self.tracks
        order = sorted(tracks, key=lambda source: (tracks[source].end_ms, source))
        for source in order:
            if 2 * size_bytes > most_bytes and isinstance(track := tracks[source], Track):
                tracks[source] = sketch = track.in_brief()
                size_bytes -= track.size_bytes - sketch.size_bytes
        for source in order:
            if size_bytes > most_bytes:
                size_bytes -= tracks.pop(source).size_bytes
        return size_bytes

    def _begin(self, coder: Coder, table: int, like: Track | None, columns: list[list[int]]) -> list[Trend]:
        trends, distances = [], []
        for at, values in enumerate(columns):
            prior = like.trends[at] if like else Trend()
            distance = self._distances[table][at] if like else _FIRST_DISTANCE
            first = code_near(coder, prior.level, distance, values[0])
            missed = abs(first * ONE - prior.level)
            distances.append(learn_spread(distance, missed, 1) if like else _NEIGHBOUR_DISTANCE)
            trends.append(_code_rest(coder, prior, first, values))
        self._distances[table] = tuple(distances)
        return trends


def _resume(coder: Coder, trend: Trend, values: list[int], idle: int) -> Trend:
    """`idle` samples have been taken since the trend was last brought up to date."""
    if not idle:
        return code_values(coder, trend, values)
    drift = trend.slope * idle // 2
    spread = trend.spread + abs(drift) + (trend.spread * trend.gain // 64 + ONE // 8) * idle // 4
    first = code_near(coder, trend.level + drift, spread, values[0])
    return _code_rest(coder, trend, first, values)


def _code_rest(coder: Coder, prior: Trend, first: int, values: list[int]) -> Trend:
    trend = code_values(coder, prior.restarted(first), rest := values[1:])
    values[:] = first, *rest
    return trend
