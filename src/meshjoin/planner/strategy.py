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
    PATH = "path"
    CENTROID = "centroid"
    REGION = "region"

    @property
    def shape(self) -> Shape | None:
        return Shape(self.value) if self.value in tuple(Shape) else None
