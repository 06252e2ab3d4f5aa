"""Changes of key amid a trial's other faults, and what they promise.

An operator retires as stolen some nodes that have gone for good, or spares that were never installed, at
times moments apart. He repeats that only if the base has lost it before any radio had the key. Then:

    five minutes later, no node that has stayed in reach accepts a key that the thief can have
    a node that the base does not list as lacking the key has it
    a base that has lost its store knows the thief again, once it has had the mesh in reach for a minute
"""

from dataclasses import dataclass
from random import Random

from meshjoin.base.keys import Keys
from meshjoin.deployment import BASE, MAX_NODE_ID
from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.aim import MINUTE_MS, with_faults
from meshjoin.scenario.model import Fault, Scenario
from meshjoin.verify.outages import Outages
from meshjoin.verify.verdict import SLACK_MS
from meshjoin.wire.bulletin import authority_of

FIRST_ROBBED_SEED = 40_000_000  # from here on, every trial has changes of key
USELESS_AFTER_MS = 5 * MINUTE_MS
NODE_SHARE, SOON_SHARE = 0.5, 0.4  # of thefts: of a node in use; within a change that is under way
SPARES = 1, 1, 1, 2, 5, 40


@dataclass
class _Theft:
    at_ms: int
    nodes: set[int]
    reported_ms: int | None = None
    is_judged: bool = False


def with_thefts(scenario: Scenario) -> Scenario:
    """Each node is taken away a little before it is missed."""
    deployment, thefts = scenario.deployment, _draw(scenario)
    taken = ((theft.at_ms, node) for theft in thefts for node in theft.nodes if node in deployment.index_of)
    return with_faults(
        scenario, *(Fault(max(at_ms - MINUTE_MS, 1), None, "crash", (n,)) for at_ms, n in taken)
    )


def _draw(scenario: Scenario) -> list[_Theft]:
    dice, deployment, thefts = Random(f"thefts {scenario.seed}"), scenario.deployment, list[_Theft]()
    settings, nodes = deployment.settings, deployment.registry.nodes
    last_ms = max(settings.finish_ms - USELESS_AFTER_MS - MINUTE_MS, settings.warmup_ms)
    for _ in range(dice.choice((1, 1, 2, 3, 5)) * (scenario.seed >= FIRST_ROBBED_SEED)):
        at_ms = dice.randint(settings.warmup_ms // 2, last_ms)
        if thefts and dice.random() < SOON_SHARE:
            at_ms = thefts[-1].at_ms + dice.randint(0, 3 * MINUTE_MS)
        spares = dice.sample(range(max(nodes) + 1, MAX_NODE_ID + 1), dice.choice(SPARES))
        thefts.append(_Theft(at_ms, {dice.choice(nodes[1:])} if dice.random() < NODE_SHARE else set(spares)))
    return thefts


class TheftTrial:
    def __init__(self, scenario: Scenario, simulation: Simulation) -> None:
        self.problems: list[str] = []
        self._scenario, self._simulation, self._thefts = scenario, simulation, _draw(scenario)
        self._authority = authority_of(simulation.master)
        self._shut_out = {self._authority.factory_key: set[int]()}  # by each group key
        self._outages = Outages(scenario, scenario.faults, SLACK_MS) if self._thefts else None

    def look(self, now_ms: int) -> None:
        """Every few seconds."""
        if not self._thefts or not self._simulation.world.motes[BASE].running:
            return
        keys: Keys = self._simulation.base.keys
        for theft in self._thefts:
            self._note(keys)
            is_known = theft.nodes <= set(keys.change.stolen) or any(
                theft.nodes <= each for node in self._radios for each in self._shut_out_at(node)
            )
            if now_ms >= theft.at_ms and not is_known:
                keys.revoke(now_ms, theft.nodes)
                theft.reported_ms, theft.is_judged = now_ms, False
                self._note(keys)
            if theft.reported_ms and not theft.is_judged and now_ms >= theft.reported_ms + USELESS_AFTER_MS:
                self._judge(now_ms, theft)
        self._check_list(keys)
        self._check_memory(now_ms, keys)

    @property
    def _radios(self) -> list[int]:
        return self._scenario.deployment.registry.nodes

    def _note(self, keys: Keys) -> None:
        serial, stolen = keys.change[:2]
        self._shut_out[self._authority.group_key(serial, stolen)] = set(stolen)

    def _shut_out_at(self, node: int) -> list[set[int]]:
        """By each key that it accepts, and that the base has been seen with."""
        accepted = self._simulation.world.medium.transceivers[node].keys.values()
        return [self._shut_out[secret] for secret in accepted if secret in self._shut_out]

    def _judge(self, now_ms: int, theft: _Theft) -> None:
        theft.is_judged, in_reach = True, self._in_reach(theft.reported_ms or 0, now_ms)
        exposed = [n for n in in_reach if not all(theft.nodes <= each for each in self._shut_out_at(n))]
        if exposed:
            self._complain(f"at {now_ms} ms, {exposed} still believe {sorted(theft.nodes)}")

    def _in_reach(self, from_ms: int, to_ms: int) -> list[int]:
        """Throughout. Not node 0, whose keys go with the store in virtual time."""
        assert self._outages
        was_cut_off = self._outages.maybe_cut_off(from_ms, to_ms)
        return [
            node
            for node, is_out in zip(self._radios, was_cut_off, strict=True)
            if node != BASE and not is_out
        ]

    def _check_memory(self, now_ms: int, keys: Keys) -> None:
        for node in self._in_reach(max(now_ms - MINUTE_MS, 0), now_ms):
            if lost := set().union(*self._shut_out_at(node)) - set(keys.change.stolen):
                self._complain(f"the base has forgotten that {sorted(lost)} were stolen")

    def _complain(self, problem: str) -> None:
        if f"keys: {problem}" not in self.problems:
            self.problems.append(f"keys: {problem}")

    def _check_list(self, keys: Keys) -> None:
        stolen, listed = set(keys.change.stolen), {*keys.lacking, *keys.change.stolen}
        unlisted = (node for node in self._radios if stolen and node != BASE and node not in listed)
        if without := [n for n in unlisted if not any(stolen <= each for each in self._shut_out_at(n))]:
            self._complain(f"{without} lack the key, and are not listed")
