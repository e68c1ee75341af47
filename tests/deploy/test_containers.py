"""The commands of the container file and of the Kubernetes manifests work."""

import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import yaml

from timeweave.control.storage.replicated.etcd_process import find_etcd
from timeweave.errors import InputError
from timeweave.remote.release import RELEASE

ROOT = Path(__file__).parents[2]
DEPLOY = ROOT / "examples/deploy"
PATH = f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin"
APART = ["unshare", "--map-root-user", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def test_the_manifests_name_this_releases_image():
    text = "".join(path.read_text() for path in DEPLOY.glob("kubernetes*.yaml"))
    assert set(re.findall(r"image: (\S+)", text)) == {f"timeweave:{RELEASE}"}


def test_agents_request_resources_and_the_job_runs_wherever_they_do():
    def pod(file, kind):
        documents = yaml.safe_load_all((ROOT / "examples/deploy" / file).read_text())
        return next(it for it in documents if it["kind"] == kind)["spec"]["template"]["spec"]

    agent, rank = pod("kubernetes.yaml", "DaemonSet"), pod("kubernetes-job.yaml", "Job")
    assert agent["containers"][0]["resources"]["requests"].keys() == {"cpu", "memory"}
    assert rank["tolerations"] == agent["tolerations"]


def test_the_container_files_commands_install_a_working_command(tmp_path):
    """With a scratch folder for /opt, and this machine's packages in place of apt's."""
    text = (DEPLOY / "Containerfile").read_text().replace("/opt/", f"{tmp_path}/")
    script = []
    for word, rest in re.findall(r"^(COPY|RUN|ENV) (?!apt-get|--from)(.*)", text, re.M):
        if word == "COPY":
            *sources, target = rest.split()
            for source in sources:
                if (ROOT / source).is_dir():
                    built = shutil.ignore_patterns("*.so", "__pycache__")
                    shutil.copytree(ROOT / source, target, ignore=built)
                else:
                    Path(target).mkdir(exist_ok=True)
                    shutil.copy(ROOT / source, target)
        else:
            script.append(f"export {rest}" if word == "ENV" else rest)
    if subprocess.run([sys.executable, "-m", "ensurepip", "--version"]).returncode:
        pytest.skip("this Python cannot put pip in a new environment")
    command = ["bash", "-euc", "\n".join([*script, "command -v timeweave"])]
    env = os.environ | {"PATH": PATH, "PIP_NO_COMPILE": "0"}
    output = subprocess.check_output(command, cwd=tmp_path, env=env, text=True).splitlines()
    assert output[-2].startswith(f"timeweave {RELEASE}")
    assert output[-1] == f"{tmp_path}/timeweave/bin/timeweave"


@pytest.mark.cluster
def test_the_manifests_commands_run_a_job(tmp_path):
    try:
        find_etcd()
    except InputError as error:
        pytest.skip(str(error))
    command = [*APART, "--net", sys.executable, "-m", "tests.deploy.kubelet", tmp_path]
    output = subprocess.check_output(command, cwd=ROOT, env=os.environ | {"PATH": PATH}, text=True)
    assert output.count("gathered [0 1]") == 2


def test_the_manuals_import_for_kubernetes_takes_nodes_in_several_zones(tmp_path):
    labels = ({"topology.kubernetes.io/zone": zone} for zone in "aab")
    nodes = [
        {"kind": "Node", "metadata": {"name": f"n{n}", "labels": it}} for n, it in enumerate(labels)
    ]
    (tmp_path / "nodes.json").write_text(json.dumps({"kind": "List", "items": nodes}))
    manual = (ROOT / "docs/deployment.md").read_text()
    line = next(it for it in manual.splitlines() if it.startswith("timeweave import nodes.json"))
    subprocess.run([sys.executable, "-m", *line.split()], cwd=tmp_path, check=True)
    assert len(json.loads((tmp_path / "topology.json").read_text())["hosts"]) == 3
