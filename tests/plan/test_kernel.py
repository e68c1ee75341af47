"""Kernels compile on every Python, and their cache outlives no change to what they hold."""

import ast
import subprocess
import sys
from pathlib import Path

import timeweave

CALLER = """
from timeweave.kernel import kernel
from callee import value
from constants import SCALE

@kernel
def scaled():
    return SCALE * value()
"""
CALLEE = """
from timeweave.kernel import inner

@inner
def value():
    return {}
"""
RUN = "from caller import scaled; print(scaled(), sum(scaled.stats.cache_hits.values()))"


def test_a_change_in_another_file_recompiles_and_no_change_does_not(tmp_path):
    def result_and_hits(value, scale):
        (tmp_path / "callee.py").write_text(CALLEE.format(value))
        (tmp_path / "constants.py").write_text(f"SCALE = {scale}")
        output = subprocess.check_output([sys.executable, "-Bc", RUN], cwd=tmp_path, text=True)
        return tuple(map(int, output.split()))

    (tmp_path / "caller.py").write_text(CALLER)
    assert result_and_hits(1, 10) == (10, 0)
    assert result_and_hits(1, 10) == (10, 1)
    assert result_and_hits(2, 10) == (20, 0)
    assert result_and_hits(2, 30) == (60, 0)


def test_no_kernel_unpacks_into_a_tuple():
    """Python builds `(*a, *b)` as a list. Numba undoes that on 3.11, but not on 3.15."""
    kernels = [
        node
        for path in Path(timeweave.__file__).parent.rglob("*.py")
        for node in ast.parse(path.read_text()).body
        if isinstance(node, ast.FunctionDef)
        and {"kernel", "inner"} & set(map(ast.unparse, node.decorator_list))
    ]
    unpacking = {
        kernel.name
        for kernel in kernels
        for node in ast.walk(kernel)
        if isinstance(node, ast.Tuple) and any(isinstance(item, ast.Starred) for item in node.elts)
    }
    assert kernels
    assert not unpacking
