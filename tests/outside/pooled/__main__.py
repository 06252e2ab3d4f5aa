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
parser.add_argument("--bases", type=int, choices=(1, 3), default=1)
parser.add_argument("--clients", type=int, default=0, help="besides the one that records")
parser.add_argument("--lose-s", type=int, help="when the machine of the active one of three bases is lost")
choice = parser.add_mutually_exclusive_group()
choice.add_argument("--form-until-s", type=int, help="only form the mesh: stop then, within the warm-up")
choice.add_argument("--formed", type=Path, help="start from the OUT of such a run, which stays as it is")
given = parser.parse_args()
drill = Drill(given.scenario, given.out, given.workers)
drill.take_up(given.formed) if given.formed else drill.found(given.lead_s)
if given.form_until_s:
    drill.form(1000 * given.form_until_s)
    sys.exit()
site = drill.record(given.bases, given.clients, given.lose_s and 1000 * given.lose_s)
problems = gather(given.scenario, given.out, site, given.clients)
print(*problems, lateness(given.out), *drill.costs(), sep="\n")
sys.exit(bool(problems))
