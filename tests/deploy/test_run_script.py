"""`./run` gets a missing program from Debian's packages, or says why it cannot."""

import hashlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest

RUN = Path(__file__).parents[2] / "run"
FIELDS = "Package: sample\nVersion: {}\nArchitecture: all\nMaintainer: nobody\nDescription: none\n"

pytestmark = pytest.mark.skipif(not shutil.which("apt-get"), reason="it needs apt")


def provide(folder, method, installed=""):
    """From a mirror in a folder, with no network. Returns what `./run` said."""
    for part in "package/DEBIAN", "package/usr/bin", "mirror", "empty", ".venv/bin":
        (folder / part).mkdir(parents=True)
    (folder / "package/DEBIAN/control").write_text(FIELDS.format("1+a"))
    (folder / "package/usr/bin/sample").touch(0o755)
    file = folder / "mirror/sample_1+a_all.deb"
    subprocess.run(["dpkg-deb", "--nocheck", "-b", folder / "package", file], check=True)
    place = f"Filename: ./{file.name}\nSize: {file.stat().st_size}\n"
    digest = f"SHA256: {hashlib.sha256(file.read_bytes()).hexdigest()}\n"
    (folder / "mirror/Packages").write_text(FIELDS.format("1+a") + place + digest)
    (folder / "sources").write_text(f"deb [trusted=yes] {method}:{folder}/mirror ./\n")
    (folder / "status").write_text(installed)
    settings = {"Etc::SourceList": "sources", "State::status": "status"}
    settings |= dict.fromkeys(["Etc::SourceParts", "Etc::Parts"], "empty")
    (folder / "apt.conf").write_text(
        "".join(f'Dir::{key} "{folder / name}";\n' for key, name in settings.items())
    )
    (folder / "run").write_text(RUN.read_text().partition("\ncase ")[0] + "\nprovide sample sample")
    environment = os.environ | {"APT_CONFIG": str(folder / "apt.conf")}
    done = subprocess.run(["bash", folder / "run"], env=environment, capture_output=True, text=True)
    return done.stderr


@pytest.mark.parametrize("method", ["copy", "file"])
def test_a_program_comes_from_any_kind_of_mirror(tmp_path, method):
    said = provide(tmp_path, method)
    assert (tmp_path / ".venv/bin/sample").exists(), said


def test_a_package_that_cannot_be_had_is_named(tmp_path):
    said = provide(tmp_path, "copy", FIELDS.format(2) + "Status: install ok installed\n")
    assert "apt has no file for sample" in said and "(Debian's package sample)" in said
