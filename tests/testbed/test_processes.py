"""Launching ranks, faults that hit processes, and cleaning up."""

import json
import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest

from tests.testbed.meter import two_racks
from tests.waiting import eventually
from timeweave.errors import InputError, TimeweaveError
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Topology
from timeweave.model.topology_file import save_topology
from timeweave.remote.statedir import StateDir
from timeweave.testbed import api
from timeweave.testbed.messages import log_file

pytestmark = pytest.mark.cluster

TIMEWEAVE = [sys.executable, "-m", "timeweave"]


def state(pid):
    """A letter as in `ps`, or None once it has ended."""
    with suppress(OSError):
        letter = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return None if letter == "Z" else letter


def family(pid):
    parents = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            parents[int(path.parent.name)] = int(path.read_text().rpartition(")")[2].split()[1])
    found = {pid}
    while more := {child for child, parent in parents.items() if parent in found} - found:
        found |= more
    return found


def all_end(pids):
    return eventually(lambda: not any(map(state, pids)))


def start_sleepers(folder, marks):
    """A `launch` whose ranks each have a child, once all of them run."""
    script = f'sleep 600 & touch "{marks}/$RANK"; wait'
    marks.mkdir()
    launch = subprocess.Popen([*TIMEWEAVE, "launch", "--dir", folder, "--", "sh", "-c", script])
    eventually(lambda: len(os.listdir(marks)) == 8)
    return launch


@pytest.fixture(scope="module")
def racks(tmp_path_factory):
    # Deeper than a Unix socket's name can be.
    folder = tmp_path_factory.mktemp("bed") / ("a long name " * 10)
    with api.up(two_racks(), folder, slowdown=1000) as bed:
        yield bed


@pytest.fixture
def bed(racks):
    yield racks
    racks.heal()


def test_ranks_get_their_places_and_the_caller_s_surroundings(bed, tmp_path):
    show = (
        "import os, json; os.write(1, json.dumps([os.getcwd(), {**os.environ}]).encode() + b'\\n')"
    )
    flags = ["--dir", bed.folder, "--job", "train", "--hosts", "c,a"]
    printed = subprocess.check_output(
        [*TIMEWEAVE, "launch", *flags, "--", sys.executable, "-c", show],
        cwd=tmp_path,
        env={"MINE": "$HOME"},
    )
    folders, ranks = zip(*map(json.loads, printed.splitlines()), strict=True)
    assert set(folders) == {str(tmp_path)}
    places = {(env["RANK"], env["TIMEWEAVE_HOST"], env["LOCAL_RANK"]) for env in ranks}
    assert places == {("0", "c", "0"), ("1", "c", "1"), ("2", "a", "0"), ("3", "a", "1")}
    shared = "MINE", "TIMEWEAVE_JOB", "TIMEWEAVE_SIZE", "TIMEWEAVE_RANK_BYTES_PER_S"
    assert {tuple(map(env.get, shared)) for env in ranks} == {
        ("$HOME", "train", "4", "400000000.0")
    }


def test_one_rank_s_failure_ends_no_other(bed):
    script = '[ "$TIMEWEAVE_RANKS" = 2,3 ] && exit 3; sleep 0.5'
    assert bed.launch(["sh", "-c", script], per_host=True).wait(30) == {0: 0, 2: 3, 4: 0, 6: 0}
    command = [*TIMEWEAVE, "launch", "--dir", bed.folder, "--per-host", "sh", "-c", script]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1
    assert "rank 2 on b exited with 3" in result.stderr


def test_two_launches_of_gloo_run_at_once(bed):
    pytest.importorskip("torch")
    program = (
        "import torch, torch.distributed as d; d.init_process_group('gloo');"
        "x = torch.ones(9) * (d.get_rank() + 1); d.all_reduce(x); assert x.tolist() == [3] * 9;"
        "d.destroy_process_group()"
    )
    command = [sys.executable, "-c", program]
    launches = [bed.launch(command, hosts=hosts, per_host=True) for hosts in ("a,c", "a,d")]
    assert [launch.wait(120) for launch in launches] == [{0: 0, 2: 0}] * 2


