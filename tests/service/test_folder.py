"""`meshjoin init`, and what keeps a base from starting on a folder."""

import os
import re
import shutil
import socket
import stat
import subprocess
import sys
import time
from contextlib import closing

import pytest
from typer.testing import CliRunner

from meshjoin.cli.main import app
from meshjoin.emulator.gateways.driver import Emulation
from meshjoin.gateway import messages as g
from meshjoin.scenario.model import ScenarioError
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError
from meshjoin.service.clock import WallClock
from meshjoin.service.credentials import Credentials
from meshjoin.service.folder import Folder
from meshjoin.service.loop import Loop
from meshjoin.service.main import Service
from meshjoin.store import paths
from meshjoin.store.errors import StoreError
from meshjoin.store.recovery import place_log
from tests.support.deployments import once, ports, showers

STATIONS = """station,kind,latitude,longitude,river
Depot,base,54.0,-2.0,
Mill,Rain,54.001,-2.0,Tarrow
Weir,level,54.002,-2.0,Tarrow
"""
COLUMNS = "--column", "rain.mm:1", "--column", "level.metres:2"
HANGING = """
import select, socket, sys, time
from meshjoin.base.program import Base
from meshjoin.cli.main import app

def step(base, now_ms, step=Base.step):
    if select.select([sys.stdin], [], [], 0)[0]:
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendto(b"hung", "notify")
        time.sleep(99)
    step(base, now_ms)

Base.step = step
app(["serve", sys.argv[1]])
"""


def typed(*arguments):
    result = CliRunner().invoke(app, list(map(str, arguments)), env={"COLUMNS": "200"})
    return result.exit_code, result.output + str(result.exception)


@pytest.fixture
def folder(tmp_path):
    assert typed("init", tmp_path / "base", "--scenario", showers(tmp_path / "s", 1).folder, *ports())[0] == 0
    return tmp_path / "base"


def edit(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new, 1))


def test_a_list_of_stations_is_enough(tmp_path):
    (stations := tmp_path / "stations.csv").write_text(STATIONS)
    assert typed("init", tmp_path / "base", "--stations", stations, *COLUMNS, "--period", "level:60")[0] == 0
    made = Folder.open(tmp_path / "base")
    places = [(each.kind, each.y, each.static["station"]) for each in made.deployment.stations]
    assert places == [("base", 0, "Depot"), ("rain", 111, "Mill"), ("level", 222, "Weir")]
    level, settings = made.deployment.settings.tables["level"], made.deployment.settings
    assert (level.period_ms, level.columns[0].scale, made.origin.latitude) == (60_000, 2, 54)
    assert settings.start_unix_ms % 86_400_000 == 0
    assert 0 <= WallClock(settings.start_unix_ms).now_ms() - settings.switched_on_ms < 600_000


@pytest.mark.parametrize(
    ("text", "options", "complaint"),
    [
        (STATIONS, COLUMNS[:2], "stations.csv:4: no --column was given for the kind 'level'"),
        (STATIONS.replace("54.001", "north"), COLUMNS, "stations.csv:3"),
        (STATIONS, (*COLUMNS, "--column", "rain.ts:0"), "cannot be the name of a measured column"),
        (STATIONS, (*COLUMNS, "--column", "rain.MM:2"), "is given twice"),
        (STATIONS, ("--column", "mm"), "should look like rain.mm:1"),
        (STATIONS, (*COLUMNS, "--period", "snow:5"), "should look like rain:60"),
        (STATIONS, (), "at least one --column"),
    ],
)
def test_a_mistake_is_named_and_leaves_nothing(tmp_path, text, options, complaint):
    (stations := tmp_path / "stations.csv").write_text(text)
    exit_code, output = typed("init", tmp_path / "base", "--stations", stations, *options)
    assert exit_code and complaint in output and list(tmp_path.glob("base/*")) == []


def test_a_deployment_is_never_made_over_another(folder):
    key = Folder.open(folder).key
    assert "already exists" in typed("init", folder, "--scenario", folder.parent / "s")[1]
    assert Folder.open(folder).key == key


def test_its_secrets_are_its_owners_alone_and_it_knows_nothing_of_the_weather(folder):
    for name in (".", "mesh.key", "api.json", "gateways/0.json", "gateways/tls.pem"):
        assert stat.S_IMODE((folder / name).stat().st_mode) & 0o077 == 0
    assert not any(len(trace.ts) for trace in Folder.open(folder)._described.readings.values())
    assert f'"serve" "{folder}"\nRestart=always' in (folder / "meshjoin.service").read_text()


@pytest.mark.parametrize(
    ("name", "old", "new"),
    [
        ("deployment/nodes.csv", "2,relay,180,10\n", ""),
        ("deployment/scenario.toml", "DECIMAL(5,1)", "DECIMAL(5,2)"),
        ("service.toml", "start = 20", "start = 19"),
    ],
)
def test_no_base_starts_on_an_edit_that_would_change_what_stored_readings_mean(folder, name, old, new):
    edit(folder / name, old, new)
    with pytest.raises(ScenarioError, match=f"{name} has changed"):
        Service(Folder.open(folder))


