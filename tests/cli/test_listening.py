import pytest
from typer import BadParameter

from meshjoin.cli.listening import secured
from meshjoin.serve.access import Access
from tests.cli.test_scenario import meshjoin
from tests.serve.certificates import issue

EVERYWHERE = Access.new("0.0.0.0", 8443)


def test_plain_http_stays_on_loopback_unless_it_is_allowed(tmp_path):
    assert secured(Access.new("127.0.0.2", 80), None, None, False).url == "http://127.0.0.2:80"
    assert secured(EVERYWHERE, None, None, True) == EVERYWHERE
    refused = meshjoin("run", tmp_path / "scenario", "--out", tmp_path / "run", "--host", "0.0.0.0")
    assert (refused.returncode, "--allow-plain-http" in refused.stderr) == (2, True)
    assert not (tmp_path / "run").exists()


def test_a_restart_keeps_the_certificate_until_it_is_told_otherwise(tmp_path):
    files = issue(tmp_path / "ours")
    access = secured(EVERYWHERE, files.cert, files.key, False)
    assert access.url.startswith("https://")
    assert secured(access, None, None, False) == access
    assert secured(access, None, None, True) == EVERYWHERE


def test_a_certificate_without_its_own_key_is_refused_at_once(tmp_path):
    ours, others = issue(tmp_path / "ours"), issue(tmp_path / "others")
    for cert, key in ((ours.cert, others.key), (ours.cert, None), (ours.key, ours.key), (None, ours.key)):
        with pytest.raises(BadParameter):
            secured(EVERYWHERE, cert, key, False)
