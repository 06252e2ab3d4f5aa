"""Queries that read others come back from a gateway's journal, whatever the order of their names."""

import pytest

from meshjoin.base.results.published import Published
from tests.support.mesh import summary
from tests.support.site_changes import hear, order, run, submit
from tests.support.site_losses import PROBES, by_a_snapshot
from tests.support.sites import Gateway, life_of, new_site

CHAIN = [
    summary("z", "SELECT node, count(*) AS n FROM rain GROUP BY node"),
    summary("m", "SELECT sum(n) AS n FROM z"),
    summary("a", "SELECT max(n) AS n FROM m"),
]


@pytest.mark.parametrize("has_gone_on", [False, True])
@pytest.mark.parametrize("paused", ["", "amz"])
def test_a_chain_comes_back_whole(tmp_path, has_gone_on, paused):
    with life_of(site := new_site(tmp_path), 10, Gateway()) as life:
        hear(life)
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway := Gateway()) as life:
        for sql in CHAIN:
            submit(life, sql)
        for name in paused:
            life.base.catalog_api.pause(life.now_ms, name)
        life._speak()
    lose()
    with life_of(site, 400) as life:
        if has_gone_on:
            life.at(410)._speak()
            submit(life, PROBES)
            submit(life, summary("own", "SELECT count(*) FROM probes"))
            order(life, {"do": "add", "node": 77, "kind": "soil", "x": 40, "y": 40})
            run(life, 410, 700)
        life.meet(gateway)
        assert "Not put back" not in life.notices
        assert {life.base.catalog.latest(name).state for name in "amz"} == {"paused" if paused else "running"}
        run(life, 700, 950)
        archive = Published(life.store_path, life.deployment)
        reported = {each.query for each in archive.reports() if archive.rows(each) is not None}
        assert reported >= {*"amz"} - {*paused} | ({"own"} if has_gone_on else set())
