"""Records a scenario on the wall clock, with its nodes pooled in a few processes.

Then `meshjoin verify OUT/played OUT/run` judges what clients got."""

import sys
from argparse import ArgumentParser
from pathlib import Path

from tests.outside.pooled.drill import Drill
from tests.outside.pooled.evidence import gather, lateness

parser = ArgumentParser(description=__doc__)
parser.add_argument("scenario", type=Path)
parser.add_argument("out", type=Path)
parser.add_argument("--workers", type=int, default=4)
parser.add_argument("--lead-s", type=int, default=30, help="for the base and the nodes to start")
choice = parser.add_mutually_exclusive_group()
choice.add_argument("--form-until-s", type=int, help="only form the mesh: stop then, within the warm-up")
choice.add_argument("--formed", type=Path, help="start from the OUT of such a run, which stays as it is")
given = parser.parse_args()
drill = Drill(given.scenario, given.out, given.workers)
drill.take_up(given.formed) if given.formed else drill.found(given.lead_s)
if given.form_until_s:
    drill.form(1000 * given.form_until_s)
    sys.exit()
drill.record()
print(*(problems := gather(given.scenario, given.out)), lateness(given.out), sep="\n")
sys.exit(bool(problems))
