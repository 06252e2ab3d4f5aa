"""Shows the console a mesh of any size in a storm, and times its frames while the map is moved.

    python -m tests.support.crowded_console 10000

A small mesh serves the page, and four of its answers are swollen on their way.
"""

import json
import re
import sys
from contextlib import closing
from math import cos, isqrt, sin
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import numpy as np

from tests.support.browser import browsing, press
from tests.support.served import WARMUP_S, VirtualMesh

SPACING_M = 110
MOVE = """async ([gesture, seconds]) => {
  const canvas = document.querySelector("canvas");
  const { left, top, width, height } = canvas.getBoundingClientRect();
  const at = { clientX: left + width / 2, clientY: top + height / 2 };
  const frames = [await new Promise(requestAnimationFrame)];
  while (frames.at(-1) - frames[0] < 1000 * seconds) {
    const sign = frames.length % 80 < 40 ? 1 : -1;
    canvas.dispatchEvent(gesture === "zoom"
      ? new WheelEvent("wheel", { ...at, deltaY: -25 * sign })
      : new PointerEvent("pointermove", { ...at, buttons: 1, movementX: 5 * sign }));
    frames.push(await new Promise(requestAnimationFrame));
  }
  while (canvas.ariaBusy === "true") await new Promise(requestAnimationFrame);
  return [frames.slice(1).map((ms, n) => ms - frames[n]), performance.now() - frames.at(-1)];
}"""


def crowd(page, mesh, nodes):
    """A fifth match, a tenth are in alarm and a fiftieth are cut off. The mesh needs an alarm to copy."""
    deployment, status, [matches], [alarm, *_] = (
        mesh.http("GET", f"/api/v1/{path}").json() for path in ("deployment", "status", "matches", "alarms")
    )
    side, dice, stations, states = isqrt(nodes), Random(1), [], []
    for node in range(nodes + 1):
        y, x = (SPACING_M * at + dice.randint(-40, 40) for at in divmod(node, side))
        own = {"node": node, "x": x, "y": y, "static": {"name": f"Station {node}", "catchment": node // 110}}
        stations.append(deployment["stations"][1] | own | {"kind": "soil" if node % 3 else "rain"})
        parent = max(0, node - dice.choice([1, side, side + 1] if node % side else [side]))
        own = {"node": node, "parent": parent, "state": "unreachable" if node % 50 == 7 else "quiet"}
        drains = {"days_left": dice.uniform(300, 700), "radio_mw": dice.random()}
        states.append(status["nodes"][0] | own | drains)
    wet = sorted(stations, key=lambda each: abs(complex(each["x"], each["y"]) - side * (60 + 60j)))[
        : nodes // 5
    ]
    alarms = [
        alarm
        | {"alarm": s["node"], "nodes": [s["node"]], "x": s["x"], "y": s["y"], "name": s["static"]["name"]}
        for s in wet[::2]
    ]
    answers = {
        "deployment": deployment | {"stations": stations},
        "status": status | {"nodes": states[1:]},
        "matches": [matches | {"nodes": [each["node"] for each in wet]}],
        "alarms": alarms,
    }
    for path, answer in answers.items():
        text = json.dumps(answer)
        page.route(re.compile(rf"/api/v1/{path}(\?|$)"), lambda route, _, body=text: route.fulfill(body=body))


def rivers(nodes):
    """2,000 reaches of 100 vertices, which is near the limit of a layer."""
    dice, features = Random(2), []
    for number in range(2_000):
        x, y, heading = *(dice.uniform(0, isqrt(nodes) * SPACING_M) for _ in "xy"), dice.uniform(0, 6.3)
        line = []
        for _ in range(100):
            heading += dice.gauss(0, 0.2)
            line.append([round(x := x + 5 * cos(heading)), round(y := y + 5 * sin(heading))])
        geometry = {"type": "LineString", "coordinates": line}
        features.append({"geometry": geometry, "properties": {"name": f"Brook {number}"}})
    return json.dumps({"units": "metres", "features": features}).encode()


def measure(nodes, with_layer):
    with TemporaryDirectory() as folder, closing(VirtualMesh(Path(folder))) as mesh, browsing(mesh) as page:
        mesh.client().set_alarm("flood", place=["gauge"], value="mm")
        mesh.rain()
        mesh.advance(WARMUP_S + 170)
        if with_layer:
            mesh.client().load_map_layer("rivers", rivers(nodes))
        crowd(page, mesh, nodes)
        page.goto(mesh.access.console_url)
        for layer, gesture in ("Matches", "drag"), ("Matches", "zoom"), ("Battery", "drag"):
            press(page, layer)
            press(page, "Fit")
            page.wait_for_timeout(1_000)
            frames_ms, sharp_ms = page.evaluate(MOVE, [gesture, 8])
            times = "{:.0f} ms at the median, {:.0f} at 99%, {:.0f} at worst"
            times = times.format(*np.percentile(frames_ms, [50, 99, 100]))
            print(f"{layer} {gesture}: {1000 / np.mean(frames_ms):.1f} frames/s, {times}")
            print(f"  and sharp {sharp_ms:.0f} ms after the last move")


if __name__ == "__main__":
    measure(int(sys.argv[1]), "--layer" in sys.argv)
