"""No change of a rule, a text or a table's types hides a flood, or ends one."""

import pytest
from typer.testing import CliRunner

from meshjoin.alarms.findings import place_of
from meshjoin.cli.main import app
from meshjoin.serve.errors import ApiError
from tests.support.served import WARMUP_S

COLUMNS = {"node": "node", "kind": "kind", "mm": "max(rain.mm)", "level": "'extreme'"}


def heavy(**more):
    columns = ", ".join(f"{value} AS {name}" for name, value in (COLUMNS | more).items())
    select = f"SELECT {columns} FROM rain WHERE mm > 8 GROUP BY node, kind"
    return f"CREATE QUERY heavy AS {select} WINDOW TUMBLING (SIZE 30 SECONDS)"


def story(client):
    return [e for e in client.alarm_events() if e.alarm.rule == "heavy" and "known" not in e.change]


@pytest.fixture
def gauge(mesh, client):
    """It has measured a flood, and will be cut off for another five minutes."""
    sql = heavy()
    client.set_alarm(
        "heavy", sql=sql, place=["node"], value="mm", severity_column="level", override_energy=True
    )
    mesh.advance(WARMUP_S + 60)
    station = next(each for each in mesh.deployment.stations if each.kind == "rain")
    mesh.cut_off(station.node, for_s=480)
    mesh.advance(30)
    mesh._simulation.world.storm(station.x, station.y, 1, mesh.now_ms + 90_000, {"rain": {0: 250}})
    mesh.advance(150)
    return station.node


@pytest.mark.parametrize("renamed", ["node", "mm", "level"])
def test_an_earlier_texts_flood_is_told_though_the_rule_names_a_column_that_it_lacks(
    mesh, client, gauge, renamed
):
    node, mm, level = ("other" if each == renamed else each for each in ("node", "mm", "level"))
    sql = heavy(other=COLUMNS[renamed])
    client.replace("heavy", sql, override_energy=True)
    client.set_alarm("heavy", place=[node], value=mm, severity_column=level, override_energy=True)
    mesh.strike_base("crash", 5)
    mesh.advance(700)
    told = [(e.change, e.alarm.nodes, e.alarm.severity, e.alarm.value) for e in story(client)]
    assert told == [
        (each, [gauge], "extreme", None if renamed == "mm" else 25) for each in ("raised", "cleared")
    ]


def test_a_part_of_the_place_that_an_earlier_text_cannot_give_is_null(mesh, client, gauge):
    sql = heavy(side="'north'")
    client.replace("heavy", sql, override_energy=True)
    client.set_alarm("heavy", place=["node", "side"], override_energy=True)
    mesh.advance(700)
    assert [e.alarm.place for e in story(client)][:1] == [{"node": gauge, "side": None}]


@pytest.mark.parametrize("column", ["x", "x + 1"])
def test_an_earlier_texts_node_never_passes_for_another_kind_of_place(mesh, client, gauge, column):
    client.replace("heavy", heavy(east=column).replace("BY node", "BY x, node"), override_energy=True)
    client.set_alarm("heavy", place=["east"], override_energy=True)
    mesh.advance(700)
    x = mesh.deployment.stations[mesh.deployment.index_of[gauge]].x
    assert story(client)[0].alarm.place == {"east": x if column == "x" else None}


def test_a_flood_from_before_the_place_was_changed_is_told(mesh, client, gauge):
    client.set_alarm("heavy", place=["node", "kind"])
    mesh.advance(700)
    place = {"node": gauge, "kind": "rain"}
    assert [(e.change, e.alarm.place) for e in story(client)] == [("raised", place), ("cleared", place)]


@pytest.mark.parametrize("rest", ["", "ORDER BY mm DESC, district LIMIT 5"])
def test_a_place_stays_the_same_when_its_column_becomes_text(mesh, client, rest):
    node = next(each.node for each in mesh.deployment.stations if each.kind == "rain")
    client.load_table("districts", table := f"gauge,district\n{node},10\n")
    sql = f"""CREATE QUERY heavy AS SELECT district, max(mm) AS mm FROM rain JOIN districts ON node = gauge
        WHERE mm > 8 GROUP BY district {rest} WINDOW TUMBLING (SIZE 30 SECONDS)"""
    client.set_alarm("heavy", sql=sql, place=["district"], override_energy=True)
    mesh.rain(900)
    mesh.advance(WARMUP_S + 120)
    client.load_table("districts", f"{table}999,20b\n", types={"district": "text"})
    mesh.advance(240)
    mesh.strike_base("crash", 5)
    mesh.advance(240)
    assert [e.change for e in story(client)] == ["raised"] and not client.alarms()[0].unknown_because
    mesh.advance(300)
    assert [e.change for e in story(client)] == ["raised", "cleared"]
    mesh.rain()
    mesh.advance(120)
    assert client.alarms()[0].place == {"district": "10"}


