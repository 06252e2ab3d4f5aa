"""Records a deployment's clients under faults, and holds the record against the promises.

Given a folder that holds a record, it only checks that. Exits with 1 if a promise is broken.
"""

import json
import signal
import sys
from argparse import ArgumentParser
from pathlib import Path

from tests.outside.deployment.drill import record
from tests.outside.deployment.oracle.doctor import unnoticed
from tests.outside.deployment.oracle.verdict import judge

SIZES = {
    "seed": 1,
    "nodes": 900,
    "gateways": 3,
    "queries": 17,
    "zone-nodes": 300,
    "warmup-s": 180,
    "faults-s": 540,
    "calm-s": 200,
}

parser = ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path)
for option, default in SIZES.items():
    parser.add_argument(f"--{option}", type=int, default=default)
parser.add_argument("--show", type=int, default=4, help="breaches of each promise")
parser.add_argument(
    "--doctor", action="store_true", help="falsify the record in many ways, and name any not noticed"
)
given = parser.parse_args()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
if not (folder := given.folder.resolve()).exists():
    record(folder, given)
if given.doctor:
    sys.exit(unnoticed(folder) or 0)
judged = judge(folder)
print(json.dumps(dict(sorted(judged.counts.items())), indent=1))
for promise, breaches in sorted(judged.broken.items()):
    print(f"BROKEN {promise}: {len(breaches)}", *breaches[: given.show], sep="\n    ")
print("" if judged.ends else "The record is unfinished.")
sys.exit(bool(judged.broken))
