"""A commit log that outlives its folder has the audit log and the broker's cursor too."""

import json
import os
import re
import shutil
from contextlib import closing
from datetime import timedelta

from meshjoin.backup.folder import back_up, restore
from meshjoin.emulator.run_folder import STORE_NAME
from meshjoin.serve.access import Role
from meshjoin.serve.client import Client
from meshjoin.serve.logs import AUDIT_NAME, LOG_NAME, Audit
from meshjoin.service.folder import Folder
from meshjoin.service.shared_records import complete_audit, stored_audit
from meshjoin.store.paths import log_of
from meshjoin.store.tables import FLOOR
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers
from tests.support.mosquitto import Consumer, Mosquitto
from tests.support.sites import life_of, new_site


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


def filed(site, *days):
    """As a release did that kept them only in the file."""
    start = Folder.open(site).config.start
    lines = [json.dumps({"time": (start + timedelta(days=day)).isoformat()}) + "\n" for day in days]
    with (site / AUDIT_NAME).open("a") as file:
        file.writelines(lines)
    return lines


def test_the_lines_from_before_an_upgrade_outlive_the_folder_too(tmp_path):
    with life_of(site := new_site(tmp_path), 10):
        lines = filed(site, 1)
    back_up(site, tmp_path / "backup.zip")
    lines += filed(site, 2, 3)
    with life_of(site, 20):
        log = log_of(site / STORE_NAME)
    restore(tmp_path / "backup.zip", restored := tmp_path / "restored")
    shutil.copy(log, log_of(restored / STORE_NAME))
    with life_of(restored, 30):
        assert (restored / AUDIT_NAME).read_text() == "".join(lines)


def test_no_start_stores_a_line_twice_or_one_that_is_torn_or_has_been_removed(tmp_path):
    with life_of(site := new_site(tmp_path), 10) as life:
        life.base.store.put_state(FLOOR, life.base.store.floor._replace(windows_ms=5_000))
    (site / AUDIT_NAME).write_bytes(b'{"ti\n\xff\n{}\n[]\n{"time": "2026-01-01"}\n')
    _, kept = filed(site, 0, 1)
    os.truncate(site / AUDIT_NAME, (site / AUDIT_NAME).stat().st_size - 1)
    for at_s in 20, 30:
        with life_of(site, at_s) as life:
            assert life.base.store.read(stored_audit) == [kept.strip().encode()]
        Audit(site).record("torn", time="")