def test_two_spellings_of_one_number_are_two_places_as_texts():
    assert place_of(["010", "1.50", "TRUE"]) in {place_of([10, 1.5, True])}
    assert len({place_of(["010"]), place_of(["10"]), place_of(["10"])}) == 2


@pytest.mark.parametrize(
    "more, rest", [("", "ORDER BY mm DESC, district LIMIT 5"), (", arg_max(ts, rain.mm)", "")]
)
def test_a_place_whose_last_gauge_is_given_to_another_gets_no_all_clear(mesh, client, more, rest):
    one, two, *_ = (each.node for each in mesh.deployment.stations if each.kind == "rain")
    client.load_table("districts", f"gauge,district\n{one},West\n{two},East\n")
    sql = f"""CREATE QUERY heavy AS SELECT district, max(mm) AS mm{more} FROM rain JOIN districts
        ON node = gauge WHERE mm > 8 GROUP BY district {rest} WINDOW TUMBLING (SIZE 30 SECONDS)"""
    client.set_alarm("heavy", sql=sql, place=["district"], override_energy=True)
    mesh.rain(480)
    mesh.advance(WARMUP_S + 120)
    client.load_table("districts", f"gauge,district\n{one},East\n{two},East\n999,West\n")
    mesh.advance(330)
    assert [e.alarm.name for e in story(client) if e.change == "cleared"] == ["East"]
    assert "no longer reads" in client.alarms()[0].unknown_because


def test_setting_a_rule_or_loading_its_table_names_the_sources_that_it_cannot_watch(mesh, client):
    first, *others = (each.node for each in mesh.deployment.stations if each.kind == "rain")

    def load(*nodes):
        return client.load_table("limits", "node,lim\n" + "".join(f"{node},8\n" for node in nodes)).warning

    sql = heavy().replace("WHERE mm > 8", "JOIN limits USING (node) WHERE mm > lim")
    assert not load(*others)
    assert (
        f"heavy cannot watch node {first} ("
        in client.set_alarm("heavy", sql=sql, override_energy=True).warning
    )
    assert not load(first, *others) and not client.set_alarm("heavy", override_energy=True).warning
    assert f"heavy cannot watch node {others[0]} (" in load(first, *others[1:])


@pytest.mark.parametrize(
    "rule, problem",
    [
        ({"thresholds": {"severe": 9}}, "need a `value`"),
        ({"value": "mm", "thresholds": {"severe": 9}, "severity_column": "level"}, "take the place of"),
        ({"value": "mm", "thresholds": {"severe": 9, "warning": 9}}, "of severe, 9, must lie above"),
        ({"value": "mm", "thresholds": {"severe": 9}, "clear_at": 5, "worst": "lowest"}, "must lie below"),
        ({"value": "mm", "clear_at": 5}, "needs thresholds"),
        ({"value": "mm", "thresholds": {"dire": 9}}, "thresholds"),
    ],
)
def test_thresholds_that_make_no_sense_are_refused(client, rule, problem):
    with pytest.raises(ApiError, match=problem):
        client.set_alarm("heavy", sql=heavy(), **rule)


def test_the_command_sets_thresholds_and_the_worst_value_is_listed_first_whatever_its_rule(flooded, client):
    def command(*words):
        env = {"MESHJOIN_RUN": flooded.access.url, "MESHJOIN_TOKEN": flooded.access.operator_token}
        return CliRunner().invoke(app, ["alarm", *words], env=env)

    graded = ["--place", "gauge", "--value", "mm", "--threshold", "severe=20", "--threshold", "warning=9.5"]
    assert command("set", "flood", *graded, "--threshold", "warning").exit_code == 2
    assert command("set", "flood", *graded, "--clear-at", "9").exit_code == 0
    assert "warning at 9.5, severe at 20" in command("rules").stdout
    sql = heavy(mm="10 * max(rain.mm)")
    client.set_alarm("heavy", sql=sql, place=["node"], value="mm", severity="severe", override_energy=True)
    flooded.advance(200)
    assert [*dict.fromkeys((a.rule, a.severity, a.value) for a in client.alarms())] == [
        ("heavy", "severe", 250),
        ("flood", "severe", 25),
    ]
