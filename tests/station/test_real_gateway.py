"""A deployment of a real mesh, on the wall clock, with a gateway on a pseudo-terminal."""

import os
import signal
import socket
import time
from datetime import UTC, datetime, timedelta
from random import Random
from zoneinfo import ZoneInfo

import pytest

from meshjoin.base.store import Store
from meshjoin.deployment import BASE
from meshjoin.station.folder import MANIFEST_NAME, Folder
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.seal import Seal
from tests.cli.test_scenario import meshjoin
from tests.serve.meshes import eventually, flood
from tests.station.commands import Serve
from tests.station.radio import Radio

STATIONS = """station,kind,latitude,longitude,catchment
Depot,base,-41.2900,174.7800,
Alder Ford,rain,-41.2910,174.7800,Upper
Birch Bank,soil,-41.2915,174.7810,Upper
"""
ZONE = "Pacific/Auckland"


def init(tmp_path, stations=STATIONS, *options):
    (tmp_path / "stations.csv").write_text(stations)
    options = [
        "--stations",
        tmp_path / "stations.csv",
        "--gateway",
        tmp_path / "tty",
        "--zone",
        ZONE,
        *options,
    ]
    return meshjoin("init", tmp_path / "basin", *options)


@pytest.fixture
def folder(tmp_path):
    assert init(tmp_path).returncode == 0
    return Folder.read(tmp_path / "basin")


def plug_in(folder, fence=0):
    return Radio(folder.path.parent / "tty", folder.gateway_key, fence)


def now_ms(folder):
    return folder.site.origin.ts_ms_of(datetime.now(UTC))


def test_a_deployment_starts_at_local_midnight_and_keeps_its_secrets(folder):
    start = folder.site.origin.time_of(0)
    assert (start.hour, start.minute, start.tzinfo) == (0, 0, ZoneInfo(ZONE))
    assert timedelta() <= datetime.now(UTC) - start < timedelta(hours=26)
    assert [(s.node, s.kind, s.y, s.static["station"]) for s in folder.deployment.stations] == [
        (0, "base", 0, "Depot"),
        (1, "rain", -111, "Alder Ford"),
        (2, "soil", -167, "Birch Bank"),
    ]
    secrets = [folder.path / name for name in ("mesh.key", "gateway.key", "api.json")]
    assert {path.stat().st_mode & 0o777 for path in secrets} == {0o600}
    assert "already exists" in init(folder.path.parent).stderr


@pytest.mark.parametrize(
    ("stations", "options", "complaint"),
    [
        (
            STATIONS + "Weir,level,-41.29,174.78,\n",
            [],
            "stations.csv:5: no --sensor was given for the kind 'level'",
        ),
        (STATIONS, ["--zone=Mars/Olympus"], "is no time zone"),
        (STATIONS, ["--gateway=udp://radio"], "must look like"),
    ],
)
def test_a_mistake_is_named_and_nothing_is_made(tmp_path, stations, options, complaint):
    refused = init(tmp_path, stations, *options)
    assert (refused.returncode, complaint in refused.stderr, (tmp_path / "basin").exists()) == (
        2,
        True,
        False,
    )


@pytest.mark.slow
def test_the_base_serves_without_its_gateway_stops_cleanly_and_starts_again_where_it_was(folder):
    with Serve(folder.path).once_up() as base, base.client() as client:
        assert "out of reach" in eventually(lambda: [w for w in base.warnings() if "yet" not in w])[0]
        before_ms = now_ms(folder)
        assert client.submit(flood()).admitted
        submitted_ms, shown = client.query("flood").submitted_ms, client.deployment()
        assert before_ms - 100 <= submitted_ms <= now_ms(folder) + 100
        assert (shown.start, shown.time_zone, shown.emulated, shown.finish_ms) == (
            folder.site.start,
            ZONE,
            False,
            None,
        )
        assert base.http("GET", "/api/v1/emulator").status_code == 404
        assert (base.stop(), base.events()[-1]) == (0, "stopped")
    with Serve(folder.path).once_up() as base, base.client() as client:
        assert (client.query("flood").state, client.query("flood").submitted_ms) == ("running", submitted_ms)