def test_pausing_and_killing_a_host_hit_its_agent_and_ranks_alone(bed):
    with bed.launch(["sleep", "600"], rejoin=True) as launch:
        ranks, agents = launch.pids(), bed.describe().pids
        hit = {ranks[2], ranks[3], agents["b"]}
        everyone = {*ranks.values(), *agents.values()}
        bed.fault(Fault("pause-host", host="b"))
        eventually(lambda: {pid for pid in everyone if state(pid) == "T"} == hit)
        bed.heal()
        eventually(lambda: "T" not in map(state, everyone))
        bed.fault(Fault("kill-host", host="b", duration_s=0.5))
        eventually(lambda: {pid for pid in everyone if not state(pid)} == hit)
        eventually(lambda: len(set(launch.pids().values()) - everyone) == 2)
        assert state(bed.describe().pids["b"])


def test_restarting_an_agent_replaces_it_and_spares_its_ranks(bed):
    with bed.launch(["sleep", "600"]) as launch:
        ranks, before = launch.pids(), bed.describe().pids
        bed.fault(Fault("restart-agent", host="c"))
        after = bed.describe().pids
        assert [name for name in before if before[name] != after[name]] == ["c"]
        assert state(after["c"]) and not state(before["c"])
        assert launch.pids() == ranks and not bed.describe().crashed


def test_a_control_partition_cuts_hosts_off_from_the_controller(bed):
    host, port = StateDir(bed.folder).controllers[0].split(":")
    connect = f"import socket; socket.create_connection(('{host}', {port}), 1)"

    def reached():
        launch = bed.launch(
            [sys.executable, "-c", connect], per_host=True, stderr=subprocess.DEVNULL
        )
        return [code == 0 for code in launch.wait(30).values()]

    first = bed.fault(Fault("partition", hosts=("a",), plane="control"))
    assert reached() == [False, True, True, True]
    bed.fault(Fault("partition", hosts=("a", "b"), controllers=("leader",), plane="control"))
    assert reached() == [False, True, False, False]
    bed.undo(first)
    assert reached() == [True, True, False, False]
    bed.heal()
    assert all(reached())


def test_controllers_are_hit_by_role_and_return_with_the_disk_asked_for(tmp_path):
    with api.up(two_racks(), tmp_path, controllers=3) as bed:
        pids = bed.describe().pids
        controllers = [pids[f"controller {index}"] for index in range(3)]
        leader = bed.leader()
        bed.fault(Fault("pause-controller", controller="leader"))
        eventually(lambda: set(map(state, family(controllers[leader]))) == {"T"})
        assert bed.leader() != leader
        bed.heal()
        for disk in "kept", "old", "empty":
            eventually(bed.controllers_ready, 60)
            for index in range(3):
                (tmp_path / f"testbed/disks/{index}/mark-{disk}").touch()
            leader, pids = bed.leader(), bed.describe().pids
            families = {name: family(pid) for name, pid in pids.items()}
            bed.fault(Fault("kill-controller", controller="follower", disk=disk))
            (victim,) = pids.keys() - bed.describe().pids.keys()
            assert victim != f"controller {leader}"
            assert not any(map(state, families[victim]))
            bed.heal()
            folder = tmp_path / "testbed/disks" / victim[-1]
            assert (folder / f"mark-{disk}").exists() == (disk == "kept")
            assert disk == "empty" or any(folder.iterdir())
        eventually(bed.controllers_ready, 60)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_ranks_and_their_children_end_with_launch(bed, tmp_path, number):
    launch = start_sleepers(bed.folder, tmp_path / "marks")
    started = family(launch.pid)
    assert len(started) >= 17
    launch.send_signal(number)
    assert launch.wait(30) != 0
    assert all_end(started)


STALE_PLANNER = """
import ctypes
real = ctypes.CDLL.__getitem__
def find(library, name):
    return real(library, f"older_{name}" if name == "forest_sends" else name)
ctypes.CDLL.__getitem__ = find
"""


