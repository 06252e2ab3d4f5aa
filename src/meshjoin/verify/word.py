"""Could the base have known what it claimed?

Frames are encrypted, so this follows only who heard whom. Each station carries a vector clock: for
every other, the latest moment from which word could have reached it. That is the most that any
protocol could know. To vouch for a pair of sources, the base needs word, from after the window's
end, of at least one of the two: one alone can show that the pair has no rows.

For other queries it is not so plain whose word is needed. But the base cannot tell what a node has
measured since its last word. So its answer must hold whatever that was. For each report the query is
run once more, on the readings that the base can have heard of, and an extreme one at each silent source.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from meshjoin.verify.question import NotAQuestion
from meshjoin.verify.record import Frames, Integers, Mask, Report
from meshjoin.verify.truth import HIGHEST, LOWEST, Meaning, Row, Truth, Variant
from meshjoin.verify.values import beyond
from meshjoin.verify.violation import Promise, Violation

Word = dict[int, Integers]
"""For each moment, and each station, when the newest word that the base can have had left it."""


class World(NamedTuple):
    description: str
    rows: list[Row]  # the query's answer there
    variant: Variant


def word_at_base(
    frames: Frames,
    stations: int,
    moments_ms: Iterable[int],
    gateways: Sequence[int] = (0,),
    cuts: Sequence[tuple[int, int, int]] = (),
) -> Word:
    """The base knows what its gateways know, but of one whose wire is cut only what that knew before.

    Each of the `cuts` is a gateway, and from when until when."""
    telling = np.flatnonzero(~frames.ack[frames.heard_frame])
    telling = telling[np.argsort(frames.end_us[frames.heard_frame[telling]], kind="stable")]
    frame = frames.heard_frame[telling]
    hearings = np.column_stack([frames.src[frame], frames.heard_by[telling], frames.queued_us[frame] // 1000])
    arrived_ms = frames.end_us[frame] // 1000
    clocks = list(np.full((stations, stations), -1, dtype=np.int64))
    known, done, at_base, asked_ms = {}, 0, clocks[0].copy(), set(moments_ms)
    for moment_ms in sorted(asked_ms | {from_ms for _, from_ms, _ in cuts}):
        upto = int(np.searchsorted(arrived_ms, moment_ms, side="right"))
        for src, listener, queued_ms in hearings[done:upto].tolist():
            clock = clocks[listener]
            np.maximum(clock, clocks[src], out=clock)
            if clock[src] < queued_ms:
                clock[src] = queued_ms
        wired = set(gateways) - {each for each, from_ms, until_ms in cuts if from_ms < moment_ms < until_ms}
        at_base = np.max([at_base, *(clocks[gateway] for gateway in wired)], axis=0)
        known[moment_ms], done = at_base, upto
    return {moment_ms: known[moment_ms] for moment_ms in asked_ms}


def check_listing_word(
    truth: Truth, meaning: Meaning, word: Word, revisions: Sequence[Report]
) -> Iterator[Violation]:
    """For the reports of one window. The table `truth` must hold the listing's rows."""
    for report in (report for report in revisions if not report.failure):
        if meaning.pairs is not None:
            one, other = meaning.pairs
            silent = (word[report.reported_at] < report.window_end) & ~np.isin(truth.ids, report.missing)
            if not (blind := silent[one] & silent[other]).any():
                continue
            if meaning.distinct:  # a pair whose row is already known may have nothing more to say
                blind &= ~_matched(truth, report.window_start, truth.ids[one], truth.ids[other])
            if blind.any():
                example = f"{truth.ids[one[blind][0]]} and {truth.ids[other[blind][0]]}"
                detail = f"vouches for {blind.sum()} pairs with no word from either node, such as {example}"
                yield Violation(Promise.OVER_THE_AIR, f"{report.title}: {detail}")
                continue
        world = another_world(truth, meaning, report, report.missing, word)
        if world and world.rows and beyond(world.rows, truth.window_rows(meaning, report.window_start)):
            detail = f"vouches, but lacks rows if {world.description}"
            yield Violation(Promise.OVER_THE_AIR, f"{report.title}: {detail}")


def another_world(
    truth: Truth, meaning: Meaning, report: Report, left_out: Sequence[int], word: Word
) -> World | None:
    """What else may have happened, for all that the base had heard. Windows take three cases in turn."""
    word_ms, counted = word[report.reported_at], ~np.isin(truth.ids, left_out)
    vouched_ms = np.full(len(truth.ids), report.window_end)  # the end of what counts of each station
    for node, start_ms, end_ms in sorted(report.gaps, key=lambda gap: -gap.end):
        vouched_ms[(truth.ids == node) & (start_ms < vouched_ms) & (vouched_ms <= end_ms)] = start_ms
    silent = meaning.sources & counted & (report.window_start < vouched_ms) & (word_ms < vouched_ms - 1)
    if not silent.any():
        return None
    turn = report.window_start // meaning.question.advance_ms + report.revision
    values, extra = (
        ("the highest values", np.where(silent, HIGHEST, 0)),
        ("the lowest values", np.where(silent, LOWEST, 0)),
        ("high and low values", np.where((np.cumsum(silent) + turn) % 2, HIGHEST, LOWEST) * silent),
    )[turn % 3]
    variant = Variant(np.where(counted, word_ms, -1), extra, report.gaps)
    try:
        rows = truth.window_rows(meaning, report.window_start, variant)
    except NotAQuestion:
        return None  # the query fails on such readings, so there is no answer to compare
    return World(f"the sources that had not been heard from went on to measure {values}", rows, variant)


def _matched(truth: Truth, start_ms: int, one: Integers, other: Integers) -> Mask:
    """Which of these pairs of nodes have a row in the window."""
    with truth.db.cursor() as cursor:
        sql = f"SELECT DISTINCT node0, node1 FROM truth WHERE window_start = {start_ms}"
        matched = set(cursor.execute(sql).fetchall())
    return np.array([pair in matched for pair in zip(one.tolist(), other.tolist(), strict=True)], dtype=bool)
