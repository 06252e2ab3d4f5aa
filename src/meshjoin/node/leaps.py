"""Which records a log vouches for, after its node's time has leapt back.

A node cannot tell whether it was ahead before the leap, or is behind since. So it changes no record. Whenever
it takes a time, it works out afresh which of them fit that, and *sets aside* the others. What is left has
rising stamps. Whatever a false time has set aside therefore comes back with the true one.

The log is cut into *runs*, at each boot and gap. A run's *lag* is the sum of the gaps since, in which a leap
back is negative. It is how far the run's clock was behind the present one, plus the outages since. Where two
runs claim one span, the first row that fits says which keeps it:

    the earlier run's lag is about 0            the earlier: the node has returned to its time
    the earlier run's lag is negative           the later: the present time refutes the earlier
    the later run has the lag of one before     the later: the leap back was itself a return
    otherwise                                   the earlier: the return came during an outage

That can be a guess, and a false run can outlast the span that is contested. So once the log shows a leap, all
that it keeps is in doubt by the size of the leaps, but for the runs whose lag is about 0. A leap shows as a
fall in the stamps, or by the boot's record if the node was running. One that an outage hides cannot show.
"""

from collections.abc import Callable, Iterator
from itertools import accumulate
from typing import NamedTuple

MOST_ASIDE = 8  # ranges of records. With more, the two nearest become one
ASIDE_BYTES = 8 * MOST_ASIDE  # of RAM
ALIKE_MS = 600_000  # by which the lags of one clock may differ, with a reboot and the wait for the time
MOST_DOUBT_MS = 1_000 << 19  # six days. It stands for any more, or reports would list that doubt for years


class Dated(NamedTuple):
    number: int
    ts: int
    doubt_ms: int
    is_boot: bool
    is_leap: bool  # the boot was of the program alone, as the time had leapt


class _Run(NamedTuple):
    first: int
    first_ms: int
    last_ms: int
    lag_ms: int
    leap_ms: int  # the gap after it, if that is known to be no outage


def set_aside(
    records: Callable[[], Iterator[Dated]],
    period_ms: int,
    boot: Dated,
    latest_ms: int,
    doubt: Callable[[int, int], None],
) -> tuple[list[tuple[int, int]], int]:
    """Returns the ranges of numbers that are set aside, and the newest stamp of the rest, or -1.

    The records come newest first. This life began with `boot`, and it is now `latest_ms` at most.
    `doubt` is given each stamp that is kept though another clock may have given it, and a bound in ms."""
    runs = _runs(records(), period_ms, boot)
    alike_ms, doubt_ms = _measure_leaps(runs, period_ms)
    aside: list[tuple[int, int]] = []
    at, taken_ms, kept_ms, newest_ms, is_after_one_aside = -1, -1, -1, -1, False
    for record in records():
        if at < 0 or record.number < runs[at].first:
            at += 1
            taken_ms = _taken_until_ms(runs, at)
        fits = record.ts - record.doubt_ms <= latest_ms if newest_ms < 0 else record.ts <= kept_ms
        if is_kept := fits and record.ts > taken_ms:
            kept_ms, newest_ms = record.ts, max(newest_ms, record.ts)
            if doubt_ms and abs(runs[at].lag_ms) >= alike_ms:
                doubt(record.ts, doubt_ms)
        elif is_after_one_aside:
            aside[-1] = record.number, aside[-1][1]
        else:
            aside.append((record.number, record.number + 1))
        is_after_one_aside = not is_kept
    while len(aside) > MOST_ASIDE:
        _, at = min([(aside[each][0] - aside[each + 1][1], each) for each in range(len(aside) - 1)])
        aside[at : at + 2] = [(aside[at + 1][0], aside[at][1])]
    return aside, newest_ms


def _runs(records: Iterator[Dated], period_ms: int, boot: Dated) -> list[_Run]:
    """Newest first."""
    runs: list[_Run] = []
    following, lag_ms = boot, 0
    for record in records:
        gap_ms = following.ts - record.ts
        if following.is_boot or not 0 <= gap_ms <= period_ms:
            lag_ms += gap_ms
            leap_ms = gap_ms if following.is_leap or gap_ms < 0 else 0
            runs.append(_Run(record.number, record.ts, record.ts, lag_ms, leap_ms))
        else:
            runs[-1] = _Run(record.number, record.ts, runs[-1].last_ms, lag_ms, runs[-1].leap_ms)
        following = record
    return runs


def _measure_leaps(runs: list[_Run], period_ms: int) -> tuple[int, int]:
    """Returns the lag under which a run is of the present clock, and how far any other may be out, or 0."""
    leaps_ms = [run.leap_ms for run in runs if run.leap_ms]
    if not leaps_ms:
        return 0, 0
    shifts_ms = [0, *accumulate(leaps_ms)]
    apart_ms = max(shifts_ms) - min(shifts_ms) + period_ms * len(leaps_ms)  # a gap begins at the last tick
    alike_ms = min([ALIKE_MS, *[abs(each) // 2 for each in leaps_ms]])
    return alike_ms, min(apart_ms, MOST_DOUBT_MS)


def _taken_until_ms(runs: list[_Run], at: int) -> int:
    """Up to when earlier runs keep the span that this one claims too, or -1."""
    later, until_ms = runs[at], -1
    for rival in range(at + 1, len(runs)):
        earlier = runs[rival]
        if earlier.last_ms > max(later.first_ms, until_ms) and _prevails(earlier, later, runs[rival + 1 :]):
            until_ms = earlier.last_ms
    return until_ms


def _prevails(earlier: _Run, later: _Run, before: list[_Run]) -> bool:
    alike_ms = min(ALIKE_MS, (later.lag_ms - earlier.lag_ms) // 2)
    if abs(earlier.lag_ms) < alike_ms:
        return True
    return earlier.lag_ms >= 0 and all(abs(run.lag_ms - later.lag_ms) >= alike_ms for run in before)
