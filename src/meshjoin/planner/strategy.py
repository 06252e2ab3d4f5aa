"""What an operator can force the planner to do, and the shapes that a join site can take."""

from enum import StrEnum


class Shape(StrEnum):
    PATH = "path"
    CENTROID = "centroid"
    REGION = "region"


class Strategy(StrEnum):
    AUTO = "auto"
    SHIP_ALL = "ship-all"
    FILTER_ONLY = "filter-only"
    AT_BASE = "at-base"  # as auto, but no battery node joins two sources' tuples
    PATH = "path"
    CENTROID = "centroid"
    REGION = "region"

    @property
    def is_baseline(self) -> bool:
        """Everything is joined at the base, and bands take no account of a source's partners."""
        return self in (Strategy.SHIP_ALL, Strategy.FILTER_ONLY)

    @property
    def shape(self) -> Shape | None:
        return Shape(self.value) if self.value in tuple(Shape) else None
