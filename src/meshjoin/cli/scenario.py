"""`meshjoin scenario`: generate a scenario, import one from field data, or look one over."""

import json
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import asdict, replace
from pathlib import Path
from typing import Annotated, Any

import typer
from typer import Argument, Option

from meshjoin.cli.text import listed
from meshjoin.deployment import MacKind, Radio
from meshjoin.scenario.generate.recipe import PRESETS, Past, Recipe, Shape, Weather, Workload
from meshjoin.scenario.importer.description import (
    NAME,
    DateOrder,
    DecimalMark,
    Order,
    Role,
    Stamps,
    StationFrom,
)
from meshjoin.scenario.importer.sources import Gaps, Sources
from meshjoin.scenario.model import LARGEST_SETTING, Scenario, ScenarioError

app = typer.Typer(no_args_is_help=True, help="Generate, import and check scenarios.")

MOST_LISTED = 10
NewFolder = Annotated[Path, Argument(help="Where to write the scenario. Must be new or empty.")]


def _panel(title: str) -> Any:
    return lambda text: Option(help=text, rich_help_panel=title, show_default=False)


_map, _time, _sensors, _load = map(
    _panel, ("Map and radio", "Time", "Weather and sensors", "Queries and faults")
)


@app.command()
def new(
    context: typer.Context,
    folder: NewFolder,
    preset: Annotated[str, Option(help=f"What to start from: {', '.join(PRESETS)}.")] = "storm",
    seed: Annotated[int | None, Option(help="Another seed gives another map, weather and queries.")] = None,
    nodes: Annotated[int | None, _map("Nodes besides the base.")] = None,
    gateways: Annotated[int | None, _map("Gateways besides the base, on top of the nodes.")] = None,
    zone_nodes: Annotated[int | None, _map("A larger mesh is divided among its gateways.")] = None,
    shape: Annotated[Shape | None, _map("How the nodes are laid out.")] = None,
    distance_m: Annotated[int | None, _map("Length of the gorge, or distance to the regions.")] = None,
    separation_m: Annotated[int | None, _map("Distance between the two regions.")] = None,
    gauge_share: Annotated[float | None, _map("Share of sensors that are rain gauges.")] = None,
    stream_share: Annotated[float | None, _map("Share of sensors in a third, wider table.")] = None,
    sparse_ids: Annotated[bool | None, _map("Leave gaps between node ids.")] = None,
    patchy: Annotated[bool | None, _map("Write links.csv, with links of every quality.")] = None,
    misleading_share: Annotated[
        float | None, _map("Share of links that are one-way or defy the map.")
    ] = None,
    mast: Annotated[bool | None, _map("One node is heard by all, but hears only its neighbours.")] = None,
    loss: Annotated[float | None, _map("Share of frames that a link loses.")] = None,
    mac: Annotated[MacKind | None, _map("A sampled radio collides, and pays to listen.")] = None,
    drift_ppm: Annotated[float | None, _map("Clocks drift by up to this, and nodes learn the time.")] = None,
    true_loss: Annotated[float | None, _map("The loss in the air, if it is not what nodes are told.")] = None,
    burst_ms: Annotated[int | None, _map("Mean length of a link's burst. No node is told.")] = None,
    ram_bytes: Annotated[int | None, _map("Each node's memory.")] = None,
    battery_j: Annotated[float | None, _map("Each node's battery.")] = None,
    battery_spread: Annotated[float | None, _map("Batteries are up to this share emptier.")] = None,
    warmup_s: Annotated[int | None, _time("No window is owed before this.")] = None,
    duration_s: Annotated[int | None, _time("The last window ends here.")] = None,
    deadline_s: Annotated[int | None, _time("How soon after its end a window is due.")] = None,
    must_last_season: Annotated[bool | None, _time("Refuse queries that would drain a node.")] = None,
    weather: Annotated[Weather | None, _sensors("What the sky does.")] = None,
    history: Annotated[Past | None, _sensors("What the planner is told of the past season.")] = None,
    noise: Annotated[float | None, _sensors("Sensor noise; 1 is that of real sensors.")] = None,
    jitter_ms: Annotated[int | None, _sensors("Samples come up to this early or late.")] = None,
    skip_share: Annotated[float | None, _sensors("Share of samples never taken.")] = None,
    busy_share: Annotated[float | None, _sensors("Share of sensors that always sample in bursts.")] = None,
    burst: Annotated[int | None, _sensors("How many times faster a burst is.")] = None,
    queries: Annotated[int | None, _load("How many queries.")] = None,
    workload: Annotated[Workload | None, _load("What kind of queries.")] = None,
    scheduled_share: Annotated[float | None, _load("Share of queries that come late or go early.")] = None,
    repeated_rows: Annotated[bool | None, _load("Include queries whose rows repeat.")] = None,
    faults: Annotated[int | None, _load("How many faults.")] = None,
    mass_failures: Annotated[int | None, _load("How often 10 to 25% of nodes fail at once.")] = None,
    gateway_faults: Annotated[int | None, _load("How often gateways or their wires fail.")] = None,
    late_share: Annotated[float | None, _load("Share of nodes switched on after the warm-up.")] = None,
    base_disk_faults: Annotated[
        int | None, _load("How often the base's store is wiped or rolled back.")
    ] = None,
) -> None:
    """Generate a scenario from a preset. Any option overrides the preset's choice."""
    from meshjoin.scenario.generate.build import generate

    if preset not in PRESETS:
        raise typer.BadParameter(f"choose from {', '.join(PRESETS)}", param_hint="--preset")
    given = {name: value for name, value in context.params.items() if value is not None}
    try:
        print(_describe(generate(_overridden(PRESETS[preset], given), folder)))
    except MemoryError:
        raise ScenarioError("that is too large for this machine: ask for fewer nodes or less time") from None


