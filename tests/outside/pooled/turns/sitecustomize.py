"""Python runs this as it starts. It has a base note each long turn, with all that came in before the next."""

import os
import time

from meshjoin.base.turn import Turn

LONG_S = 0.5
_begin = Turn.begin


def begin(turn):
    _begin(turn)
    if turn._worked_s > LONG_S:
        with open(os.environ["TURNS"], "a") as file:
            print(f"{time.time():.1f},{turn._worked_s:.2f}", file=file)


Turn.begin = begin
