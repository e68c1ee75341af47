"""Plants a bug in a library of C."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest


def rebuilt(library, name, right, wrong):
    """The C beside the module `library`, loaded by it, with one piece of a file replaced."""
    compiler = shutil.which("cc") or pytest.skip("no C compiler")
    original = Path(library.__file__).with_name("native")
    with tempfile.TemporaryDirectory() as folder:
        sources = Path(shutil.copytree(original, f"{folder}/c"))
        text = (sources / name).read_text()
        assert text.count(right) == 1
        (sources / name).write_text(text.replace(right, wrong))
        flags = "-std=gnu11", "-shared", "-fPIC", "-fvisibility=hidden", "-pthread", f"-I{original}"
        command = compiler, *flags, "-o", f"{folder}/planted.so", *sources.glob("*.c"), "-lm"
        subprocess.run(command, check=True)
        return library.load(Path(folder, "planted.so"))
