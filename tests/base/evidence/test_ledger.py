"""The ledger, saved and restored, against a model that keeps one entry for every millisecond."""

import weakref
from functools import reduce
from pathlib import Path
from shutil import rmtree
from tempfile import mkdtemp

from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.base.catalog import Catalog
from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.evidence.ledger import Span
from meshjoin.base.results.publisher import Publisher
from meshjoin.planner.boxes import band_of
from meshjoin.store.store import Store
from meshjoin.wire.band import NOTHING, hull, meet
from tests.support.mesh import deployment_of
from tests.support.values import everything

DEPLOYMENT = deployment_of("base", "rain")
GAUGE, END_MS = 1, 24
ANYTHING = everything(1)

times = st.integers(0, END_MS)
stretches = st.lists(times, min_size=2, max_size=2, unique=True).map(sorted)
bands = st.just(NOTHING) | st.lists(st.integers(0, 5), min_size=2, max_size=2).map(
    lambda e: (tuple(sorted(e)),)
)
spans = st.builds(lambda stretch, band: Span(*stretch, band), stretches, bands) | stretches.map(
    lambda stretch: Span(*stretch, ANYTHING, lost=True)
)


def save(evidence, store):
    Publisher(store, Catalog(DEPLOYMENT, store)).submit(0, [], evidence.unsaved())
    evidence.mark_saved()


def new_store():
    """Its folder goes with it."""
    store = Store(Path(folder := mkdtemp(), "base.sqlite"), durable=False, now_ms=0)
    weakref.finalize(store, rmtree, folder)
    return store


def by_moment(evidence, start_ms=0, end_ms=END_MS):
    found = evidence.ledger.unseen(GAUGE, start_ms, end_ms)
    moments = {ms: (s.unseen, s.lost) for s in found for ms in range(s.start_ms, s.end_ms)}
    assert list(moments) == sorted(moments) and len(moments) == sum(s.end_ms - s.start_ms for s in found)
    return moments


def truth(start_ms, end_ms):
    return [(ts, (ts * 7 % 5,)) for ts in range(start_ms, end_ms)]


@settings(deadline=None)  # each example makes files
@given(st.lists(spans, max_size=12), stretches)
def test_each_moment_is_bounded_by_all_that_was_said_of_it_before_and_after_a_restart(said, asked):
    store, model = new_store(), dict.fromkeys(range(*asked), (ANYTHING, False))
    evidence = Evidence(DEPLOYMENT, store, 0)
    for span in said:
        evidence.narrow(GAUGE, span)
        for ms in model.keys() & range(span.start_ms, span.end_ms):
            model[ms] = meet(model[ms][0], span.unseen), model[ms][1] or span.lost
    save(evidence, store)
    expected = {ms: entry for ms, entry in model.items() if entry[0]}
    assert by_moment(evidence, *asked) == by_moment(Evidence(DEPLOYMENT, store, 0), *asked) == expected


steps = st.one_of(
    st.tuples(st.just("answer"), stretches),
    st.tuples(st.just("forget"), times),
    st.tuples(st.just("restart"), times),
    st.just(("save", None)),
)


@settings(deadline=None)  # each example makes files
@given(st.lists(steps, max_size=14))
def test_wherever_its_floor_moves_it_vouches_only_for_readings_that_it_holds_and_stores_each_once(story):
    store = new_store()
    evidence = Evidence(DEPLOYMENT, store, 0)
    for step, argument in story:
        if step == "answer":
            evidence.add_readings(GAUGE, *argument, truth(*argument))
        elif step == "forget":
            evidence.forget_before(argument)
        elif step == "restart":
            evidence = Evidence(DEPLOYMENT, store, argument)
        else:
            save(evidence, store)
        held, lacking = evidence.ledger.readings_of(GAUGE, 0, END_MS), by_moment(evidence)
        assert held == sorted(set(held) & set(truth(0, END_MS)))
        assert {ts for ts, _ in held} | lacking.keys() == set(range(END_MS))
    save(evidence, store)
    stored = [ts for chunk in store.readings_since(0, 1) for ts in chunk[:, 1].tolist()]
    assert len(stored) == len(set(stored))


@settings(deadline=None)  # each example makes files
@given(st.lists(spans | stretches | times, max_size=12), stretches)
def test_a_view_that_is_kept_up_to_date_shows_what_the_ledger_holds(story, asked):
    evidence = Evidence(DEPLOYMENT, new_store(), 0)
    for step in story:
        if isinstance(step, Span):
            evidence.narrow(GAUGE, step)
        elif isinstance(step, list):
            evidence.add_readings(GAUGE, *step, truth(*step))
        else:
            evidence.forget_before(step)
        view, lacking = evidence.view((1, 0), *asked), evidence.ledger.unseen(GAUGE, *asked)
        assert view.readings.ts.tolist() == [ts for ts, _ in evidence.ledger.readings_of(GAUGE, *asked)]
        assert band_of(view.unseen, GAUGE, 1) == reduce(hull, (span.unseen for span in lacking), NOTHING)
        assert view.askable[GAUGE] == any(not span.lost for span in lacking)


def test_a_floor_that_moves_back_lets_older_answers_in():
    evidence = Evidence(DEPLOYMENT, new_store(), 10)
    evidence.forget_before(0)
    evidence.add_readings(GAUGE, 0, END_MS, truth(0, END_MS))
    assert (evidence.ledger.readings_of(GAUGE, 0, END_MS), by_moment(evidence)) == (truth(0, END_MS), {})
