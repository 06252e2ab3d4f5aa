"""A drill: a deployment's base loses its disk again and again, while operators keep changing things.

    python -m tests.support.disk_losses FOLDER --gateways 3 --losses 34 --seed 1

The base and the mesh are real processes, on the wall clock and with default settings. Each loss kills the
base and deletes its folder. An older backup is then restored, or an older snapshot is put back. The drill
knows only what clients are told. It checks that each thing ends as its last change that was confirmed as
saved left it, or as a later one did, that no token whose removal was saved changes anything, and that a
reader is told of every window that it misses or gets again.
"""

import argparse
import json
import os
import shutil
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from functools import cache
from itertools import count
from math import inf
from pathlib import Path
from random import Random
from threading import Event

from meshjoin.deployment import Station
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.scenario.write import write_scenario
from meshjoin.serve.access import Access, Role
from meshjoin.serve.client import Client
from meshjoin.serve.errors import ApiError, NotFound, Refused, Unreachable
from meshjoin.service.drills import ask_emulator_of
from tests.support.commands import meshjoin
from tests.support.deployments import commands, once, ports, showers
from tests.support.disk_desk import FILTERS, QUERIES, Desk
from tests.support.mesh import query, summary

SECRET = "not-for-thieves"  # in each receiver's address
CATALOG = "query a", "query b", "table limits", "rule flash_flood", "node 5"
OTHERS = "user ada", "user bea", "receiver day", "layer rivers"
SPARES = range(20, 32)  # gateways that are switched on throughout, and are added and retired in turn
WINDOW_MS, ROUND_S = 10_000, 35
CUT_S = 14  # longer than a base waits for its gateways


def text_of(name, value):
    sql = f"SELECT count(*) + {value} AS n FROM soil s, limits l WHERE s.saturation > l.most"
    return summary(name, sql, "TUMBLING (SIZE 10 SECONDS)")


def layer_of(points):
    point = {"type": "Feature", "properties": {}, "geometry": {"type": "Point", "coordinates": [100, 0]}}
    return json.dumps({"type": "FeatureCollection", "units": "metres", "features": [point] * points}).encode()


class Reader:
    """It keeps its cursor through every loss. No window may be skipped, or come again, unless it is told."""

    def __init__(self, client):
        self.client, self.after, self.violations = client, 0, []
        self.held, self.may_repeat = {}, set()  # of flash_flood's windows, by their ends: the first report
        self.resumes_ms = 0
        self.tally = Counter()

    def read(self):
        with suppress(Unreachable):
            for report in self.client.reports("flash_flood", self.after, on_loss=self.note_loss):
                self.after = report.report
                if not report.revision:
                    self.note_first(report.window_end_ms)

    def note_loss(self, loss):
        epoch, last_ms = loss.epoch, max(self.held, default=inf)
        resumes_ms = epoch.resumes_ms_by_query.get("flash_flood", 0)
        self.tally.update({"epochs told": 1, "epochs that left windows out": resumes_ms > last_ms})
        self.held = {
            ms: number for ms, number in self.held.items() if ms <= resumes_ms or number <= epoch.follows
        }
        self.may_repeat = {ms for ms in self.held if ms > resumes_ms}
        self.after, self.resumes_ms = epoch.after, resumes_ms

    def note_first(self, end_ms):
        self.tally["first reports"] += 1
        if end_ms in self.held.keys() - self.may_repeat:
            self.violations.append(f"the window to {end_ms} came again untold")
        elif self.held and end_ms > max(*self.held, self.resumes_ms) + WINDOW_MS:
            self.violations.append(f"the windows before that to {end_ms} were skipped untold")
        self.held[end_ms] = self.after
        self.may_repeat.discard(end_ms)


