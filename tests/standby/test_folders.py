"""What a machine's folder keeps when it becomes one of three, and when it runs alone again."""

import sys

import pytest

from meshjoin.service.config import Config, Gateways
from meshjoin.service.folder import CONFIG_NAME, UNIT_NAME, Folder
from meshjoin.service.listening import record_address
from meshjoin.service.standby import StandbyLoop
from tests.standby.members import DAY, founded
from tests.support.commands import meshjoin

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
