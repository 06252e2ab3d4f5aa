"""How many bits each source sends in a round in which it sends at all.

`expected` is for forecasts. `cautious` is for admission, which must hold whatever history cannot show: a
snapshot says nothing of when samples come, or of when a sensor bursts.
"""

from collections.abc import Mapping, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np
from scipy.sparse import csc_array, csr_array

from meshjoin.net.pools import Budget
from meshjoin.planner.load import SERIES_BITS, VALUE_BITS, full_bits, rows_of
from meshjoin.planner.mesh import within_range
from meshjoin.planner.placement import BlockKey, Placement, longest_tuple_ms, mean_tuple_ms, peaks
from meshjoin.planner.times import timeless
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Query
from meshjoin.wire.plan import Mode

# Off the sampling grid, a series takes about 16 more bits and each reading 9. Admission's margins are mostly
# for noise, which does not add to these, so they count for a little less here.
UNEVEN_SERIES_BITS, UNEVEN_READING_BITS = 13, 7
PANED_READING_BITS = 2  # if only its pane is sent
UNJOINED_SHARE = 0.1  # of the tuples that are held, those that meet their last partner only at the base
# Where batches outgrow the nodes they go up in parts, each with its heading, and refer to no round before.
ROOMY_RAM_BYTES = 8_192
HELD_NEIGHBOURHOODS = 2  # for energy: the busiest relay also holds the tuples of its subtree's border
CRAMPED_SERIES_BITS, CRAMPED_ROW_TIMES = 64, 2
SELDOM_ROW_TIMES = 1.5  # for energy: rows that are not sent every round go in full, and in acknowledged parts


class Sizes(NamedTuple):
    series_bits: np.ndarray  # by index
    row_bits: np.ndarray  # by index: its own flags and totals
    groups: csr_array  # by [station, group]: the sources of one partial aggregate
    group_bits: np.ndarray  # by group
    unjoined_share: float = UNJOINED_SHARE
    is_due: bool = False  # every window ends in the round


class Sizer:
    def __init__(
        self,
        workload: Workload,
        queries: Mapping[int, Query],
        placed: Mapping[BlockKey, Placement],
        round_ms: int,
    ) -> None:
        self._workload, self._placed, self._round_ms = workload, placed, round_ms
        summaries = dict.fromkeys(each for each in placed.values() if each.mode >= Mode.FLAGS)
        self._rows = [(each.hop_ms, rows_of(workload, each)) for each in summaries]
        thinned, spared = peaks(workload, queries, placed, round_ms), timeless(queries, placed)
        self._peaks = [peak for peak in thinned if summaries and peak.sign]
        names = list(workload.deployment.settings.tables)
        timed = {table for key, each in placed.items() if key not in spared for table in each.block.tables}
        self._paned = {names[peak.table] for peak in thinned if peak.is_optional} - timed

    def expected(self) -> Sizes:
        """In the mean round, with every sample on time."""
        return self._sizes(full_bits(self._workload.deployment, self._round_ms), is_due=False)

    def cautious(self, is_due: bool, bursting: Sequence[int] = (), for_energy: bool = False) -> Sizes:
        """With uneven samples, and these stations in a burst. If `is_due`, every window ends in the round.

        The channel must have room for times that do not travel too, since repair fetches readings with
        them."""
        deployment, paned = self._workload.deployment, self._paned if for_energy else ()
        series_bits = np.zeros(len(deployment.stations))
        for number, table in enumerate(deployment.settings.tables.values()):
            indexes = self._workload.directory[number]
            # `burst` bounds the shortest gap. Uneven samples, which are priced too, take up some of that.
            rates = np.where(np.isin(indexes, bursting), max(table.burst - 1, 1), 1)
            readings = rates * self._round_ms / table.period_ms
            each_bits = PANED_READING_BITS if table.name in paned else UNEVEN_READING_BITS
            time_bits = UNEVEN_SERIES_BITS + readings * each_bits
            times = 1 if is_due else mean_tuple_ms(self._placed, table.name, self._round_ms) / self._round_ms
            value_bits = readings * VALUE_BITS * len(table.columns)
            series_bits[indexes] = times * (SERIES_BITS + time_bits + value_bits)
        sizes = self._sizes(series_bits, is_due)
        if not self._is_cramped(1 if is_due else HELD_NEIGHBOURHOODS):
            return sizes
        row_bits, group_bits = CRAMPED_ROW_TIMES * sizes.row_bits, CRAMPED_ROW_TIMES * sizes.group_bits
        return Sizes(sizes.series_bits + CRAMPED_SERIES_BITS, row_bits, sizes.groups, group_bits, 1.0, is_due)

    def _is_cramped(self, neighbourhoods: int) -> bool:
        """Whether the nodes are small, or some node could not hold so many times its neighbours' tuples."""
        workload, settings = self._workload, self._workload.deployment.settings
        tuple_bytes = np.zeros(len(workload.deployment.stations))
        for number, table in enumerate(settings.tables.values()):
            step_ms = next((peak.pane_ms for peak in self._peaks if peak.table == number), table.period_ms)
            readings = longest_tuple_ms(self._placed, table.name, self._round_ms) / step_ms
            tuple_bytes[workload.directory[number]] = 2 + readings * (3 + 2 * len(table.columns))
        is_held = np.zeros(len(tuple_bytes), bool)
        for block, mode, *_ in (each for each in self._placed.values() if not each.advance_ms):
            is_held |= workload.join(block).sources & (mode >= Mode.MATCHES and len(block.tables) == 2)
        near_bytes = within_range(workload.deployment) @ (is_held * tuple_bytes)
        ram_bytes = settings.hardware.ram_bytes
        return (
            ram_bytes < ROOMY_RAM_BYTES
            or neighbourhoods * near_bytes.max() > Budget.of(ram_bytes).tuples_bytes
        )

    def _sizes(self, series_bits: np.ndarray, is_due: bool) -> Sizes:
        for peak in self._peaks:  # one value for each pane, however its samples came
            panes = self._round_ms / peak.pane_ms
            series_bits[self._workload.directory[peak.table]] = SERIES_BITS + VALUE_BITS * panes
        row_bits, shared = np.zeros(len(series_bits)), dict[tuple[int, ...], float]()
        for window_ms, rows in self._rows:
            windows = -(-self._round_ms // window_ms) if is_due else self._round_ms / window_ms
            is_seldom = not is_due and window_ms > self._round_ms
            row_bits[rows.apart] += windows * rows.bits * (SELDOM_ROW_TIMES if is_seldom else 1)
            for group in (tuple(each.tolist()) for each in rows.groups):
                shared[group] = shared.get(group, 0) + windows * rows.bits
        members, ends = np.fromiter(chain(*shared), int), np.cumsum([0, *map(len, shared)])
        groups = csc_array((np.ones(len(members)), members, ends), (len(series_bits), len(shared))).tocsr()
        return Sizes(series_bits, row_bits, groups, np.array(list(shared.values())), is_due=is_due)