def _overridden(recipe: Recipe, given: dict[str, Any]) -> Recipe:
    """Options are named after the fields of the recipe, of its radio, its air or its hardware."""

    def changed(part: Any) -> Any:
        return replace(part, **{name: value for name, value in given.items() if name in vars(part)})

    air = replace(changed(recipe.air), loss=given.get("true_loss", recipe.air.loss))
    radio = changed(recipe.radio)
    return replace(changed(recipe), radio=radio, air=air, hardware=changed(recipe.hardware).for_radio(radio))


def _each(flag: str, metavar: str, text: str) -> Any:
    return Option(flag, metavar=metavar, help=text, rich_help_panel=_CHOICES, show_default=False)


_CHOICES = "When the import stops and asks (each option may be repeated; a COLUMN may be a pattern)"
_WRITTEN = "How the files are written"
_choice, _written = map(_panel, (_CHOICES, _WRITTEN))


@app.command("import")
def import_(
    folder: NewFolder,
    stations: Annotated[Path, Option(help="CSV of station,kind,latitude,longitude, then any other columns.")],
    readings: Annotated[
        list[str],
        Option(
            metavar="KIND=PATH", help="A file of readings, or a folder or pattern of them. One for each kind."
        ),
    ],
    queries: Annotated[Path | None, Option(help="CREATE QUERY statements.")] = None,
    range_m: Annotated[
        float, Option(min=1, max=LARGEST_SETTING, help="How far the radios reach.")
    ] = Radio.range_m,
    warmup_s: Annotated[
        int, Option(min=0, max=86_400, help="The least time for the mesh to form before the first reading.")
    ] = 900,
    since: Annotated[str | None, Option("--from", metavar="TIME", help="Leave out earlier readings.")] = None,
    until: Annotated[str | None, Option(metavar="TIME", help="Leave out readings from then on.")] = None,
    description: Annotated[
        Path | None, _written(f"The {NAME} that an import saved, to read these files in the same way.")
    ] = None,
    roles: Annotated[
        list[str] | None,
        Option("--role", metavar="COLUMN=ROLE", help=f"One of {', '.join(Role)}.", rich_help_panel=_WRITTEN),
    ] = None,
    station_from: Annotated[StationFrom | None, _written("If a file's name and title disagree.")] = None,
    order: Annotated[Order | None, _written("Of each station's lines.")] = None,
    stamps: Annotated[Stamps | None, _written("Whether a time ends the span that its values cover.")] = None,
    zone: Annotated[
        str | None, _written("Of times that state none, such as Europe/London or +01:00. By default UTC.")
    ] = None,
    dates: Annotated[DateOrder | None, _written("The order in a date such as 01/02/2026.")] = None,
    decimal: Annotated[
        DecimalMark | None, _written("The decimal mark, if the numbers do not show it.")
    ] = None,
    encoding: Annotated[str, _written("If it is not UTF-8, such as cp1252.")] = Sources.encoding,
    usual_markers: Annotated[bool, _written("NA, NaN, -99.9, -9999 and the like stand for no value.")] = True,
    # Each of these gains the import of a file that is otherwise refused. All are off, since each changes
    # answers, so the choice is the user's. Make it when an error names it. See journal/decisions/import.md.
    missing: Annotated[list[str] | None, _each("--missing", "TEXT", "This stands for no value.")] = None,
    measured: Annotated[
        list[str] | None, _each("--measured", "COLUMN", "It has no codes such as -999.")
    ] = None,
    keep_flags: Annotated[list[str] | None, _each("--keep-flag", "FLAG", "Trust values so flagged.")] = None,
    drop_flags: Annotated[list[str] | None, _each("--drop-flag", "FLAG", "Leave such values out.")] = None,
    summed: Annotated[list[str] | None, _each("--sum", "COLUMN", "Add it up where a time repeats.")] = None,
    running_totals: Annotated[
        list[str] | None, _each("--running-total", "COLUMN", "Keep its greatest where a time repeats.")
    ] = None,
    merge_series: Annotated[
        bool, _each("--merge-series", "", "A station's series are parts of one.")
    ] = False,
    drop_duplicates: Annotated[bool, _each("--drop-duplicates", "", "Keep a repeated value once.")] = False,
    may_round: Annotated[list[str] | None, _each("--round", "COLUMN", "Let it lose decimal places.")] = None,
    skipped: Annotated[list[str] | None, _each("--skip-column", "COLUMN", "Leave it out.")] = None,
    columns: Annotated[
        list[str] | None, _each("--column", "KIND=COLUMN", "That kind has only the columns so given.")
    ] = None,
    text: Annotated[
        list[str] | None, _each("--text", "COLUMN", "This column of the stations is text.")
    ] = None,
    gaps: Annotated[Gaps | None, _choice("What to do with a reading that lacks some values.")] = None,
    skip_bad_lines: Annotated[
        bool, _each("--skip-bad-lines", "", "Leave out what cannot be read, and list it in unused.txt.")
    ] = False,
) -> None:
    """Make a scenario from your own stations and readings, or stop at the line that needs a choice."""
    from meshjoin.scenario.importer.build import import_scenario
    from meshjoin.scenario.importer.saved import saved_text, with_saved
    from meshjoin.scenario.write import write_scenario

    if not all("=" in each for each in readings):
        raise typer.BadParameter("must look like rain=rain.csv", param_hint="--readings")
    files = {kind: Path(file).expanduser() for kind, file in (each.split("=", 1) for each in readings)}
    if len({kind.lower() for kind in files}) < len(readings):
        raise typer.BadParameter("takes one file, folder or pattern for each kind", param_hint="--readings")
    chosen: dict[str, list[str]] = {}
    for kind, _, column in (each.partition("=") for each in columns or ()):
        if kind not in files or not column:
            raise typer.BadParameter(f"must look like {next(iter(files))}=COLUMN", param_hint="--column")
        chosen.setdefault(kind, []).append(column)
    given = {column: role for column, _, role in (each.rpartition("=") for each in roles or ())}
    if "" in given or not set(given.values()) <= set(Role):
        raise typer.BadParameter(f"must be COLUMN=ROLE, with one of {', '.join(Role)}", param_hint="--role")
    sources = Sources(
        stations,
        files,
        queries,
        range_m,
        warmup_s,
        encoding=encoding,
        roles={column: Role(role) for column, role in given.items()},
        station_from=station_from,
        order=order,
        stamps=stamps,
        zone=zone,
        dates=dates,
        decimal=decimal,
        since=since,
        until=until,
        missing=missing or (),
        usual_markers=usual_markers,
        keep_flags=keep_flags or (),
        drop_flags=drop_flags or (),
        measured=measured or (),
        may_round=may_round or (),
        summed=summed or (),
        running_totals=running_totals or (),
        merge_series=merge_series,
        skipped=skipped or (),
        text=text or (),
        columns=chosen,
        gaps=gaps,
        drop_duplicates=drop_duplicates,
        skip_bad_lines=skip_bad_lines,
    )
    sources = with_saved(sources, description) if description else sources
    scenario, remarks = import_scenario(sources, folder)
    write_scenario(scenario)
    (folder / NAME).write_text(saved_text(sources, remarks), encoding="utf-8", errors="replace")
    print(f"The files were read as {folder / NAME} says. --description takes it again, edited or not.\n")
    print(saved_text(sources, remarks, most_files=3), _describe(scenario), *remarks.changes, sep="\n")
    if remarks.unused:
        (folder / "unused.txt").write_text("\n".join(remarks.unused) + "\n", encoding="utf-8")
        print(f"{len(remarks.unused)} lines could not be used in full; {folder / 'unused.txt'} lists them:")
        print(*(f"  {line}" for line in remarks.unused[:MOST_LISTED]), sep="\n")


