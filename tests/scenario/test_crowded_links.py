from itertools import permutations

import pytest

from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.read import read_scenario

MANIFEST = """warmup_s = 240
duration_s = 600
[radio]
bitrate = 1200
[tables.rain]
period_s = 10
columns = { mm = "DECIMAL(5,1)" }
"""


def test_measured_links_tell_whether_a_mesh_would_jam_its_channel(tmp_path):
    def with_links(pairs):
        (tmp_path / "links.csv").write_text("src,dst,pdr\n" + "".join(f"{a},{b},0.9\n" for a, b in pairs))
        return read_scenario(tmp_path)

    (tmp_path / "scenario.toml").write_text(MANIFEST)
    (tmp_path / "queries.sql").touch()
    relays = "".join(f"{node},relay,{node},0\n" for node in range(1, 52))
    (tmp_path / "nodes.csv").write_text(f"node,kind,x,y\n0,base,0,0\n{relays}")
    assert len(with_links((a, b) for a, b in permutations(range(52), 2) if abs(a - b) == 1).links) == 102
    with pytest.raises(ScenarioError, match=r"links\.csv.* has 51 others"):
        with_links(permutations(range(52), 2))
