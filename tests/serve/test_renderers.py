"""The processes that make downloads."""

import asyncio
from contextlib import closing

import pytest

from meshjoin.base.errors import StoreUnreachable
from meshjoin.serve.access import LOOPBACK, reserve_port
from meshjoin.serve.data.jobs import Setting
from meshjoin.serve.renderers import FEW_ROWS, Renderers


@pytest.mark.slow
def test_a_store_that_is_down_when_they_start_is_an_ordinary_error(revised, flooded):
    """The API answers it with 503."""
    with reserve_port(LOOPBACK, 0) as nobody:
        url = f"postgresql://meshjoin@{LOOPBACK}:{nobody.getsockname()[1]}/basin"
        renderers = Renderers(Setting(url, flooded.deployment, None, "run"), None)
        large = revised[0].model_copy(update={"total_rows": FEW_ROWS + 1})
        with closing(renderers), pytest.raises(StoreUnreachable):
            asyncio.run(renderers.render(large, "window", "csv"))


@pytest.mark.slow
def test_a_small_file_does_not_wait_for_them_to_start_and_is_the_same_as_theirs(
    monkeypatch, revised, flooded
):
    def download():
        path = f"/api/v1/reports/{revised[1].report}/download"
        return flooded.http("GET", path).raise_for_status().content

    with monkeypatch.context() as patch:
        patch.setattr(Renderers, "_ask", lambda *_: asyncio.Event().wait())
        at_once = download()
    monkeypatch.setattr("meshjoin.serve.renderers.FEW_ROWS", 0)
    assert revised[1].total_rows and download() == at_once
