"""A storm, and the readers that follow it through a loss of the base's store."""

from meshjoin.base.results.published import Published
from meshjoin.emulator.run_folder import STORE_NAME
from meshjoin.lab.readers import Reader
from tests.support.mesh import STORM, line_of


def in_a_storm(*queries, seconds=900):
    mesh = line_of("base", "relay", "soil", "rain", seconds=seconds).running(*queries)
    mesh.measure(**STORM)
    return mesh


def read(reader, mesh, limit=1_000):
    return reader.read(Published(mesh.folder / STORE_NAME, mesh.deployment), limit)


def catch_up(reader, mesh, limit=1_000):
    while read(reader, mesh, limit):
        pass
    assert not reader.problems
    return reader


def reader_at(mesh, at_s):
    return catch_up(Reader(), mesh.run_to(at_s))


def struck(mesh, kind, at_s, for_s=10):
    mesh.run_to(at_s).fault(kind, 0, for_s=for_s)
    return mesh.run_to(at_s + for_s + 1)


def ends_s(reader, query="flash_flood"):
    return sorted(report.window_end // 1000 for report in reader.held.values() if report.query == query)


def named_s(reader, query="flash_flood"):
    """It has been told that no window comes which ends by then."""
    return max((news.resumes_ms_by_query.get(query, 0) for news in reader.told), default=0) // 1000
