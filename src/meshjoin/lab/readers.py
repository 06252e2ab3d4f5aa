"""Readers that follow a trial's reports, each at its own pace, through every loss of the base's store.

None may miss a window without being told that it is lost, nor be given a window's first report a second time
unless it has been told of a loss in between. They only read the store, so they change nothing in the trial.
"""

from collections import defaultdict
from random import Random

from meshjoin.base.results.epochs import Announcement, Epochs, number_of
from meshjoin.base.results.published import Published
from meshjoin.deployment import BASE
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.model import Scenario
from meshjoin.store.tables import Report

PAUSES_MS = 30_000, 300_000, 3_000_000  # the longest between two reads, for each reader
PAGE_REPORTS = 200

Key = tuple[int, int]
"""Of a window: the id of its text, and its end."""


class Reader:
    """It keeps nothing that the base could not do without, but for its cursor."""

    def __init__(self) -> None:
        self.cursor, self.problems = 0, list[str]()
        self.told: list[Announcement] = []
        self.held: dict[Key, Report] = {}
        self._void: set[Key] = set()  # those whose latest report it has been told is lost

    def read(self, archive: Published, limit: int = PAGE_REPORTS) -> list[Announcement | Report]:
        with archive.visit():
            page = Epochs(archive).page(self.cursor, limit)
        for entry in page:
            self._take_news(entry) if isinstance(entry, Announcement) else self._take(entry)
            self.cursor = number_of(entry)
        return page

    def missed(self, published: dict[Key, Report]) -> list[Key]:
        """Of those windows, the ones that it neither has as they were last reported, nor was told of."""
        named_ms = defaultdict[str, int](int)
        for name, until_ms in (each for news in self.told for each in news.resumes_ms_by_query.items()):
            named_ms[name] = max(named_ms[name], until_ms)
        lacked = (key for key, report in published.items() if self.held.get(key) != report)
        return [key for key in lacked if key[1] > named_ms[published[key].query]]

    def _take_news(self, news: Announcement) -> None:
        if news in self.told:
            self.problems.append(f"was told twice of epoch {news.epoch}")
        self.told.append(news)
        self._void |= {key for key, report in self.held.items() if report.report > news.follows}

    def _take(self, report: Report) -> None:
        key = report.query_id, report.window_end
        if key in self.held and report.revision <= self.held[key].revision and key not in self._void:
            self.problems.append(f"was given a second answer for {report.query} to {key[1]} ms, unannounced")
        self.held[key] = report
        self._void.discard(key)


class ReaderTrial:
    def __init__(self, scenario: Scenario, simulation: Simulation) -> None:
        self._simulation, self._dice = simulation, Random(f"readers {scenario.seed}")
        self._archive = Published(simulation.store_path, scenario.deployment)
        is_lost = any(BASE in each.nodes and each.kind in ("wipe", "rollback") for each in scenario.faults)
        self._readers = {pause_ms: Reader() for pause_ms in (0, *PAUSES_MS) if is_lost}
        self._due_ms = dict.fromkeys(self._readers, 0)

    def read(self, now_ms: int) -> None:
        if self._simulation.world.motes[BASE].running and not self._simulation.base.is_stuck:
            for pause_ms, reader in self._readers.items():
                if now_ms >= self._due_ms[pause_ms]:
                    reader.read(self._archive)
                    self._due_ms[pause_ms] = now_ms + self._dice.randint(0, pause_ms)

    def problems(self) -> list[str]:
        """What the readers lack, once the run has ended. The one that never pauses has seen what the others
        should have."""
        if not self._readers or not self._simulation.world.motes[BASE].running:
            return []
        for reader in self._readers.values():
            while reader.read(self._archive):
                pass
        published = self._readers[0].held
        for reader in self._readers.values():
            reader.problems += (f"missed the window {key} in silence" for key in reader.missed(published))
        return [f"readers: one {each}" for reader in self._readers.values() for each in reader.problems]
