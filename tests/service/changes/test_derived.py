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


def is_fed(life, name):
    """By the texts that run now."""
    catalog = life.base.catalog
    inputs = catalog.inputs.of(record := catalog.latest(name))
    return record.state == "running" and all(
        catalog.latest(each.name).sql == each.sql and is_fed(life, each.name) for each in inputs
    )


def test_readers_follow_an_input_whose_new_text_comes_back(tmp_path):
    with life_of(site := new_site(tmp_path), 10, gateway := Gateway()) as life:
        hear(life)
        for sql in CHAIN:
            submit(life, sql)
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        api = life.base.catalog_api
        for name in "am":
            api.pause(life.now_ms, name)
        assert api.replace(life.now_ms, later := CHAIN[0].replace("AS n", "AS n, max(mm) AS most")).admitted
        assert all(api.resume(life.now_ms, name).admitted for name in "ma")
    lose()
    with life_of(site, 400) as life:
        life.at(410)._speak()
        submit(life, summary("own", "SELECT min(n) AS n FROM z"))
        life.meet(gateway)
        assert life.base.catalog.latest("z").sql == later and "Not put back" not in life.notices
        assert is_fed(life, "a") and is_fed(life, "own")


@pytest.mark.parametrize("lost", ["drop", "pause", "another column"])
def test_a_lost_change_that_would_blind_a_new_reader_is_set_aside(tmp_path, lost):
    with life_of(site := new_site(tmp_path), 10, gateway := Gateway()) as life:
        hear(life)
        submit(life, CHAIN[0])
    lose = by_a_snapshot(site)
    with life_of(site, 100, gateway) as life:
        if lost == "another column":
            assert life.base.catalog_api.replace(life.now_ms, CHAIN[0].replace("AS n", "AS k")).admitted
        else:
            getattr(life.base.catalog_api, lost)(life.now_ms, "z")
        submit(life, PROBES)
    lose()
    with life_of(site, 400) as life:
        life.at(410)._speak()
        submit(life, CHAIN[1])
        before = life.base.catalog.records
        life.meet(gateway)
        assert life.base.catalog.records[:-1] == before and is_fed(life, "m") and is_fed(life, "probes")
        assert "here: query z." in life.notices
