"""A deployment on disk, and its base and its emulated mesh as real processes."""

import fcntl
import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import cache
from ipaddress import ip_address
from random import SystemRandom
from tempfile import gettempdir

import numpy as np
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from meshjoin.scenario.model import Scenario, ScheduledQuery, Trace
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.errors import Unreachable
from meshjoin.service.credentials import VALID_FROM, VALID_UNTIL
from tests.support.mesh import FLASH_FLOOD, PERIOD_MS, deployment_of

PATIENCE_S = 240


def showers(folder, hours=4, **settings):
    """A gauge, node 3, and two probes behind two relays. About half of their readings pass FLASH_FLOOD."""
    deployment = deployment_of("base", "relay relay", "rain soil soil", seconds=3600 * hours)
    deployment = replace(deployment, settings=replace(deployment.settings, **settings))
    readings = {}
    for node, threshold in {3: 80, 4: 950, 5: 950}.items():
        ts = np.arange(701 * node, deployment.settings.finish_ms, PERIOD_MS)
        values = threshold + np.random.default_rng(node).integers(-9, 10, (len(ts), 1))
        readings[node] = Trace(ts, values.astype(np.int16))
    queries = (ScheduledQuery("flash_flood", FLASH_FLOOD),)
    write_scenario(scenario := Scenario(folder, deployment, 1, frozenset(), queries, (), None, readings))
    return scenario


def certify(address, certificate_path, key_path):
    key, name, pem = (
        ec.generate_private_key(ec.SECP256R1()),
        x509.Name.from_rfc4514_string("CN=site"),
        Encoding.PEM,
    )
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, VALID_FROM, VALID_UNTIL)
    builder = builder.add_extension(x509.SubjectAlternativeName([x509.IPAddress(ip_address(address))]), False)
    certificate_path.write_bytes(builder.sign(key, SHA256()).public_bytes(pem))
    key_path.write_bytes(key.private_bytes(pem, PrivateFormat.PKCS8, NoEncryption()))


@cache
def _claims():
    """A file in which each port has a byte to lock, and the ports that this process has."""
    return os.open(f"{gettempdir()}/meshjoin-ports-{os.getuid()}", os.O_WRONLY | os.O_CREAT, 0o600), set()


def free_port():
    """Neither the kernel nor another test is given it, so it stays free while a base is down."""
    file, own = _claims()
    while True:
        if (port := SystemRandom().randrange(10_000, 32_000)) not in own:
            with suppress(OSError):
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, port)
                socket.create_server(("127.0.0.1", port)).close()
                own.add(port)
                return port


def await_ports(ports):
    """For a fixture that names its own, below those that are drawn. Another run may have them."""
    fcntl.lockf(_claims()[0], fcntl.LOCK_EX, len(ports), ports[0])
    return lambda: fcntl.lockf(_claims()[0], fcntl.LOCK_UN, len(ports), ports[0])


def free_ports(count):
    return [free_port() for _ in range(count)]


def ports():
    return "--port", free_port(), "--gateway-port", free_port()


@contextmanager
def commands(log_path):
    """Gives what starts one. All are ended with the block, and what they have written is shown."""
    started = []

    def start(*arguments):
        command = [sys.executable, "-m", "meshjoin.cli.main", *map(str, arguments)]
        with log_path.open("a") as log:
            started.append(subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True))
        return started[-1]

    try:
        yield start
    finally:
        for process in (process for process in started if process.poll() is None):
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        if started:  # or there is no log, and that error would hide the block's own
            print(log_path.read_text())


def once(condition):
    """Returns its first true value. The base may be away meanwhile."""
    give_up_s = time.monotonic() + PATIENCE_S
    while True:
        with suppress(Unreachable):
            if value := condition():
                return value
        assert time.monotonic() < give_up_s, "it never happened"
        time.sleep(0.05)
