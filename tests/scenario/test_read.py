from dataclasses import replace
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from meshjoin.scenario.model import Air, Fault, ScenarioError
from meshjoin.scenario.read import read_scenario

FILES = {
    "scenario.toml": """warmup_s = 60
duration_s = 600.5
colour = "blue"

[radio]
loss = 0.2
bitrate = 9600

[tables.rain]
period_s = 10
columns = { mm = "DECIMAL(5,1)" }
""",
    "nodes.csv": "node,kind,x,y,height,owner,battery_j\n40,rain,9,-5,3,ann,99.6\n0,base,0,0,1,7,\n"
    "9,rain,5,5,-2,bob,50\n3,relay,1,1,0,,50\n",
    "queries.sql": "CREATE QUERY broken AS ((;\nCREATE QUERY late AS SELECT 1;",
    "schedule.csv": "query,submit_s,drop_s,note\nlate,1.5,,why not\n",
    "faults.csv": "start_s,end_s,kind,nodes\n50,,crash,9 40\n\n10,20.25,sleep,3\n",
    "links.csv": "src,dst,pdr\n0,3,0.9\n",
}
READINGS = {"node": [40, 40], "ts": [20_000, 10_000], "mm": [Decimal("-3276.8"), Decimal("0.5")]}


@pytest.fixture
def folder(tmp_path):
    for name, text in FILES.items():
        (tmp_path / name).write_text(text)
    (tmp_path / "readings").mkdir()
    pq.write_table(pa.table(READINGS), tmp_path / "readings" / "rain.parquet")
    return tmp_path


def complaint(folder) -> str:
    with pytest.raises(ScenarioError) as error:
        read_scenario(folder)
    assert "\n" not in str(error.value)
    return str(error.value).removeprefix(f"{folder}/")


def test_stations_are_sorted_and_their_columns_typed(folder):
    deployment = read_scenario(folder).deployment
    assert [station.node for station in deployment.stations] == [0, 3, 9, 40]
    assert deployment.stations[3].static == {"height": 3, "owner": "ann", "battery_j": Decimal("99.6")}
    assert deployment.stations[0].static["owner"] == "7"


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (["1", "", "-2", "+3"], [1, None, -2, 3]),
        (["1", "", "97.8", "-.125"], [Decimal("1.000"), None, Decimal("97.800"), Decimal("-0.125")]),
        (["1", "", "2.5", "high"], ["1", None, "2.5", "high"]),
        (["007", "7", "10", "0"], ["007", "7", "10", "0"]),
        (["nan", "1e3", "1", "2"], ["nan", "1e3", "1", "2"]),
        (["", "", "", ""], [None] * 4),
    ],
)
def test_a_static_column_has_one_type_and_an_empty_cell_is_null(folder, cells, expected):
    starts = ["0,base,0,0", "3,relay,1,1", "9,rain,5,5", "40,rain,9,9"]
    lines = [f"{start},{cell}" for start, cell in zip(starts, cells, strict=True)]
    (folder / "nodes.csv").write_text("\n".join(["node,kind,x,y,height", *lines]))
    heights = [station.static["height"] for station in read_scenario(folder).deployment.stations]
    assert list(map(repr, heights)) == list(map(repr, expected))


def test_the_air_is_read_and_the_deployment_knows_nothing_of_it(folder):
    before = read_scenario(folder)
    air = "[air]\nloss = 0.3\nburst_ms = 500\nburst_from_s = 1.5\nburst_until_s = 90\n"
    (folder / "scenario.toml").write_text(FILES["scenario.toml"] + air)
    after = read_scenario(folder)
    assert (before.air, before.true_loss) == (Air(), 0.2)
    assert (after.air, after.true_loss) == (Air(0.3, 500, 1_500, 90_000), 0.3)
    assert after.deployment == before.deployment


def test_settings_have_defaults_and_unknown_keys_are_ignored(folder):
    settings = read_scenario(folder).deployment.settings
    assert (settings.duration_ms, settings.deadline_ms) == (600_500, 60_000)
    assert (settings.radio.loss, settings.radio.bitrate, settings.radio.range_m) == (0.2, 9600, 250)


def test_the_queries_must_last_the_season_unless_the_file_says_otherwise(folder):
    assert read_scenario(folder).deployment.settings.must_last_season
    (folder / "scenario.toml").write_text("must_last_season = false\n" + FILES["scenario.toml"])
    assert not read_scenario(folder).deployment.settings.must_last_season


