"""Workload folders, matrices and faults."""

import json
import random
from dataclasses import replace

import numpy as np
import pytest

from benchmarks import clusters
from tests.verify.builders import random_workload
from tests.verify.test_mutations import tight
from timeweave.errors import InputError
from timeweave.model.faults import parse_fault
from timeweave.model.matrix_file import load_matrix
from timeweave.model.schedule_file import encode_schedule
from timeweave.model.workload_checks import check_workload
from timeweave.model.workload_file import load_run, load_workload

CHAIN = """
hosts: [n1, {name: n2, ranks: 2}, n3, {name: spare, ranks: 0}]
links: [{from: n1, to: n2, gbps: 1}, {from: n2, to: n3, gbps: 1}, {from: n2, to: n3, gbps: 2}]
"""
MATRIX = [[0, 16384, 5], [1 << 33, 0, 7], [1, 2, 0]]


@pytest.fixture
def folder(tmp_path):
    def write(**keys):
        (tmp_path / "topology.yaml").write_text(CHAIN)
        (tmp_path / "workload.json").write_text(json.dumps({"collective": "all-to-all"} | keys))
        np.save(tmp_path / "m.npy", MATRIX)
        return tmp_path

    return write


def test_every_key(folder):
    path = folder(
        size="3KiB",
        hosts=["n[2,1]"],
        avoid_links=[{"from": "n3", "to": "n2", "link": 2}],
        no_relay="n3,spare",
        message_cost_us=100,
        weight=2.5,
        reshuffle=True,
        steps=7,
        faults=[{"kind": "partition", "at_step": 2, "hosts": ["n[1-2]"], "plane": "control"}],
    )
    job, run = load_workload(path), load_run(path)
    assert (job.hosts, job.ranks, job.size, job.varying) == ((1, 0), (2, 1), 3072, True)
    assert (job.avoid_links, job.no_relay, job.message_cost_s) == ((4, 5), (2, 3), 1e-4)
    assert (run.steps, run.weight, run.faults[0].hosts) == (7, 2.5, ("n1", "n2"))


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({}, "exactly one of size and matrix"),
        ({"size": 4, "matrix": "m.npy"}, "exactly one"),
        ({"size": 6}, "not a multiple of the job's 4 ranks; the nearest are 4 and 8"),
        ({"size": "lots"}, "size: 'lots' is not a size"),
        ({"size": 2**62}, "limit"),
        ({"szie": 4}, "did you mean 'size'"),
        ({"size": 4, "collective": "alltoall"}, "collective: .*'alltoall'.*all-to-all"),
        ({"matrix": "m.npy"}, "3 x 3, but the job has 4 ranks"),
        ({"matrix": "m.npy", "hosts": "n[1-2]", "collective": "all-gather"}, "only an all-to-all"),
        ({"size": 4, "hosts": ["n4"]}, "hosts: unknown host 'n4'"),
        ({"size": 4, "hosts": ["n1", "n[1-2]"]}, "'n1' is listed twice"),
        ({"size": 4, "hosts": ["spare"]}, "no host with ranks"),
        ({"size": 4, "hosts": []}, "no host with ranks"),
        ({"size": 4, "hosts": ""}, "no host with ranks"),
        ({"size": 4, "no_relay": ["n2"]}, "'n3' is unreachable from 'n1'"),
        ({"size": 4, "avoid_links": [{"from": "n2", "to": "n3"}]}, "unreachable"),
        ({"size": 4, "avoid_links": [{"from": "n1", "to": "n3"}]}, r"avoid_links\[0\]: no link"),
        ({"size": 4, "message_cost_us": -1}, "message cost"),
        ({"size": 4, "weight": 0}, "weight"),
        (
            {"size": 4, "faults": [{"kind": "kill-host", "host": "n9"}]},
            r"faults\[0\]: unknown host",
        ),
    ],
)
def test_errors_name_the_file_entry_and_cause(folder, keys, message):
    with pytest.raises(InputError, match=f"workload.json: .*{message}"):
        load_workload(folder(**keys))
        load_run(folder(**keys))


