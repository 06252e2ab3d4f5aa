"""For which spans each node's readings are in the archive, and for which they never will be."""

import json
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from meshjoin.base.evidence.views import Spans, merged_spans


class Coverage(NamedTuple):
    """By node. Its parts are never changed in place, so any thread may read one."""

    home: Mapping[int, Spans] = {}
    lost: Mapping[int, Spans] = {}  # its log has a hole there

    def joined(self, *others: "Coverage") -> "Coverage":
        return Coverage(*map(_united, zip(self, *others, strict=True)))

    def outside(self, spans: Mapping[int, Spans]) -> "Coverage":
        return Coverage(*(_outside(part, spans) for part in self))

    def settled(self) -> "Coverage":
        """What one copy has is not lost, though another found a hole there."""
        return Coverage(self.home, _outside(self.lost, self.home))

    def adds_to(self, other: "Coverage") -> bool:
        is_more_home = any(without(spans, other.home.get(node, ())) for node, spans in self.home.items())
        return is_more_home or any(other.gaps(n, *span) for n, spans in self.lost.items() for span in spans)

    def gaps(self, node: int, start_ms: int, end_ms: int) -> Spans:
        """The parts of that span that are still to be fetched."""
        return without([(start_ms, end_ms)], [*self.home.get(node, ()), *self.lost.get(node, ())])

    @property
    def end_ms(self) -> int:
        return max((spans[-1][1] for part in self for spans in part.values()), default=0)

    def as_json(self) -> str:
        """Nodes that have the same spans are listed together."""
        alike = defaultdict[tuple, list[int]](list)
        for node in sorted({*self.home, *self.lost}):
            alike[tuple(tuple(part.get(node, ())) for part in self)].append(node)
        return json.dumps(
            [{"nodes": nodes, "home": home, "lost": lost} for (home, lost), nodes in alike.items()]
        )

    @classmethod
    def of_json(cls, text: bytes) -> "Coverage":
        parts: tuple[dict[int, Spans], ...] = {}, {}
        for group in json.loads(text):
            for part, name in zip(parts, cls._fields, strict=True):
                if spans := [(int(start_ms), int(end_ms)) for start_ms, end_ms in group[name]]:
                    part |= dict.fromkeys(map(int, group["nodes"]), spans)
        return cls(*parts)


def without(spans: Spans, others: Iterable[tuple[int, int]]) -> Spans:
    for from_ms, until_ms in others:
        parts = (
            ((start_ms, min(end_ms, from_ms)), (max(start_ms, until_ms), end_ms))
            for start_ms, end_ms in spans
        )
        spans = [each for both in parts for each in both if each[0] < each[1]]
    return [each for each in spans if each[0] < each[1]]


def length_ms(spans: Spans) -> int:
    return sum(end_ms - start_ms for start_ms, end_ms in spans)


def _outside(part: Mapping[int, Spans], others: Mapping[int, Spans]) -> dict[int, Spans]:
    return {node: rest for node, spans in part.items() if (rest := without(spans, others.get(node, ())))}


def _united(parts: Iterable[Mapping[int, Spans]]) -> dict[int, Spans]:
    by_node = defaultdict[int, Spans](list)
    for part in parts:
        for node, spans in part.items():
            by_node[node] += spans
    return {node: merged_spans(spans) for node, spans in by_node.items() if spans}