def test_an_unknown_key_gets_a_warning(folder, caplog):
    toml = FILES["scenario.toml"].replace("loss = 0.2", "los = 0.2") + "bursts = 3\n[wind]\nspeed = 1\n"
    (folder / "scenario.toml").write_text(toml)
    read_scenario(folder)
    assert sorted(message.removeprefix(f"{folder}/") for message in caplog.messages) == [
        "scenario.toml:12: warning: the unknown key tables.rain.bursts is ignored; did you mean burst?",
        "scenario.toml:13: warning: the unknown key wind is ignored",
        "scenario.toml:3: warning: the unknown key colour is ignored",
        "scenario.toml:6: warning: the unknown key radio.los is ignored; did you mean loss?",
    ]


def test_readings_are_scaled_and_sorted_and_a_sensor_may_have_none(folder):
    readings = read_scenario(folder).readings
    assert (readings[40].ts.tolist(), readings[40].values.tolist()) == ([10_000, 20_000], [[5], [-32_768]])
    assert readings[9].values.shape == (0, 1)


def test_bad_sql_is_left_for_the_base_to_refuse(folder):
    queries = read_scenario(folder).queries
    assert [(q.name, q.submit_ms, q.drop_ms) for q in queries] == [("broken", 0, None), ("late", 1500, None)]


def test_faults_come_in_order_of_time(folder):
    expected = (Fault(10_000, 20_250, "sleep", (3,)), Fault(50_000, None, "crash", (9, 40)))
    assert read_scenario(folder).faults == expected


@pytest.mark.parametrize(
    ("file", "old", "new", "expected"),
    [
        ("scenario.toml", "loss = 0.2", "loss = ", "6: Invalid value"),
        ("scenario.toml", "loss = 0.2", "loss = 1.2", "6: radio.loss: input should be less than 1"),
        ("scenario.toml", "period_s = 10", "", "9: tables.rain.period_s: field required"),
        ("scenario.toml", "600.5", "59", "2: duration_s: must not be less than warmup_s"),
        ("scenario.toml", "DECIMAL(5,1)", "FLOAT", "11: tables.rain.columns.mm: the type must look like"),
        ("scenario.toml", "mm =", "ts =", "11: tables.rain.columns.ts: cannot be the name"),
        ("nodes.csv", "kind,x", "kind,east", "1: the header lacks x"),
        ("nodes.csv", "height", "mm", "1: mm is already the name"),
        ("nodes.csv", "9,rain", "40,rain", "4: node 40 is listed twice"),
        ("nodes.csv", "9,rain", "9,snow", "4: kind must be base, gateway, relay or a table"),
        ("nodes.csv", "9,rain", "9,base", "4: node 0, and no other, must be the base"),
        ("nodes.csv", "9,rain", "70000,rain", "4: node must be between 0 and 65534"),
        ("nodes.csv", "rain,5,5", "rain,5.5,5", "4: x must be a whole number"),
        ("nodes.csv", "bob,50", "bob,0", "4: battery_j must be more than 0"),
        ("nodes.csv", "bob,50", "bob,50,1", "4: 8 cells for 7 columns"),
        ("nodes.csv", "0,base,0,0,1,7,\n", "", "1: there is no node 0"),
        ("schedule.csv", "late", "early", "2: there is no query 'early'"),
        ("schedule.csv", "1.5,", "1.5,1", "2: late is dropped before"),
        ("faults.csv", "sleep", "nap", "4: kind must be one of"),
        ("faults.csv", "9 40", "9 41", "2: nodes names 41"),
        ("faults.csv", "20.25", "5", "4: the fault ends before it starts"),
        ("faults.csv", "50,", "nan,", "2: start_s must be a number"),
        ("links.csv", "0.9", "1.1", "2: pdr must be between 0 and 1"),
        ("links.csv", "0,3", "0,4", "2: src and dst must be"),
    ],
)
def test_a_mistake_is_named_with_its_file_and_line(folder, file, old, new, expected):
    (folder / file).write_text(FILES[file].replace(old, new))
    assert complaint(folder).startswith(f"{file}:{expected}")


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ({"node": [40, 3]}, "row 2: the node is not a rain sensor"),
        ({"ts": [5, 5]}, "row 2: the node already has a reading"),
        ({"ts": [-1, 5]}, "row 1: ts is before the start"),
        ({"mm": [Decimal("10000.0"), Decimal(0)]}, "row 1: mm must be between"),
        ({"mm": [Decimal(1), None]}, "row 2: mm is empty"),
        ({"mm": [Decimal("0.25"), Decimal(0)]}, "mm must hold numbers with 1 decimal places"),
        ({"mm": ["wet", "dry"]}, "mm must hold numbers"),
    ],
)
def test_a_bad_reading_is_named_with_its_row(folder, change, expected):
    pq.write_table(pa.table(READINGS | change), folder / "readings" / "rain.parquet")
    assert complaint(folder).startswith(f"readings/rain.parquet: {expected}")


