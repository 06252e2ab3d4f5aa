"""import.toml, both ways: the user's choices, and the description of each layout of file."""

import tomllib
from dataclasses import replace
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any

from pydantic import TypeAdapter, ValidationError

from meshjoin.scenario.importer.description import Description, Role, pairs, text_of
from meshjoin.scenario.importer.sheets import Sheet
from meshjoin.scenario.importer.sources import Remarks, Sources
from meshjoin.scenario.model import ScenarioError

CHOICES = (
    *("encoding", "usual_markers", "missing", "codes", "measured", "keep_flags", "drop_flags", "may_round"),
    *("summed", "running_totals", "skipped", "text", "columns", "gaps"),
    *("drop_duplicates", "merge_series", "skip_bad_lines"),
)
_DEFAULTS = Sources(Path(), {})


def _chosen(sources: Sources) -> dict[str, Any]:
    return {name: value for name in CHOICES if (value := getattr(sources, name)) != getattr(_DEFAULTS, name)}


def saved_text(sources: Sources, remarks: Remarks, most_files: int | None = None) -> str:
    choices = "".join(f"{each}\n" for each in pairs(_chosen(replace(sources, codes=remarks.codes))))
    read = {(each.files, *each.columns) for each in remarks.descriptions}
    unread = [each for each in remarks.passed_over if (each.files, *each.columns) not in read]
    return choices + "\n" * bool(choices) + text_of([*remarks.descriptions, *unread], most_files)


def with_saved(sources: Sources, path: Path) -> Sources:
    """The options in `sources` add to the file's lists, and replace its other choices."""
    try:
        document = tomllib.loads(path.read_text("utf-8-sig"))
        if unknown := sorted(document.keys() - {*CHOICES, "layout"}):
            raise ScenarioError.at(path, None, f"{unknown[0]} is none of layout, {', '.join(CHOICES)}")
        saved = TypeAdapter(Sources).validate_python(
            {"stations": "", "readings": {}, "layout": [], **document}
        )
    except ValidationError as error:
        first = error.errors()[0]
        place = ".".join(str(each + 1 if isinstance(each, int) else each) for each in first["loc"])
        raise ScenarioError.at(path, None, f"{place}: {first['msg']}") from None
    except (OSError, ValueError) as error:
        raise ScenarioError.at(path, None, f"cannot be read as a description: {error}") from None
    choices = _chosen(saved)
    for name, value in _chosen(sources).items():
        choices[name] = [*choices.get(name, ()), *value] if isinstance(value, list | tuple) else value
    roles = dict.fromkeys(sources.skipped, Role.UNUSED) | dict(sources.roles)
    return replace(sources, **choices, roles=roles, layout=saved.layout)


def described(sheet: Sheet, sources: Sources) -> Description:
    """What the user has said of this sheet: by the options, or else by the layouts that have its columns."""
    options = Description(**{name: getattr(sources, name) for name in Sources.OF_A_LAYOUT})
    if sources.layout is None:
        return options
    labels = [label for label in sheet.labels if label and not sources.role_given(label)]

    def distance(each: Description) -> tuple[int, bool, int]:
        is_named = any(str(sheet.path) == path or fnmatchcase(str(sheet.path), path) for path in each.files)
        return sum(label not in each.columns for label in labels), not is_named, len(each.columns)

    if not (alike := [each for each in sources.layout if each.format in (None, sheet.format.name)]):
        raise sheet.error(None, f"this is {sheet.format.name}, for which the description has no layout")
    least = min(map(distance, alike))
    nearest = [each for each in alike if distance(each) == least]
    if unknown := [label for label in labels if label not in nearest[0].columns]:
        problem = f"the column {unknown[0]!r} has no role in the description"
        raise sheet.error(None, f"{problem}. Give it one there, or with --role")
    settings, columns = dict[str, Any](), nearest[0].columns
    for each in nearest:
        own = {name: value for name, value in each.settings.items() if name not in options.settings}
        differing = [name for name, value in own.items() if settings.setdefault(name, value) != value]
        if differing := differing + [label for label in labels if each.columns.get(label) != columns[label]]:
            problem = f"two layouts fit this file, and differ in {differing[0]}"
            raise sheet.error(None, f"{problem}. Add it to the `files` of one")
    return replace(options, **settings, columns=columns)