@pytest.mark.parametrize(
    ("what", "old", "new"),
    [("precision of rain.mm", "DECIMAL(5,1)", "DECIMAL(3,1)"), ("origin", "latitude = 52", "latitude = 53")],
)
def test_nor_on_another_precision_or_origin_though_one_may_be_given_and_a_burst_changed(
    folder, what, old, new
):
    Service(Folder.open(folder)).close()
    edit(settings := folder / "deployment/scenario.toml", "burst = 1", "burst = 2")
    origin = '[origin]\nlatitude = 52.0\nlongitude = 1.0\nstart = "2027-01-01T00:00:00+00:00"'
    settings.write_text(f"{settings.read_text()}\n{origin}\n")
    Service(Folder.open(folder)).close()
    edit(settings, old, new)
    with pytest.raises(ScenarioError, match=f"the {what} in deployment/scenario.toml has changed"):
        Service(Folder.open(folder)).close()


def test_the_seasons_length_and_date_may_be_edited(folder):
    edit(folder / "deployment/scenario.toml", "season_days = 180", "season_days = 120")
    edit(folder / "service.toml", "commissioned = 20", "commissioned = 21")
    Service(Folder.open(folder)).close()


def test_a_misspelt_setting_is_an_error(folder):
    edit(folder / "service.toml", "serial =", "seriall =")
    with pytest.raises(ScenarioError, match=r"service\.toml: gateways\.seriall"):
        Folder.open(folder)


def test_only_one_base_runs_on_a_folder(folder):
    with closing(Service(Folder.open(folder))), pytest.raises(BlockingIOError):
        Service(Folder.open(folder))


def test_a_machine_whose_clock_is_before_the_deployments_past_does_not_serve(folder, monkeypatch):
    monkeypatch.setattr(time, "time_ns", lambda: 0)
    with pytest.raises(OSError, match="behind the deployment's past"):
        Service(Folder.open(folder))


def test_a_base_that_starts_with_its_clock_a_year_ahead_reports_no_window_that_has_yet_to_come(
    folder, monkeypatch
):
    def one_life():
        loop = Loop(Folder.open(folder))
        assert loop.start()
        with closing(loop):
            turns = iter(range(3, -1, -1))
            loop.run_until(lambda: not next(turns))
            return (
                loop.now_ms,
                loop._base.store.last_report,
                loop._base.catalog_api.status(loop.now_ms)["warnings"],
            )

    true_ns, began_ms = time.time_ns, one_life()[0]
    monkeypatch.setattr("meshjoin.service.loop.DIALLING_MS", 1)
    monkeypatch.setattr(time, "time_ns", lambda: true_ns() + 365 * 86_400 * 10**9)
    now_ms, last_report, warnings = one_life()
    assert now_ms - began_ms < 600_000 and last_report == 0 and "has leapt" in warnings[0]
    monkeypatch.setattr(time, "time_ns", true_ns)
    now_ms, _, warnings = one_life()
    leaps_s = [int(each.replace(",", "")) for each in re.findall(r"has leapt ([\d,]+) s", str(warnings))]
    assert now_ms - began_ms < 600_000 and all(leap_s < 600 for leap_s in leaps_s)


def test_a_gateway_needs_its_token_and_a_base_must_be_the_latest(folder):
    earlier, later = Loop(opened := Folder.open(folder)), Loop(opened)
    hello = g.Hello(g.VERSION, 9, 0, 1, 0, 0, Credentials.load(opened.credentials_path).token.encode())
    assert isinstance(welcome := later.judge(hello), g.Welcome)
    for wrong in ({"token": b""}, {"token": hello.token[:-1]}, {"node": 1}, {"version": g.VERSION - 1}):
        assert isinstance(later.judge(hello._replace(**wrong)), g.Goodbye)
    assert earlier.judge(hello._replace(generation=welcome.generation)) == (
        b"it has obeyed a base that started later",
    )


def test_an_emulator_takes_only_the_deployments_own_mesh_and_clock(folder):
    assert "is on the wall clock" in typed("emulate", folder.parent / "s", "--base", folder, "--speed", 5)[1]
    scenario = showers(folder.parent / "other", 1)
    with pytest.raises(FileExistsError, match="is not an emulator's folder"):
        Emulation(scenario, Folder.open(folder), scenario.folder, None, 1)
    edit(scenario.folder / "nodes.csv", "2,relay,180,10", "2,relay,180,99")
    assert (
        "its nodes are not those of the deployment" in typed("emulate", scenario.folder, "--base", folder)[1]
    )


def test_a_base_does_not_begin_anew_because_its_logs_disk_is_not_mounted(folder, tmp_path):
    site = Folder.open(folder)
    (mount := tmp_path / "mount").mkdir()
    place_log(site.store_path, mount / "log", site.key)
    with closing(site.open_store()) as store:
        store.put_state("said", "last")
    paths.remove(site.store_path)
    away = mount.rename(tmp_path / "away")
    mount.mkdir()
    with pytest.raises(FileNotFoundError, match="Mount its disk"):
        site.open_store()
    away.replace(mount)
    with closing(site.open_store()) as store:
        assert store.state("said") == "last"


