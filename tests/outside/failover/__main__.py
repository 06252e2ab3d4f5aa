"""The drill at any size. The scenario must have no faults, and outlast the drill."""

import json
import sys
import time
from argparse import ArgumentParser
from itertools import cycle, islice
from pathlib import Path
from random import Random

from tests.outside.failover.drill import on_this_machine, record
from tests.outside.failover.faults import FAULTS

parser = ArgumentParser(description=__doc__)
parser.add_argument("scenario", type=Path)
parser.add_argument("out", type=Path)
parser.add_argument("--faults", type=int, default=20)
parser.add_argument("--kinds", nargs="+", choices=FAULTS, default=list(FAULTS)[:5])
parser.add_argument("--rest-s", type=float, default=30, help="at most, before each fault")
parser.add_argument("--bases", type=Path, help="only record these, whose faults are somebody else's work")
parser.add_argument("--seconds", type=float, default=600, help="for which --bases are recorded")
given = parser.parse_args()
if given.bases:
    checker = record(given.scenario, given.bases, given.out, lambda _: time.sleep(given.seconds))
else:
    dice, faults = Random(1), list(islice(cycle(given.kinds), given.faults))
    checker = on_this_machine(
        given.scenario, given.out, faults, [dice.uniform(0, given.rest_s) for _ in faults]
    )
print(json.dumps(checker.figures(), indent=1), *(broken := checker.broken()), sep="\n")
sys.exit(bool(broken))
