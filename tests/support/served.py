"""Small meshes with the real service beside their base: one in virtual time, and one of real processes."""

import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from datetime import UTC, datetime

import httpx
from prometheus_client.parser import text_string_to_metric_families

from meshjoin.cli.run import INTERRUPTED
from meshjoin.emulator.run_folder import FAILURES_NAME
from meshjoin.lab.served import ServedSimulation
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe, Weather
from meshjoin.scenario.model import Fault, Origin, ScheduledQuery
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.access import ACCESS_NAME, Access
from meshjoin.serve.client import Client

PATIENCE_S = 120  # only a failing test waits this long
WARMUP_S = 180
SPEED = 30
ORIGIN = Origin(51.5, -2.5, datetime(2026, 3, 1, 22, tzinfo=UTC))
DOWNPOUR = {"rain": {"mm": 25}, "soil": {"saturation": 99}}


def flood(name="flood", mm=8):
    return f"""CREATE QUERY {name} AS
SELECT r.node AS gauge, r.ts AS rain_ts, r.mm, s.node AS probe, s.ts AS soil_ts
FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 250)
WHERE r.mm > {mm} AND s.saturation >= 95
WINDOW TUMBLING (SIZE 30 SECONDS)"""


def dry_basin(folder):
    """It runs for longer than any test, with one query, and nothing matches until a storm is started."""
    recipe = Recipe("basin", nodes=20, weather=Weather.DRY, warmup_s=WARMUP_S, duration_s=6 * 3600)
    return replace(build_scenario(recipe, folder), queries=(ScheduledQuery("flood", flood()),), origin=ORIGIN)


def eventually(find):
    """What `find` returns, once that is true."""
    deadline_s = time.monotonic() + PATIENCE_S
    while not (found := find()):
        assert time.monotonic() < deadline_s, "it never happened"
        time.sleep(0.05)
    return found


class Served:
    access: Access

    def client(self):
        return Client(self.access.url, self.access.operator_token)

    def http(self, method, path, token=None, headers=(), **options):
        headers = {
            "Authorization": f"Bearer {self.access.operator_token if token is None else token}".strip(),
            **dict(headers),
        }
        url = self.access.url + path
        return httpx.request(method, url, headers=headers, trust_env=False, timeout=PATIENCE_S, **options)

    def is_up(self):
        with suppress(httpx.TransportError):
            return self.http("GET", "/healthz").is_success
        return False


class VirtualMesh(Served, ServedSimulation):
    def __init__(self, folder, broker=None, change=lambda scenario: scenario, strategy="auto", processes=0):
        self.folder, self.calls = folder, 0
        super().__init__(change(dry_basin(folder)), folder, strategy, broker, processes)

    def call(self, function):
        self.calls += 1
        return super().call(function)

    def rain(self, for_s=10**6):
        self._simulation.world.storm(
            0, 0, 1e6, self.now_ms + 1000 * for_s, {"rain": {0: 250}, "soil": {0: 990}}
        )

    def cut_off(self, node, for_s):
        self._simulation.inject(Fault(self.now_ms, self.now_ms + for_s * 1000, "partition", (node,)))

    def strike_base(self, kind, for_s):
        """The service dies with it, and starts again when it does."""
        self.stop_service()
        self._loop.submit(
            self._simulation.inject, Fault(self.now_ms, self.now_ms + for_s * 1000, kind, (0,))
        ).result()
        self.advance(for_s + 1)
        self.start_service()

    @property
    def emulator(self):
        return self

    def observe(self):
        """Enough of an emulator for the console."""
        motes = self._simulation.world.motes
        return [], self.call(lambda *_: {n: mote.device.usage().peak_ram_bytes for n, mote in motes.items()})


class LiveMesh(Served):
    def __init__(self, run):
        self.run, self.access = run, Access.load(run)


@contextmanager
def live_mesh(folder, *options):
    """`meshjoin run`, as a user starts it."""
    scenario, run = dry_basin(folder / "scenario"), folder / "run"
    write_scenario(scenario)
    command = [
        sys.executable,
        "-m",
        "meshjoin.cli.main",
        "run",
        scenario.folder,
        "--out",
        run,
        f"--speed={SPEED}",
    ]
    with (
        (folder / "output").open("w") as output,
        subprocess.Popen([*command, *options], stdout=output) as process,
    ):
        try:
            eventually((run / ACCESS_NAME).exists)
            mesh = LiveMesh(run)
            eventually(lambda: mesh.is_up() and mesh.http("GET", "/api/v1/queries").json())
            yield mesh
        finally:
            process.send_signal(signal.SIGINT)
    assert not (run / FAILURES_NAME).exists(), (run / FAILURES_NAME).read_text()
    assert process.returncode == INTERRUPTED


def meanwhile(mesh, function, *arguments):
    """What that returns, while the mesh runs."""
    with ThreadPoolExecutor(1) as thread:
        result = thread.submit(function, *arguments)
        eventually(lambda: result.done() or mesh.advance(2))
        return result.result()


def wipe(mesh):
    mesh.strike_base("wipe", 10)
    mesh.advance(240)


def scrape(mesh):
    families = text_string_to_metric_families(mesh.http("GET", "/metrics", mesh.access.viewer_token).text)
    return {
        (s.name.removeprefix("meshjoin_"), *s.labels.values()): s.value for f in families for s in f.samples
    }


ODD_NAME = '=Llŷn <b>&"]]>\r\nBcc: x@example.org\x01'


def oddly_named(scenario):
    deployment = scenario.deployment
    stations = (replace(s, static={**s.static, "name": f"{ODD_NAME} {s.node}"}) for s in deployment.stations)
    return replace(scenario, deployment=replace(deployment, stations=tuple(stations)))
