"""Who can read a bulletin, and which ones a node takes."""

from itertools import chain

import pytest
from cryptography.hazmat.primitives.keywrap import InvalidUnwrap
from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire import ciphers, subsets
from meshjoin.wire.bulletin import LONGEST_BYTES, MOST_STOLEN, Authority, Identity, read_bulletin
from meshjoin.wire.keyring import MOST_KEYS, Keyring, Vault

BASE = Authority(bytes(range(16)))
IDS = st.integers(0, 40) | st.integers(0, MAX_NODE_ID)


def ring_of(node, vault, *bulletins):
    ring = Keyring(BASE.identity(node), vault)
    for bulletin in bulletins:
        ring.draft(0, bulletin.data)
        ring.finish_draft(len(bulletin.data))
    return ring


@settings(deadline=None)
@given(st.sets(IDS, min_size=1, max_size=20), IDS)
def test_every_node_but_the_stolen_is_in_just_one_subset_and_gets_the_key(stolen, other):
    bulletin, cover = BASE.issue(1, stolen), subsets.cover(sorted(stolen))
    assert len(cover) < 2 * len(stolen) and read_bulletin(bulletin.data, BASE.base_key) == bulletin
    for node in {other, min(stolen), min(stolen) ^ 1, max(stolen) ^ 2}:
        assert sum(subsets.contains(subset, node) for subset in cover) == (node not in stolen)
        key = Identity.of_bytes(BASE.identity(node).to_bytes()).group_key(bulletin)
        assert key == (None if node in stolen else BASE.group_key(1, bulletin.stolen))


@settings(max_examples=10, deadline=None)
@given(st.sets(IDS, min_size=1, max_size=3))
def test_no_label_of_the_stolen_nodes_leads_to_the_key_by_the_way_to_any_hole(stolen):
    bulletin = BASE.issue(1, stolen)
    tables = (BASE.identity(node).labels() for node in stolen)
    labels = set(chain.from_iterable((t[at : at + 16] for at in range(0, len(t), 16)) for t in tables))
    for place, (top, hole) in enumerate(subsets.cover(bulletin.stolen)):
        wrapped = bulletin.data[4 + 2 * len(stolen) + 24 * place :][:24]
        for label in labels:
            for height in range(hole.bit_length() - top.bit_length() + 1):
                with pytest.raises(InvalidUnwrap):
                    ciphers.unwrap(subsets.key_of((hole >> height, hole), label), wrapped)


def test_the_longest_fits_a_bank_of_the_vault():
    assert len(BASE.issue(1, set(range(0, 200 * MOST_STOLEN, 200))).data) <= LONGEST_BYTES < 16_384


def test_no_bit_can_be_changed_no_byte_cut_off_and_no_other_base_sign():
    data = BASE.issue(1, {7}).data
    flips = [(int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]
    for bad in (*flips, *(data[:n] for n in range(len(data))), Authority(bytes(16)).issue(1, {7}).data):
        assert read_bulletin(bad, BASE.base_key) is None


@pytest.mark.parametrize(("serial", "stolen"), [(1, {7}), (2, {7, 8, 9}), (3, {8, 9}), (900, {7})])
def test_a_node_takes_no_bulletin_that_is_older_or_lets_a_thief_back_in(serial, stolen):
    held, vault = BASE.issue(2, {7, 8}), Vault()
    assert ring_of(1, vault, held, BASE.issue(serial, stolen)).bulletin == held == ring_of(1, vault).bulletin


def test_a_serial_that_is_used_twice_gives_two_keys():
    assert BASE.identity(7).group_key(BASE.issue(1, {8})) != BASE.identity(8).group_key(BASE.issue(1, {7}))


def test_after_a_boot_only_the_latest_key_is_accepted_wherever_a_write_of_the_next_was_torn():
    first, second, third = (BASE.issue(n, set(range(7, 7 + n))) for n in (1, 2, 3))
    before, after = Vault(), Vault()
    ring_of(1, before, first, second), ring_of(1, after, first, second, third)
    old = bytes(before.cells).ljust(len(after.cells), b"\0")
    changed = [at for at in range(len(old)) if old[at] != after.cells[at]]
    for at in changed:
        ring = ring_of(1, Vault(after.cells[:at] + old[at:]))
        assert ring.bulletin == second and [key.id for key in ring.keys] == [2] == [ring.sending.id]
    assert ring_of(1, after).bulletin == third


def test_changes_that_overlap_keep_a_few_keys_and_never_two_with_one_id():
    ring = ring_of(1, Vault(), *(BASE.issue(n, set(range(7, 7 + n))) for n in range(1, 7)))
    assert [key.id for key in ring.keys] == [3, 4, 5, 6] and len(ring.keys) == MOST_KEYS
    ring = ring_of(1, Vault(), BASE.issue(1, {7}), BASE.issue(63, {7, 8}))
    assert ring.keys == [ring.sending] and ring.sending == (1, BASE.group_key(63, (7, 8)))


def test_the_manuals_recipe_gives_the_same_bulletin():
    master, heading = bytes(range(16)), bytes([0, 1, 0, 1, 0, 7])
    label = ciphers.derive(master, b"label \0\1")
    for bit in f"{7:016b}":
        label = ciphers.derive(label, b"right" if bit == "1" else b"left")
    text = heading + ciphers.wrap(ciphers.derive(label, b"key"), ciphers.derive(master, b"group " + heading))
    seed = ciphers.derive(master, b"signing 0") + ciphers.derive(master, b"signing 1")
    assert BASE.issue(1, {7}).data == text + ciphers.sign(seed, b"meshjoin bulletin 1" + text)
    assert len(text) + 64 == 94 and len(BASE.identity(7).to_bytes()) == 2_226
