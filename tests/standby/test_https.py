"""Bases whose APIs show certificates that the others know nothing of."""

import ssl
from ipaddress import IPv4Address
from urllib.parse import urlsplit

import httpx
import pytest
from cryptography import x509

from meshjoin.serve.access import LOOPBACK, Access
from meshjoin.service.credentials import make_certificate
from meshjoin.service.folder import CONFIG_NAME, Folder
from meshjoin.standby.survey import ACTIVE, STANDBY, survey
from tests.standby.members import founded
from tests.support.deployments import PATIENCE_S, free_ports, once

pytestmark = pytest.mark.slow


@pytest.fixture
def members(tmp_path):
    urls = (f"https://{LOOPBACK}:{port}" for port in free_ports(3))
    with founded(tmp_path, lambda each: each.model_copy(update={"api_url": next(urls)})) as members:
        yield members


def give_own_certificate(folder, port):
    with (folder / CONFIG_NAME).open("a") as config:
        config.write(
            f"[https]\ncertificate = 'own.pem'\nkey = 'own.pem'\nhost = '{LOOPBACK}'\nport = {port}\n"
        )
    return make_certificate(folder / "own.pem", [x509.IPAddress(IPv4Address(LOOPBACK))])


def test_each_takes_any_request_and_status_tells_of_one_that_cannot_be_reached(members):
    roster, certificates = members.rosters["a"], {}
    members.start("ab")
    for name in "ab":
        url = roster.machine(name).api_url
        certificates[url] = give_own_certificate(members.folders[name], urlsplit(url).port)
        members.command("serve", members.folders[name])
    once(lambda: {line.base for line in survey(roster)} >= {ACTIVE, STANDBY})
    headers = {"Authorization": f"Bearer {Access.load(members.folders['a']).operator_token}"}
    for url, certificate in certificates.items():
        with httpx.Client(verify=ssl.create_default_context(cadata=certificate), trust_env=False) as http:
            assert http.get(f"{url}/api/v1/status", headers=headers, timeout=PATIENCE_S).is_success
    a, *others = roster.machines
    closed = a.model_copy(update={"api_url": f"https://{LOOPBACK}:{free_ports(1)[0]}"})
    walled_off = roster.model_copy(update={"machines": (closed, *others)})
    once(lambda: survey(walled_off)[0].base == f"does not answer at {closed.api_url}")


def test_a_port_at_which_the_others_would_not_look_is_refused(members):
    give_own_certificate(members.folders["a"], free_ports(1)[0])
    with pytest.raises(OSError, match=f"port = {urlsplit(members.rosters['a'].own.api_url).port}"):
        Folder.open(members.folders["a"])
