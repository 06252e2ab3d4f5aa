"""With real processes: what was confirmed through the API is back after the base has lost its store."""

from contextlib import suppress

import pytest

from meshjoin.serve.errors import Unreachable
from tests.support.served import eventually

OVER = """CREATE QUERY over AS SELECT count(*) AS n FROM rain r, limits l WHERE r.mm > l.mm AND l.place = 0
WINDOW TUMBLING (SIZE 30 SECONDS)"""


def limits(mm):
    """Longer than one datagram."""
    return "place,mm\n" + "".join(f"{place},{mm}\n" for place in range(200))


@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_a_table_its_query_and_a_pause_are_repeated(live, kind):
    with live.client() as client:
        client.load_table("limits", limits(-1.5))
        client.submit(OVER)
        version = client.load_table("limits", limits(100.5)).version
        client.pause("flood")
        before = client.table("limits")
        queries = [(query.query_id, query.name, query.state) for query in client.queries()]
        assert [each[1:] for each in queries] == [("flood", "paused"), ("over", "running")]
        with suppress(Unreachable):  # the base may be gone before it answers
            client.inject(kind, [0], 10)

        def has_returned():
            """No answer, not even the first, may show the store as the fault left it."""
            with suppress(Unreachable):
                notices, table = client.status().notices, client.table("limits")
                assert (table.version, table.rows) == (version, before.rows)
                assert [(query.query_id, query.name, query.state) for query in client.queries()] == queries
                return notices

        eventually(has_returned)
