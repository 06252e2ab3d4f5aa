"""The name that `meshjoin map load` gives a layer."""

import re

from meshjoin.cli.map_layer import name_of
from meshjoin.serve.map_layers import LAYER_NAME


def test_files_whose_names_differ_only_in_what_a_layers_cannot_hold_are_different_layers():
    names = [name_of(stem) for stem in ("реки 2026", "города 2026", "реки", "a" * 70, "a" * 71)]
    assert len(set(names)) == len(names) and all(re.fullmatch(LAYER_NAME, name) for name in names)
    assert name_of("rivers 2026") == "rivers_2026"
