"""What a drill starts from: a storm, a deployment, a certificate, and the queries that clients will send."""

import re
import subprocess
from pathlib import Path
from random import Random

from tests.outside import oddities
from tests.outside.recorder import MESHJOIN

WARMUP_S = 300
DURATION_S = 3_600  # far more than is used: a served base has no end, so its readings must not run out


def meshjoin(*arguments: object) -> None:
    subprocess.run([*MESHJOIN, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def prepare(folder: Path, seed: int, nodes: int, queries: int, gateway: str) -> None:
    """`queries` counts those of `oddities`."""
    scenario = folder / "scenario"
    meshjoin(
        "scenario", "new", scenario, "--preset=storm", f"--seed={seed}", f"--nodes={nodes}",
        f"--queries={queries - len(oddities.TEXTS)}", f"--warmup-s={WARMUP_S}", f"--duration-s={DURATION_S}",
        "--no-must-last-season",
    )  # fmt: skip
    oddities.spoil_readings(scenario, Random(f"{seed}/readings"))
    (scenario / "queries.sql").rename(folder / "standing.sql")
    (scenario / "queries.sql").touch()
    meshjoin("init", folder / "deployment", "--from", scenario, "--gateway", gateway)
    request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=base"
    files = ["-keyout", "key.pem", "-out", "cert.pem"]
    subprocess.run(["openssl", *request.split(), *files], cwd=folder, check=True, capture_output=True)


def standing_queries(folder: Path) -> dict[str, str]:
    """By name."""
    texts = [text.strip() for text in (folder / "standing.sql").read_text().split(";")[:-1]]
    return {re.findall(r"CREATE QUERY (\w+)", text)[0]: text for text in texts + oddities.TEXTS}
