"""Could the base have known what it claimed?

Frames are encrypted, so this follows only who heard whom. Each station carries a vector clock: for
every other, the latest moment from which word could have reached it. That is the most that any
protocol could know. To vouch for a pair of sources, the base needs word, from after the window's
end, of at least one of the two: one alone can show that the pair has no rows.
"""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.verify.record import Frames, Integers, Report
from meshjoin.verify.violation import Promise, Violation

Word = dict[int, Integers]
"""For each moment, and each station, when the newest word that the base can have had left it."""


def word_at_base(frames: Frames, stations: int, moments_ms: Iterable[int]) -> Word:
    telling = np.flatnonzero(~frames.ack[frames.heard_frame])
    telling = telling[np.argsort(frames.end_us[frames.heard_frame[telling]], kind="stable")]
    frame = frames.heard_frame[telling]
    hearings = np.column_stack([frames.src[frame], frames.heard_by[telling], frames.queued_us[frame] // 1000])
    arrived_ms = frames.end_us[frame] // 1000
    clocks = list(np.full((stations, stations), -1, dtype=np.int64))
    known, done = {}, 0
    for moment_ms in sorted(moments_ms):
        upto = int(np.searchsorted(arrived_ms, moment_ms, side="right"))
        for src, listener, queued_ms in hearings[done:upto].tolist():
            clock = clocks[listener]
            np.maximum(clock, clocks[src], out=clock)
            if clock[src] < queued_ms:
                clock[src] = queued_ms
        known[moment_ms], done = clocks[0].copy(), upto
    return known


def check_word(
    reports: Sequence[Report],
    pairs: tuple[Integers, Integers],
    word: Word,
    deployment: Deployment,
) -> Iterator[Violation]:
    one, other = pairs
    index_of, stations = deployment.index_of, deployment.stations
    for report in reports:
        unheard = word[report.reported_at] < report.window_end
        unheard[[index_of[node] for node in report.missing if node in index_of]] = False
        if (blind := unheard[one] & unheard[other]).any():
            example = f"{stations[one[blind][0]].node} and {stations[other[blind][0]].node}"
            detail = f"vouches for {blind.sum()} pairs with no word from either node, such as {example}"
            yield Violation(Promise.OVER_THE_AIR, f"{report.title}: {detail}")
