"""Imports go one way, and the light entry points stay light."""

import ast
import re
import subprocess
import sys
from graphlib import TopologicalSorter
from importlib.util import resolve_name
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
SOURCE = ROOT / "src/timeweave"
SOLVERS = {"numba", "scipy", "highspy", "torch"}
BASE = ["cached", "errors", "logs", "machine", "kernel", "parallel", "signals"]
# The order is the one in the manual's table of packages.
LAYERS = [
    *BASE,
    *re.findall(r"^\| `(\w+)` \|", (ROOT / "docs/architecture.md").read_text(), re.M),
]


def imported_by(path):
    """Every name that a file imports, inside functions too."""
    package = ".".join(path.relative_to(SOURCE.parent).parent.parts)
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            module = resolve_name("." * node.level + (node.module or ""), package)
            yield from (f"{module}.{alias.name}" for alias in node.names)


def test_each_package_imports_only_from_those_before_it():
    files = [path for path in SOURCE.rglob("*.py") if path.parent != SOURCE]
    assert {path.relative_to(SOURCE).parts[0] for path in files} == set(LAYERS) - set(BASE)
    upward = []
    for path in [*files, *(SOURCE / f"{module}.py" for module in BASE)]:
        layer = path.relative_to(SOURCE).parts[0].removesuffix(".py")
        later = LAYERS[LAYERS.index(layer) + 1 :]
        for name in imported_by(path):
            top, _, rest = name.partition(".")
            # The top package's own names are the client's.
            target = rest.partition(".")[0]
            if top == "timeweave" and (target if target in LAYERS else "client") in later:
                upward.append(f"{path.relative_to(SOURCE)} imports {name}")
    assert upward == []


def test_no_modules_import_each_other_in_a_circle():
    """Imports for types and inside functions count too. The error names the circle."""
    paths = {
        ".".join(path.relative_to(SOURCE.parent).with_suffix("").parts).removesuffix(
            ".__init__"
        ): path
        for path in SOURCE.rglob("*.py")
    }
    imports = {}
    for module, path in paths.items():
        names = (name if name in paths else name.rpartition(".")[0] for name in imported_by(path))
        imports[module] = {name for name in names if name in paths and name != module}
    assert len(list(TopologicalSorter(imports).static_order())) == len(paths)


@pytest.mark.parametrize(
    ("arguments", "unwanted"),
    [
        (["-m", "timeweave", "--help"], {"numpy", "msgspec", "aiohttp", "rich", *SOLVERS}),
        (["-c", "import timeweave.agent.service, timeweave.cli.agent"], SOLVERS),
    ],
    ids=["help", "agent"],
)
def test_a_light_entry_point_loads_nothing_heavy(arguments, unwanted):
    command = [sys.executable, "-X", "importtime", *arguments]
    log = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    loaded = set(re.findall(r"\| +(\w+)", log))
    assert "timeweave" in loaded
    assert not loaded & unwanted
