"""A base that has heard nothing yet, to judge a scenario's queries on its map with no mesh running."""

import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from meshjoin.base.catalog.edits import NoSuchQuery
from meshjoin.base.catalog_api import CatalogApi
from meshjoin.base.with_radio import BaseWithRadio
from meshjoin.planner.strategy import Strategy
from meshjoin.scenario.model import Scenario


@contextmanager
def offline_catalog_api(scenario: Scenario, strategy: Strategy = Strategy.AUTO) -> Iterator[CatalogApi]:
    with tempfile.TemporaryDirectory() as scratch:
        store_path = Path(scratch, "base.sqlite")
        with closing(
            BaseWithRadio(scenario.deployment, bytes(16), store_path, strategy, 0, scenario.seed, False)
        ) as base:
            yield base.catalog_api


def refusals(scenario: Scenario) -> list[dict[str, str | None]]:
    """Each query is judged beside those that run when it is submitted."""
    submissions = [(query.submit_ms, False, query) for query in scenario.queries]
    drops = [(query.drop_ms, True, query) for query in scenario.queries if query.drop_ms is not None]
    found: list[dict[str, str | None]] = []
    with offline_catalog_api(scenario) as catalog_api:
        for at_ms, is_drop, query in sorted(drops + submissions, key=lambda order: order[0]):
            if is_drop:
                with suppress(NoSuchQuery):
                    catalog_api.drop(at_ms, query.name)
            elif not (decision := catalog_api.submit(at_ms, query.sql)).admitted:
                found.append({"query": decision.query, "reason": decision.reason})
    return found
