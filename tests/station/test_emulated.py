"""`meshjoin emulate` and `meshjoin serve` as separate programs, with real node processes and a standby."""

import shutil
import signal
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from itertools import cycle

import httpx
import pytest

from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe, Weather
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.access import LOOPBACK, Role, reserve_port
from meshjoin.serve.client import Client
from meshjoin.serve.schemas import Report
from tests.cli.test_scenario import meshjoin
from tests.emulator.meshes import table
from tests.postgres import new_database
from tests.serve.meshes import eventually, flood
from tests.station.commands import Command, Serve

SPEED = 10
TAKEOVER_S = 30
SILENT_STREAM_S = 15


class Basin:
    """Its queries are submitted in the warm-up, so it owes just what its scenario says."""

    def __init__(self, folder, gateway, stack):
        self.folder, self._stack = folder, stack
        self.scenario, self.run, self.deployment = folder / "scenario", folder / "run", folder / "first"
        recipe = Recipe("basin", nodes=20, queries=3, weather=Weather.STEADY, warmup_s=300, duration_s=3600)
        write_scenario(replace(build_scenario(recipe, self.scenario), origin=None))
        options = ["--from", self.scenario, "--gateway", gateway, "--zone=Asia/Kolkata"]
        assert meshjoin("init", self.deployment, *options).returncode == 0
        shutil.copytree(self.deployment, folder / "second")

    def emulate(self, *options):
        arguments = ["emulate", self.scenario, "--deployment", self.deployment, "--out", self.run, *options]
        return self._stack.enter_context(Command(self.folder / "emulator.output", *arguments))

    def serve(self, name, *options):
        return self._stack.enter_context(Serve(self.folder / name, *options))

    def submit_to(self, base):
        with base.client() as client:
            for sql in (self.scenario / "queries.sql").read_text().split(";")[:-1]:
                assert client.submit(sql.strip()).admitted

    def verify(self):
        verified = meshjoin("verify", self.scenario, self.run)
        assert verified.returncode == 0, verified.stdout + verified.stderr


@pytest.fixture
def over_tcp(tmp_path):
    with reserve_port(LOOPBACK, 0) as reserved, ExitStack() as stack:
        yield Basin(tmp_path, f"tcp://{LOOPBACK}:{reserved.getsockname()[1]}", stack)


@pytest.fixture
def over_serial(tmp_path):
    with ExitStack() as stack:
        yield Basin(tmp_path, tmp_path / "tty", stack)


@contextmanager
def following(*bases):
    """The reports that a client gets from one stream, which it resumes on whichever base answers."""
    reports, stop = [], threading.Event()

    def follow():
        for base in cycle(bases):
            headers = {"Authorization": f"Bearer {base.access.viewer_token}"}
            headers["Last-Event-ID"] = str(reports[-1].report if reports else 0)
            url = f"{base.access.url}/api/v1/stream"
            with (
                suppress(httpx.TransportError),
                httpx.stream("GET", url, headers=headers, timeout=SILENT_STREAM_S, trust_env=False) as stream,
            ):
                lines = (line for line in stream.iter_lines() if line.startswith("data: "))
                for line in lines:
                    reports.append(Report.model_validate_json(line.removeprefix("data: ")))
            if stop.wait(0.1):
                return

    threading.Thread(target=follow, daemon=True).start()
    yield reports
    stop.set()


def await_reports(reports, base):
    """Complete ones, on windows that end after this moment."""
    with base.client() as client:
        now_ms = client.status().now_ms
    eventually(lambda: any(r.window_end_ms > now_ms + 30_000 and r.rows and not r.missing for r in reports))


