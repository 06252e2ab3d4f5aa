"""What a machine's folder keeps when it becomes one of three, and when it runs alone again."""

import errno
import json
import sys
from contextlib import closing

import pytest

from meshjoin.serve.access import Access
from meshjoin.serve.bases import BROKER_CURSOR, BROKER_NAME
from meshjoin.serve.logs import AUDIT_NAME, Audit
from meshjoin.service.config import Config, Gateways
from meshjoin.service.folder import CONFIG_NAME, UNIT_NAME, Folder
from meshjoin.service.founding import found, on_one_machine
from meshjoin.service.listening import record_address
from meshjoin.service.main import Service
from meshjoin.service.standby import StandbyLoop
from tests.standby.members import DAY, founded
from tests.support.commands import meshjoin
from tests.support.deployments import free_ports, showers
from tests.support.installed import program

DATES = f"start = {DAY}\ncommissioned = {DAY}  # ours"


def test_a_base_that_is_left_alone_takes_gateways_where_it_did(tmp_path):
    with founded(
        tmp_path, lambda each: each.model_copy(update={"listen": "127.0.0.2"} if each.name == "b" else {})
    ) as members:
        among_three = Folder.open(members.folders["b"])
    StandbyLoop(among_three, among_three.roster).follower.close()
    among_three.roster.home.rename(tmp_path / "away")
    alone = Folder.open(among_three.path).config.gateways
    assert alone == among_three.config.gateways and alone.host == "127.0.0.2"


@pytest.mark.parametrize(
    "rest",
    [
        "",
        "\n[gateways]",
        "\r\n[gateways] # ours\r\n  host='127.0.0.1'#ours\r\nserial = [\r\n'/dev/ttyS0']\r\n",
        "\n[https]\ncertificate='c'\nkey='k'\nhost = '::1'"
        "\n[gateways]\n# host = 'x'\nport = 1\n[api]\nport = 2\n",
    ],
)
def test_all_else_in_its_settings_stays_as_it_was_written(tmp_path, rest):
    (path := tmp_path / CONFIG_NAME).write_text(text := DATES + rest)
    before = Config.load(path)
    record_address(path, gateways := Gateways(host="0.0.0.0", port=9, serial=before.gateways.serial))
    assert Config.load(path) == before.model_copy(update={"gateways": gateways})
    assert path.read_text().count("ours") == text.count("ours")


def test_units_keep_their_owners_edits_and_follow_their_folder(tmp_path):
    with founded(tmp_path) as members:
        unit = members.folders["a"] / UNIT_NAME
    edits = ' --mqtt mqtt://broker\nEnvironment="TZ=UTC"\nRestart=always'
    unit.write_text(edited := unit.read_text().replace("\nRestart=always", edits))
    unit.chmod(0o600)
    assert meshjoin("standby", "units", unit.parent).returncode == 0
    assert (unit.read_text(), unit.stat().st_mode & 0o777) == (edited, 0o600)
    unit.write_text(edited.replace(sys.executable, "/an/earlier/python"))
    moved = unit.parent.rename(tmp_path / "moved")
    assert meshjoin("standby", "units", moved).returncode == 0
    renewed = (moved / UNIT_NAME).read_text()
    assert (
        f'"serve" "{moved}"{edits}' in renewed
        and sys.executable in renewed
        and f'{unit.parent}"' not in renewed
    )


def test_the_brokers_cursor_and_the_audit_log_go_to_all_the_bases(tmp_path):
    program("etcd")
    folder = Folder.create(tmp_path / "a", showers(tmp_path / "s", 1), Config(start=DAY, commissioned=DAY))
    for acknowledged, user in (7, "ann"), (9, "bob"):  # it runs alone in between
        (folder.path / BROKER_NAME).write_text(str(acknowledged))
        Audit(folder.path).record("asked", user=user)
        with (folder.path / AUDIT_NAME).open("a") as audit:
            audit.write('{"time": "torn')
        found(folder, on_one_machine(folder.config, 3, free_ports(13)))
        (folder.path / "bases").rename(tmp_path / user)
    with closing(folder.open_store()) as store:
        lines = store.read(lambda db: db.execute("SELECT record FROM audit ORDER BY line").fetchall())
        assert [json.loads(line)["user"] for (line,) in lines] == ["ann", "bob"]
        assert store.state(BROKER_CURSOR) == 9


def test_one_of_several_bases_starts_again_on_a_full_disk(tmp_path, monkeypatch):
    def no_room(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    with founded(tmp_path) as members:
        Service(folder := Folder.open(members.folders["a"])).close()
        monkeypatch.setattr(Access, "save", no_room)
        (service := Service(folder)).close()
    assert vars(service.access) == vars(Access.load(folder.path))
