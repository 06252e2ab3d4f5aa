"""No reader is left without windows when a deployment goes on from another copy of its store, or none."""

import pytest

from meshjoin.base.results.archive import Archive
from meshjoin.service.folder import Folder
from meshjoin.service.restored import start_empty_store
from tests.support.copies import lose_every_copy
from tests.support.deployments import once
from tests.support.site_changes import hear, run
from tests.support.sites import Gateway, life_of, new_site


class Reader:
    """It keeps the rule on `follows`."""

    def __init__(self):
        self.held, self.cursor = [], 0

    def read(self, life):
        for report in Archive(life.store_path, life.deployment).reports(self.cursor):
            self.held = [*(each for each in self.held if each.report <= report.follows), report]
            self.cursor = report.report

    @property
    def ends_s(self):
        return [each.window_end // 1000 for each in self.held if not each.revision]


def live(folder, from_s, to_s, gateway, reader):
    with life_of(folder, from_s, gateway) as life:
        life.at(from_s + 6)._speak()
        run(life, from_s + 6, to_s)

        def has_reported():
            life.base.step(life.now_ms)
            reader.read(life)
            return max(reader.ends_s, default=0) >= to_s - 100

        once(has_reported)


def is_unbroken(ends_s, first_s):
    return ends_s == list(range(first_s, ends_s[-1] + 1, 30))


@pytest.fixture
def site(tmp_path):
    with life_of(site := new_site(tmp_path), 10) as life:
        hear(life)
    return site


def test_an_empty_start_reports_the_windows_that_the_logs_still_hold(site):
    gateway, reader = Gateway(), Reader()
    live(site, 20, 500, gateway, reader)
    first_s = reader.ends_s[0]
    lose_every_copy(site)
    start_empty_store(Folder.open(site))
    live(site, 900, 1300, gateway, reader)
    assert is_unbroken(reader.ends_s, first_s), reader.ends_s