def test_up_says_that_a_planner_whose_c_is_out_of_date_cannot_start(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(STALE_PLANNER)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with pytest.raises(TimeweaveError, match=r"the planner cannot start.*run setup"):
        api.up(two_racks(), tmp_path / "state", shaped=False)
    assert "undefined symbol" in log_file(tmp_path / "state", "controller 0").read_text()


@pytest.mark.parametrize("flags", [["--slowdown", "1000"], ["--unshaped", "--slowdown", "9"]])
@pytest.mark.parametrize("ending", ["down", "crash"])
def test_nothing_is_left_behind(tmp_path, flags, ending):
    folder, topology = tmp_path / "state", tmp_path / "topology.json"
    save_topology(two_racks(), topology)
    interfaces = set(os.listdir("/sys/class/net"))
    printed = subprocess.check_output([*TIMEWEAVE, "up", topology, "--dir", folder, *flags])
    with api.Testbed.open(folder) as bed:
        assert (b"UNSHAPED" in printed) == ("--unshaped" in flags)
        assert set(os.listdir("/sys/class/net")) == interfaces
        assert bed.describe().settings.slowdown == (1 if "--unshaped" in flags else 1000)
        launch = start_sleepers(folder, tmp_path / "marks")
        started = family(bed.describe().pid) | family(launch.pid)
        pause = json.dumps({"kind": "pause-host", "host": "c"})
        subprocess.check_output([*TIMEWEAVE, "fault", "--dir", folder, pause])
        if ending == "down":
            subprocess.check_call([*TIMEWEAVE, "down", "--dir", folder])
        else:
            os.kill(bed.describe().pid, signal.SIGKILL)
        assert launch.wait(30) == 1
        assert all_end(started)
    api.up(topology, folder, controllers=0).down()


def test_a_testbed_ends_with_the_program_that_started_it(tmp_path):
    save_topology(two_racks(), tmp_path / "topology.json")
    program = (
        "from timeweave.testbed import api; bed = api.up('topology.json', 'state', slowdown=1000);"
        "print(bed.describe().pid, flush=True); input()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", program], cwd=tmp_path, **pipes) as owner:
        started = family(int(owner.stdout.readline()))
        owner.kill()
    assert len(started) > 6
    assert all_end(started)


def test_a_testbed_ends_when_its_folder_is_deleted(tmp_path):
    with api.up(two_racks(), tmp_path / "state", controllers=0, slowdown=1000, detach=True) as bed:
        started = family(bed.describe().pid)
        shutil.rmtree(bed.folder)
        assert all_end(started)


def test_a_machine_without_namespaces_says_so_and_offers_an_unshaped_run(tmp_path):
    save_topology(two_racks(), tmp_path / "topology.json")
    # The limit applies only inside this test's own user namespace.
    forbid = 'echo 0 >/proc/sys/user/max_net_namespaces && exec "$@"'
    up = [*TIMEWEAVE, "up", "topology.json", "--dir", "state"]
    command = ["unshare", "-Ur", "sh", "-c", forbid, "sh", *up]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 1
    assert "may not create namespaces" in result.stderr
    assert "--unshaped" in result.stderr


def test_mistakes_are_refused_and_harm_nothing(bed, tmp_path):
    secret = (bed.folder / "secret").read_bytes()
    with pytest.raises(InputError, match="already running"):
        api.up(two_racks(), bed.folder)
    assert (bed.folder / "secret").read_bytes() == secret
    StateDir.create(tmp_path, ["127.0.0.1:7400"])
    with pytest.raises(InputError, match="not a testbed"):
        api.up(two_racks(), tmp_path)
    with pytest.raises(InputError, match="no link joins"):
        bed.fault(Fault("cut-link", tail="a", head="c"))
    with pytest.raises(InputError, match="followers"):
        bed.fault(Fault("kill-controller", controller="follower"))
    with pytest.raises(InputError, match="no such program"):
        bed.launch(["no-such-program"])
    with pytest.raises(api.Gone, match="no testbed"):
        api.Testbed.open(tmp_path)
    assert bed.launch(["true"], hosts="d").wait(30) == {0: 0, 1: 0}


def test_an_applied_topology_s_new_host_joins_collectives(tmp_path):
    old, file = two_racks(), tmp_path / "topology.json"
    grown = replace(old, hosts=(Host("e"), *old.hosts), links=(Link("e", "M", 100, 2), *old.links))
    save_topology(grown, file)
    program = (
        "import numpy as np, timeweave\n"
        "with timeweave.connect() as group:\n"
        "    out = np.zeros(2, np.int64)\n"
        "    group.all_gather(out, np.array([group.rank + 5]))\n"
        "    assert out.tolist() == [5, 6]"
    )
    with api.up(old, tmp_path, slowdown=1000) as bed:
        subprocess.check_output([*TIMEWEAVE, "topology", "apply", file, "--dir", tmp_path])
        with bed.launch([sys.executable, "-c", program], hosts="a,e", ranks_per_host=1) as launch:
            assert launch.wait(120) == {0: 0, 1: 0}


def test_a_host_cannot_take_a_controllers_name_or_log(tmp_path):
    hosts = Host("controller 0"), Host("b")
    with pytest.raises(InputError, match="keeps the name 'controller 0'"):
        api.up(Topology(hosts, (Link("controller 0", "b", 1),)), tmp_path)
    assert log_file(tmp_path, "../a b").parent == tmp_path / "logs"
