import pytest

from tests.support.disk import Disk


@pytest.fixture
def disk():
    with Disk().mounted() as disk:
        yield disk