@app.command()
def check(
    folder: Annotated[Path, Argument(help="A scenario folder.")],
    as_json: Annotated[bool, Option("--json", help="Print the findings as JSON.")] = False,
) -> None:
    """Validate a scenario, and find weak points and refused queries. Exits 1 if a node is out of reach."""
    from meshjoin.cli.offline import refusals
    from meshjoin.scenario.read import read_scenario
    from meshjoin.scenario.topology import survey

    scenario = read_scenario(folder)
    found, overload, refused = survey(scenario), _overload(scenario), refusals(scenario)
    if as_json:
        print(json.dumps(asdict(found) | {"overload": overload, "refused": refused}))
    else:
        print(_describe(scenario))
        print(
            f"Up to {found.most_hops} hops; {found.mean_neighbours:.1f} neighbours a node, "
            f"and {found.base_neighbours} at the base."
        )
        print(f"Cannot reach the base: {_listed(scenario, found.unreachable)}")
        print(f"Sensors with no readings: {_listed(scenario, found.silent_sensors)}")
        print(f"Over the budget of {overload}" if overload else "The links can carry the queries in time.")
        print(f"Queries that would be refused: {len(refused) or 'none'}")
        for refusal in refused:
            print(f"  {refusal['query']}: {refusal['reason']}")
        print(f"Single points of failure: {len(found.single_points) or 'none'}")
        for node, stranded in sorted(found.single_points.items(), key=lambda item: -len(item[1])):
            print(
                f"  {_listed(scenario, [node])} is the only way to the base for {_listed(scenario, stranded)}"
            )
    raise typer.Exit(1 if found.unreachable else 0)


