"""`meshjoin verify` holds a deployment's changes against its audit log."""

from contextlib import closing

import pytest

from meshjoin.serve.client import Client
from meshjoin.serve.logs import AUDIT_NAME
from meshjoin.service.folder import Folder
from meshjoin.store.store import Store
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers
from tests.support.mesh import summary


@pytest.mark.slow
def test_a_base_that_drops_a_query_unasked_does_not_pass(tmp_path):
    scenario, site = showers(tmp_path / "scenario"), tmp_path / "site"
    meshjoin("init", site, "--scenario", scenario.folder, "--clock", "emulated", *ports())
    first = (texts := site / "deployment" / "queries.sql").read_text()
    texts.write_text(f"{first}\n{summary('given', 'SELECT max(mm) FROM rain')};")
    with commands(tmp_path / "log") as start, Client.for_run(site) as client:
        base = start("serve", site)
        start("emulate", scenario.folder, "--base", site, "--speed", 40)
        once(lambda: client.latest("flash_flood"))
        for name in "asked", "unasked":
            assert client.submit(summary(name, "SELECT sum(mm) FROM rain")).admitted
        client.drop("asked")
        base.terminate()
        base.wait()
    texts.write_text(first)
    (site / AUDIT_NAME).unlink()  # as on a standby, whose store has the lines
    assert (verdict := meshjoin("verify", scenario.folder, site)).returncode == 0, verdict.stdout
    with (
        closing(Store((folder := Folder.open(site)).store_path, True, 0, folder.key)) as store,
        store.transaction(),
    ):
        store.put_query(store.queries()[-1]._replace(dropped_ms=store.written_ms))
    verdict = meshjoin("verify", scenario.folder, site)
    assert (
        verdict.returncode == 1
        and "stops of unasked: 1, and audit.jsonl has requests for 0" in verdict.stdout
    )
