"""A commit log that outlives its folder has the audit log and the broker's cursor too."""

import re
import shutil
from contextlib import closing

from meshjoin.serve.access import Role
from meshjoin.serve.client import Client
from meshjoin.serve.logs import AUDIT_NAME, LOG_NAME
from meshjoin.service.folder import Folder
from meshjoin.service.shared_records import complete_audit
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers
from tests.support.mosquitto import Consumer, Mosquitto
from tests.support.sites import new_site


def test_a_restore_with_the_log_loses_no_line_of_the_audit_and_repeats_no_report(tmp_path):
    scenario, site, backup = showers(tmp_path / "scenario"), tmp_path / "site", tmp_path / "backup.zip"
    meshjoin("init", site, "--scenario", scenario.folder, "--clock", "emulated", *ports())
    with (
        closing(Mosquitto(tmp_path)) as broker,
        closing(Consumer(broker.port)) as consumer,
        commands(tmp_path / "log") as start,
        Client.for_run(site) as owner,
    ):
        url = f"mqtt://127.0.0.1:{broker.port}/basin"
        base = start(*(serve := ("serve", site, "--commit-log", tmp_path / "second", "--mqtt", url)))
        start("emulate", scenario.folder, "--base", site, "--speed", 20, "--out", tmp_path / "mesh")
        once(lambda: owner.add_user("ada", Role.OPERATOR))
        meshjoin("backup", site, backup)
        owner.remove_user("ada")
        before = len(consumer.reports())
        once(lambda: len(consumer.reports()) > before + 2)
        taken = consumer.reports()[-2]["report"]  # the next goes only once it is acknowledged
        base.terminate()
        base.wait()
        audit = (site / AUDIT_NAME).read_text()
        shutil.rmtree(site)
        meshjoin("restore", backup, site)
        (site / LOG_NAME).write_text("")
        start(*serve)
        once(owner.status)
        after = once(lambda: re.search(r'mqtt connected.*"after": (\d+)', (site / LOG_NAME).read_text()))[1]
        assert (int(after) >= taken, (site / AUDIT_NAME).read_text()) == (True, audit)


def test_the_audit_log_gets_the_lines_of_another_bases_term_in_their_place(tmp_path):
    folder = Folder.open(new_site(tmp_path))
    lines = [f'{{"time": "2026-01-0{day}T00:00:00+00:00"}}\n' for day in (1, 2, 3)]
    (path := folder.path / AUDIT_NAME).write_text(lines[0] + lines[2])
    with closing(folder.open_store()) as store:
        for line in lines:
            store.add_audit(0, line)
        complete_audit(folder, store)
    assert path.read_text() == "".join(lines)