@pytest.mark.slow
@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_the_standby_takes_over_and_nothing_is_lost_or_repeated(over_tcp, harm):
    basin, store = over_tcp, f"--store={new_database()}"
    emulator, first = basin.emulate(f"--speed={SPEED}", store), basin.serve("first", store).once_up()
    basin.submit_to(first)
    second = basin.serve("second", store)
    with following(first, second) as reports:
        eventually(lambda: reports and "standby" in second.events())
        assert not second.is_up()
        with first.client() as client:
            assert client.submit(flood("confirmed")).admitted
        first.process.send_signal(harm)
        harmed_s = time.monotonic()
        second.once_up()
        assert time.monotonic() - harmed_s < TAKEOVER_S
        await_reports(reports, second)
        if harm == signal.SIGSTOP:
            first.process.send_signal(signal.SIGCONT)
            eventually(lambda: first.events()[-1] == "standby")
            assert ("lease lost" in first.events(), first.is_up()) == (True, False)
        eventually(lambda: any(report.query == "confirmed" for report in reports))
        await_reports(reports, second)
        received = list(reports)
        with second.client() as client:
            assert received == list(client.reports())[: len(received)]
    assert emulator.stop() == 130
    assert emulator.output.read_text().count("has claimed the gateway") == 2
    assert [(row["kind"], row["nodes"]) for row in table(basin.run / "outages.csv")] == [("crash", "0")]
    basin.verify()


@pytest.mark.slow
def test_in_real_time_the_radio_of_a_frozen_base_is_off_for_just_as_long_as_the_record_says(over_tcp):
    emulator = over_tcp.emulate(f"--store={over_tcp.deployment / 'base.sqlite'}")
    over_tcp.submit_to(base := over_tcp.serve("first").once_up())
    base.process.send_signal(signal.SIGSTOP)
    eventually(lambda: "has lost its base" in emulator.output.read_text())
    base.process.send_signal(signal.SIGCONT)
    eventually(lambda: emulator.output.read_text().count("has claimed the gateway") > 1)
    assert emulator.stop() == 130
    assert ("crash", "0") in [(row["kind"], row["nodes"]) for row in table(over_tcp.run / "outages.csv")]
    over_tcp.verify()


@pytest.mark.slow
def test_over_a_serial_line_either_end_may_restart(over_serial):
    basin, store = over_serial, f"--store={over_serial.deployment / 'base.sqlite'}"
    emulator, base = basin.emulate(f"--speed={SPEED}"), basin.serve("first").once_up()
    basin.submit_to(base)
    with following(base) as reports:
        eventually(lambda: reports)
        assert reports[0].window_end.utcoffset().total_seconds() == 5.5 * 3_600
        emulator.stop(signal.SIGKILL)
        eventually(lambda: "out of reach" in "".join(base.warnings()))
        emulator = basin.emulate("--resume", store)
        eventually(lambda: not base.warnings())
        await_reports(reports, base)
    assert base.stop() == 0
    with following(base := basin.serve("first").once_up()) as again:
        await_reports(again, base)
    assert again[: len(reports)] == reports
    assert emulator.stop() == 130
    basin.verify()


@pytest.mark.slow
def test_an_emulator_refuses_the_deployment_of_another_mesh(over_tcp):
    path = over_tcp.scenario / "scenario.toml"
    path.write_text(path.read_text().replace("bitrate = 20000", "bitrate = 9600"))
    emulator = over_tcp.emulate()
    assert (emulator.process.wait(120), "in its settings" in emulator.output.read_text()) == (2, True)


@pytest.mark.slow
def test_the_standby_has_the_users_the_revocations_and_the_fleet(over_tcp):
    basin, store = over_tcp, f"--store={new_database()}"
    emulator, first = basin.emulate(f"--speed={SPEED}", store), basin.serve("first", store).once_up()
    basin.submit_to(first)
    second = basin.serve("second", store)
    with following(first, second) as reports, Client.for_run(first.folder) as administrator:
        eventually(lambda: reports and "standby" in second.events())
        administrator.put_user("asha", Role.OPERATOR)
        kept, revoked = (administrator.issue_token("asha") for _ in range(2))
        administrator.revoke_token(revoked.id)
        with Client(first.access.url, kept.secret) as asha:
            gauge = next(asha.rows(eventually(lambda: [r for r in reports if r.rows])[0].report))["gauge"]
            change = asha.change_fleet([{"action": "retire", "node": gauge}])
        first.stop(signal.SIGKILL)
        eventually(lambda: any(report.window_start_ms >= change.from_ms + 60_000 for report in reports))
    answers = (second.http("GET", "/api/v1/identity", token.secret) for token in (kept, revoked))
    assert [answer.status_code for answer in answers] == [200, 401]
    with Client.for_run(second.folder) as administrator:
        assert [entry.status for entry in administrator.audit_log("asha")] == [None, 201]
        assert administrator.fleet_changes() == [change]
    assert emulator.stop() == 130 and (basin.run / "fleet.json").exists()
    basin.verify()
