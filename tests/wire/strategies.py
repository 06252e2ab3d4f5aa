"""Any message that the wire can carry, as it would be sent at NOW_MS."""

from itertools import accumulate

from hypothesis import strategies as st

from meshjoin.deployment import MAX_NODE_ID, VALUE_MAX, VALUE_MIN
from meshjoin.wire import messages as m
from meshjoin.wire import series
from meshjoin.wire.cadence import MAX_ROUND_TICKS, PACKET_LIFE_MS, Cadence
from meshjoin.wire.notes import BATTERY_STEP_MJ
from meshjoin.wire.slots import runs_of
from tests.stories.mesh import deployment_of

CADENCE = Cadence.of(deployment_of("base", "rain").settings)
TICK_MS = CADENCE.tick_ms
ROUND_END_MS = 100_000 * TICK_MS
NOW_MS = ROUND_END_MS + 1_234

ids = st.integers(0, 12) | st.integers(0, MAX_NODE_ID)
values = st.sampled_from([VALUE_MIN, -1, 0, 1, VALUE_MAX]) | st.integers(VALUE_MIN, VALUE_MAX)
bands = st.lists(st.tuples(values, values).map(sorted).map(tuple), max_size=4).map(tuple)
round_lengths = st.integers(1, MAX_ROUND_TICKS).map(TICK_MS.__mul__)


@st.composite
def runs(draw, start_ms=0, most=40, columns=None):
    """Readings on the grid, with jitter, in a burst or at any times, whose values rest, creep or leap."""
    period_ms, columns = CADENCE.period_ms, columns or draw(st.sampled_from([1, 1, 2, series.MAX_COLUMNS]))
    gaps = [
        st.just(period_ms),
        st.integers(period_ms - 400, period_ms + 400),
        st.just(500),
        st.integers(1, 10**7),
    ]
    gaps_ms = draw(st.lists(draw(st.sampled_from(gaps)), max_size=most))
    times = list(accumulate(gaps_ms, initial=start_ms + draw(st.integers(0, period_ms - 1))))[:-1]
    random, leap = draw(st.randoms(use_true_random=True)), draw(st.sampled_from([0, 1, 30, 1 << 17]))
    share, row, readings = draw(st.sampled_from([0.1, 1])), (draw(values),) * columns, []
    for ts in times:
        moved = (value + random.randint(-leap, leap) * (random.random() < share) for value in row)
        row = tuple(max(VALUE_MIN, min(value, VALUE_MAX)) for value in moved)
        readings.append((ts, row))
    return readings


def coded(start_ms, end_ms):
    return runs(start_ms, most=5).map(lambda readings: series.encode(readings, start_ms, end_ms, CADENCE))


_ends = st.sampled_from([ROUND_END_MS, ROUND_END_MS - TICK_MS])
topics = st.tuples(_ends, round_lengths).map(lambda times: m.Topic(*times)) | st.builds(
    m.Topic,
    _ends,
    round_lengths,
    st.integers(1, 3) | st.integers(1, 10**6),
    st.integers(0, 1),
    st.sampled_from(m.Leg),
)


@st.composite
def claims(draw, topic):
    confirms = st.none() if topic.cell else st.none() | st.integers(0, m.WATCH_SERIALS - 1)
    marks = st.integers(0, 1 << 70) if topic.leg in (m.Leg.ALONG, m.Leg.MARKED) else st.just(0)
    said = st.none() | coded(topic.start_ms, topic.end_ms)
    return [
        m.Claim(topic, slot, draw(said), draw(confirms), draw(marks))
        for slot in draw(st.sets(ids, max_size=6))
    ]


@st.composite
def answers(draw):
    end_ms = NOW_MS - draw(st.integers(0, 10**8))
    span = end_ms - draw(round_lengths | st.integers(1, 10**7)), end_ms
    kind, *rest = draw(st.sampled_from([(m.Logged, coded(*span)), (m.Bounded, bands), (m.Hole,)]))
    return kind(draw(ids), *span, *map(draw, rest))


_heard = st.dictionaries(ids, st.integers(1, m.QUALITY_STEPS), max_size=6).map(
    lambda d: tuple(sorted(d.items()))
)
notes = st.one_of(
    answers(),
    st.builds(m.Hello, ids, st.booleans(), st.booleans(), _heard),
    st.builds(m.Broken, ids, ids, st.booleans()),
    st.builds(m.Battery, ids, st.integers(0, 10**7).map(BATTERY_STEP_MJ.__mul__)),
    st.builds(m.Installed, ids, st.integers(0, 10**6)),
    st.builds(m.Alive, ids),
)


@st.composite
def bundles(draw):
    lane, about = draw(st.sampled_from(m.Lane)), draw(st.lists(topics, min_size=1, max_size=3, unique=True))
    facts = [claim for topic in about for claim in draw(claims(topic))] + draw(st.lists(notes, max_size=4))
    wave = about[0] if lane in (m.Lane.ROUND, m.Lane.SITE) else None
    climbs = draw(st.integers(0, 3)) if lane == m.Lane.DETOUR else 0
    promises = lane == m.Lane.ROUND and draw(st.booleans())
    return m.Bundle(lane, facts, wave, draw(st.booleans()), draw(st.integers(0, 120)), climbs, promises)


addresses = ids | st.integers(-30, -1)
_asks = st.builds(
    lambda ago, ticks, exact: m.Ask(
        ROUND_END_MS - (ago + ticks) * TICK_MS, ROUND_END_MS - ago * TICK_MS, exact
    ),
    st.integers(2, 3_000),
    st.integers(1, 50),
    st.booleans(),
)
_small = st.integers(0, 300)
orders = st.builds(
    m.Order,
    st.none()
    | st.builds(m.Place, addresses, ids, st.booleans())
    | st.builds(m.Place, addresses, st.none(), st.just(False)),
    st.sampled_from([None, m.Watch(None)])
    | st.builds(m.Watch, bands, round_lengths, st.integers(0, m.WATCH_SERIALS - 1)),
    st.none() | _asks,
    st.none() | st.builds(m.DutyPart, _small, _small, _small, st.binary(max_size=150)),
    st.booleans(),
).filter(any)
branches = st.recursive(
    st.builds(m.Branch, orders, st.just({})),
    lambda onward: st.builds(m.Branch, st.none() | orders, st.dictionaries(addresses, onward, max_size=3)),
    max_leaves=6,
)
_issued = st.integers(0, PACKET_LIFE_MS).map(lambda ago: (NOW_MS - ago) // m.ISSUE_STEP_MS * m.ISSUE_STEP_MS)
dispatches = st.builds(m.Dispatch, _issued, branches, st.booleans())
_calls = st.builds(m.Call, _asks, st.none() | st.sets(ids).map(runs_of), st.integers(0, NOW_MS // 1000))
greetings = st.one_of(
    st.just(m.Beacon(True, 0)),
    st.builds(m.Beacon, st.just(False), st.integers(0, m.NO_ROUTE), st.integers(0, 10**8), st.none()),
    st.builds(m.Beacon, st.just(False), st.integers(0, m.NO_ROUTE), st.just(NOW_MS // 1000), _calls),
    st.builds(m.Enrol, st.none() | _small),
    st.builds(m.Prod, st.booleans()),
    st.just(m.Forgot()),
)
