"""Entries of docs/known-issues.md. Each makes what an earlier release could have left."""

import json

from tests.support.commands import meshjoin
from tests.support.known_issues import known_issue, promised
from tests.support.releases import unpack


def verified_with_dates_in_1970(tmp_path):
    """For that release the added condition was always true, so these are the reports that it would give."""
    unpack("26dd028", tmp_path)
    records = json.loads((path := tmp_path / "finished" / "queries.json").read_text())
    [inside] = (each for each in records if each["name"] == "inside")
    inside["sql"] = inside["sql"].replace("mm > 8", "mm > 8 AND year(epoch_ms(ts)) = 1970")
    path.write_text(json.dumps(records))
    return meshjoin("verify", tmp_path / "scenario", tmp_path / "finished")


def test_reports_from_when_every_date_was_in_1970_pass(tmp_path):
    verified = verified_with_dates_in_1970(tmp_path)
    assert verified.returncode == 0, verified.stdout + verified.stderr


@known_issue("verify-blames-old-reports")
def test_so_do_those_of_a_folder_that_was_upgraded_with_no_note_of_that(tmp_path):
    verified_with_dates_in_1970(tmp_path)
    facts = json.loads((path := tmp_path / "finished" / "run.json").read_text())
    del facts["dates_from_1970"]
    path.write_text(json.dumps(facts))
    verified = meshjoin("verify", tmp_path / "scenario", tmp_path / "finished")
    assert verified.returncode == 0 or "inside" in verified.stdout, verified.stderr
    promised(verified.returncode == 0, verified.stdout)