def test_a_matrix_name_that_no_file_can_have_is_refused(folder):
    with pytest.raises(InputError, match="null byte"):
        load_workload(folder(matrix="m\0.csv"))


@pytest.mark.parametrize("seed", range(60))
def test_reachability_matches_a_transitive_closure(seed):
    rng = random.Random(seed)
    job = random_workload(rng)
    job = replace(job, no_relay=(rng.randrange(3),), avoid_links=(rng.randrange(len(job.rate)),))
    reach = np.eye(len(job.topology.names), dtype=bool)
    reach[job.topology.tail[job.rate > 0], job.topology.head[job.rate > 0]] = True
    for via in set(range(len(reach))) - set(job.no_relay):
        reach |= reach[:, [via]] & reach[[via]]
    talks = job.demand > 0 if job.demand.ndim == 2 else np.outer(job.in_job, job.in_job)
    if reach[talks.nonzero()].all():
        assert check_workload(job) is job
    else:
        with pytest.raises(InputError, match="unreachable"):
            check_workload(job)


@pytest.mark.parametrize(
    "text",
    [
        "0,16384,5\n8589934592,0,7\n1,2,0",
        "\ufeff0;16384;5;\r\n8589934592;0;7;\r\n1;2;0;\r\n;;;\r\n",
        '"0","16384","5"\n"8589934592","0","7"\n"1","2","0"\n',
        "# nccl-tests\n    0 16384\t\t5\n8589934592 0 7  # hot\n\n1 2 0\n",
        "0.0e+00 1.6384e+04 5.0\n8.589934592e+09 0 7\n1 2 0\n",
        "0,1,2\n0,16384,5\n8589934592,0,7\n1,2,0\n",
        ",0,1,2\n0,0,16384,5\n1,8589934592,0,7\n2,1,2,0\n",
        "\tr0\tr1\tr2\nr0\t0\t16384\t5\nr1\t8589934592\t0\t7\nr2\t1\t2\t0\n",
        "Bytes\n\nfrom,r0,r1,r2\nr0,0,16384,5\nr1,8589934592,0,7\nr2,1,2,0\n",
    ],
)
def test_matrices_as_people_save_them(tmp_path, text):
    (tmp_path / "m.csv").write_bytes(text.encode())
    assert load_matrix(tmp_path / "m.csv").tolist() == MATRIX


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("0,1\n2", "line 2: 1 entries"),
        ("0,5,2\n3,0,1\n", "2 x 3"),
        ("0,,2\n3,0,1\n4,5,0", "line 1: '' is not a number"),
        ("0,1\n#N/A,0", "line 2: '#N/A'"),
        ("0;1.000\n2;0", "may mark thousands"),
        ("0 -1\n1 0", "from rank 0 to rank 1 is -1"),
        ("0 0.5\n1 0", "whole number"),
        (",r10,r2\nr10,0,1\nr2,1,0", "do not count the ranks"),
        (",x,y\nx,0,1\ny,1,0", "'x' names no host"),
        ("\n", "no numbers"),
    ],
)
def test_bad_matrices(tmp_path, text, message):
    (tmp_path / "m.txt").write_text(text)
    with pytest.raises(InputError, match=f"m.txt: .*{message}"):
        load_matrix(tmp_path / "m.txt")


