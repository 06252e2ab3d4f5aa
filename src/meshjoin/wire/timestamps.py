"""Codes when a source took its readings, by learning its beat: its phase, its gap and its jitter.

A source that keeps time costs one flag for a whole span, and that flag a small fraction of a bit. One that
does not pays for its jitter, and a little for each sample that it skips. A burst is a change of gap.
Where no query reads the times, all that is sent is how many readings each pane has.
"""

from collections import Counter
from enum import IntEnum
from typing import NamedTuple

from meshjoin.wire.bell import ONE
from meshjoin.wire.bits import Malformed, unzigzag, zigzag
from meshjoin.wire.predictor import TREND_BYTES, Trend, code_values, is_jump
from meshjoin.wire.rangecode import CERTAIN, Coder

MAX_READINGS = 4_096

_BEAT_BYTES = 2  # the phase, if the period is under a minute
_GAP_BYTES = 3
WANDER_BYTES = TREND_BYTES - 2  # its level is under a millisecond
_FIRST_ERROR_ORDER = 8
_FIRST_GAIN = 16  # a clock is steadier than the weather


class Question(IntEnum):
    """The flags whose odds are learnt."""

    KEEPS_TIME = 0
    NEW_KEEPS_TIME = 1
    STARTS_AT_ONCE = 2
    MORE_WHEN_DUE = 3
    MORE_AT_THE_EDGE = 4
    MORE_WHEN_NOT_DUE = 5
    SKIPS = 6
    IS_EXACT = 7
    PANE_IS_USUAL = 8