class Drill:
    def __init__(self, folder, gateways, seed, start, is_busy=False, refits=False, desk=False):
        self.is_busy = is_busy
        self.folder, self.site, self.start, self.dice = folder, folder / "site", start, Random(seed)
        scenario = showers(folder / "first", hours=3)
        added = [Station(6 + at, "gateway", 540, 10 * at) for at in range(gateways - 1)]
        deployment = replace(scenario.deployment, stations=(*scenario.deployment.stations, *added))
        deployment = replace(deployment, settings=replace(deployment.settings, warmup_ms=40_000))
        queries = (ScheduledQuery("flash_flood", query(size_s=WINDOW_MS // 1000)), *QUERIES * desk)
        write_scenario(replace(scenario, folder=folder / "known", deployment=deployment, queries=queries))
        assert not meshjoin("init", self.site, "--scenario", folder / "known", *ports()).returncode
        spares = [Station(node, "gateway", 540, 10 * node - 300) for node in SPARES] * refits
        deployment = replace(deployment, stations=(*deployment.stations, *spares))
        write_scenario(replace(scenario, folder=folder / "scenario", deployment=deployment, queries=queries))
        self.field = shutil.copytree(self.site, folder / "field")  # the mesh is on another disk
        self.gateways, self.access = [0, *(each.node for each in added)], Access.load(self.site)
        self.may_be = {thing: [None] for thing in (*CATALOG, *OTHERS)}  # the last saved, and all since
        self.may_be["node 5"] = [20]
        self.refitted = {f"gateway {each.node}": each for each in (*added, *spares) if refits}
        self.may_be |= {thing: ["in use" if each in added else None] for thing, each in self.refitted.items()}
        self.tokens, self.removed = {}, []
        self.copies, self.values = [], count(1)
        self.tally, self.violations, self.waits_s = Counter(), [], []
        self.owner, self.reader = self.client(), Reader(self.client())
        self.base = start("serve", self.site)
        self.mesh = start("emulate", folder / "scenario", "--base", self.field)
        self.settle()
        self.change(self.owner, "table limits", self.dice)
        self.desk = Desk(self.owner) if desk else None
        once(lambda: any(each.heard_ms for each in self.owner.status().nodes))
        time.sleep(ROUND_S)  # in which the base notes that in its store

    def client(self, token=None):
        return Client(self.access.url, token or self.access.operator_token)

    # What operators do

    def change(self, client, thing, dice):
        kind, name = thing.split()
        value, was = next(self.values), self.may_be[thing][-1]
        may_go = kind in ("query", "rule", "receiver", "layer") and dice.random() < 0.25
        if kind == "gateway":
            value = "retired" if was else "in use"
        elif was and (may_go or kind == "user"):
            value = None
        elif kind in ("rule", "layer", "node", "receiver"):
            value = 1 + value % 59
        self.may_be[thing].append(value)
        try:
            self.carry_out(client, kind, name, value)
        except (Refused, NotFound):
            self.may_be[thing].pop()
            self.tally["refused"] += 1
        except ApiError:
            self.tally["unanswered"] += 1
        else:
            self.tally["unsaved" if client.unsaved else "saved"] += 1
            if not client.unsaved:
                self.may_be[thing] = [value]
                if kind == "user" and value is None:
                    self.removed += [self.tokens[was]] if was in self.tokens else []

    def carry_out(self, client, kind, name, value):
        match kind, value:
            case "query", None:
                client.drop(name)
            case "query", _:
                try:
                    client.replace(name, text_of(name, value), version="*")
                except (NotFound, Refused):
                    client.submit(text_of(name, value))
            case "table", _:
                noise = Random(value).randbytes(20 * 2 ** (value % 12)).hex()
                client.load_table(name, f"most,noise\n{value},x{noise}\n")
            case "rule", None:
                client.remove_alarm(name)
            case "rule", _:
                client.set_alarm(name, clear_after=value)
            case "node", _:
                client.change_fleet({"do": "move", "node": 5, "x": 360, "y": value})
            case "gateway", "retired":
                client.change_fleet({"do": "retire", "node": int(name)})
            case "gateway", _:
                spare = self.refitted[f"gateway {name}"]
                client.change_fleet(
                    {"do": "add", "kind": "gateway", "node": spare.node, "x": 540, "y": spare.y}
                )
            case "user", None:
                client.remove_user(name)
            case "user", _:
                self.tokens[value] = client.add_user(name, Role.OPERATOR).token
            case "receiver", None:
                client.remove_receiver(name)
            case "receiver", _:
                client.set_receiver(
                    name, "webhook", f"{self.access.url}/{SECRET}", digest_s=value, rules=["none"]
                )
            case "layer", None:
                client.remove_map_layer(name)
            case "layer", _:
                client.load_map_layer(name, layer_of(value))

    def refit(self):
        """Adds a gateway or retires one, so that there are one to three."""
        spare = [thing for thing in self.refitted if self.may_be[thing] == [None]][:1]
        in_use = [thing for thing in self.refitted if self.may_be[thing] == ["in use"]]
        if choices := [*in_use, *spare * (len(in_use) < 2)]:
            self.tally[
                "gateways retired" if (thing := self.dice.choice(choices)) in in_use else "gateways added"
            ] += 1
            with self.client() as client:
                self.change(client, thing, self.dice)

    def operate(self, things, stop, seed):
        dice = Random(seed)
        with self.client() as client:
            while not stop.wait(dice.random() / 3):
                self.change(client, dice.choice(things), dice)

    def intrude(self, stop, act):
        clients = cache(self.client)
        while not stop.wait(0.2):
            for token in self.removed[-4:]:
                self.tally["tries by removed users"] += 1
                with suppress(ApiError):
                    act(clients(token))
                    self.violations.append(
                        f"a removed user has changed something in loss {self.tally['losses']}"
                    )

    def read(self, stop):
        while not stop.wait(0.5):
            self.reader.read()

    def under_load(self, groups, meanwhile):
        acts = (
            lambda c: c.load_map_layer("intruder", layer_of(1)),
            lambda c: c.load_table("intruder", "n\n1\n"),
        )
        with ThreadPoolExecutor(9) as pool:
            stop = Event()
            busy = [pool.submit(self.operate, things, stop, self.dice.random()) for things in groups]
            busy += [pool.submit(self.intrude, stop, act) for act in acts]
            busy.append(pool.submit(self.read, stop))
            if self.desk and groups:
                busy.append(pool.submit(self.desk.work, self.client(), stop, self.dice.random()))
            try:
                meanwhile(stop)
            finally:
                stop.set()
        for each in busy:
            each.result()

    # What goes wrong

    def fault(self, kind, nodes, duration_ms=None):
        ask_emulator_of(self.field, "inject", kind, nodes, duration_ms, 0)

    def cut_some_wires(self):
        """The emulator can part gateway 0 from the base only by cutting its power."""
        for node in self.dice.sample(self.gateways, self.dice.randint(1, len(self.gateways))):
            self.fault("backhaul" if node else "crash", [node])

    def take_a_copy(self):
        copy = self.folder / f"copy-{next(self.values)}"
        if self.dice.random() < 0.5:
            assert not meshjoin("backup", self.site, copy).returncode
        else:
            os.killpg(self.base.pid, signal.SIGSTOP)
            shutil.copytree(self.site, copy)
            os.killpg(self.base.pid, signal.SIGCONT)
        self.copies = [*self.copies, copy][-4:]

    def lose_the_disk(self):
        dice, everything = self.dice, [CATALOG[:4], CATALOG[4:], OTHERS[:2], OTHERS[2:]]
        is_cut_before, is_cut_after, is_mid_change = (dice.random() < odds for odds in (0.3, 0.3, 0.7))
        meddles, meddled = is_cut_after and dice.random() < 0.3, CATALOG[:4]
        if self.is_busy and dice.random() < 0.7:
            is_cut_after, meddles, meddled = True, True, dice.sample(CATALOG, dice.randint(1, 3))
        if dice.random() < 0.15:
            self.tally["gateways that lost their journals"] += 1
            self.fault("wipe", [dice.choice(self.gateways)], 1_000)
            time.sleep(3)
            self.settle()

        def work(stop):
            time.sleep(dice.uniform(0, 2))
            self.take_a_copy()
            for _ in range(dice.choice((0, 1, 1, 2)) if self.refitted else 0):
                self.refit()
            time.sleep(dice.uniform(2, 5))
            if is_cut_before:
                self.cut_some_wires()
                time.sleep(dice.uniform(0, 7))
                if self.refitted and dice.random() < 0.3:
                    self.refit()
            if is_mid_change:
                stop.set()
                os.killpg(self.base.pid, signal.SIGKILL)

        self.under_load(everything, work)
        with suppress(ProcessLookupError):
            os.killpg(self.base.pid, signal.SIGKILL)
        self.base.wait()
        if self.desk:
            self.desk.note_loss(is_cut_before)
        shutil.rmtree(self.site)
        ask_emulator_of(self.field, "heal")
        if is_cut_after:
            self.cut_some_wires()
        if (copy := dice.choice(self.copies)).is_dir():
            shutil.copytree(copy, self.site)
        else:
            assert not meshjoin("restore", copy, self.site).returncode
        for path in self.site.glob("lost-changes-[0-9]*"):
            path.unlink()
        self.base, began_s = self.start("serve", self.site), time.monotonic()
        kinds = {"snapshots": copy.is_dir(), "in mid-change": is_mid_change, "cut before": is_cut_before}
        self.tally.update(
            {"losses": 1, **kinds, "cut after": is_cut_after, "catalog changed in a cut": meddles}
        )
        if is_cut_after:
            groups = [OTHERS[2:], *[meddled] * meddles]
            self.under_load(groups, lambda _: (once(self.owner.status), time.sleep(CUT_S)))
            ask_emulator_of(self.field, "heal")
        self.under_load([], lambda _: self.settle())
        if self.desk and is_cut_after and (copy.is_dir() or len(self.gateways) > 1):
            self.desk.note_blind_start()
        self.waits_s += [time.monotonic() - began_s] * (not is_cut_after)
        self.check()
        self.tally["losses with a clash on one name"] += any(self.site.glob("lost-changes-[0-9]*"))

    # What must hold

    def settle(self):
        def is_settled():
            status = self.owner.status()
            is_waiting = any(word in each for each in status.warnings for word in ("until", "disk only"))
            return not is_waiting and all(each.state in ("working", "deaf") for each in status.gateways)

        once(is_settled)
        time.sleep(1.5)  # for which the API keeps its answers

    def observe(self):
        owner, found = self.owner, dict.fromkeys(self.may_be)
        for each in (each for each in owner.queries() if each.state == "running" and len(each.name) == 1):
            found[f"query {each.name}"] = int(each.sql.split("+ ")[1].split()[0])
        found |= {f"table {each.name}": each.rows[0][0] for each in owner.tables()}
        found |= {
            f"rule {each.query}": each.clear_after
            for each in owner.alarm_rules()
            if each.query not in FILTERS
        }
        found |= {f"receiver {each.name}": each.digest_s for each in owner.receivers() if each.name != "desk"}
        found |= {f"layer {each.name}": each.features for each in owner.map_layers()}
        found["node 5"] = next(each.y for each in owner.deployment().stations if each.node == 5)
        for each in owner.deployment().stations:
            if (thing := f"gateway {each.node}") in self.refitted:
                found[thing] = "retired" if each.retired else "in use"
        for thing in (f"user {each.name}" for each in owner.users()):
            found[thing] = next(
                (each for each in self.may_be[thing][::-1] if self.is_admitted(each)), "another"
            )
        return found

    def is_admitted(self, value):
        """The token of a user whose addition went unanswered is not known."""
        with suppress(ApiError), self.client(self.tokens.get(value, "none")) as client:
            return bool(client.queries())
        return value is not None and value not in self.tokens

    def check(self):
        found = self.observe()
        for thing in (thing for thing, value in found.items() if value not in self.may_be.get(thing, ())):
            said = f"{thing} is {found[thing]}, and not one of {self.may_be.get(thing)}"
            self.violations.append(f"after loss {self.tally['losses']}, {said}")
        if self.desk:
            self.violations += [e for e in self.desk.violations(self.owner) if e not in self.violations]
            self.tally |= self.desk.tally
        self.may_be = {thing: [found[thing]] for thing in self.may_be}
        if self.refitted:
            self.gateways = [0, *(s.node for thing, s in self.refitted.items() if found[thing] == "in use")]

    def check_the_gateways_disks(self):
        self.mesh.terminate()
        self.mesh.wait()
        notes = json.loads((self.field / "emulator" / "emulation.json").read_text())
        journals = [(self.field / "emulator" / name).read_bytes() for name in notes["journals"].values()]
        flash = b"".join([*journals, *map(bytes.fromhex, notes["deposits"].values())])
        secrets = SECRET, self.access.operator_token, self.access.viewer_token, *self.tokens.values()
        assert sum(map(bool, journals)) >= len(self.gateways)
        self.violations += [f"a gateway shows {each}" for each in secrets if each.encode() in flash]


def drill(folder, gateways, losses, seed, say=lambda _: None, busy=False, refits=False, desk=False):
    folder.mkdir(parents=True, exist_ok=True)
    with commands(log := folder / "log") as start:
        drilled = Drill(folder, gateways, seed, start, busy, refits, desk)
        for _ in range(losses):
            drilled.lose_the_disk()
            reader = drilled.reader
            say(f"{dict(drilled.tally + reader.tally)} {drilled.violations + reader.violations}")
        drilled.check_the_gateways_disks()
    drilled.violations += drilled.reader.violations
    drilled.tally += drilled.reader.tally
    drilled.violations += ["a program has failed"] * ("Traceback" in log.read_text())
    return drilled


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    for option, default in ("--gateways", 1), ("--losses", 10), ("--seed", 1):
        parser.add_argument(option, type=int, default=default)
    parser.add_argument("--busy", action="store_true", help="change some names before most journals come")
    parser.add_argument("--refits", action="store_true", help="add and retire gateways too")
    parser.add_argument("--desk", action="store_true", help="act on alarms, ask questions and make marks too")
    done = drill(**vars(parser.parse_args()), say=lambda line: print(line, flush=True))
    print(
        dict(done.tally),
        "seconds until all was back:",
        sorted(map(round, done.waits_s)),
        *done.violations,
        sep="\n",
    )
    raise SystemExit(bool(done.violations))
