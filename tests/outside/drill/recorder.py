"""Sets all the clients on a served base, wherever it runs, and records until the mesh has settled."""

import threading
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from random import Random

from tests.outside import clients, oddities
from tests.outside.drill import clients as desk
from tests.outside.drill.basin import DURATION_S, WARMUP_S, standing_queries
from tests.outside.drill.failover import Failover
from tests.outside.record import Pen
from tests.outside.recorder import SETTLE_MS, WATCHED, read_back, together

OPERATORS = 3
LAST_WINDOWS_MS = 65_000
LAST_MESSAGES_S = 150  # real time. A receiver that refuses is tried again within 30 s

Harm = Callable[[Failover, Pen, clients.Operator], int]
"""Does the harm, or waits for it. Returns when the last that befell the nodes was over."""


def record(folder: Path, urls: Sequence[str], webhook: tuple[str, int], seed: int, harm: Harm) -> None:
    def dice(name: str) -> Random:
        return Random(f"{seed}/{name}")

    def operator(name: str) -> clients.Operator:
        return clients.Operator(api, pen, name, dice(name).sample(texts, len(texts)), dice(name))

    pen, standing = Pen(folder), standing_queries(folder)
    api = Failover(folder, urls, pen)
    texts = [*oddities.TEXTS, *list(standing.values())[:4]]
    receiver = desk.webhook_receiver(webhook, pen, dice("webhook"))
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    pen.note("listing", when="first", queries=api.get("/queries"))
    for name, sql in standing.items():
        clients.order(api, pen, "add", name, sql)
    desk.set_up_alarms(api, f"http://{webhook[0]}:{receiver.server_port}/hook")
    settled, over = threading.Event(), threading.Event()
    changing = [threading.Lock() for _ in range(OPERATORS)]

    def operate(number: int) -> None:
        person = operator(f"desk_{number}")
        with changing[number]:
            while not settled.is_set():
                person.change()
                at_ms = api.now_ms() + person.rest_ms()
                while api.now_ms() < at_ms and not settled.wait(clients.LOOK_EVERY_S):
                    pass

    def harm_then_wind_up() -> None:
        api.wait_until(WARMUP_S * 1000)
        if api.wait_until(harm(api, pen, operator("doomed")) + SETTLE_MS) > (DURATION_S - 200) * 1000:
            raise TimeoutError("the drill has outlasted its readings")
        settled.set()
        for lock in changing:
            lock.acquire()
        _drop_all(api, pen)
        over.set()

    jobs: list[Callable[[], None]] = [
        harm_then_wind_up,
        *(partial(operate, number) for number in range(OPERATORS)),
        partial(clients.Watcher(api, pen, "steady").work, over),
        partial(clients.Watcher(api, pen, "restless", restless=dice("restless")).work, over),
        partial(clients.Watcher(api, pen, "choosy", WATCHED, dice("choosy")).work, over),
        partial(clients.collect_rows, api, pen, over),
        partial(clients.watch_the_head, api, pen, over),
        partial(clients.ponder, api, pen, texts, dice("ponder"), settled),
        partial(clients.browse, api, pen, dice("browse"), over),
        partial(desk.watch_alarms, api, pen, over),
        partial(desk.acknowledge, api, pen, dice("acknowledge"), settled),
        *(partial(desk.feel_the_pulse, folder, url, pen, over) for url in urls),
        *(partial(desk.keep_accounts, folder, u, f"c{n}", api, pen, settled) for n, u in enumerate(urls)),
    ]
    together(jobs, [settled, over, api.given_up])
    pen.note("listing", when="last", queries=api.get("/queries"))
    memory, now_ms = api.get("/emulator")["memory"], api.now_ms()
    pen.note("end", now_ms=now_ms, reports=read_back(api, pen), memory=memory, failures="")
    desk.read_the_desk_back(api, pen, folder)
    receiver.shutdown()
    receiver.server_close()


def _drop_all(api: Failover, pen: Pen) -> None:
    """A served base has no end, so this makes one. The alarms' last news is then waited for."""
    for query in api.get("/queries"):
        if query["state"] == "running":
            clients.order(api, pen, "drop", query["name"], None)
    api.wait_until(api.now_ms() + LAST_WINDOWS_MS)
    until_s = time.monotonic() + LAST_MESSAGES_S
    while api.send("GET", "/channels", "administrator").json()[0]["waiting"] and time.monotonic() < until_s:
        time.sleep(clients.LOOK_EVERY_S)
