"""What has a copy off the base's disk: at a gateway, in a backup, on a second disk or at a standby."""

import sqlite3
import threading
from collections.abc import Mapping
from contextlib import suppress

from meshjoin.base.archiving import schedule
from meshjoin.deployment import Deployment
from meshjoin.node.log import horizon_ms
from meshjoin.service.changes.contents import CATALOG, LAYER, QUESTIONS, RECEIVER, TOLD, USER
from meshjoin.service.changes.history import Stamped
from meshjoin.service.changes.replay import named
from meshjoin.service.changes.stamps import Stamp, Stamps
from meshjoin.service.changes.trust import fleets_of, saves_a_removal
from meshjoin.service.changes.versions import Versions
from meshjoin.service.folder import Folder
from meshjoin.service.last_backup import LastBackup
from meshjoin.store.errors import StoreError
from meshjoin.store.paths import share_a_disk
from meshjoin.store.store import Store

COPYING_S = 2.0  # for which an answer waits
COPIED = "changes copied"  # a key of the state: the stamps' `seen`, when gateways last had all of them
ON_ONE_DISK = "this change has taken effect, but is on the base's disk only, until a gateway has copied it"
UNVOUCHED = "nothing had to change, but the gateways may yet bring back a lost change that undoes this"
ON_TOO_FEW = (
    "this removal has taken effect, but too few gateways have copied it yet: "
    "if the base's disk is lost now, the user may come back"
)
CROWDED = (
    "the gateways have no room for earlier versions of tables that queries have read, "
    "and no backup has them: take one to another disk"
)
_KINDS = {"users": USER, "receivers": RECEIVER, "map-layers": LAYER}  # by the start of a request's path
_OF_THE_CATALOG = "queries", "tables", "marks", "archives", "alarm-rules", "fleet"


def changed_by(method: str, path: str) -> str | None:
    """The thing that a request is about, if any. For a new user, whose name is in the body, it is `USER`."""
    match method, path.split("/")[3:]:
        case _, [kind, *_] if kind in _OF_THE_CATALOG:
            return CATALOG
        case _, ["alarms", *_]:
            return TOLD
        case _, ["questions", *_]:
            return QUESTIONS
        case "POST", ["users"]:
            return USER
        case "PUT" | "DELETE", [kind, name] if kind in _KINDS:
            return _KINDS[kind] + (name.lower() if kind == "users" else name)
    return None


