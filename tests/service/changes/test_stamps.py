"""Copies that change, go back and catch up in any order."""

from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.service.changes.stamps import MOST_LIVES, MOST_REMOVED, Stamps


def changed(stamps, life, thing, digest):
    digests = {name: each.digest for name, each in stamps.things.items()} | {thing: digest}
    return stamps.noting({name: each for name, each in digests.items() if each}, stamps.next_dot(life), True)


def caught_up(own, theirs):
    return own.taking(theirs, own.asked_since(theirs)) if own.lacks_any_of(theirs) else own


def contents(stamps):
    return {name: each.digest for name, each in stamps.things.items() if each.digest}


CHANGES = st.lists(st.tuples(st.sampled_from("abc"), st.sampled_from([None, "1", "2"])), max_size=8)


@given(CHANGES, st.data())
def test_any_earlier_copy_ends_as_the_last_in_whatever_order_the_journals_come(changes, data):
    copies = [Stamps()]
    for number, change in enumerate(changes):
        copies.append(changed(copies[-1], 1 + number // 3, *change))
    own = data.draw(st.sampled_from(copies))
    for theirs in data.draw(st.permutations(copies)):
        own = caught_up(own, theirs)
    assert contents(own) == contents(copies[-1]) and not own.lacks_any_of(copies[-1])


def test_a_gateway_from_long_ago_revives_nobody_and_an_old_backup_loses_whom_it_should():
    ancient = now = changed(Stamps(), 1, "ada", "1")
    now = changed(now, 2, "ada", None)
    for life in range(3, MOST_LIVES + MOST_REMOVED):
        now = changed(changed(now, life, str(life), "1"), life, str(life), None)
    head = now.abridged(())
    assert "ada" not in head.things and len(head.seen) == MOST_LIVES and len(head.things) == MOST_REMOVED
    for each in now, head:
        assert not each.lacks_any_of(ancient) and not contents(caught_up(each, ancient))
        assert not contents(caught_up(ancient, each))


def test_nor_does_one_that_stays_away_in_an_abandoned_history_through_any_number_of_removals():
    away, now = changed(Stamps(), 1, "ada", "1"), changed(changed(Stamps(), 2, "ada", "2"), 2, "ada", None)
    for name in map(str, range(2 * MOST_REMOVED)):
        now = changed(changed(now, 2, name, "1"), 2, name, None)
    assert not contents(caught_up(now, away)) and not contents(caught_up(away, now))


@settings(max_examples=500)
@given(st.lists(st.tuples(CHANGES, st.integers(0, 99)), max_size=6))
def test_no_chain_of_restores_loses_a_change_while_the_journal_is_whole(lives):
    copies, true = [journal := Stamps()], {}
    for life, (changes, restored) in enumerate(lives, 1):
        copies.append(journal := caught_up(copies[restored % len(copies)], journal))
        assert contents(journal) == {thing: digest for thing, digest in true.items() if digest}
        for thing, digest in changes:
            copies.append(journal := changed(journal, life, thing, digest))
            true[thing] = digest