@pytest.mark.parametrize("file", ["scenario.toml", "nodes.csv", "queries.sql", "readings/rain.parquet"])
def test_a_file_that_is_garbage_or_absent_is_named(folder, file):
    (folder / file).write_bytes(b"\xff\x00 garbage")
    assert complaint(folder).startswith(file)
    (folder / file).unlink()
    assert complaint(folder).startswith(file)


@pytest.mark.parametrize(
    ("column", "values"),
    [
        ("mm", pa.array([8.04, 1])),
        ("mm", pa.array([8.04, 1], pa.float32())),
        ("mm", pa.array([8.000000000000002, 1])),
        ("mm", pa.array([1e-60, 1])),
        ("mm", pa.array([1e200, 1])),
        ("mm", pa.array([float("nan"), 1])),
        ("mm", pa.array([str(2**128 + 5), "1"])),
        ("ts", pa.array([29_999.6, 1])),
        ("node", pa.array([40.2, 40])),
    ],
)
@pytest.mark.parametrize("part", ["readings", "history"])
def test_a_number_that_would_be_rounded_is_refused_whatever_its_type(folder, part, column, values):
    (folder / part).mkdir(exist_ok=True)
    pq.write_table(pa.table(READINGS | {column: values}), folder / part / "rain.parquet")
    assert complaint(folder).startswith(f"{part}/rain.parquet: {column} must hold numbers with")


def test_noise_that_other_tools_do_not_print_is_pointed_out(folder):
    pq.write_table(pa.table(READINGS | {"mm": [0.2, 3 * 0.2]}), folder / "readings" / "rain.parquet")
    assert complaint(folder).endswith("but row 2 has 0.6000000000000001. Round the column, or give it more")


@pytest.mark.parametrize("kind", [pa.float32(), pa.float64()])
def test_floating_point_numbers_that_fit_are_read_exactly(folder, kind):
    columns = {"node": [40.0] * 3, "ts": [0.0, 1e4, 1e7], "mm": [8.1, -0.0, -3276.8]}
    table = pa.table({name: pa.array(values, kind) for name, values in columns.items()})
    pq.write_table(table, folder / "readings" / "rain.parquet")
    trace = read_scenario(folder).readings[40]
    assert (trace.ts.tolist(), trace.values.tolist()) == ([0, 10**4, 10**7], [[81], [0], [-32_768]])


def test_a_table_with_more_columns_than_the_radio_can_carry_is_refused(folder):
    columns = ", ".join(f'c{n} = "DECIMAL(5,1)"' for n in range(32))
    toml = FILES["scenario.toml"].replace("columns = {", f"columns = {{ {columns},")
    (folder / "scenario.toml").write_text(toml)
    assert complaint(folder).startswith("scenario.toml:11: tables.rain.columns: ")
    assert "at most 32" in complaint(folder)


def test_so_are_more_tables_than_a_flooded_request_can_name(folder):
    tables = (f'[tables.t{n}]\nperiod_s = 10\ncolumns = {{ a = "DECIMAL(5,1)" }}\n' for n in range(64))
    (folder / "scenario.toml").write_text(FILES["scenario.toml"] + "".join(tables))
    assert "at most 64" in complaint(folder)


RAIN = "[tables.rain]"


