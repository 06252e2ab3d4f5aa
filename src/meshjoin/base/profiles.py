"""How each query would have fared in the past season. That is slow to work out, so it is kept."""

from collections.abc import Sequence
from dataclasses import replace

from meshjoin.base.catalog import Entry
from meshjoin.deployment import Deployment
from meshjoin.planner.season import Profile, Season
from meshjoin.query.join import Join
from meshjoin.query.logical import Query
from meshjoin.query.parse import parse


class Profiles:
    def __init__(self, deployment: Deployment) -> None:
        self.season = Season(deployment)
        self._deployment = deployment
        self._by_text: dict[str, Profile] = {}

    def of_query(self, query: Query) -> Profile:
        """Any thread may ask."""
        if not (profile := self._by_text.get(query.sql)):
            # THE MESH RUNS ONLY LISTINGS OVER TWO TABLES: `parse` raises QueryError for any other query.
            profile = self.season.profile(Join(parse(query.sql, self._deployment), self._deployment))
        self._by_text[query.sql] = profile
        return profile

    def of(self, entry: Entry) -> Profile:
        """With the entry's own join, by which the planner tells two submissions of one text apart."""
        return replace(self.of_query(entry.query), join=entry.join)

    def keep_only(self, entries: Sequence[Entry]) -> None:
        self._by_text = {entry.query.sql: self.of_query(entry.query) for entry in entries}
