"""The structures of short/library.py are those of its short.h."""

import ctypes
import shutil
import subprocess
from pathlib import Path

import pytest

from timeweave.protocol.short import library

STRUCTURES = "Form", "Vote", "Recipe", "Shape", "Step", "Caller", "Targets", "Lease", "Host"


def test_every_field_and_constant_is_mirrored():
    compiler = shutil.which("cc") or pytest.skip("no C compiler")
    facts = [f"sizeof(Event) == {library.EVENT_BYTES}"]
    constants = vars(library).items()
    facts += [f"{n} == {v}" for n, v in constants if type(v) is int and n != "EVENT_BYTES"]
    for name in STRUCTURES:
        mirror = getattr(library, name)
        facts.append(f"sizeof({name}) == {ctypes.sizeof(mirror)}")
        facts += [
            f"offsetof({name}, {f}) == {getattr(mirror, f).offset}" for f, _ in mirror._fields_
        ]
    header = Path(library.__file__).with_name("native") / "short.h"
    text = f'#include "{header}"\n' + "".join(f'_Static_assert({f}, "{f}");\n' for f in facts)
    subprocess.run([compiler, "-fsyntax-only", "-xc", "-"], input=text, text=True, check=True)
