"""Runs the manifests' containers on one machine: `python kubelet.py FOLDER`, in new namespaces.

Each node and pod gets a network namespace on one bridge, and each container its own mounts and
process ids. The checkout's package stands in for the image. Users, capabilities, resources and
scheduling are not played.
"""

import json
import os
import re
import shlex
import shutil
import ssl
import subprocess
import sys
import urllib.request
from pathlib import Path

import yaml

from tests.docs.pages import printed
from tests.waiting import eventually

DEPLOY = Path(__file__).parents[2] / "examples/deploy"
NODES = {"gpu1.lab": "10.9.0.1", "gpu2.lab": "10.9.0.2"}
FOLDER = Path(sys.argv[1])
OBJECTS = {
    each["kind"]: each
    for name in ("kubernetes.yaml", "kubernetes-job.yaml")
    for each in yaml.safe_load_all((DEPLOY / name).read_text())
}


def shell(script):
    subprocess.run(["bash", "-euxc", script], cwd=FOLDER, check=True)


def add_network(address):
    end = "v" + address.rpartition(".")[2]
    shell(
        f"ip netns add {address}; ip link add {end} type veth peer eth0 netns {address}\n"
        f"ip link set {end} master fabric up; ip -n {address} link set lo up\n"
        f"ip -n {address} addr add {address}/24 dev eth0; ip -n {address} link set eth0 up"
    )
    return address


def volume(spec, name, node, pod):
    source = next((each for each in spec["volumes"] if each["name"] == name), {})
    if "hostPath" in source:
        folder = FOLDER / node / source["hostPath"]["path"].lstrip("/")
    else:
        folder = FOLDER / pod / name
    folder.mkdir(parents=True, exist_ok=True)
    if secret := source.get("secret"):
        files = FOLDER / secret["secretName"]
        every_file = [{"key": it.name, "path": it.name} for it in files.iterdir() if it.is_file()]
        for item in secret.get("items", every_file):
            shutil.copy(files / item["key"], folder / item["path"])
    return folder


def start(kind, index, node, address):
    spec, pod = OBJECTS[kind]["spec"]["template"]["spec"], f"{kind}-{index}"
    (container,) = spec["containers"]
    fields = {"spec.nodeName": node, "status.hostIP": NODES[node], "status.podIP": address}
    fields["metadata.labels['apps.kubernetes.io/pod-index']"] = str(index)
    fields["metadata.annotations['batch.kubernetes.io/job-completion-index']"] = str(index)
    fields["metadata.labels['batch.kubernetes.io/controller-uid']"] = "0f8fad5b-d9cb-469f"
    env = {
        each["name"]: each.get("value") or fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
        for each in container["env"]
    }
    lines = ["mount -t tmpfs none /run; mount -t tmpfs none /var/lib"]
    for mount in container["volumeMounts"]:
        path, source = mount["mountPath"], volume(spec, mount["name"], node, pod)
        lines.append(f"mkdir -p {path}; mount --bind {shlex.quote(str(source))} {path}")
    read_only = [each["mountPath"] for each in container["volumeMounts"] if each.get("readOnly")]
    lines += [f"mount -o remount,bind,ro {path}" for path in read_only]
    words = [*container.get("command", ["timeweave"]), *container.get("args", [])]
    words = [re.sub(r"\$\((\w+)\)", lambda match: env[match[1]], word) for word in words]
    network = NODES[node] if spec.get("hostNetwork") else add_network(address)
    apart = ["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    script = "\n".join([*lines, "exec " + shlex.join(words)])
    command = ["ip", "netns", "exec", network, *apart, "bash", "-euc", script]
    return subprocess.Popen(command, env=os.environ | env)


def is_ready(address):
    (container,) = OBJECTS["StatefulSet"]["spec"]["template"]["spec"]["containers"]
    probe = container["readinessProbe"]["httpGet"]
    context = ssl.create_default_context(cafile=FOLDER / "cluster/ca.pem")
    context.check_hostname = False  # a kubelet asks by address
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    url = f"{probe['scheme'].lower()}://{address}:{probe['port']}{probe['path']}"
    with urllib.request.build_opener(*handlers).open(url, timeout=5) as answer:
        return json.load(answer)["ready"]


def run_manual(title):
    """Its `kubectl` lines are what this program plays. A command for a pod runs here instead."""
    text = re.sub(r"kubectl exec .* -- ", "", printed("docs/deployment.md", title))
    lines = text.replace("--dir /run/timeweave", "--dir cluster").splitlines()
    shell("\n".join(line for line in lines if "timeweave " in line and "kubectl" not in line))


def main():
    stateful = OBJECTS["StatefulSet"]
    name, namespace = (stateful["metadata"][key] for key in ("name", "namespace"))
    assert stateful["spec"]["serviceName"] == OBJECTS["Service"]["metadata"]["name"]
    addresses = [f"10.9.0.{10 + index}" for index in range(stateful["spec"]["replicas"])]
    (FOLDER / "hosts").write_text(
        "".join(
            f"{address} {name}-{index}.{stateful['spec']['serviceName']}.{namespace}.svc\n"
            for index, address in enumerate(addresses)
        )
    )
    shell(
        "mount -t tmpfs none /run; mount --bind hosts /etc/hosts; ip link set lo up\n"
        "ip link add fabric type bridge; ip addr add 10.9.0.254/24 dev fabric\n"
        "ip link set fabric up"
    )
    zone = "topology.kubernetes.io/zone"
    nodes = [{"metadata": {"name": it, "labels": {zone: f"zone{n}"}}} for n, it in enumerate(NODES)]
    (FOLDER / "nodes.json").write_text(json.dumps({"items": nodes}))

    run_manual("On Kubernetes: start the service")
    for index, (node, address) in enumerate(NODES.items()):
        start("DaemonSet", index, node, add_network(address))
    for index, address in enumerate(addresses):
        start("StatefulSet", index, next(iter(NODES)), address)
    for address in addresses:
        eventually(lambda: is_ready(address), 300, despite=OSError)  # noqa: B023
    run_manual("On Kubernetes: describe the network, and run a job")
    ranks = [start("Job", index, node, f"10.9.0.{20 + index}") for index, node in enumerate(NODES)]
    sys.exit(any([rank.wait() for rank in ranks]))  # noqa: C419


if __name__ == "__main__":
    main()
