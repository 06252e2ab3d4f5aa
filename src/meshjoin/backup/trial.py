"""Tries a deployment's backup: whatever would forbid a base to start on its files forbids the backup."""

from contextlib import closing
from functools import partial
from pathlib import Path

from meshjoin.base.catalog.fleet import with_changes
from meshjoin.scenario.model import ScenarioError
from meshjoin.serve.access import Access
from meshjoin.service.credentials import server_tls
from meshjoin.service.folder import Folder
from meshjoin.store.file import connect_to_read
from meshjoin.store.lookups import table_versions
from meshjoin.store.tables import state_of


def require_a_start(restored: Path, original: Path) -> None:
    """Raises OSError, which names the original's files."""
    try:
        folder = Folder.open(restored)
        with closing(connect_to_read(folder.store_path)) as db:
            folder.require_unedited(partial(state_of, db))
            folder.equip_gateways(with_changes(folder.deployment, table_versions(db)))
        Access.load(restored)
        server_tls(folder.tls_path)
        if https := folder.config.https:
            server_tls(original / https.certificate, original / https.key)  # they may lie outside it
    except (OSError, ScenarioError) as error:
        cause = str(error).replace(str(restored), str(original))
        raise OSError(f"no backup has been made, since no base could start on it: {cause}") from None
