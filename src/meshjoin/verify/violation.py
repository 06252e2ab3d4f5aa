"""The promises, and what a checker says when one is broken."""

from collections.abc import Collection
from dataclasses import dataclass
from enum import StrEnum

MOST_LISTED = 8


class Promise(StrEnum):
    EXACT = "exact"
    IN_ORDER = "in order"
    NEVER_PARTIAL = "never silently partial"
    ON_TIME = "on time"
    NOT_LOST = "delayed, not lost"
    SAVED = "saved"
    WITHIN_BUDGET = "within budget"
    OVER_THE_AIR = "over the air"
    NO_FAILURE = "no program fails"
    DATED = "dated"


@dataclass(frozen=True)
class Violation:
    promise: Promise
    detail: str

    def __str__(self) -> str:
        return f"{self.promise}: {self.detail}"


def seconds(time_ms: float) -> str:
    return f"{time_ms / 1000:.3f}".rstrip("0").removesuffix(".") + " s"


def listed(nodes: Collection[int]) -> str:
    more = f" and {len(nodes) - MOST_LISTED} more" if len(nodes) > MOST_LISTED else ""
    return ", ".join(map(str, sorted(nodes)[:MOST_LISTED])) + more
