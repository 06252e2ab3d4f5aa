"""A mesh of real processes that serves HTTPS, and clients that check its certificate."""

import socket
import ssl

import httpx
import pytest

from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError
from meshjoin.serve.tls import pinned
from tests.cli.test_scenario import meshjoin
from tests.serve.certificates import issue
from tests.serve.meshes import live_mesh


def handshake(port, authority, newest, ciphers="ALL:@SECLEVEL=0"):
    context = ssl.create_default_context(cafile=authority)
    context.minimum_version, context.maximum_version = ssl.TLSVersion.MINIMUM_SUPPORTED, newest
    context.set_ciphers(ciphers)
    with socket.create_connection(("127.0.0.1", port)) as plain:
        try:
            with context.wrap_socket(plain, server_hostname="localhost") as secure:
                return secure.version()
        except OSError:
            return None


@pytest.mark.filterwarnings("ignore:ssl.TLSVersion")
def test_everything_is_served_over_tls_and_nothing_without_it(tmp_path, monkeypatch):
    ours, others = issue(tmp_path / "ours"), issue(tmp_path / "others")
    with live_mesh(tmp_path, "--tls-cert", ours.cert, "--tls-key", ours.key) as mesh:
        port, token = mesh.access.port, mesh.access.viewer_token
        url = f"https://localhost:{port}"
        with Client(url, token, ssl.create_default_context(cafile=ours.authority)) as client:
            assert next(client.watch()).query == "flood"

        versions = ssl.TLSVersion.TLSv1_3, ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_1
        assert [handshake(port, ours.authority, each) for each in versions] == ["TLSv1.3", "TLSv1.2", None]
        assert not handshake(port, ours.authority, ssl.TLSVersion.TLSv1_2, "ECDHE-ECDSA-AES128-SHA")
        with pytest.raises(httpx.TransportError):
            httpx.get(f"http://127.0.0.1:{port}/healthz", trust_env=False)
        with Client(url, token, pinned(others.cert)) as misled, pytest.raises(ApiError, match="not trusted"):
            next(misled.watch())

        assert meshjoin("status", "--run", mesh.run).returncode == 0
        monkeypatch.setenv("MESHJOIN_TOKEN", token)
        assert "is not trusted" in meshjoin("status", "--run", url).stderr
        monkeypatch.setenv("SSL_CERT_FILE", str(ours.authority))
        assert meshjoin("status", "--run", url).returncode == 0
        assert "mismatch" in meshjoin("status", "--run", mesh.access.url).stderr
