import pytest

from meshjoin.client import Mesh


@pytest.fixture
def analyst(mesh):
    with Mesh(mesh.access.url, mesh.access.viewer_token) as client:
        yield client
