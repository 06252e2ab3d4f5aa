"""A query's name has one spelling, and is found in any case."""

import pytest

from meshjoin.serve.errors import Refused
from tests.support.served import WARMUP_S, flood


def test_a_name_cannot_be_spelt_anew_behind_its_clients_backs(client):
    assert "spelt flood" in client.preview(flood("Flood")).reason
    with pytest.raises(Refused, match="spelt flood"):
        client.replace("flood", flood("Flood", mm=9), override_energy=True)
    client.drop("flood")
    with pytest.raises(Refused, match="spelt flood"):
        client.submit(flood("Flood"), override_energy=True)


def test_its_reports_are_found_however_a_request_writes_it(mesh, client):
    mesh.advance(WARMUP_S + 120)
    reports = list(client.reports("flood"))
    assert reports and list(client.reports("FLOOD")) == reports
    assert client.latest("FLOOD") == reports[-1:]
    streamed = mesh.http("GET", "/api/v1/stream?query=FLOOD&follow=false").text
    assert streamed.count("event: report") == len(reports)