class Saved:
    def __init__(self, folder: Folder, store: Store) -> None:
        self._folder, self._store = folder, store
        self._has_second_disk = bool(folder.roster) or not share_a_disk(folder.store_path)
        self._news = threading.Condition()
        self._present, self._held = Stamps(), dict[int, Stamped | None]()
        self._deployment, self._fleets, self._is_copying = (
            folder.deployment,
            fleets_of(folder.deployment),
            False,
        )
        self._copied = Stamps(seen=store.state(COPIED) or {})
        self._uncopied: dict[str, Stamp] = {}
        self._crowded_ms = 0  # when the last version was loaded that a query has read, and no gateway keeps
        self._uncopied_ms = 0  # since when there has been any

    def follow(
        self,
        now_ms: int,
        present: Stamps,
        held: Mapping[int, Stamped | None],
        deployment: Deployment,
        is_copying: bool,
    ) -> None:
        """On the loop. `held` has what each gateway keeps that has shown it, and `is_copying` says whether
        any that can keep a journal is connected."""
        news = present, held, id(deployment), is_copying
        if news == (self._present, self._held, id(self._deployment), self._is_copying):
            return
        with self._news:
            if held != self._held and not self._has_second_disk:
                self._crowded_ms = min(map(_crowded_ms, filter(None, held.values())), default=0)
            self._present, self._held, self._is_copying = present, dict(held), is_copying
            if deployment is not self._deployment:
                self._deployment, self._fleets = deployment, fleets_of(deployment)
            self._news.notify_all()
        self._uncopied_ms = self._uncopied_ms if self._uncopied else now_ms
        self._uncopied = {
            name: each for name, each in present.things.items() if not self._is_copied(name, each)
        }
        if not (self._uncopied or self._has_second_disk) and self._copied.lacks_any_of(present):
            with suppress(StoreError):
                self._store.put_state(COPIED, present.seen)
                self._copied = present

    def await_copy(self, stamps: Stamps, thing: str) -> str | None:
        """On a request's thread. Returns what its answer must say, unless that thing is saved in time."""
        present = [name for name in stamps.things if name.startswith(USER) and stamps.digest_of(name)]
        meant = [each for each in stamps.things.items() if each[0] in (present if thing == USER else [thing])]

        def is_copied() -> bool:
            return all(self._is_copied(*each) for each in meant)

        def is_saved() -> bool:
            if thing == USER or not thing.startswith(USER):
                return is_copied()
            return all(saves_a_removal(self._holders(*each), self._fleets) for each in meant)

        with self._news:
            self._news.wait_for(lambda: is_saved() or not self._is_copying, COPYING_S)
            if not is_saved():
                return ON_TOO_FEW if is_copied() else ON_ONE_DISK
        return CROWDED if thing == CATALOG and self._is_crowded() else None

    def verdicts(self, now_ms: int, deployment: Deployment) -> dict[str, bool | None]:
        """For the mesh's alarm: whether changes and reports are safe. None while changes are on their way."""
        settings, first_ms = deployment.settings, self._store.read(_first_result_ms)
        logs_ms = (horizon_ms(table, settings.hardware.flash_bytes) for table in settings.tables.values())
        age_ms = 0
        if first_ms is not None and not self._has_second_disk:
            age_ms = now_ms - max(first_ms, LastBackup.of(self._folder.path).written_ms)
        return {"changes": self._are_changes_safe(now_ms), "reports": age_ms <= min(logs_ms, default=age_ms)}

    def warnings(self, now_ms: int) -> list[str]:
        if self._is_crowded():
            return [CROWDED]
        if self._are_changes_safe(now_ms) is not False:
            return []
        remedy = "connect a gateway that has room for them, or take a backup to another disk"
        return [f"changes to {named(self._uncopied)} are on the base's disk only: {remedy}"]

    def _is_crowded(self) -> bool:
        return bool(self._crowded_ms) and self._crowded_ms > LastBackup.of(self._folder.path).written_ms

    def _are_changes_safe(self, now_ms: int) -> bool | None:
        if self._is_crowded():
            return False
        dots = [each.asked for each in self._uncopied.values() if each.asked]
        if not dots or all(map(LastBackup.of(self._folder.path).stamps.has_seen, dots)):
            return True
        return False if now_ms - self._uncopied_ms >= 1000 * COPYING_S or not self._is_copying else None

    def _is_copied(self, thing: str, stamp: Stamp) -> bool:
        """Until every gateway has shown, an earlier start's word stands."""
        is_unsure = len(self._held) < len(self._fleets[-1])
        return bool(
            self._holders(thing, stamp) or (is_unsure and stamp.asked and self._copied.has_seen(stamp.asked))
        )

    def _holders(self, thing: str, stamp: Stamp) -> set[int]:
        """Of an operator's last change to it."""
        if self._has_second_disk or not (dot := stamp.asked):
            return self._fleets[-1]
        held = ((node, each) for node, each in self._held.items() if each and each.stamps.has_seen(dot))
        return {node for node, each in held if thing in each.contents or not each.stamps.digest_of(thing)}


def _crowded_ms(held: Stamped) -> int:
    versions = Versions(held.contents)
    lacking = {each for each in versions.all if each.rows not in held.contents}
    return max((each.loaded_ms for each in lacking and lacking & versions.read), default=0)


def _first_result_ms(db: sqlite3.Connection) -> int | None:
    """When the first report was made, or an archive set that has anything."""
    reported = "SELECT reported_at AS ms FROM reports ORDER BY report LIMIT 1"
    archived = "SELECT loaded_ms FROM lookups WHERE EXISTS (SELECT 1 FROM archived) AND name GLOB ? LIMIT 1"
    both = f"SELECT min(ms) FROM (SELECT * FROM ({reported}) UNION ALL SELECT * FROM ({archived}))"
    return db.execute(both, [f"{schedule.PREFIX}*"]).fetchone()[0]
