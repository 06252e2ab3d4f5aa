"""A trial of the swarm, saved as one small file that no change to the generator can alter.

The file is an ordinary scenario folder in a .tar.xz, with a trial.json beside scenario.toml. Nothing
is rounded or left out. The Parquet files are stored uncompressed, in encodings that leave long runs
of equal bytes, so that xz makes them about a quarter of their usual size.
"""

import io
import json
import lzma
import tarfile
from dataclasses import asdict, dataclass, fields
from pathlib import Path, PurePosixPath

import pyarrow as pa
import pyarrow.parquet as pq

from meshjoin.scenario.model import ScenarioError

SUFFIX = ".tar.xz"
_NOTES = "trial.json"


@dataclass(frozen=True)
class Notes:
    """What a replay needs besides the scenario.

    `rehearsal_draws` is set if the scenario still lacks the fault that a rehearsal aims. It says how many
    random numbers the other aimed faults have used, so that the rehearsal makes the same choices.
    """

    strategy: str
    summary: str
    full_size: bool
    rehearsal_draws: int | None = None


def archive_name(seed: int, *options: bool) -> str:
    names = zip(("-full", "-odd", "-gateways", "-sampled", "-drift"), options, strict=False)
    return f"{seed}{''.join(name for name, is_set in names if is_set)}{SUFFIX}"


def archives_in(folder: Path, full_size: bool) -> list[Path]:
    """Those of one size, at any depth."""
    return sorted(path for path in folder.rglob(f"*{SUFFIX}") if ("-full" in path.name) == full_size)


def pack(scenario_folder: Path, notes: Notes) -> bytes:
    files = {_NOTES: json.dumps(asdict(notes), indent=2).encode()}
    for path in sorted(scenario_folder.rglob("*.*")):
        content = _compressible(pq.read_table(path)) if path.suffix == ".parquet" else path.read_bytes()
        files.setdefault(path.relative_to(scenario_folder).as_posix(), content)
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w:xz") as archive:
        for name, content in files.items():
            entry = tarfile.TarInfo(name)
            entry.size = len(content)
            archive.addfile(entry, io.BytesIO(content))
    return packed.getvalue()


def _compressible(table: pa.Table) -> bytes:
    """Nodes and times rise steadily, so they go as differences. Values are split into high and low bytes."""
    encodings = {
        name: "DELTA_BINARY_PACKED" if name in ("node", "ts") else "BYTE_STREAM_SPLIT"
        for name in table.column_names
    }
    content = io.BytesIO()
    pq.write_table(
        table,
        content,
        compression="none",
        use_dictionary=False,
        store_decimal_as_integer=True,
        column_encoding=encodings,
    )
    return content.getvalue()


def unpack(path: Path, scenario_folder: Path) -> Notes:
    """Writes only plain files, and only inside `scenario_folder`, whatever the archive says."""
    try:
        with tarfile.open(path, mode="r:xz") as archive:
            for entry in archive:
                name = PurePosixPath(entry.name)
                if name.is_absolute() or ".." in name.parts:
                    raise ScenarioError.at(path, None, f"{name} lies outside the scenario")
                if entry.isfile() and (content := archive.extractfile(entry)):
                    (scenario_folder / name).parent.mkdir(parents=True, exist_ok=True)
                    (scenario_folder / name).write_bytes(content.read())
    except (tarfile.TarError, lzma.LZMAError, EOFError):
        raise ScenarioError.at(path, None, "is not a trial that the swarm has saved") from None
    saved = json.loads((scenario_folder / _NOTES).read_text())
    return Notes(**{field.name: saved[field.name] for field in fields(Notes) if field.name in saved})
