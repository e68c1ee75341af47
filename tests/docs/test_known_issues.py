"""The README's known issues and the tests that are expected to fail are the same list."""

import ast
import re

from tests.docs.pages import PAGES, ROOT, prose


def expected_failures(source):
    """A mark is written out, or made by a function of the same module."""
    functions = [node for node in ast.parse(source).body if isinstance(node, ast.FunctionDef)]
    helpers = (each for each in functions if not each.name.startswith("test_"))
    marks = {"mark.xfail", *(each.name for each in helpers if "mark.xfail" in ast.unparse(each))}
    return {
        each.name
        for each in functions
        if any(f"{mark}(" in ast.unparse(line) for line in each.decorator_list for mark in marks)
    }


def test_each_known_issue_has_a_test_and_each_such_test_is_listed():
    section = prose(PAGES[0]).partition("## Known issues")[2].partition("\n## ")[0]
    sources = (path.read_text() for path in ROOT.glob("tests/**/test_*.py"))
    marked = {name for source in sources if "xfail" in source for name in expected_failures(source)}
    assert set(re.findall(r"`(test_\w+)`", section)) == marked
