"""Launches `cases.py`, and reads what each case has printed."""

import ast
import importlib.util
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest

from timeweave.model.topology import Host, Link, Switch, Topology

HERE, HOSTS = Path(__file__).parent, "abcdef"
TOPOLOGY = Topology(
    tuple(Host(name) for name in HOSTS),
    tuple(Link(name, "switch", 100, 1) for name in HOSTS),
    (Switch("switch"),),
)

MARKS = [
    pytest.mark.cluster,
    pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="PyTorch is optional"),
]


@dataclass
class Output:
    """Of all ranks of one case."""

    text: str

    def lines(self, word: str) -> list[str]:
        """The rest of each line that begins with that word."""
        split = (line.partition(" ") for line in self.text.splitlines())
        return [rest for first, _, rest in split if first == word]

    @property
    def steps(self) -> set[str]:
        """A step that is made again with the same bits adds nothing."""
        return set(self.lines("step"))

    @property
    def errors(self) -> list[str]:
        return self.lines("raised")

    @property
    def codes(self) -> list[int]:
        return list(map(int, self.lines("exit")))

    def __repr__(self) -> str:
        return self.text[-3000:]


def launch(bed, folder, names, ranks, spares=0) -> dict[str, Output]:
    command = [sys.executable, str(HERE / "cases.py"), str(folder), *names]
    with bed.launch(command, hosts=list(HOSTS[: ranks + spares]), spares=spares) as launched:
        assert set(launched.wait(500).values()) == {0}
    processes = range(ranks + spares)
    return {
        name: Output("".join((folder / f"{name}.{rank}.out").read_text() for rank in processes))
        for name in names
    }


def assert_same_bits(struck: Output, plain: Output) -> None:
    assert plain.steps and not plain.errors, plain
    assert not struck.errors and "cannot be checked" not in struck.text, struck
    assert struck.steps == plain.steps, struck


def marked(module: str, decorator: str) -> list[str]:
    """The functions or classes that have it. The module cannot be imported without PyTorch."""
    definitions = ast.parse((HERE / f"{module}.py").read_text()).body
    return [
        it.name
        for it in definitions
        if decorator in map(ast.unparse, getattr(it, "decorator_list", ()))
    ]