@pytest.mark.parametrize(
    ("file", "old", "new", "expected"),
    [
        (
            "scenario.toml",
            "loss = 0.2",
            "payload_bytes = 3",
            "6: radio.payload_bytes: input should be greater",
        ),
        (
            "scenario.toml",
            "loss = 0.2",
            "payload_bytes = 1000000000",
            "6: radio.payload_bytes: input should be less",
        ),
        ("scenario.toml", "loss = 0.2", "tx_mw = 0", "6: radio.tx_mw: input should be greater"),
        (
            "scenario.toml",
            RAIN,
            f"[node]\nram_bytes = 128\n{RAIN}",
            "10: node.ram_bytes: input should be greater",
        ),
        ("scenario.toml", RAIN, f"[node]\nflash_bytes = 32\n{RAIN}", "10: node.flash_bytes: input should be"),
        (
            "scenario.toml",
            RAIN,
            f"[node]\nflash_bytes = {2**63}\n{RAIN}",
            "10: node.flash_bytes: input should be",
        ),
        (
            "scenario.toml",
            "period_s = 10",
            "period_s = 1e300",
            "10: tables.rain.period_s: input should be less",
        ),
        ("scenario.toml", "600.5", "1e308", "2: duration_s: input should be less"),
        ("scenario.toml", "600.5", "9" * 5_000, " is nested too deeply, or has too long"),
        ("scenario.toml", "600.5", "[" * 5_000, " is nested too deeply, or has too long"),
        ("scenario.toml", "(5,", f"({'9' * 5_000},", "11: tables.rain.columns.mm: the type must"),
        ("scenario.toml", "mm =", 'MM = "DECIMAL(1)", mm =', "11: tables.rain.columns.mm: there is already"),
        ("scenario.toml", RAIN, "[tables.Nodes]", "9: tables.Nodes: there is already"),
        (
            "scenario.toml",
            RAIN,
            f"[origin]\nlatitude = 0\nlongitude = 0\nstart = 9999-12-31T23:59:00Z\n{RAIN}",
            "12: origin.start: must be in the years",
        ),
        ("nodes.csv", "height", "Owner", "1: the header names owner twice"),
        ("nodes.csv", "bob", "b\0b", "4: holds a NUL"),
        ("faults.csv", "20.25", "1e308", "4: end_s must be between"),
        ("faults.csv", "9 40", "9" * 5_000, "2: nodes names 999"),
    ],
    ids=lambda value: value[:24],
)
def test_what_the_engine_could_not_run_with_is_a_mistake_too(folder, file, old, new, expected):
    (folder / file).write_text(FILES[file].replace(old, new))
    assert complaint(folder).startswith(f"{file}:{expected}")


@pytest.mark.parametrize(("value", "bits"), [("3276.7", 16), ("3276.8", 32)])
def test_a_column_is_wide_if_its_readings_need_that(folder, value, bits):
    pq.write_table(pa.table(READINGS | {"mm": [Decimal(value)] * 2}), folder / "readings" / "rain.parquet")
    scenario = read_scenario(folder)
    assert scenario.deployment.settings.tables["rain"].columns[0].bits == bits
    assert scenario.readings[40].values[0].tolist() == [Decimal(value) * 10]


@pytest.mark.parametrize(("kind", "count", "limit"), [("gateway", 121, "120"), ("relay", 30_000, "30,000")])
def test_a_mesh_beyond_the_limits_is_refused_with_the_reason(folder, kind, count, limit):
    rows = "".join(f"{100 + n},{kind},{n},0\n" for n in range(count))
    (folder / "nodes.csv").write_text(f"node,kind,x,y\n0,base,0,0\n9,rain,0,0\n{rows}")
    assert complaint(folder).endswith(f"besides the base, and one base takes {limit}: divide the mesh")


def test_only_a_gateway_has_a_backhaul(folder):
    (folder / "faults.csv").write_text("start_s,end_s,kind,nodes\n5,9,backhaul,9\n")
    assert complaint(folder).startswith("faults.csv:2: node 9 has no backhaul")


def test_a_crowd_that_would_jam_its_channel_is_refused_unless_a_run_has_kept_it(folder):
    def write(count):
        rows = "".join(f"{100 + n},relay,{n % 30},{n // 30}\n" for n in range(count))
        (folder / "nodes.csv").write_text(f"node,kind,x,y\n0,base,0,0\n{rows}")

    for name in "faults.csv", "links.csv", "history/rain.parquet", "history/soil.parquet":
        (folder / name).unlink(missing_ok=True)
    write(1)
    settings = read_scenario(folder).deployment.settings
    write(most := 1000 * settings.deadline_ms // 3 // settings.radio.usual_airtime_us)
    served = read_scenario(folder).deployment
    assert served.settings.crowd == most
    write(most + 1)
    assert f"has {most + 1:,} others within its radio's range, and at most {most:,} can" in complaint(folder)
    kept = (*served.stations, replace(served.stations[-1], node=9_999))
    assert read_scenario(folder, (kept, {})).deployment.stations == kept
