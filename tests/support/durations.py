"""How long tests take, which decides both what `make test` leaves out and what starts first.

`durations.json` lists each test that is not quick, with the mean seconds of its cases, and each long case by
itself. It goes by names alone, so a test can move to another file. A new case counts as the mean of the
others, and a new test as quick. A stale list costs only time: `make test-all` runs everything.

    python -m tests.support.durations build/tests.xml    # takes in a run's JUnit report, whole or in part
"""

import json
import re
import sys
from collections import defaultdict
from itertools import chain, zip_longest
from pathlib import Path
from statistics import fmean
from xml.etree import ElementTree

PATH = Path(__file__).parent.parent / "durations.json"
QUICK_S = 1.0  # all that are quicker take under three minutes of four cores
LONG_S = 10  # one that starts last keeps the run waiting no longer than this


def load(path=PATH):
    return json.loads(path.read_text())


def seconds_of(case, known):
    return known.get(case, known.get(_test_of(case), 0))


def longest_first(cases, seconds):
    """The long cases, each followed by a quick one, and then the others in their own order.

    A worker of xdist claims its next case before it starts on one. If that were long too, it would wait
    behind the first while other workers stood idle."""
    long = sorted((case for case in cases if seconds(case) >= LONG_S), key=seconds, reverse=True)
    quick = [case for case in cases if seconds(case) < QUICK_S][: len(long)]
    first = [case for case in chain(*zip_longest(long, quick)) if case is not None]
    return list(dict.fromkeys([*first, *cases]))


def measured_in(report):
    """A case that was skipped says nothing of its length, unlike one that failed as expected."""
    return [
        (case.get("name"), float(case.get("time")))
        for case in ElementTree.parse(report).iter("testcase")
        if case.find("skipped[@type='pytest.skip']") is None
    ]


def updated(known, measured):
    by_test, ran = defaultdict(list), {case for case, _ in measured}
    for case, seconds in measured:
        by_test[_test_of(case)].append(seconds)
    kept = {name: seconds for name, seconds in known.items() if name not in by_test and name not in ran}
    slow = {test: fmean(times) for test, times in by_test.items() if fmean(times) >= QUICK_S}
    long = {case: s for case, s in measured if max(s, slow.get(_test_of(case), 0)) >= LONG_S}
    return {name: round(seconds, 1) for name, seconds in sorted((kept | long | slow).items())}


def _test_of(case):
    return case.partition("[")[0]


def main(report):
    written = {
        name for path in PATH.parent.rglob("test_*.py") for name in re.findall(r"\w+", path.read_text())
    }
    written.add("runTest")  # what Hypothesis calls every state machine
    known = updated(load(), measured_in(report))
    current = {name: seconds for name, seconds in known.items() if _test_of(name) in written}
    PATH.write_text(json.dumps(current, indent=0) + "\n")


if __name__ == "__main__":
    main(*sys.argv[1:])
