"""Nothing that a base keeps is left off the list of what outlives its disk."""

import ast
import re
from fnmatch import fnmatchcase
from importlib import import_module
from pathlib import Path
from unittest.mock import Mock

import pytest

import meshjoin
from meshjoin.serve.app import build_app
from meshjoin.serve.users import AccessWithUsers
from meshjoin.service.changes.contents import CATALOG_KEYS
from meshjoin.service.changes.holdings import FILES, JOURNALLED_KEYS, KEYS, TABLES
from meshjoin.service.changes.saved import changed_by
from meshjoin.store.tables import SCHEMA
from tests.support.site_changes import hear, run, set_receiver, set_rule
from tests.support.site_losses import by_a_restore, change_everything
from tests.support.sites import Gateway, life_of, new_site

ADVICE = "declare what becomes of these after a loss, in service/changes/holdings.py"
CHANGE_NOTHING = "preview", "emulator", "receivers/{name}/test"


def undeclared(names, declared):
    return sorted(name for name in names if not any(fnmatchcase(name, each) for each in declared))


def keys_in_the_source():
    """Those that are constants. The others must be written in the story below."""
    root = Path(meshjoin.__file__).parent
    for path in (each for each in root.rglob("*.py") if ".put_state(" in each.read_text()):
        names = vars(import_module(".".join(path.relative_to(root.parent).with_suffix("").parts)))
        for node in ast.walk(ast.parse(path.read_text())):
            match node:
                case ast.Call(ast.Attribute(attr="put_state"), [ast.Constant(key), *_]):
                    yield key
                case ast.Call(ast.Attribute(attr="put_state"), [ast.Name(name), *_]) if name in names:
                    yield names[name]


def test_every_table_is_declared():
    assert not undeclared(re.findall(r"CREATE TABLE (\w+)", SCHEMA), TABLES), ADVICE


def test_so_is_every_key_that_the_source_names():
    assert len(keys := set(keys_in_the_source())) > 40 and not undeclared(keys, KEYS), ADVICE
    assert set(CATALOG_KEYS) <= set(JOURNALLED_KEYS)


def test_so_is_every_key_and_file_of_a_base_that_has_been_through_everything(tmp_path):
    with life_of(site := new_site(tmp_path), 10, gateway := Gateway()) as life:
        hear(life)
        life.add_user("ada")
        set_rule(life, "flash_flood")
        set_receiver(life, "night", "http://127.0.0.1:9/")
    lose = by_a_restore(site)
    with life_of(site, 100, gateway) as life:
        change_everything(life)
    lose()
    with life_of(site, 400, gateway) as life:
        life.at(406)._speak()
        run(life, 406, 470)
        keys = life.base.store.read(lambda db: [key for (key,) in db.execute("SELECT key FROM state")])
        files = [path.relative_to(site).as_posix() for path in site.rglob("*") if path.is_file()]
    assert not undeclared(keys, KEYS) + undeclared(files, FILES), ADVICE


@pytest.mark.parametrize("has_peers", [False, True])
def test_every_request_that_changes_something_waits_for_it_to_be_saved(has_peers):
    app = build_app(Mock(access=Mock(AccessWithUsers)), Mock(), has_peers)
    requests = [(m.upper(), path) for path, methods in app.openapi()["paths"].items() for m in methods]
    changes = [each for each in requests if each[0] != "GET" and not each[1].startswith(CHANGE_NOTHING, 8)]
    assert len(changes) > 20 and not [each for each in changes if not changed_by(*each)]
