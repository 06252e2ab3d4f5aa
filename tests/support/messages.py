"""Every value that the wire should be able to carry, for Hypothesis to draw from."""

from random import Random

from hypothesis import HealthCheck, settings
from hypothesis import strategies as st

from meshjoin.deployment import MAX_NODE_ID, VALUE_MAX, VALUE_MIN
from meshjoin.wire import messages as m
from meshjoin.wire import series
from meshjoin.wire.codec import SEGMENT_BITS
from meshjoin.wire.facts import BATTERY_STEP_MJ
from meshjoin.wire.model import Shape

SHAPE, ROUND_MS, NOW_MS = Shape(10_000, 1), 30_000, 90_001_234
END_MS = NOW_MS // ROUND_MS * ROUND_MS

patiently = settings(deadline=None, suppress_health_check=[HealthCheck.too_slow])

no_zone = st.just(0)  # tests/wire/test_zoning.py adds them
nodes = st.integers(0, 1_000) | st.integers(0, MAX_NODE_ID)
values = st.integers(VALUE_MIN, VALUE_MAX) | st.sampled_from([VALUE_MIN, 0, VALUE_MAX])
qualities = st.integers(1, m.QUALITY_STEPS)
heard = st.dictionaries(nodes, qualities, max_size=26).map(lambda counts: tuple(sorted(counts.items())))
bands = st.lists(st.tuples(values, values).map(sorted).map(tuple), max_size=3).map(tuple)
times_ms = st.integers(0, NOW_MS) | st.integers(-3, 1).map(lambda rounds: END_MS + rounds * ROUND_MS)
spans = st.tuples(times_ms, times_ms).map(sorted)
seconds_ms = st.integers(-100, 5).map(lambda seconds: END_MS + 1000 * seconds)
dues_ms = st.integers(0, 750).map(lambda steps: steps * m.DUE_STEP_MS)
stamps_ms = st.integers(0, 500).map(lambda steps: (NOW_MS // m.STAMP_STEP_MS - steps) * m.STAMP_STEP_MS)


@st.composite
def runs(draw, start_ms=0):
    """Readings that are on the sampling grid or off it, and smooth or wild."""
    columns, ts, readings = draw(st.integers(1, 3)), start_ms + draw(st.integers(0, SHAPE.period_ms)), []
    gaps_ms = draw(st.sampled_from([st.just(SHAPE.period_ms), st.just(500), st.integers(1, 40_000)]))
    levels = draw(st.sampled_from([values, st.integers(400, 403), st.just(0)]))
    for _ in range(draw(st.integers(0, 40))):
        readings.append((ts, tuple(draw(levels) for _ in range(columns))))
        ts += draw(gaps_ms)
    return readings


@st.composite
def logged(draw):
    span = draw(spans)
    readings = [reading for reading in draw(runs(span[0])) if reading[0] < span[1]]
    return m.Logged(draw(nodes), *span, series.encode(readings, *span, SHAPE))


packed = st.builds(
    m.Packed, nodes, seconds_ms, st.integers(0, 2**32 - 1), st.binary(max_size=60), st.booleans()
)
notes = st.one_of(
    logged(),
    st.builds(lambda node, span, band: m.Bounded(node, *span, band), nodes, spans, bands),
    st.builds(lambda node, span, rebooted: m.Hole(node, *span, rebooted), nodes, spans, st.booleans()),
    st.builds(
        lambda node, span, *rest: m.Subtotal(node, *span, *rest),
        nodes,
        spans,
        st.integers(0, 2**32 - 1),
        st.integers(0, 500),
        st.lists(st.integers(-(2**80), 2**80), max_size=3).map(tuple),
    ),
    st.builds(
        lambda node, span, *rest: m.Subtotals(node, *span, *rest),
        nodes,
        spans,
        st.integers(0, 2**32 - 1),
        st.integers(0, 500),
        st.binary(max_size=12),
    ),
    st.builds(m.Hello, nodes, st.booleans(), heard),
    st.builds(m.Unplaced, nodes),
    st.builds(m.Broken, nodes, nodes, st.booleans()),
    st.builds(m.Degraded, nodes, nodes, qualities),
    st.builds(m.Battery, nodes, st.integers(0, 10**8).map(lambda steps: steps * BATTERY_STEP_MJ)),
    st.builds(m.Alive, nodes),
    st.builds(m.Present, nodes, st.integers(0, 2**40), no_zone),
    st.builds(m.Burst, nodes),
    st.builds(lambda node, span: m.Undated(node, *span), nodes, spans),
    st.builds(m.Keyed, nodes, st.integers(0, 2**32 - 1)),
    st.builds(m.Status, nodes, st.none() | st.lists(values, min_size=1, max_size=3).map(tuple)),
    st.builds(m.Confirm, nodes, seconds_ms, seconds_ms),
    st.builds(m.Placed, nodes, seconds_ms.map(lambda ms: ms + 370)),
)
facts = st.lists(notes | packed, max_size=6)

fragment_names = st.none() | st.builds(m.FragmentName, st.integers(0, 4_000), st.integers(0, 0xFFFF))
verdicts = st.none() | st.builds(m.Verdict, seconds_ms.map(lambda ms: ms + 7), st.booleans())
requests = st.builds(
    lambda span, band, name, verdict: m.Request(*span, band, fragment=name, verdict=verdict),
    spans,
    bands,
    fragment_names,
    verdicts,
)
maybe = st.none()
orders = st.builds(
    m.Order,
    maybe | nodes,
    maybe | st.booleans(),
    maybe | bands,
    maybe | requests,
    st.booleans(),
    st.booleans(),
)
branches = st.recursive(
    st.builds(m.Branch, orders, st.just({}), no_zone, st.just(False)),
    lambda onward: st.builds(
        m.Branch, maybe | orders, st.dictionaries(nodes, onward, max_size=3), no_zone, st.just(False)
    ),
    max_leaves=8,
)
small = st.integers(0, 1_023)
stamps_s = st.integers(0, 2**32 - 1)
promises = maybe | st.tuples(st.integers(0, 120), dues_ms)
versions = st.builds(m.Version, stamps_s, st.integers(0, 32_768), st.integers(0, 2**32 - 1), no_zone)

MESSAGES = {
    m.Wave: st.builds(m.Wave, promises, st.lists(notes, max_size=3), packed, st.none(), no_zone),
    m.Enrol: st.just(m.Enrol(None)) | st.builds(m.Enrol, seconds_ms | st.just(END_MS + 86_400_000), dues_ms),
    m.Nack: st.builds(m.Nack, st.integers(0, 2**48 - 1)),
    m.Poll: st.builds(m.Poll, st.booleans()),
    m.Upward: st.builds(m.Upward, small, facts),
    m.Detour: st.builds(m.Detour, small, small, facts),
    m.Alert: st.builds(m.Alert, nodes),
    m.Wake: st.just(m.Wake()),
    m.Survey: st.just(m.Survey(None)) | st.builds(m.Survey, heard, st.booleans()),
    m.Solicit: st.builds(m.Solicit, st.booleans()),
    m.Beacon: st.builds(
        m.Beacon,
        small,
        st.builds(
            m.Flood,
            stamps_s,
            st.booleans(),
            st.booleans(),
            small,
            small,
            st.booleans(),
            st.integers(0, 7),
            zone=no_zone,
            hosts=st.just(b""),
        ),
        versions,
        st.binary(max_size=30),
        st.none() | nodes,
    ),
    m.Fetch: st.builds(m.Fetch, small, st.integers(0, 2**256 - 1), no_zone),
    m.Chunk: st.builds(m.Chunk, st.integers(0, 63), small, st.binary(max_size=37), no_zone),
    m.Dispatch: st.builds(
        m.Dispatch, stamps_ms, st.integers(0, 15), st.booleans(), branches, no_zone, st.just(())
    ),
    m.Reply: st.builds(m.Reply, stamps_ms, st.booleans(), facts),
    m.FloodedRequest: st.builds(
        lambda cost, flood, number, span, *rest: m.FloodedRequest(cost, flood, number, *span, *rest),
        small,
        st.tuples(stamps_ms.map(lambda ms: ms // 1000), st.booleans(), st.booleans()).map(
            lambda parts: m.Flood(*parts)
        ),
        st.integers(0, (1 << SEGMENT_BITS) - 1),
        spans,
        st.lists(maybe | bands, max_size=3).map(tuple),
        st.integers(0, 2**900 - 1),
    ),
}
messages = st.one_of(*MESSAGES.values())


def noise(random: Random) -> bytes:
    """Long runs of zeros and of ones make the large numbers and long lists that even bytes seldom do."""
    alphabet = random.choice([range(256), range(256), (0, 255), (0, 0, 1, 128), (255, 255, 255, 170)])
    return random.randbytes(1) + bytes(random.choices(alphabet, k=random.choice([0, 2, 10, 39, 312])))


def damaged(data: bytes, random: Random) -> bytes:
    """With one bit flipped, or cut short."""
    flipped = (int.from_bytes(data) ^ 1 << random.randrange(8 * len(data))).to_bytes(len(data))
    return random.choice([flipped, flipped, data[: random.randrange(len(data))]])
