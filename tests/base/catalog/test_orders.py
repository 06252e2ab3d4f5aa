"""Changes that wait for room in the store."""

import pytest

from meshjoin.base.catalog.orders import RETRY_MS, Orders
from meshjoin.base.errors import StoreError
from tests.base.results.test_answers import TOTALS, Base

SQL = f"CREATE QUERY totals AS {TOTALS} WINDOW TUMBLING (SIZE 30 SECONDS)"


@pytest.fixture
def base(tmp_path, disk):
    return Base(tmp_path / "base.sqlite")


def times_ms(base):
    return [(record.submitted_ms, record.dropped_ms) for record in base.catalog.records]


def test_with_room_each_is_carried_out_at_once_as_of_the_time_that_it_states(base):
    orders, fleet_changed_ms = Orders(base.api), []
    assert orders.submit(1_000, SQL, submitted_ms=500).admitted
    orders.drop(2_000, "totals", dropped_ms=1_500)
    orders.drop(2_000, "one_that_was_refused")
    orders.change_fleet(3_000, fleet_changed_ms.append)
    assert (times_ms(base), fleet_changed_ms) == ([(500, 1_500)], [3_000])


def test_on_a_full_disk_they_wait_in_order_are_retried_now_and_then_and_keep_their_times(base, disk):
    orders = Orders(base.api)
    disk.fill()
    assert orders.submit(1_000, SQL) is None
    orders.drop(2_000, "totals")
    disk.make_room()
    assert not orders.retry(2_000 + RETRY_MS - 1) and times_ms(base) == []
    assert orders.retry(2_000 + RETRY_MS) and times_ms(base) == [(1_000, 2_000)]


def test_nothing_may_overtake_them_and_they_go_to_whichever_catalog_is_in_use_by_then(base, disk):
    orders = Orders(base.api)
    disk.fill()
    orders.submit(1_000, SQL)
    disk.make_room()
    with pytest.raises(StoreError, match="earlier changes are waiting"):
        orders.finish(2_000, try_now=False)
    base.restart()
    orders.use(base.api)
    orders.finish(2_000, try_now=True)
    assert times_ms(base) == [(1_000, None)]
