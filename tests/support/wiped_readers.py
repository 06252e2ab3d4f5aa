"""A storm, and the readers that follow it through a wipe."""

from meshjoin.base.results.archive import Archive
from meshjoin.emulator.run_folder import STORE_NAME
from meshjoin.serve.arrears import Arrears
from tests.support.mesh import STORM, line_of


def in_a_storm(*queries, seconds=900):
    mesh = line_of("base", "relay", "soil", "rain", seconds=seconds).running(*queries)
    mesh.measure(**STORM)
    return mesh


class Reader:
    """It keeps nothing but its last number, and takes the rows of each report."""

    def __init__(self, mesh, query=""):
        self._mesh, self._query, self.got, self.rows = mesh, query, [], {}

    def read(self, limit=1_000):
        mesh, after = self._mesh, self.got[-1].report if self.got else 0
        archive = Archive(mesh.folder / STORE_NAME, mesh.deployment)
        arrears = Arrears(archive, lambda lack: lack(mesh.base, int(1000 * mesh.now_s)), lambda: False)
        with archive.visit():
            page, is_awaited = arrears.owed(after, self._query, limit)
            if len(page) < limit and not is_awaited:
                page += archive.reports(after, self._query or None, limit - len(page))
            self.rows |= {report.report: archive.rows(report).to_pylist() for report in page}
        self.got += page
        return page

    def catch_up(self, limit=1_000):
        self.read(limit)
        self._mesh.run_to(self._mesh.now_s + 180)
        while self.read(limit):
            pass
        return self

    def firsts_s(self, query="flash_flood"):
        return firsts_s(self.got, query)

    def has_each_window_once(self, query="flash_flood"):
        firsts = self.firsts_s(query)
        return firsts[-1] >= self._mesh.now_s - 90 and firsts == list(range(240, firsts[-1] + 1, 30))


def reader_at(mesh, at_s, query=""):
    (reader := Reader(mesh.run_to(at_s), query)).read()
    return reader


def firsts_s(reports, query="flash_flood"):
    return [r.window_start // 1000 for r in reports if r.revision == 0 and r.query == query]
