import pytest


@pytest.fixture(autouse=True)
def no_time_server(monkeypatch):
    """This machine's would vouch for any time that a test makes up."""
    monkeypatch.setattr("meshjoin.service.clock._is_synchronised", lambda: False, raising=False)
