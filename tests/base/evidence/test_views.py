import numpy as np

from meshjoin.base.evidence.ledger import Ledger, Span
from meshjoin.base.evidence.stand_ins import Piece, StandIns
from meshjoin.base.evidence.views import SpanView, View, Voucher
from meshjoin.planner.boxes import band_of
from meshjoin.wire.band import NOTHING
from tests.support.mesh import deployment_of
from tests.support.values import everything

DEPLOYMENT = deployment_of("base", "rain rain rain")
LOW, HIGH = ((0, 10),), ((5, 30),)


def voucher(start_ms, end_ms, *indexes, bands=None):
    return Voucher(start_ms, end_ms, np.isin(np.arange(4), indexes), bands or {})


def view_of(ledger, *vouchers, peaks=None):
    return View(
        SpanView(ledger, 0, 100, 1).refresh(), vouchers, StandIns([Piece(0, 200, peaks or {})], (0, 100), 1)
    )


def unseen(view):
    return [band_of(view.unseen, index, 1) for index in (1, 2, 3)]


def test_a_source_holds_nothing_back_only_if_it_is_vouched_for_throughout():
    view = view_of(Ledger(DEPLOYMENT, 0), voucher(0, 40, 1, 2), voucher(40, 100, 1))
    assert unseen(view) == [NOTHING, everything(1), everything(1)]
    assert [[span[:2] for span in view.lacking(s)] for s in (1, 2)] == [[], [(40, 100)]]


def test_a_voucher_and_the_ledger_can_share_a_span_between_them():
    ledger = Ledger(DEPLOYMENT, 0)
    ledger.narrow(1, Span(40, 100, NOTHING))
    ledger.narrow(2, Span(40, 100, LOW))
    assert unseen(view_of(ledger, voucher(0, 40, 1, 2)))[:2] == [NOTHING, LOW]


def test_a_quiet_source_vouches_for_no_more_than_its_band():
    ledger = Ledger(DEPLOYMENT, 0)
    ledger.narrow(2, Span(0, 100, LOW))
    view = view_of(ledger, voucher(0, 100, 1, 2, 3, bands={1: HIGH, 2: HIGH}))
    assert unseen(view) == [HIGH, ((5, 10),), NOTHING] and view.askable[1:].tolist() == [True, True, False]


def test_only_a_source_that_was_running_and_is_known_to_have_taken_nothing_has_no_reading():
    ledger = Ledger(DEPLOYMENT, 0)
    ledger.narrow(1, Span(0, 100, NOTHING))
    ledger.narrow(2, Span(0, 100, NOTHING, lost=True, was_down=True))
    assert view_of(ledger, voucher(0, 100, 3)).no_reading[1:].tolist() == [True, False, False]


def test_a_hole_cannot_be_asked_about():
    ledger = Ledger(DEPLOYMENT, 0)
    ledger.narrow(1, Span(0, 100, everything(1), lost=True))
    ledger.narrow(2, Span(0, 99, everything(1), lost=True))
    assert view_of(ledger).askable[1:3].tolist() == [False, True]


def test_peaks_stand_beside_readings_in_their_own_window_alone():
    ledger = Ledger(DEPLOYMENT, 0)
    ledger.add_readings(2, [(7, (1,))])
    readings = view_of(ledger, peaks={1: ((0, (50,)), (100, (60,)))}).readings
    assert np.column_stack(readings).tolist() == [[1, 0, 50], [2, 7, 1]]


def test_a_view_of_a_span_follows_the_ledger():
    ledger = Ledger(DEPLOYMENT, 0)
    span = SpanView(ledger, 0, 100, 1).refresh()
    ledger.narrow(3, Span(0, 100, LOW))
    assert unseen(span.refresh()) == [everything(1), everything(1), LOW]
