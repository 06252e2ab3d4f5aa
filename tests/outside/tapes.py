"""Records all that a simulated base is given, and plays that to a base alone: to time it, and to compare it.

    python -m tests.outside.tapes record SCENARIO TAPE [--workers N]
    python -m tests.outside.tapes play SCENARIO TAPE OUT [--until-s S] [--profile-s FROM UNTIL]

`play` writes OUT/said, with a line for each round: a digest of all that the base has sent, with its times,
and one of its reports. Two versions of the base behave alike if those files are the same. It prints the
processor time of each round. OUT/profile has the seconds a round in each function, with those that it calls.
"""

import argparse
import gc
import os
import pickle
import shutil
import signal
import sqlite3
import tempfile
import time
from collections import Counter
from contextlib import closing, suppress
from dataclasses import replace
from hashlib import blake2s
from pathlib import Path

from meshjoin import compiled

CALLS = "on_timer", "on_wire", "on_frame", "on_sent", "submit", "drop", "restore", "begin_epoch", "close"
ROUND_MS = 30_000
SAMPLE_S = 0.005
_tape = None


def taped_base(deployment, key, store_path, *args, **options):
    from meshjoin.base.with_radio import BaseWithRadio
    from meshjoin.gateway import messages

    def taped(name, method):
        def call(*given):
            kept = (*given[:2], messages.encode(given[2])) if name == "on_wire" else given
            pickle.dump((name, kept), _tape)
            return method(*given)

        return call

    pickle.dump(("boot", (key, args, options)), _tape)
    base = BaseWithRadio(deployment, key, store_path, *args, **options)
    for name in CALLS:
        setattr(base, name, taped(name, getattr(base, name)))
    return base


def record(scenario, options):
    from meshjoin.emulator.board import MESHJOIN
    from meshjoin.emulator.parallel.simulation import new_simulation

    global _tape
    software = replace(MESHJOIN, base=f"{__name__}:taped_base")
    with options.tape.open("wb") as _tape, tempfile.TemporaryDirectory(dir=options.tape.parent) as run:
        simulation = new_simulation(scenario, Path(run), "auto", scenario.seed, options.workers, software)
        simulation.run_to_end(lambda _: _tape.flush())


def calls_on(path):
    with path.open("rb") as tape, suppress(EOFError, pickle.UnpicklingError):  # it may still be growing
        while True:
            yield pickle.load(tape)


class Profile:
    """Samples the stack. Unlike a tracing profiler, it hardly slows what it measures."""

    def __init__(self):
        self.is_on, self._sampled_s, self._within_s, self._own_s = False, 0.0, Counter(), Counter()
        signal.signal(signal.SIGALRM, self._sample)
        signal.setitimer(signal.ITIMER_REAL, SAMPLE_S, SAMPLE_S)

    def _sample(self, _, frame):
        before_s, self._sampled_s, codes = self._sampled_s, time.thread_time(), []
        while self.is_on and frame:
            codes.append(frame.f_code)
            frame = frame.f_back
        self._within_s.update(dict.fromkeys(codes, self._sampled_s - before_s))
        self._own_s.update(dict.fromkeys(codes[:1], self._sampled_s - before_s))

    def write(self, path, rounds):
        lines = (
            f"{within_s / rounds:7.3f} {self._own_s[code] / rounds:7.3f} "
            f"{code.co_filename.rpartition('meshjoin/')[2]}:{code.co_qualname}\n"
            for code, within_s in self._within_s.most_common()
        )
        path.write_text("".join(lines))


def play(scenario, options):
    from meshjoin.base.with_radio import BaseWithRadio
    from meshjoin.gateway import messages

    def is_profiled(now_ms):
        return options.profile_s[0] <= now_ms / 1000 < options.profile_s[1]

    calls = calls_on(options.tape)
    (options.out / "store").mkdir(parents=True)
    if options.restart:
        shutil.copytree(options.restart, options.out / "store", dirs_exist_ok=True)
        next(name for name, _ in calls if name == "close")
    gc.set_threshold(200_000)
    store_path, profile, sent = options.out / "store" / "base.sqlite", Profile(), blake2s(digest_size=8)
    said, round_, spent_s, longest_s, last_report = (options.out / "said").open("w"), 0, 0.0, 0.0, 0
    for name, given in calls:
        if name == "boot":
            profile.is_on, began_s = is_profiled(given[1][1]), time.thread_time()
            base = BaseWithRadio(scenario.deployment, given[0], store_path, *given[1], **given[2])
            print(f"start: {time.thread_time() - began_s:.2f} s", flush=True)
            continue
        if name == "close":
            base.close()
            shutil.copytree(store_path.parent, options.out / "stopped", dirs_exist_ok=True)
            continue
        if (now_ms := given[0]) // ROUND_MS > round_:
            last_report, reports = _reports_after(store_path, last_report)
            print(round_ * ROUND_MS // 1000, sent.hexdigest(), reports, file=said, flush=True)
            print(f"{round_ * ROUND_MS // 1000} {spent_s:.2f} s, longest call {longest_s:.2f}", flush=True)
            profile.write(
                options.out / "profile", (options.profile_s[1] - options.profile_s[0]) * 1000 / ROUND_MS
            )
            round_, spent_s, longest_s = now_ms // ROUND_MS, 0.0, 0.0
            if now_ms >= 1000 * options.until_s:
                base.close()
                break
        if name == "on_wire":
            given = (*given[:2], messages.decode(given[2]))
        profile.is_on, began_s = is_profiled(now_ms), time.thread_time()
        getattr(base, name)(*given)
        profile.is_on = False
        took_s = time.thread_time() - began_s
        spent_s, longest_s = spent_s + took_s, max(longest_s, took_s)
        wired = [messages.encode(m) for each in base.remotes.values() for m in each.take_messages(now_ms)]
        if wired or base.outbox:
            sent.update(repr((now_ms, list(base.outbox), wired)).encode())
        base.outbox.clear()


def _reports_after(store_path, last):
    """The last one's number, and their count and digest."""
    with closing(sqlite3.connect(f"file:{store_path}?mode=ro", uri=True)) as store:
        rows = store.execute("SELECT report, * FROM reports WHERE report > ? ORDER BY 1", [last]).fetchall()
    return rows[-1][
        0
    ] if rows else last, f"{len(rows)} {blake2s(repr(rows).encode(), digest_size=8).hexdigest()}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["record", "play"])
    for name in ("scenario", "tape"):
        parser.add_argument(name, type=Path)
    parser.add_argument("out", type=Path, nargs="?")
    parser.add_argument("--workers", type=int, default=0)
    parser.add_argument("--until-s", type=float, default=float("inf"))
    parser.add_argument("--profile-s", type=float, nargs=2, default=(0, 0))
    parser.add_argument("--restart", type=Path, help="begin at the first restart, with this OUT/stopped")
    parser.add_argument("--plain", action="store_true", help="use no compiled build")
    options = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # its idle threads spin
    print("compiled:", not options.plain and compiled.use(), flush=True)
    from meshjoin.scenario.read import read_scenario

    (record if options.action == "record" else play)(read_scenario(options.scenario), options)
    signal.setitimer(signal.ITIMER_REAL, 0)


if __name__ == "__main__":
    main()
