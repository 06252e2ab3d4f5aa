"""A table's readings on their way in: exact values, each with the file and line that it came from."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from decimal import Decimal
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from meshjoin.scenario.importer.sheets import Mask, Rows
from meshjoin.scenario.importer.zones import Times
from meshjoin.scenario.model import ScenarioError

Codes = NDArray[np.int32]
NO_VALUE = -1


class Values:
    """The distinct values of a table's column. A reading holds the code of one, or NO_VALUE."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.codes: dict[Decimal, int] = {}
        self.unit: tuple[str, Path] | None = None

    def code_of(self, value: Decimal) -> int:
        return self.codes.setdefault(value, len(self.codes))


@dataclass(frozen=True, eq=False)
class Readings:
    """One table's, with the file and line of each. `codes` has an array for each of `columns`.

    What follows a header counts as a file of its own, since downloads may have been joined."""

    table: str
    paths: Sequence[Path]
    columns: Sequence[Values]
    file: NDArray[np.int32]
    line: Rows
    node: Rows
    time_ms: Times
    codes: Sequence[Codes]
    closing: Sequence[int]  # the nodes whose times end the spans that their values cover

    def only(self, rows: Rows | Mask) -> "Readings":
        arrays = {name: getattr(self, name)[rows] for name in ("file", "line", "node", "time_ms")}
        return replace(self, codes=[each[rows] for each in self.codes], **arrays)

    def place(self, row: int) -> str:
        return f"{self.paths[self.file[row]]}:{self.line[row]}"

    def error(self, row: int, problem: str) -> ScenarioError:
        return ScenarioError(f"{self.place(row)}: {problem}")

    def error_at(self, index: int, value: Decimal, problem: str) -> ScenarioError:
        return self.error((self.codes[index] == self.columns[index].codes[value]).argmax(), problem)

    def values_in(self, index: int) -> list[Decimal]:
        counts = np.bincount(self.codes[index] + 1, minlength=len(self.columns[index].codes) + 1)[1:]
        return [value for value, count in zip(self.columns[index].codes, counts, strict=True) if count]