def test_npy_files_are_never_unpickled_nor_believed(tmp_path):
    path = tmp_path / "m.npy"
    np.save(path, np.array(MATRIX, object), allow_pickle=True)
    with pytest.raises(InputError, match="Python objects"):
        load_matrix(path)
    np.save(path, np.asfortranarray(MATRIX, ">u8"))
    assert load_matrix(path).tolist() == MATRIX
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(InputError, match="not a complete"):
        load_matrix(path)
    np.save(path, np.full((2, 2), 2**63, np.uint64))
    with pytest.raises(InputError, match="limit"):
        load_matrix(path)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('{"kind": "melt"}', "unknown kind"),
        ('{"kind": "degrade-link", "from": "a", "to": "b"}', "needs factor"),
        ('{"kind": "slow-host", "host": "a", "factor": 25}', "at most 1"),
        ('{"kind": "kill-host", "host": "a", "factor": 0.5}', "takes no factor"),
        ('{"kind": "kill-host", "host": "a", "at_step": 3, "until_step": 3}', "after at_step"),
        ('{"kind": "kill-rack", "hosts": []}', "needs hosts"),
        ('{"kind": "lossy-link", "from": "a", "to": "b", "loss": 1}', "below 1"),
        ('{"kind": "flap-link", "from": "a", "to": "b", "down_s": 1}', "needs up_s"),
        ('{"kind": "flap-link", "from": "a", "to": "b", "down_s": 1, "up_s": 0}', "at least 0.05"),
        ('{"kind": "partition"}', "needs hosts or controllers"),
    ],
)
def test_bad_faults(text, message):
    with pytest.raises(InputError, match=message):
        parse_fault(text)


@pytest.mark.parametrize("name", ["small", "larchmont-experts", "cramped-bridged", "torus-gather"])
def test_named_workloads_survive_their_folders(tmp_path, name):
    built = clusters.build(name, seed=5)
    loaded = load_workload(clusters.write(built, tmp_path))
    files = [encode_schedule(replace(tight(), workload=each)) for each in (built, loaded)]
    assert files[0] == files[1]


def labelled(tmp_path, text, ranks=1):
    (tmp_path / "topology.yaml").write_text(
        f"hosts: [{{name: 'n[1-3]', ranks: {ranks}}}, n4]\n"
        "switches: [s]\nlinks: [{from: 'n[1-4]', to: s, gbps: 1}]"
    )
    (tmp_path / "m.csv").write_text(text)
    hosts = "n[3,1,2]" if ranks == 1 else "n[2,1]"
    job = {"collective": "all-to-all", "matrix": "m.csv", "hosts": hosts}
    (tmp_path / "workload.json").write_text(json.dumps(job))
    return load_workload(tmp_path).matrix


@pytest.mark.parametrize(
    "text",
    [
        ",n1,n2,n3\nn1,0,9,0\nn2,0,0,0\nn3,0,0,0",
        ",n3,n2,n1\nn2,0,0,0\nn1,0,9,0\nn3,0,0,0",
        "N1.example.org,N2.example.org,N3.example.org\n0,9,0\n0,0,0\n0,0,0",
        "from n2,0,0,0\nfrom n1,9,0,0\nfrom n3,0,0,0",
        ",rank 2,rank 0,rank 1\nrank 1,9,0,0\nrank 2,0,0,0\nrank 0,0,0,0",
    ],
)
def test_labels_are_followed(tmp_path, text):
    assert labelled(tmp_path, text).tolist() == [[0, 0, 0], [0, 0, 9], [0, 0, 0]]


def test_labels_may_name_the_ranks_of_a_host(tmp_path):
    text = "n1:gpu1,n1:gpu0,n2:gpu0,n2:gpu1\n0,0,9,0" + "\n0,0,0,0" * 3
    assert np.argwhere(labelled(tmp_path, text, ranks=2)).tolist() == [[3, 0]]


@pytest.mark.parametrize(
    ("labels", "message"),
    [
        ("n1,n2,n4", "name 'n4', but it has 0"),
        ("n1,n2,n2", "2 labels name 'n2'"),
        ("n1,n2", "names 2 hosts, but there are 3 rows"),
        ("n1,n2,m3", "'m3' names no host"),
        ("node1,node2,node3", "'node1' names no host"),
    ],
)
def test_labels_that_cannot_be_followed_are_refused(tmp_path, labels, message):
    with pytest.raises(InputError, match=message):
        labelled(tmp_path, labels + "\n0,1,0" * 3)
