"""All that a deployment's base keeps, and what brings each thing back once its disk is lost.

Whatever is irreplaceable is in the store, so the commit log takes it to the standbys, and a backup has it.
The gateways' journal has what has changed since. A test fails on any table, key or file that is not declared
here. A `*` in a name stands for anything.
"""

from enum import Enum


class Fate(Enum):
    JOURNAL = "irreplaceable: `contents` or `records` reads it for the journal, and `replay` puts it back"
    VALUE = "irreplaceable: a key that the journal takes as it is. A base that gets it back begins again"
    BULK = "irreplaceable once the logs have wrapped, and too large for a journal: `Saved` asks for backups"
    FOUNDED = "irreplaceable, and as it was when the folder was made: every backup and standby has it"
    MADE_AGAIN = "from the nodes' logs, from what the mesh says, or from something above"
    OWN = "true only of this copy or this machine, so another has its own"


def _declared(**names: str) -> dict[str, Fate]:
    return {each.strip(): Fate[fate] for fate, listed in names.items() for each in listed.split(";")}


TABLES = _declared(
    JOURNAL="queries; lookups; map_layers; questions; alarms; alarm_events; audit; state",
    BULK="reports; answers; stand_ins; readings; recalled; doubts; archived",
    MADE_AGAIN="evidence; batches; totals; newest; alarm_windows; alarm_floods; alarm_peaks",
    OWN="lives; notices; clock; checksums",
)
KEYS = _declared(
    JOURNAL="""alarm rules; ever alarms; former alarm rules; alarm place origins; first width; receivers;
        alarm rules of earlier texts;
        fleet changes by steps; last text by old rules; users by name; map layers; changes set aside""",
    VALUE="warmed up; season; setting deployment/scenario.toml; setting commissioned; setting keep_days",
    FOUNDED="mesh; deployment; deployment, further",
    MADE_AGAIN="""query plan*; rewritten plan*; zones; parents; unplaced; hellos; undercounted; harsh air;
        batteries; keys; coverage cursors;
        unconfirmed queries; shelf; open from; last heir; derived queries have followed; exercises;
        alarm timers; alarm timers round; alarm skipped seconds; former receivers; given queries; mqtt cursor;
        floods told before a loss; last event put back; early evidence has digests""",
    OWN="""position; lives; epoch; epochs; catalog version; floor; frames; clock anchor; wipe; leg; restored;
        stamps of changes; changes copied; vouched for; users not in doubt; may lack changes of the fleet;
        went back from; log that went back; queries owed since; restored backups ended; removed *;
        alarms that were over""",
)
"""Of the table `state`."""
FILES = _declared(
    JOURNAL="audit.jsonl; lost-changes-*.json; service.toml; deployment/scenario.toml",
    BULK="base.sqlite*; base.commits*; archive/*",
    FOUNDED="deployment/*; scenario_tables.json; mesh.key; gateways/0.json; gateways/tls.pem; api.json",
    MADE_AGAIN="gateways/*.json; mqtt.cursor; *.service",
    OWN="""settings.*; backup.last; base.backups*; writer.id; alone.since; users.*; service.jsonl*;
        *.pid; bases/*; emulator/*; emulator.socket""",
)
"""Of the base's folder. The first name that fits counts."""

VALUE_KEYS = tuple(key for key, fate in KEYS.items() if fate is Fate.VALUE)
JOURNALLED_KEYS = tuple(key for key, fate in KEYS.items() if fate in (Fate.JOURNAL, Fate.VALUE))
