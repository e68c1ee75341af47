"""A replaced process runs its command again."""

import subprocess
import sys

PROGRAM = """
import os, pathlib
os.chdir("inner")
from timeweave.client.torch.restarting import restarter
if not (sign := pathlib.Path("ran")).exists():
    sign.touch()
    restarter()()
print("again")
"""


def test_it_starts_in_the_folder_that_it_had_left(tmp_path):
    (tmp_path / "inner").mkdir()
    (tmp_path / "train.py").write_text(PROGRAM)
    assert subprocess.check_output([sys.executable, "train.py"], cwd=tmp_path) == b"again\n"
