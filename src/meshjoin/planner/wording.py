"""A placement in the words that an operator reads, in `explain`, the console and the benchmarks alike."""

from meshjoin.planner.placed import Placement
from meshjoin.wire.digest import ENDS, Keep
from meshjoin.wire.plan import NO_LEAD, Mode

_LEAVES_THE_MESH = {
    Mode.MATCHES: "Only the readings of sources that match go on.",
    Mode.FLAGS: "Only a flag for each source that matches goes on.",
    Mode.TOTALS: "Only partial aggregates go on.",
}
_ALONE = {
    Mode.FILTER: "Each source sends the base those of its readings that pass.",
    Mode.FLAGS: "Each source tests its own readings, and sends only a flag.",
    Mode.TOTALS: "Each source adds up its own readings, and the partial aggregates are merged on the way up.",
}
_ENDS = {
    Keep.LEAST: "its least reading",
    Keep.GREATEST: "its greatest reading",
    ENDS: "its least and greatest readings",
}


def runs_in_mesh(placement: Placement) -> bool:
    """Battery nodes work out its result, and do not merely feed the base."""
    return placement.mode >= Mode.MATCHES and not placement.is_at_base


def where(placement: Placement) -> str:
    """A few words, which tell the ways to run one block apart."""
    if placement.is_unfiltered:
        return "at the base, from all readings"
    if placement.mode == Mode.FILTER:
        return "at the base, from filtered readings"
    if placement.mode == Mode.BAND:
        return "at the base, behind bands"
    if len(placement.block.tables) == 1:
        return "in the mesh, from each source's summary"
    place = "in the mesh" if runs_in_mesh(placement) else "at the base"
    return f"{place}, from {'digests' if placement.keeps else 'readings'}"


def how(placement: Placement) -> str:
    """Whole sentences."""
    tables = placement.block.tables
    if placement.is_unfiltered:
        return "Every reading of every source goes to the base."
    if len(tables) == 1:
        return _ALONE[placement.mode]
    sentences = _joined(placement)
    if placement.lead != NO_LEAD:
        follower, lead = tables[1 - placement.lead], tables[placement.lead]
        sentences.append(f"A {follower} source is dormant until a {lead} partner passes its own predicates.")
    return " ".join(sentences)


def _joined(placement: Placement) -> list[str]:
    if placement.mode == Mode.FILTER:
        return ["Joined at the base, from the readings that pass their own table's predicates."]
    if placement.mode == Mode.BAND:
        return ["Joined at the base, behind bands: a source stays quiet until its readings could match."]
    if not placement.keeps:
        return ["Joined in the mesh, on the way up, from the readings.", _LEAVES_THE_MESH[placement.mode]]
    kept = dict(zip(placement.block.tables, map(_digest, placement.keeps), strict=True))
    sent = ", and ".join(f"a {table} source sends {digest}" for table, digest in kept.items())
    digests = f"from digests: for each window, {sent}."
    if placement.is_at_base:
        return [f"Joined at the base, {digests}"]
    then = _LEAVES_THE_MESH[placement.mode]
    if placement.mode == Mode.MATCHES:
        then = "The base then asks the sources that match for their readings."
    return [f"Joined in the mesh, on the way up, {digests}", then]


def _digest(keep: Keep) -> str:
    if Keep.VALUES in keep:
        return "its distinct values" + " and how often each was read" * (Keep.SUM in keep)
    parts = ["the count and sum of its readings"] * (Keep.SUM in keep)
    return " with ".join([*parts, _ENDS[keep & ENDS]] if keep & ENDS else parts)
