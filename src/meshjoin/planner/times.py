"""Which tables' readings may reach the base without their times.

A clock's jitter costs about ten bits a reading, and the value three. So where no query can tell, a source
that keeps poor time says only in which *pane* each reading lies. See journal/decisions/panes-for-times.md.
"""

import math
from collections.abc import Iterable, Mapping

from meshjoin.deployment import Settings
from meshjoin.net.timing import round_limits_ms
from meshjoin.planner.ways import BlockKey, Placement
from meshjoin.query.logical import Block, Query
from meshjoin.query.windowing import HOUR_MS
from meshjoin.wire.plan import Mode, Peak

LONGEST_WINDOW_MS = HOUR_MS  # the base puts a window's panes together afresh whenever it looks at it


def needs_times(query: Query) -> bool:
    """The rows of a plain listing are made again from the stored readings, and the blocks of one query share
    theirs. Both know a reading by its time."""
    is_plain = not (query.is_summary or query.over_partials)
    return query.reads_times or is_plain or len(query.blocks) > 1


def timeless(queries: Mapping[int, Query], placed: Mapping[BlockKey, Placement]) -> frozenset[BlockKey]:
    """The blocks for which no reading need keep its time.

    A listing by digests fetches the readings that match, unless they have come with their times."""
    return frozenset(
        key
        for key, each in placed.items()
        if not (needs_times(queries[key[0]]) or (each.advance_ms and each.mode == Mode.MATCHES))
    )


def timed_tables(settings: Settings, blocks: Iterable[tuple[Query, Block]], round_ms: int) -> set[str]:
    """Those whose times may have to travel, if the base joins their blocks."""
    has_panes = round_ms % _grain_ms(settings) == 0
    return {
        table
        for query, block in blocks
        if needs_times(query) or query.size_ms > LONGEST_WINDOW_MS or not has_panes
        for table in block.tables
    }


def untimed_tables(
    settings: Settings, queries: Mapping[int, Query], placed: Mapping[BlockKey, Placement], round_ms: int
) -> list[Peak]:
    """Those whose readings a `timeless` block brings to the base."""
    grain_ms, spared = _grain_ms(settings), timeless(queries, placed)
    raw = {key: each for key, each in placed.items() if each.mode < Mode.FLAGS}
    if round_ms % grain_ms or any(queries[key[0]].size_ms > LONGEST_WINDOW_MS for key in raw):
        return []
    found = []
    for number, name in enumerate(settings.tables):
        own = {key: each for key, each in placed.items() if name in each.block.tables}
        brought = own.keys() & raw.keys()
        # Beside a listing by tuples, relays leave out the times of what is only held. Panes would stop that.
        is_listed = any(own[key].window_ms and not own[key].advance_ms for key in brought - spared)
        if brought & spared and not is_listed:
            paned = (key for key, p in own.items() if not p.advance_ms and (p.window_ms or key in spared))
            spans_ms = (ms for id_, *_ in paned for ms in (queries[id_].size_ms, queries[id_].advance_ms))
            found.append(Peak(number, 0, math.gcd(grain_ms, *spans_ms), is_optional=True))
    return found


def suits(query: Query, peak: Peak) -> bool:
    """Whether the base can answer it from readings that stand at the starts of such panes."""
    return not (needs_times(query) or query.size_ms % peak.pane_ms or query.advance_ms % peak.pane_ms)


def _grain_ms(settings: Settings) -> int:
    """Rounds overlap when their length changes. So only multiples of this have panes, which divide it."""
    return math.gcd(*round_limits_ms(settings.deadline_ms))
