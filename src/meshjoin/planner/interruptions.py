"""Which stations missed a part of the survey, going by how many frames each counted from its neighbours.

Weak links thin those counts, and scatter them. A station that slept has nearly all the frames of the time for
which it was awake, so its counts crowd under one ceiling. Both are fitted, and the likelier is believed.
"""

from math import comb

import numpy as np

from meshjoin.wire.messages import QUALITY_STEPS

ODDS = 100  # by which an interruption must be the likelier, for all the stations with thin counts together
MOST_AWAKE = 13  # of the frames. To miss fewer makes no link look weak
FITS = 5  # for each frame: one that came as the station woke was heard from only some neighbours
UNLIKELY = 1e-4  # is any count at least, so that a stray one decides nothing


def were_interrupted(
    listed: np.ndarray, unlisted: np.ndarray, at_most: np.ndarray, quality: float
) -> np.ndarray:
    """All are by index. `listed` says how many neighbours had each count, and the `unlisted` ones had
    `at_most` so many. A sound link delivers `quality` of its frames."""
    steps = np.arange(1, FITS * QUALITY_STEPS) / FITS
    weak = [_binomial(QUALITY_STEPS, frames / QUALITY_STEPS) for frames in steps]
    awake = [
        (1 - frames % 1) * _binomial(int(frames), quality) + frames % 1 * _binomial(int(frames) + 1, quality)
        for frames in steps[steps <= MOST_AWAKE]
    ]

    def best_fit(accounts: list[np.ndarray]) -> np.ndarray:
        chances = np.transpose(accounts)  # by [count, account]
        of_each, of_fewer = (np.log(each + UNLIKELY) for each in (chances, chances.cumsum(axis=0)))
        return (listed @ of_each + unlisted[:, None] * of_fewer[at_most]).max(axis=1)

    is_thin = ~listed[:, MOST_AWAKE + 1 :].any(axis=1)
    log_odds = is_thin * (best_fit(awake) - best_fit(weak))
    return (log_odds > 0) & (log_odds.sum() > np.log(ODDS))


def _binomial(frames: int, share: float) -> np.ndarray:
    chances = [comb(frames, n) * share**n * (1 - share) ** (frames - n) for n in range(frames + 1)]
    return np.array(chances + [0] * (QUALITY_STEPS - frames))
