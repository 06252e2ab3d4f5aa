"""The manual is short, its links and commands exist, and its known issues are those that the tests show."""

import re
from functools import cache
from pathlib import Path

from markdown_it import MarkdownIt
from typer.main import get_command

from meshjoin.cli.main import app

ROOT = Path(__file__).parent.parent
JOURNAL = ROOT / "journal"
MANUAL = [ROOT / "README.md", ROOT / "CHANGELOG.md", *sorted((ROOT / "docs").glob("*.md"))]
ENTRIES = sorted(JOURNAL.rglob("*.md"))


@cache
def tokens(page):
    return MarkdownIt().enable("table").parse(page.read_text("utf-8"))


def links(page):
    """Each relative link or image, as the file that it leads to and the anchor in it."""
    for token in tokens(page):
        for child in token.children or ():
            target = child.attrGet("href") or child.attrGet("src")
            if target and ":" not in target:
                path, _, anchor = target.partition("#")
                yield (page.parent / path).resolve() if path else page, anchor


def anchors(page):
    """As GitHub makes them from the headings."""
    parsed = tokens(page)
    headings = [parsed[at + 1] for at, token in enumerate(parsed) if token.type == "heading_open"]
    titles = ["".join(child.content for child in heading.children) for heading in headings]
    return {re.sub(r"[^\w\- ]", "", title.lower()).replace(" ", "-") for title in titles}


def command_lines(page):
    """The words after each `meshjoin` in the page's code, without quoted text."""
    for token in tokens(page):
        for each in (token, *(token.children or ())):
            if each.type in ("code_block", "code_inline"):
                code = re.sub(r"\\\n|\"[^\"]*\"|'[^']*'", " ", each.content)
                yield from (line.split() for line in re.findall(r"(?<!\S)meshjoin ([^#|\n]+)", code))


def unknown_words(command, words):
    """The subcommand or the options that this command does not have."""
    if words and not words[0].startswith("-") and hasattr(command, "commands"):
        inner = command.commands.get(words[0])
        return unknown_words(inner, words[1:]) if inner else words[:1]
    known = {"--help"}.union(*(each.opts + each.secondary_opts for each in command.params))
    return [option for option in re.findall(r"--[a-z][\w-]*", " ".join(words)) if option not in known]


def sources(*folders):
    return [path for folder in folders for path in sorted((ROOT / folder).rglob("*.py"))]


def test_the_readme_is_within_700_words_and_then_has_a_short_line_for_a_few_known_issues():
    rest, issues = (ROOT / "README.md").read_text("utf-8").split("\n## Known issues\n")
    assert len(rest.split()) <= 700
    names = re.findall(r"^\| `([^`]+)` \|", (ROOT / "docs" / "known-issues.md").read_text("utf-8"), re.M)
    listed = re.findall(r"^- .{20,130} \(`([^`]+)`\)$", issues, re.M)
    assert set(listed) <= set(names) and 0 < len(listed) == issues.count("\n- ") <= 8


def test_the_readme_leads_to_every_page():
    assert set(MANUAL[1:]) <= {file for file, _ in links(ROOT / "README.md")}


def test_every_link_in_the_manual_leads_to_a_file_and_its_heading():
    broken = [
        f"{page.name}: {file.name}#{anchor}"
        for page in MANUAL
        for file, anchor in links(page)
        if not file.exists() or (anchor and anchor not in anchors(file))
    ]
    assert not broken


def test_every_command_in_the_manual_exists_with_its_options():
    """The changelog may name ones that have gone."""
    meshjoin = get_command(app)
    lines = [(page.name, line) for page in MANUAL if page.stem != "CHANGELOG" for line in command_lines(page)]
    assert len(lines) > 100
    assert unknown_words(meshjoin, ["query", "watch", "flood", "--rows", "--reader"]) == ["--reader"]
    assert not [(page, line) for page, line in lines if unknown_words(meshjoin, line)]


def test_every_link_in_the_journal_leads_to_a_file():
    """An entry tells of its own time, so a heading that it names may have gone."""
    broken = [f"{page.name}: {file}" for page in ENTRIES for file, _ in links(page) if not file.exists()]
    assert not broken


def test_every_page_that_the_code_names_exists():
    named = {
        (path.name, page)
        for path in sources("src", "tests")
        for page in re.findall(r"\b(?:journal|docs)/[\w/-]+\.md", path.read_text("utf-8"))
    }
    assert named and not sorted(pair for pair in named if not (ROOT / pair[1]).exists())


def test_every_entry_of_the_journal_is_in_an_index():
    indexed = {file for page in ENTRIES if page.name == "README.md" for file, _ in links(page)}
    unlisted = set(ENTRIES) - indexed - {JOURNAL / "README.md"}
    assert not sorted(str(page.relative_to(JOURNAL)) for page in unlisted)


def test_the_known_issues_are_those_that_tests_are_expected_to_fail_for():
    """Each is a row that starts with its name. Those that no test shows have a section of their own."""
    page = (ROOT / "docs" / "known-issues.md").read_text("utf-8")
    with_tests, without = (
        set(re.findall(r"^\| `([^`]+)` \|", part, re.MULTILINE)) for part in page.split("\n## With no test\n")
    )
    expected_to_fail = {
        name
        for path in sources("tests")
        for name in re.findall(r'known_issue\(\s*"([^"]+)"', path.read_text("utf-8"))
    }
    assert with_tests == expected_to_fail
    assert not without & expected_to_fail


def test_each_limit_that_has_a_proof_has_a_test_that_shows_it():
    section = (ROOT / "docs" / "promises.md").read_text("utf-8").split("\n### What no design could do\n")[1]
    shown = (re.findall(r'\blimit\("([^"]+)"\)', path.read_text("utf-8")) for path in sources("tests"))
    assert set(re.findall(r"^\| `([^`]+)` \|", section, re.MULTILINE)) == set().union(*shown)
