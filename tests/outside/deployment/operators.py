"""Clients that change things. Each is a thread, owns its names, and notes each request with its outcome."""

import time

from tests.outside.deployment.workload import RULES, draw_limits, draw_query

VERBS = {
    "running": ["replace"] * 4 + ["pause", "drop"] + ["table"] * 3,
    "paused": ["resume"] * 5 + ["drop", "table"],
    None: ["submit"],
}


def operator(recorder, random, number):
    """Has two queries and a lookup table."""
    http, table, states = (
        recorder.client(),
        f"limits_{number}",
        {f"desk_{number}_{n}": None for n in range(2)},
    )
    recorder.wait_for_warm_up(-90)
    while not recorder.calm.is_set():
        name = random.choice([each for each in states if not states[each]] or list(states))
        verb, start = random.choice(VERBS[states[name]]), {"at_once": random.random() < 0.5}
        version = draw_query(random, name, table, random.choice((None, None, -1, -2, -3)))
        request = {
            "submit": ("POST", "/queries", {"sql": version["sql"], **start}),
            "replace": ("PUT", f"/queries/{name}", {"sql": version["sql"], **start}),
            "pause": ("POST", f"/queries/{name}/pause"),
            "resume": ("POST", f"/queries/{name}/resume", start),
            "drop": ("DELETE", f"/queries/{name}"),
            "table": ("PUT", f"/tables/{table}", {"text": draw_limits(random)}),
        }[verb]
        done, path = (
            recorder.change(http, *request),
            f"/tables/{table}" if verb == "table" else f"/queries/{name}",
        )
        looks = [recorder.get(http, path).json() for _ in range(2)]
        version = version if verb in ("submit", "replace") else None
        recorder.note("order", verb=verb, name=name, table=table, version=version, looks=looks, **done)
        if done["status"] < 300 and verb != "table":
            states[name] = {"pause": "paused", "drop": None}.get(verb, "running")
        recorder.calm.wait(
            random.choice((20, 60, 150) if set(states.values()) == {"running"} else (0.2, 3, 20))
        )


def scribe(recorder, _, kind):
    """Writes a rising number into a lookup table or a map layer, as fast as it can around a fault."""
    http, n = recorder.client(), 0
    while not recorder.calm.wait(0.1 if recorder.is_hurried else 3):
        n += 1
        line = {"type": "LineString", "coordinates": [[0, 0], [300, 300]]}
        feature = {"type": "Feature", "properties": {"name": str(n)}, "geometry": line}
        path, body = {
            "table": ("/tables/counter", {"text": f"n\n{n}\n"}),
            "layer": (
                "/map-layers/counter",
                {"type": "FeatureCollection", "units": "metres", "features": [feature]},
            ),
        }[kind]
        recorder.note("write", kind=kind, n=n, **recorder.change(http, "PUT", path, body))


def clerk(recorder, _):
    """Adds a user, tries the token at every base, removes the user, and tries it again."""
    http, n = recorder.client(), 0

    def tried(token):
        options = {"headers": {"Authorization": f"Bearer {token}"}, "timeout": 2}
        return [
            recorder.once(http, base, "GET", "/identity", **options)[0]
            for base in recorder.machines.urls
            if token
        ]

    while not recorder.calm.wait(0.5 if recorder.is_hurried else 6):
        added = recorder.change(http, "POST", "/users", {"name": f"user{(n := n + 1)}", "role": "viewer"})
        if added["status"] != 503:
            before = tried(token := added["answer"].pop("token", None))
            removed = recorder.change(http, "DELETE", f"/users/user{n}")
            recorder.note("user", added=added, before=before, removed=removed, after=tried(token))


def duty_officer(recorder, random, receivers):
    """Sets the receivers, the rules and an archive, and then answers alarms."""
    http = recorder.client()
    settings = {f"/receivers/{name}": body for name, body in receivers.settings().items()}
    settings |= {f"/alarm-rules/{name}": rule | {"at_once": False} for name, rule in RULES.items()}
    settings["/archives/rain"] = {"every_ms": 300_000, "start": recorder.warm_ms - 60_000}
    for path, body in settings.items():
        if path == "/archives/rain":
            recorder.wait_for_warm_up(-50)
        while (done := recorder.change(http, "PUT", path, body))["status"] == 503:
            time.sleep(1)
        recorder.note("setting", **done)
    while not recorder.calm.wait(random.choice((3, 10))):
        if raised := [each for each in recorder.get(http, "/alarms").json() if each["state"] == "raised"]:
            verb, alarms = (
                random.choice(("acknowledge", "shelve")),
                random.sample(raised, min(2, len(raised))),
            )
            body = {"alarms": [each["alarm"] for each in alarms], "user": "duty", "note": str(recorder.now())}
            body["seen"] = [
                {key: each[key] for key in ("alarm", "event", "last_severity")} for each in alarms
            ]
            body |= {"for_s": 20} if verb == "shelve" else {}
            recorder.note("act", verb=verb, **recorder.change(http, "POST", f"/alarms/{verb}", body))


def hydrologist(recorder, random):
    """Marks the readings of gauges that are in alarm, and undoes some marks."""
    http, marked, ids = recorder.client(), set(), []
    recorder.wait_for_warm_up(45)
    while not recorder.calm.is_set():
        wet = {each["nodes"][0] for each in recorder.get(http, "/alarms").json() if each["rule"] == "heavy"}
        if ids and random.random() < 0.3:
            recorder.note("mark", **recorder.change(http, "POST", f"/marks/{ids.pop(0)}/undo"))
        else:
            marked.add(node := random.choice(sorted(wet - marked or set(recorder.nodes("rain")) - marked)))
            start = recorder.now() + random.randint(-90_000, 90_000)
            body = {"station": node, "start": start, "end": start + random.randint(130_000, 240_000)}
            body |= {"note": "a check"} | random.choice(
                ({"bad": True}, {"gain": random.choice((0.45, 1.55)), "offset": 0.3})
            )
            recorder.note("mark", **(done := recorder.change(http, "POST", "/marks", body)))
            ids += [done["answer"]["mark"]["id"]] if done["status"] < 300 else []
        recorder.calm.wait(random.choice((50, 100)))


def fitter(recorder, random):
    """Retires a stolen node, and then moves and retires others."""
    http, nodes, is_stolen = recorder.client(), recorder.nodes("rain", "soil"), True
    recorder.wait_for_warm_up(60)
    while not recorder.calm.is_set():
        nodes.remove(node := random.choice(nodes))
        place = {axis: int(recorder.stations[node][axis]) + random.randint(-40, 40) for axis in "xy"}
        retire = {"do": "retire", "node": node, "stolen": is_stolen}
        step = retire if is_stolen or random.random() < 0.4 else {"do": "move", "node": node, **place}
        done = recorder.change(http, "POST", "/fleet/changes", {"steps": [step]})
        looks = {base: recorder.once(http, base, "GET", "/deployment") for base in recorder.machines.urls}
        versions = {
            base: answer.json()["fleet_version"] for base, (status, answer) in looks.items() if status == 200
        }
        recorder.note("fleet", looks=versions, **done)
        is_stolen &= done["status"] >= 300
        recorder.calm.wait(5 if is_stolen else 130)
