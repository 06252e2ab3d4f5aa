"""Whom a report names: one source of each unsettled pair, and why."""

from collections.abc import Callable

import numpy as np

from meshjoin.base.evidence.proof import Unsettled
from meshjoin.base.evidence.views import View


class Naming:
    """For one report. Masks are by index."""

    def __init__(
        self,
        choices: Callable[[np.ndarray], list[np.ndarray]],
        in_trouble: np.ndarray | None,
        severed: np.ndarray,
        reachable: np.ndarray,
    ) -> None:
        """`choices` are in order of preference, given who is waited for. A listing has no `in_trouble`."""
        self._choices, self._in_trouble, self._severed = choices, in_trouble, severed
        self.reluctance = 1 + 4 * ~reachable
        self._is_lost = np.zeros(len(severed), bool)

    def extended(
        self, named: np.ndarray, pairs: Unsettled, view: View, may_name: np.ndarray | bool
    ) -> np.ndarray | None:
        """To these pairs. None if the choices are not enough."""
        wanted = np.bincount(pairs.wanted, minlength=len(named)) > 0
        self._is_lost |= wanted & view.has_lost
        choices = (choice & may_name for choice in (self._is_lost, *self._choices(wanted)))
        if (chosen := pairs.name([named, *choices])) is None:
            return None
        if self._in_trouble is not None:  # a partner that was named in its place would lose all its readings
            chosen |= wanted & may_name & (view.has_lost | self._in_trouble)
        return named | chosen

    def with_leavers(
        self, named: np.ndarray, pairs: Unsettled, view: View, is_leaver: np.ndarray, is_fixed: np.ndarray
    ) -> np.ndarray | None:
        """A leaver is named if it is waited for. It stands in only for a partner that may not be named."""
        own = np.concatenate(
            [pairs.wanted, pairs.left[is_fixed[pairs.right]], pairs.right[is_fixed[pairs.left]]]
        )
        named = named | is_leaver & (np.bincount(own, minlength=len(named)) > 0)
        return self.extended(named, pairs, view, ~(is_leaver | is_fixed))

    def causes(self, named: np.ndarray, was_down: np.ndarray) -> dict[int, str]:
        at = np.flatnonzero(named | was_down)
        causes = np.where(
            (self._is_lost | ~named)[at], "hole", np.where(self._severed[at], "unreachable", "late")
        )
        return dict(zip(at.tolist(), causes.tolist(), strict=True))
