"""Who lends to whom: the sources of the smaller operand whose partners lie in other branches.

An operand is carried up the tree until it has met its last partner, and each link on that way has a price
for a bit. A loan lets the lender's partners meet it lower down. It costs a frame in every round, and the
lender's own bits on the host's way. The search starts with every loan that could help, since a source that
awaits two lenders gains nothing from either alone. It then gives one lender at a time its best hosts.
"""

from collections.abc import Collection, Mapping

import numpy as np

from meshjoin.planner.energy import LinkCost, frame_bits, link_cost
from meshjoin.planner.mesh import NO_PARENT, Mesh, depths
from meshjoin.planner.offers import Offer
from meshjoin.wire.hosts import MOST_HOSTS

Loans = Mapping[int, tuple[int, ...]]
"""By lender, its hosts. All are stations."""

HOST_ETX = 2.5  # over a poorer link, a loan would often keep its host waiting
LOAN_BITS = 160  # of its frame
PASSES = 3
IDLE_DISCOUNT = 0.7  # off the price of a millijoule, which is 1 at a node with energy to spare
CHANGE_MJ = 2.0  # in a round, that other hosts must gain to be worth their part of a dispatch


class LoanSearch:
    """The loans on one tree."""

    def __init__(
        self, offer: Offer, mesh: Mesh, parent: list[int], price: np.ndarray, shunned: Collection[int]
    ) -> None:
        self._offer, self._mesh, self._parent = offer, mesh, np.array(parent)
        self._price = np.maximum(price - IDLE_DISCOUNT, 0)
        self._meeting = self._prices_from_meetings()
        self._onward = self._meeting.diagonal().copy()
        self._is_host = (self._parent != NO_PARENT) & ~np.isin(np.arange(mesh.size), list(shunned))
        self._lenders = np.flatnonzero(offer.may_lend & self._is_host).tolist()
        self._by_holder = [_places(each.holder, mesh.size) for each in offer.operands]
        self._by_partner = [_places(each.partner, mesh.size) for each in offer.operands]
        self._met = [self._meeting[each.holder, each.partner] for each in offer.operands]
        self._rows: dict[int, list[tuple[np.ndarray, float]]] = {}
        for group, bits in offer.rows:
            for lender in group.tolist():
                self._rows.setdefault(lender, []).append((group, bits))

    def best(self, before: Loans) -> tuple[dict[int, tuple[int, ...]], float]:
        """And by how much they lower the objective of a round, against the loans `before`."""
        before_mj, loans = self._cost_mj(before), dict[int, tuple[int, ...]]()
        for is_hopeful in (True, *[False] * PASSES):
            for lender in self._lenders:
                loans[lender] = self._best_hosts(lender, before.get(lender, ()), is_hopeful)
                self._place(lender, loans[lender])
        loans = {lender: hosts for lender, hosts in loans.items() if hosts}
        return loans, before_mj - self._cost_mj(loans)

    def _prices_from_meetings(self) -> np.ndarray:
        """By two stations: the price of a bit from where their ways meet to the gateway."""
        size, price, parent = self._mesh.size, self._price, self._parent
        below = np.flatnonzero(parent != NO_PARENT)
        cost, step = self._link_cost(below, parent[below]), np.zeros(size)
        bits = frame_bits(self._mesh.deployment.settings.radio)
        step[below] = (cost.send_bit + cost.send_frame / bits) * price[below]
        step[below] += (cost.hear_bit + cost.hear_frame / bits) * price[parent[below]]
        meeting = np.zeros((size, size))
        for node in below[np.argsort(depths(parent)[below], kind="stable")].tolist():
            meeting[node] = meeting[:, node] = meeting[above := parent[node]]
            meeting[node, node] = meeting[above, above] + step[node]
        return meeting

    def _link_cost(self, senders: np.ndarray, hearers: np.ndarray) -> LinkCost:
        shares, size = self._mesh.quality.by_link, self._mesh.size
        forward, back = (
            np.array([max(shares.get(link, 0), 0.05) for link in (one * size + other).tolist()])
            for one, other in ((senders, hearers), (hearers, senders))
        )
        return link_cost(self._mesh.deployment.settings.radio, forward, back)

    def _loans_mj(self, lender: int, hosts: np.ndarray) -> np.ndarray:
        """For each of these hosts."""
        offer, meeting, onward = self._offer, self._meeting, self._onward[hosts]
        cost = self._link_cost(np.full(len(hosts), lender), hosts)
        frame_mj = (cost.send_frame + LOAN_BITS * cost.send_bit) * self._price[lender]
        frame_mj += (cost.hear_frame + LOAN_BITS * cost.hear_bit) * self._price[hosts]
        total_mj = offer.frequency * frame_mj + offer.lent_bits[lender] * (onward - meeting[lender, hosts])
        for group, bits in self._rows.get(lender, ()):
            total_mj += bits * (onward - meeting[np.ix_(group, hosts)].max(axis=0)) / np.sqrt(len(group))
        return total_mj

    def _best_hosts(self, lender: int, before: tuple[int, ...], is_hopeful: bool) -> tuple[int, ...]:
        """If `is_hopeful`, all the other lenders are taken to reach their partners."""
        near = self._mesh.usable(HOST_ETX)[lender]
        hosts = np.array([h for h in near if self._is_host[h] and h != self._parent[lender]], int)
        holders, bits, others = self._awaiting(lender, is_hopeful)
        if not (len(hosts) and len(holders)):
            return ()
        met = np.minimum(self._meeting[holders, lender], others)
        would_meet = np.minimum(self._meeting[np.ix_(hosts, holders)], others)
        if not (would_meet > met).any():
            return ()
        costs_mj = self._loans_mj(lender, hosts) - CHANGE_MJ * np.isin(hosts, before)
        chosen: list[int] = []
        while len(chosen) < MOST_HOSTS:
            spared_mj = np.maximum(would_meet - met, 0) @ bits
            if (
                not (gains_mj := np.where(spared_mj > 0, spared_mj - costs_mj, 0))[at := gains_mj.argmax()]
                > 0
            ):
                break
            chosen.append(int(hosts[at]))
            met = np.maximum(met, would_meet[at])
        return tuple(sorted(chosen))

    def _awaiting(self, lender: int, is_hopeful: bool) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """For each operand that awaits it: its source, its bits, and where it has met all the others."""
        holders, bits, others = list[int](), list[float](), list[float]()
        kinds = zip(self._offer.operands, self._met, self._by_holder, self._by_partner, strict=True)
        for operands, met, by_holder, by_partner in kinds:
            for holder in operands.holder[by_partner[lender]].tolist():
                if not operands.bits[holder]:
                    continue
                partners = operands.partner[pairs := by_holder[holder]]
                counts = ~self._offer.may_lend[partners] if is_hopeful else partners != lender
                holders.append(holder)
                bits.append(operands.bits[holder])
                others.append(met[pairs[counts]].min(initial=self._onward[holder]))
        return np.array(holders, int), np.array(bits), np.array(others)

    def _place(self, lender: int, hosts: tuple[int, ...]) -> None:
        for operands, met, by_partner in zip(self._offer.operands, self._met, self._by_partner, strict=True):
            pairs = by_partner[lender]
            met[pairs] = self._meeting[np.ix_([lender, *hosts], operands.holder[pairs])].max(axis=0)

    def _cost_mj(self, loans: Loans) -> float:
        """Of the operands and the loans, which are left in place."""
        total_mj = 0.0
        for lender in self._lenders:
            self._place(lender, hosts := loans.get(lender, ()))
            total_mj += self._loans_mj(lender, np.array(hosts)).sum() if hosts else 0
        for operands, met in zip(self._offer.operands, self._met, strict=True):
            np.minimum.at(last := self._onward.copy(), operands.holder, met)
            total_mj += operands.bits @ (self._onward - last)
        return float(total_mj)


def _places(stations: np.ndarray, size: int) -> list[np.ndarray]:
    """By station: where it stands in that array."""
    order = np.argsort(stations, kind="stable")
    return np.split(order, np.searchsorted(stations[order], np.arange(1, size)))
