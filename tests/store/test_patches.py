"""A long value of the state goes through the commit log as its changes."""

from contextlib import closing
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshjoin.store import paths
from meshjoin.store.entries import Entry
from meshjoin.store.patches import Original, patched
from meshjoin.store.store import Store

PIECES = [Random(seed).randbytes(size) for seed, size in enumerate((0, 3, 40, 900, 5_000))] + [bytes(700)]
texts = st.lists(st.sampled_from(PIECES) | st.binary(max_size=9), max_size=12).map(b"".join)


@given(texts, texts)
def test_a_patch_gives_the_new_bytes(old, new):
    assert patched(old, Original(old).patch_for(new)) == new


def test_it_is_about_as_long_as_what_has_changed_and_fits_nothing_else():
    old = Random(1).randbytes(1 << 20)
    patch = Original(old).patch_for(b"first" + old[:500_000] + b"inserted" + old[500_100:])
    assert len(patch) < 2_000
    with pytest.raises(ValueError, match="other bytes"):
        patched(old[1:], patch)


def test_the_log_gets_only_the_changes_and_still_rebuilds_the_store(tmp_path, monkeypatch):
    logged, after = [], Entry.after
    monkeypatch.setattr(Entry, "after", lambda *given: logged.append(len(given[2])) or after(*given))
    values = [Random(1).random() + each for each in range(10_000)]
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        store.put_state("long", values)
        with pytest.raises(ZeroDivisionError), store.transaction():
            store.put_state("long", values[::-1])
            raise ZeroDivisionError
        for at in 5, 5_000, 9_000:
            values[at] = "é"
            store.put_state("long", values)
        assert max(logged[-2:]) < 1_000 and store.state("long") == values
    paths.remove(path)
    with closing(Store(path, False, 0)) as store:
        assert store.state("long") == values
