import pytest

from tests.support.handmade import Handmade


@pytest.fixture
def run(tmp_path):
    return Handmade(tmp_path)