FIRST_CHANCES = tuple(CERTAIN * percent // 100 for percent in (98, 70, 95, 96, 50, 2, 4, 30, 92))


class Beat(NamedTuple):
    last_ms: int  # when the last reading was due
    gap_ms: int
    wander: Trend | None = None  # how far off the beat the next will be. None for a source that keeps time

    @property
    def jitter_ms(self) -> int:
        return self.wander.spread // ONE if self.wander else 0

    def shifted(self, time_ms: int, gap_ms: int) -> "Beat":
        return Beat(self.last_ms + time_ms, self.gap_ms + gap_ms, self.wander)

    def before(self, start_ms: int) -> "Beat":
        """For a span that has been coded already."""
        return self._replace(last_ms=start_ms - 1 - (start_ms - 1 - self.last_ms) % self.gap_ms)

    def size_bytes(self, period_ms: int) -> int:
        phase_bytes = _BEAT_BYTES if max(period_ms, self.gap_ms) < 1 << 16 else 2 * _BEAT_BYTES
        return phase_bytes + _GAP_BYTES * (self.gap_ms != period_ms) + WANDER_BYTES * bool(self.wander)


def code_panes(coder: Coder, chances: list[int], panes: range, period_ms: int, times: list[int]) -> list[int]:
    """Each time is the start of one of the panes. Where they are shorter than the period, most are empty."""
    counts, found = Counter(times), list[int]()
    usual = max(1, (2 * panes.step + period_ms) // (2 * period_ms))
    for start_ms in panes:
        if panes.step < period_ms and len(panes) > 1:
            question = _whether_due(start_ms, panes, period_ms, found)
            if not coder.flag(chances, question, start_ms in counts):
                continue
        count = usual
        if not coder.flag(chances, Question.PANE_IS_USUAL, counts[start_ms] == usual):
            count -= unzigzag(coder.golomb(1, zigzag(usual - counts[start_ms]) - 1) + 1)
        if not 0 <= count <= MAX_READINGS - len(found):
            raise Malformed("an impossible number of readings")
        found += [start_ms] * count
    return found


def _whether_due(start_ms: int, panes: range, period_ms: int, found: list[int]) -> Question:
    """The next reading, in the pane that starts then."""
    early_ms = found[-1] + period_ms - start_ms if found else panes.start + period_ms - start_ms - panes.step
    if found and early_ms >= panes.step:
        return Question.MORE_WHEN_NOT_DUE
    return Question.MORE_AT_THE_EDGE if early_ms else Question.MORE_WHEN_DUE


def code_times(
    coder: Coder, chances: list[int], span: range, beat: Beat | None, like: Beat | None, times: list[int]
) -> tuple[list[int], Beat]:
    """There is at least one, in `span`, whose step is the table's period. A source that has no beat yet is
    taken to wander as `like` does."""
    found, question, from_ms = [], Question.KEEPS_TIME, span.start
    if beat is None:
        offset_ms, width_ms = (times[0] - from_ms if times else 0), span.stop - from_ms
        if span.step < width_ms and coder.flag(chances, Question.STARTS_AT_ONCE, offset_ms < span.step):
            width_ms = span.step
        found.append(from_ms := from_ms + coder.uniform(width_ms, offset_ms))
        wander = like.wander.restarted(0) if like and like.wander else None
        beat, question = Beat(from_ms, span.step, wander), Question.NEW_KEEPS_TIME
    if not beat.wander or found:
        due = range(_next_ms(beat, span.start), span.stop, beat.gap_ms)
        is_possible = 0 < len(found) + len(due) <= MAX_READINGS
        if is_possible and coder.flag(chances, question, times[len(found) :] == list(due)):
            return [*found, *due], Beat(due[-1] if due else beat.last_ms, beat.gap_ms)
    while not found or _code_more(coder, chances, span, beat, len(found) < len(times)):
        ts, beat = _code_time(coder, chances, span, beat, times[len(found)] if times else 0)
        if not from_ms <= ts < span.stop or len(found) == MAX_READINGS:
            raise Malformed("a reading that its source cannot have taken")
        found.append(from_ms := ts)
    return found, beat


def _margin_ms(beat: Beat) -> int:
    return 2 * beat.jitter_ms


def _next_ms(beat: Beat, start_ms: int) -> int:
    """The first beat after the last reading that could fall in a span which starts then."""
    due_ms = beat.last_ms + beat.gap_ms
    return due_ms + max(0, -((due_ms + _margin_ms(beat) - start_ms) // beat.gap_ms)) * beat.gap_ms


def _code_more(coder: Coder, chances: list[int], span: range, beat: Beat, has_more: bool) -> bool:
    left_ms, margin_ms = span.stop - beat.last_ms - beat.gap_ms, _margin_ms(beat)
    question = Question.MORE_WHEN_DUE + (left_ms <= margin_ms) + (left_ms <= -margin_ms)
    return coder.flag(chances, question, has_more)


def _code_time(coder: Coder, chances: list[int], span: range, beat: Beat, ts: int) -> tuple[int, Beat]:
    (last_ms, gap_ms, wander), due_ms = beat, _next_ms(beat, span.start)
    skipped = (ts - due_ms + gap_ms // 2) // gap_ms
    # With much jitter, a sample that is skipped cannot be told from one that is late.
    if skips := 8 * beat.jitter_ms < gap_ms and coder.flag(chances, Question.SKIPS, skipped > 0):
        due_ms += (coder.golomb(0, skipped - 1) + 1) * gap_ms
    if wander:
        learnt = code_values(coder, wander, errors := [ts - due_ms])
        ts = due_ms + errors[0]
        is_lost = 8 * abs(errors[0]) > gap_ms and is_jump(wander.spread, errors[0] * ONE)
        shift_ms, level = divmod(learnt.level, ONE)
        is_calm = not (errors[0] or level or wander.slope or wander.sign or wander.seen == 1)
        due_ms, wander = due_ms + shift_ms, None if is_calm else Trend(level, *learnt[1:])
    elif coder.flag(chances, Question.IS_EXACT, ts == due_ms):
        ts, is_lost = due_ms, False
    else:
        error_ms = unzigzag(coder.golomb(_FIRST_ERROR_ORDER, zigzag(ts - due_ms) - 1) + 1)
        ts = due_ms = due_ms + error_ms
        if not (is_lost := 4 * abs(error_ms) > gap_ms):
            wander = Trend(spread=abs(error_ms) * ONE, gain=_FIRST_GAIN).restarted(0)
    if is_lost or (skips and gap_ms != span.step):  # a burst has begun, or ended
        return ts, Beat(ts, max(ts - last_ms, 1) if 4 * (ts - last_ms) < 3 * span.step else span.step, wander)
    return ts, Beat(due_ms, gap_ms, wander)
