"""`meshjoin verify` on a deployment whose store has been put back by hand, as by a disk's snapshot."""

import json
import shutil
import signal

from meshjoin.serve.client import Client
from tests.support.commands import meshjoin
from tests.support.deployments import PATIENCE_S, commands, once, ports, showers


def wait_for(client, span_ms):
    """Until a window is reported that ends so long from now, by the mesh's clock."""
    until_ms = once(client.status).now_ms + span_ms
    once(lambda: any(report.window_start_ms >= until_ms for report in client.reports()))


def copy_store(source, target):
    for path in (path for name in ("base.sqlite*", "base.commits*") for path in target.glob(name)):
        path.unlink()
    for path in (path for name in ("base.sqlite*", "base.commits*") for path in source.glob(name)):
        shutil.copy(path, target)


def test_the_loss_is_a_finding_unless_it_is_declared_and_then_no_window_is_called_late(tmp_path):
    scenario, folder, snapshot = showers(tmp_path / "scenario"), tmp_path / "base", tmp_path / "snapshot"
    snapshot.mkdir()
    made = meshjoin("init", folder, "--scenario", scenario.folder, "--clock", "emulated", *ports())
    assert made.returncode == 0
    with commands(tmp_path / "log") as start, Client.for_run(folder) as client:
        base = start("serve", folder)
        start("emulate", scenario.folder, "--base", folder, "--speed", 40)
        for span_ms, copied in (0, (folder, snapshot)), (180_000, (snapshot, folder)):
            wait_for(client, 0)  # so that the base knows the time
            wait_for(client, span_ms)
            base.send_signal(signal.SIGTERM)
            assert base.wait(PATIENCE_S) == 0
            copy_store(*copied)
            base = start("serve", folder)
        wait_for(client, 0)
    untold = meshjoin("verify", scenario.folder, folder)
    assert untold.returncode == 1 and "had lost commits, and no fault had taken them" in untold.stdout
    assert "excused as a restore" not in untold.stdout
    verdict = json.loads(meshjoin("verify", scenario.folder, folder, "--snapshots", 1, "--json").stdout)
    assert [each for each in verdict["violations"] if "lost commits" in each["detail"]] == []
    assert [each for each in verdict["violations"] if "s late" in each["detail"]] == []
    assert len(verdict["restored_ms"]) == 1
