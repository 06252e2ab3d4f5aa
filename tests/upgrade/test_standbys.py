"""Three machines that an earlier release really ran go on, with their stores and etcd's data."""

import json
from contextlib import ExitStack

import pytest

from tests.support.deployments import await_ports
from tests.support.installed import program
from tests.support.releases import has_all_of, start, unpack_state
from tests.support.rolling_upgrade import FIXTURE_PORTS, MACHINES, Machine, end, until


@pytest.mark.parametrize("commit", ["a52fd72", "cdc81c1", "9ef89c6"])
def test_each_base_has_all_that_was_confirmed_though_the_last_commit_was_in_no_store(tmp_path, commit):
    program("etcd")
    unpack_state(f"{commit}-standbys", tmp_path)
    then = json.loads((tmp_path / "site.json").read_text())
    machines = [Machine(tmp_path, name) for name in MACHINES]
    with ExitStack() as held:
        held.callback(await_ports(FIXTURE_PORTS))
        held.callback(lambda: print((tmp_path / "output.txt").read_text()))
        for machine in machines:
            held.callback(machine.stop)
            machine.start()
        held.callback(end, start(tmp_path, "emulate", "scenario", "--base", "site", "--out", "new-nodes"))
        until("a change", lambda: machines[1].call("PUT", "/tables/next", text="word\nnew\n"))
        for machine in machines:
            now = until("an answer", machine.everything)
            assert then["rows"] and has_all_of(now["rows"], then["rows"])
            assert has_all_of(now["reports"][: len(then["reports"])], then["reports"])
            tables = {each["name"]: each for each in now["tables"]}
            assert all(has_all_of(tables.pop(each["name"]), each) for each in then["tables"])
            assert tables.keys() == {"last", "next"}
            assert machine.call("GET", "/identity", then["ada"])["role"] == "viewer"
            for path, listed in then["watch"].items():
                assert listed and has_all_of(machine.get(f"/{path}")[: len(listed)], listed)
