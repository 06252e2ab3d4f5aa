import pytest

from tests.base.disk import Disk


@pytest.fixture
def disk():
    with Disk().mounted() as disk:
        yield disk
