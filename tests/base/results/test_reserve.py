"""A base with a standby reports early, and revises the window when its full time is up."""

from meshjoin.base.results.completeness import CompletenessCheck
from tests.support.mesh import STORM, TOTAL, columns_of
from tests.support.wired import WITH_A_STANDBY


def test_that_revision_is_judged_by_the_last_word_even_of_a_source_that_it_does_not_need(monkeypatch):
    """Such word can displace a partial sum."""
    mesh = columns_of("base", "relay relay", "rain soil soil").with_software(WITH_A_STANDBY)
    mesh.running(TOTAL).measure(**STORM)
    mesh.run_to(400).base.cut()
    windows, state, was_stale = mesh.base.base.windows, CompletenessCheck.statement, []
    mesh.run_until(lambda: windows.is_in_reserve)

    def watched(completeness, window, *arguments):
        if window.start_ms == 390_000:
            was_stale.append(completeness.has_news(window, window.involved))
        return state(completeness, window, *arguments)

    monkeypatch.setattr(CompletenessCheck, "statement", watched)
    windows.evidence.add_readings(3, 390_000, 420_000, ((395_000, (90,)),))
    use_reserve, [window], turns = windows.use_reserve, windows._first.cut_short, []

    def just_after_word(*arguments):
        """Of every source at first, and then only of one that the window has no more need of."""
        windows.evidence.news.note([3] if turns else [3, 4, 5], 390_000, 420_000)
        turns.append(3 in window.needs)
        use_reserve(*arguments)

    monkeypatch.setattr(windows, "use_reserve", just_after_word)
    monkeypatch.setattr(windows, "revise", lambda *_: None)  # as on a base that is busy throughout
    mesh.run_until(lambda: not windows.is_in_reserve)
    assert not turns[-1] and was_stale == [False]
