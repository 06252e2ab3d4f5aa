"""One way to run a block."""

from typing import NamedTuple

from meshjoin.query.logical import Block
from meshjoin.wire.digest import Keep
from meshjoin.wire.plan import NO_LEAD, NO_WINDOW, Mode, Window

BlockKey = tuple[int, int]
"""A query's id, and the place of one of its blocks."""


class Placement(NamedTuple):
    block: Block
    mode: Mode
    lead: int = NO_LEAD
    window: Window = NO_WINDOW  # unless the base joins the readings
    by_source: bool = False  # the window has several panes, so a source's totals must be kept apart
    is_unfiltered: bool = False
    keeps: tuple[Keep, ...] = ()  # for each side, if its tuples are digests
    is_at_base: bool = False  # no battery node joins those digests
