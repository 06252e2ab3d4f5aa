"""A start that lacks many versions' plans, as after an upgrade or a restore, makes them on several cores."""

import os
from collections.abc import Callable, Sequence
from concurrent.futures.process import BrokenProcessPool
from contextlib import suppress

from meshjoin.deployment import Deployment
from meshjoin.pools import WorkerPool, result_of
from meshjoin.query.logical import Query
from meshjoin.query.model import QueryError

TEXTS_FOR_A_PROCESS = 50  # which take about as long as it does to start
MOST_PROCESSES = 8

Text = tuple[str, bool]
"""Its SQL, and whether it goes by the old rules."""
Plan = Callable[[str, Deployment, bool], Query]


def planned_apart(plan: Plan, texts: Sequence[Text], deployment: Deployment) -> list[Query]:
    """Nothing, if they are few. Whatever is left out, for any reason, is planned when it is needed."""
    count = min(len(texts) // TEXTS_FOR_A_PROCESS, MOST_PROCESSES, len(os.sched_getaffinity(0)))
    planned = list[Query]()
    if count > 1:
        with suppress(BrokenProcessPool, OSError), WorkerPool(count) as pool:
            for job in [pool.submit(_plan_each, plan, texts[at::count], deployment) for at in range(count)]:
                planned += result_of(job)
    return planned


def _plan_each(plan: Plan, texts: Sequence[Text], deployment: Deployment) -> list[Query]:
    planned = []
    for sql, has_old_rules in texts:
        with suppress(QueryError):
            planned.append(plan(sql, deployment, has_old_rules))
    return planned