def test_a_routine_restart_leaves_no_notice_but_a_crash_and_a_restore_do(folder, tmp_path):
    def notices_in_a_life(ended_by):
        with Serve(folder.path).once_up() as base, base.client() as client:
            assert client.submit(flood()).admitted
            notices = client.status().notices
            base.stop(ended_by)
        return notices

    [first] = notices_in_a_life(signal.SIGTERM)
    started = folder.site.origin.time_of(first.at_ms).isoformat(" ", "seconds")
    assert f"started at {started} with no queries" in first.text
    assert meshjoin("backup", folder.path, tmp_path / "backup").returncode == 0
    assert notices_in_a_life(signal.SIGKILL) == [first]
    assert len(notices_in_a_life(signal.SIGTERM)) == 2
    assert meshjoin("restore", folder.path, tmp_path / "backup", "--yes").returncode == 0
    assert len(notices_in_a_life(signal.SIGTERM)) == 2  # the first, and one for the restore


def test_a_gateway_that_sends_rubbish_restarts_or_is_unplugged_costs_only_time(folder):
    radio, node = plug_in(folder), Seal(1, folder.mesh_key, 0, senders=4)

    def rejects_one_more_frame():
        before = client.status().rejected_frames
        sent = radio.hear(1, BASE, 0, b"fake", b"not sealed with the key")
        eventually(lambda: client.status().rejected_frames == before + 1)
        return sent

    with Serve(folder.path).once_up() as base, base.client() as client:
        source, destination, counter, tag, payload = eventually(lambda: radio.transmitted)[0]
        told = eventually(lambda: radio.times_ms)
        assert (source, destination) == (BASE, 0xFFFF)
        assert node.open(now_ms(folder), Frame(source, BROADCAST, counter, payload, tag))
        zero_ms = folder.site.start.timestamp() * 1000
        eventually(lambda: abs(told[-1][0] - zero_ms - told[-1][1]) < 100)

        sent = rejects_one_more_frame()
        radio.babble(Random(1).randbytes(3_000) + sent + sent[:20])
        rejects_one_more_frame()
        assert client.status().rejected_frames == 2
        assert "meshjoin_gateway_damaged_packets_total 0" not in base.http("GET", "/metrics").text

        sessions = radio.sessions
        radio.restart()
        eventually(lambda: radio.sessions > sessions)
        rejects_one_more_frame()

        radio.unplug()
        eventually(lambda: "meshjoin_gateway_connected 0" in base.http("GET", "/metrics").text)
        radio = plug_in(folder, radio.fence)
        eventually(lambda: radio.sessions and not base.warnings())
        rejects_one_more_frame()
    radio.unplug()


@pytest.mark.slow
def test_a_base_that_the_gateway_refuses_transmits_nothing_and_says_why(folder):
    radio = plug_in(folder, fence=2**62)
    with Serve(folder.path).once_up() as base:
        eventually(lambda: "obeys a later base" in "".join(base.warnings()))
    radio.unplug()
    assert (radio.sessions, radio.transmitted) == (0, [])


@pytest.mark.slow
def test_a_base_whose_clock_is_behind_its_store_refuses_to_start(folder):
    store = Store(folder.path / "base.sqlite", True, 0)
    with store.transaction(now_ms(folder) + 3_600_000):
        pass
    store.close()
    with Serve(folder.path) as base:
        assert base.process.wait(120) == 2
    assert "Set this machine's clock" in base.output.read_text()


def test_a_mistake_in_the_folder_is_named(folder):
    path = folder.path / MANIFEST_NAME
    path.write_text(path.read_text().replace(ZONE, "Nowhere"))
    assert "deployment.toml: base.zone" in meshjoin("serve", folder.path).stderr


@pytest.mark.slow
def test_systemd_hears_from_the_loop(folder, monkeypatch):
    address = f"meshjoin-test-{os.getpid()}-{time.time_ns()}"
    monkeypatch.setenv("NOTIFY_SOCKET", f"@{address}")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(f"\0{address}")
        systemd.settimeout(120)
        with Serve(folder.path):
            assert [systemd.recv(100) for _ in range(3)] == [b"WATCHDOG=1"] * 3