@pytest.mark.parametrize("is_running", [False, True])
def test_no_second_copy_is_made_under_an_empty_mount_point(folder, tmp_path, monkeypatch, is_running):
    site, mount, is_mount = Folder.open(folder), tmp_path / "mount", os.path.ismount
    (mount / "lost+found").mkdir(parents=True)
    monkeypatch.setattr(os.path, "ismount", lambda path: is_mount(path) or (path / "lost+found").exists())
    Service(site, commit_log=mount / "log").close()
    assert f'RequiresMountsFor="{folder}" "{mount}/log"\n' in (folder / "meshjoin.service").read_text()
    with closing(site.open_store()) as store:
        store.put_state("said", "first")
        if not is_running:
            store.close()
        away = mount.rename(tmp_path / "away")
        mount.mkdir()
        with pytest.raises(StoreError, match="Mount its disk"):
            store.put_state("said", "last") if is_running else Service(site, commit_log=mount / "log")
        assert not any(mount.iterdir())
        away.replace(mount)
    paths.remove(mount / "log")  # on its own disk, it is made again
    with closing(site.open_store()) as store:
        assert store.state("said") == "first" and (mount / "log").exists()


def test_the_loop_feeds_the_watchdog_until_it_hangs(folder, monkeypatch):
    monkeypatch.chdir(folder.parent)  # the name of a socket must be short
    monkeypatch.setenv("NOTIFY_SOCKET", "notify")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind("notify")
        systemd.settimeout(60)
        with subprocess.Popen([sys.executable, "-c", HANGING, folder], stdin=subprocess.PIPE) as base:
            try:
                assert systemd.recv(99) == systemd.recv(99) == b"READY=1\nWATCHDOG=1"
                with pytest.raises(ApiError, match="has no emulator"):  # so its alerts are no exercise
                    once(Client.for_run(folder).heal)
                base.stdin.close()
                while systemd.recv(99) != b"hung":
                    pass
                systemd.settimeout(2.5)
                with pytest.raises(TimeoutError):
                    systemd.recv(99)
            finally:
                base.kill()


@pytest.mark.parametrize("left", [(), ("base.sqlite",), ("base.sqlite", "base.commits")])
def test_a_base_that_has_lost_both_copies_starts_empty_only_if_it_is_told_to(folder, left):
    site = Folder.open(folder)
    paths.remove_log(site.store_path)
    paths.remove(site.store_path)
    for name in left:
        (folder / name).touch()
    with pytest.raises(FileNotFoundError, match="--start-empty"):
        Service(site).close()
    assert not any(path.stat().st_size for path in folder.glob("base.*"))
    Service(site, commit_log=folder.parent / "new-log", start_empty=True).close()
    Service(site).close()


def test_being_told_to_start_empty_discards_no_copy_nor_passes_over_one_that_is_away(folder, tmp_path):
    site, mount = Folder.open(folder), tmp_path / "mount"
    mount.mkdir()
    place_log(site.store_path, mount / "log", site.key)
    with closing(site.open_store()) as store:
        store.put_state("said", "last")
    paths.remove(site.store_path)
    site.store_path.touch()
    away = mount.rename(tmp_path / "away")
    with pytest.raises(FileNotFoundError, match="Mount its disk"):
        Service(site, start_empty=True).close()
    paths.link_of(site.store_path).unlink()
    Service(site, commit_log=away / "log", start_empty=True).close()
    with closing(site.open_store()) as store:
        assert store.state("said") == "last"


def test_the_store_of_a_copy_of_the_folder_that_has_run_later_does_not_displace_the_log(folder, tmp_path):
    site, drill = Folder.open(folder), Folder.open(shutil.copytree(folder, tmp_path / "drill"))
    for each, now_ms in (site, 1_000), (drill, 2_000):
        with closing(each.open_store()) as store, store.transaction(now_ms):
            store.put_state("said", each.path.name)
    shutil.copyfile(drill.store_path, site.store_path)
    with closing(site.open_store()) as store:
        assert store.state("said") == folder.name


def test_a_list_of_stations_takes_the_options_that_its_errors_name(tmp_path):
    (path := tmp_path / "stations.csv").write_bytes(STATIONS.replace("Mill", "M\xfchle").encode("cp1252"))
    command = "init", tmp_path / "base", "--stations", path, *COLUMNS
    assert "--encoding" in typed(*command)[1]
    assert typed(*command, "--encoding", "cp1252", "--skip-column", "river", "--warmup-s", 300)[0] == 0
    deployment = Folder.open(tmp_path / "base").deployment
    assert deployment.stations[1].static == {"station": "M\xfchle"}
    assert deployment.settings.age_ms(deployment.settings.warmup_ms) == 300_000


def test_a_station_that_is_out_of_reach_is_named(tmp_path):
    (stations := tmp_path / "stations.csv").write_text(STATIONS)
    for range_m, is_named in (150, False), (100, True):
        code, output = typed(
            "init", tmp_path / f"{range_m}", "--stations", stations, *COLUMNS, "--range", range_m
        )
        assert code == 0 and ("need relays: 1 Mill, 2 Weir." in output) == is_named
