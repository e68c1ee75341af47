"""The known issues and the tests that are expected to fail are the same list."""

import ast
import re

from tests.docs.pages import PAGES, ROOT, prose

MARKS = {"xfail", "still_open"}


def expected_failures(source):
    """A mark is one of MARKS, or comes from a constant or a function of the same module."""
    marks, tests = set(MARKS), {}
    for node in ast.parse(source).body:
        if isinstance(node, ast.FunctionDef) and node.name.startswith("test_"):
            applied = re.findall(r"applymarker\(.*", ast.unparse(node))
            tests[node.name] = " ".join([*map(ast.unparse, node.decorator_list), *applied])
        elif isinstance(node, ast.FunctionDef | ast.Assign) and mentions(ast.unparse(node), marks):
            marks.add(ast.unparse(node.targets[0]) if isinstance(node, ast.Assign) else node.name)
    return {name for name, decorators in tests.items() if mentions(decorators, marks)}


def mentions(code, names):
    return not names.isdisjoint(re.findall(r"\w+", code))


def test_each_known_issue_has_a_test_and_each_such_test_is_listed():
    section = prose(PAGES[0]).partition("## Known issues")[2].partition("\n## ")[0]
    sources = (path.read_text() for path in ROOT.glob("tests/**/test_*.py"))
    marked = {name for it in sources if mentions(it, MARKS) for name in expected_failures(it)}
    assert set(re.findall(r"`(test_\w+)`", section)) == marked
