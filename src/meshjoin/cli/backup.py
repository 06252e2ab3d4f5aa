"""`meshjoin backup` and `meshjoin restore`: a base's folder to one file, and back."""

from pathlib import Path
from shlex import quote
from typing import Annotated

from typer import Argument, Option


def backup(
    folder: Annotated[
        Path, Argument(help="The folder of a run or of a deployment. Its base may be running.")
    ],
    file: Annotated[Path, Argument(help="The backup to write, such as monday.zip. Best on another disk.")],
    scenario: Annotated[
        Path | None, Option(help="A run's scenario folder.", show_default="the one that it names")
    ] = None,
    leaves_disk: Annotated[
        bool, Option("--leaves-disk", help="You will copy the file to another disk, so count it as there.")
    ] = False,
    since: Annotated[
        Path | None, Option(metavar="EARLIER", help="Leave out what this backup has. Keep the two together.")
    ] = None,
) -> None:
    """Copy all that a base needs into one file: its store, key and tokens, and its mesh's description."""
    from meshjoin.backup.chain import left_on_disk_of
    from meshjoin.backup.folder import back_up
    from meshjoin.emulator.run_backup import kind_of

    reports = back_up(folder, file, kind_of(folder, scenario), leaves_disk, since)
    print(
        f"Wrote {file}: {reports:,} reports, {file.stat().st_size / 1e6:,.1f} MB. "
        "It holds the mesh's key and the tokens, so keep it private."
    )
    if file in (left := left_on_disk_of(folder, file)):
        print("It is on the base's own disk, so it counts as no copy. If you move it, give --leaves-disk.")
    elif left:
        print(
            f"It needs {left[0]}, which is on the base's own disk, so it counts as no copy. "
            "Take a whole backup to another disk."
        )


def restore(
    file: Annotated[Path, Argument(help="A file that `meshjoin backup` wrote.")],
    folder: Annotated[Path, Argument(help="A new or empty folder.")],
    # Gains the users' tokens before any gateway has connected, or where none keeps a journal. Off, since a
    # backup cannot know who was removed after it. Turn it on if you know that nobody was.
    # See journal/decisions/journal-at-the-gateways.md.
    keep_users: Annotated[
        bool, Option("--keep-users", help="Let the backup's users in. Only if none has been removed since.")
    ] = False,
) -> None:
    """Make a base's folder again from a backup, on this machine or another."""
    from meshjoin.backup import folder as folders
    from meshjoin.emulator.run_backup import SCENARIO_NAME, kind_of
    from meshjoin.emulator.run_folder import is_finished

    is_run, log, is_linked, owner = folders.restore(file, folder, keep_users, kind_of)
    where = quote(str(folder))
    print(f"Restored {folder}.")
    if not (is_run or is_linked or keep_users):
        print(
            "Later changes come back from the gateways, once they connect. Until then it has no named users, "
            "as some may have been removed since. If none has been, you may restore with --keep-users."
        )
    if is_linked and log and not log.is_file():
        print(
            f"Its commit log {log} holds all that has been confirmed since, but that disk is not mounted. No "
            "base starts until you mount it, or name the log's new place with --commit-log. If it is lost "
            f"for good, delete the link {folder}/base.commits."
        )
    elif is_linked:
        print(f"Its commit log is still at {log}, and will bring it up to date.")
    elif owner:
        print(
            f"Its commit log {log} holds all that has been confirmed since, but still belongs to "
            f"{owner.parent}. If no base will run there again, delete {log}.owner, and name the log "
            "with --commit-log at the very first start."
        )
    elif log:
        print(
            f"Its commit log was {log}, which is not here. If that disk has survived, it holds all that "
            "has been confirmed since: name the file with --commit-log at the very first start."
        )
    if not is_finished(folder):
        start = f"run {where}/{SCENARIO_NAME} --out {where} --resume" if is_run else f"serve {where}"
        print(f"Once the old base has stopped for good, carry on with: meshjoin {start}")
