"""The alarms of an earlier release keep their windows and their pages, so that no flood is told again."""

from contextlib import closing

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.findings import place_of
from meshjoin.store.file import connect
from meshjoin.store.migrations import upgrade_store
from tests.support.releases import unpack


@pytest.mark.parametrize("commit", ["a52fd72", "66b8218", "cdc81c1"])
def test_each_open_alarm_has_its_matches_and_a_page_at_its_severity(tmp_path, commit):
    unpack(commit, tmp_path)
    upgrade_store(path := next((tmp_path / "site").rglob("base.sqlite")))
    with closing(connect(path)) as db:
        [(stored,)] = db.execute("SELECT count(*) FROM alarm_windows")
        windows = {
            name: records.windows(db, name, rule, ">", (0, 0), -1) for name, rule, _ in records.rules(db)
        }
        alarms = [each for each in records.open_alarms(db) if each.rule in windows]
    assert alarms and stored == sum(map(len, windows.values()))
    for alarm in alarms:
        place, own = place_of(alarm.place.values()), windows[alarm.rule]
        assert (alarm.alarm, alarm.severity) in [page for each in own for page in each.pages.get(place, ())]
        [last] = (each for each in own if each.end_ms == alarm.last_match_ms and place in each.matches)
        assert last.report and last.start_ms < last.end_ms