def _overload(scenario: Scenario) -> str | None:
    """Admission's objection if all the queries ran at once, but on the true links, which no base is told."""
    from meshjoin.planner.admission import objections
    from meshjoin.planner.mesh import Mesh
    from meshjoin.planner.quality import Quality
    from meshjoin.planner.strategy import Strategy
    from meshjoin.planner.workload import Workload
    from meshjoin.query.model import QueryError
    from meshjoin.query.pushdown.driver import plan_query
    from meshjoin.scenario.topology import delivery_ratios

    deployment, ratios, queries = scenario.deployment, delivery_ratios(scenario), []
    for query in scenario.queries:
        with suppress(QueryError):  # `refusals` says what is wrong with it
            queries.append(plan_query(query.sql, deployment))
    mesh = Mesh(deployment, Quality.of_matrix(ratios * (ratios.T > 0)))
    found = objections(Workload(deployment), mesh, queries, Strategy.AUTO) if queries else []
    return next((each.reason for each in found if each.budget == "air time"), None)


def _describe(scenario: Scenario) -> str:
    deployment, settings = scenario.deployment, scenario.deployment.settings
    gateways = f"{len(deployment.gateways)} gateways with the base's own, " * settings.has_gateways
    return (
        f"{scenario.folder}: {len(deployment.on_battery)} nodes, {gateways}"
        f"{sum(len(trace.ts) for trace in scenario.readings.values()):,} readings over "
        f"{settings.duration_ms / 60_000:.0f} minutes, {len(scenario.queries)} queries, "
        f"{len(scenario.faults)} faults."
    )


def _listed(scenario: Scenario, nodes: Sequence[int]) -> str:
    """An imported node is shown with the name that its owners know it by."""
    stations = [scenario.deployment.stations[scenario.deployment.index_of[n]] for n in nodes]
    names = [f"{s.node} ({s.static['station']})" if "station" in s.static else str(s.node) for s in stations]
    return listed(names, MOST_LISTED) or "none"
