"""`timeweave import`."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from click.testing import CliRunner

from timeweave.cli import main
from timeweave.errors import InputError
from timeweave.model.topology_file import load_topology

SAMPLES = Path(__file__).parent / "samples"
RATES = ["--host-gbps", "rack2=100", "--host-gbps", "200", "--uplink-gbps", "400"]
RECORDS, PORTS = ((SAMPLES / f"ibnetdiscover{end}.txt").read_text() for end in ("", "-ports"))


def links_in(path):
    return [f"{k.tail} {k.head} {k.gbps:g}" for k in load_topology(path).links]


@pytest.fixture
def run(tmp_path):
    def run(text, *flags):
        (tmp_path / "in").write_bytes(text.encode())
        out = tmp_path / "topology.json"
        out.unlink(missing_ok=True)
        result = CliRunner().invoke(main, ["import", str(tmp_path / "in"), "-o", str(out), *flags])
        assert out.exists() == (result.exit_code == 0)
        return links_in(out) if out.exists() else None, result.stderr

    return run


@pytest.mark.parametrize(
    "text",
    [RECORDS, PORTS, "\ufeffibwarn: [7] timeout\r\n" + RECORDS.replace("\n", "\r\n")],
    ids=len,
)
def test_ibnetdiscover(run, text):
    links, notes = run(text)
    assert links == [
        "gpu1 leaf-1 100",
        "gpu1 leaf-1 200",
        "gpu2 leaf-2 100",
        *["leaf-1 leaf-2 200"] * 2,
    ]
    assert "1 adapters name no single host" in notes


def test_adapters_without_a_host_of_their_own(run):
    assert "hca-0000000000000031 leaf-1 200" in run(RECORDS, "--keep-unnamed")[0]
    links, notes = run(RECORDS.replace("gpu1 mlx5_1", "gpu1 mlx5_0"))
    assert "2 x 'gpu1'" in notes and not any("gpu1" in link for link in links)


def test_switches_that_share_a_description_stay_apart(run):
    links, _ = run(PORTS.replace("leaf 2", "leaf-1"))
    assert links[-1] == "leaf-1-00000000000000a1 leaf-1-00000000000000a2 200"


def test_an_unknown_speed_is_asked_for(run):
    text = RECORDS.replace("4xEDR", "4x???")
    assert "each host's link to leaf-2. Give --host-gbps" in run(text)[1]
    assert run(text, "--host-gbps", "56")[0][1:3] == ["gpu1 leaf-1 200", "gpu2 leaf-2 56"]


@pytest.mark.parametrize(
    "name", ["tree.conf", "scontrol-tree.txt", "block.conf", "scontrol-block.txt"]
)
def test_slurm(run, name):
    text, top = (SAMPLES / name).read_text(), "top" if "tree" in name else "core"
    assert "Give --host-gbps and --uplink-gbps" in run(text)[1]
    assert run(text, *RATES)[0] == [
        *(f"n{i} rack1 200" for i in ("08", "09", "10")),
        *(f"n{i} rack2 100" for i in (11, 12)),
        *(f"rack{i} {top} 400" for i in (1, 2)),
    ]


def test_scontrols_torus_has_the_cables_of_its_topology_yaml(run):
    shown = (
        "TorusName=t Dims=3x2x2 Nodes=n[01-12]\n  TorusName=t PlacementDims=1x2x2(4) Anchors=3\n"
    )
    torus = "{name: t, dims: {x: 3, y: 2, z: 2}, nodes: 'n[01-12]'}"
    links, notes = run(shown, "--host-gbps=1")
    assert len(links) == 24 and "order of their names" in notes
    assert links == run(f"- topology: a\n  torus3d: {{toruses: [{torus}]}}", "--host-gbps=1")[0]


def test_slurm_syntax_and_hosts_on_two_leaves(run, tmp_path):
    text = 'switchname = a nodes="n1,\\\n  n2,n3"\nSWITCHNAME=b Nodes=n[1-2] Switches=(null)'
    links, _ = run(text, "--host-gbps", "1", "--hosts", "n[1,3]", "--ranks", "8")
    assert links == ["n1 a 1", "n1 b 1", "n3 a 1"]
    assert [host.ranks for host in load_topology(tmp_path).hosts] == [8, 8]


TREE = "SwitchName=l0 Nodes=n[1-2]\nSwitchName=l1 Nodes=n[3-4]\nSwitchName=top Switches=l[0-1]"


def test_a_host_counts_before_a_switch_and_a_name_before_the_file(run):
    flags = ["--host-gbps=n4=40", "--host-gbps=l1=100", "--host-gbps=200", "--uplink-gbps=400"]
    assert run(TREE, *flags)[0][2:] == ["n1 l0 200", "n2 l0 200", "n3 l1 100", "n4 l1 40"]
    assert "gpu2 leaf-2 7" in run(RECORDS, "--host-gbps=gpu2=7")[0]


@pytest.mark.parametrize(
    ("text", "flags", "message"),
    [
        (TREE, "--host-gbps=1 --uplink-gbps=1 --uplink-gbps=top=2", "'top' has no uplink"),
        (TREE, "--host-gbps=1 --host-gbps=l0,top=2", "'top' has no host link"),
        (TREE, "--host-gbps=1 --host-gbps=2", "would get the rate 1:"),
        (TREE, "--host-gbps=l0=1 --host-gbps=l[0-1]=2", "would get the rate l0=1:"),
        (TREE, "--hosts=n1 --hosts=n2 --host-gbps=l1=1", "'l1' has no host link"),
        ("TorusName=t Dims=2x2x2 Nodes=n[1-7]", "--host-gbps=1", "which of 8 cells"),
        ("TorusName=t Dims=2x2 Nodes=n[1-4]", "--host-gbps=1", "like 4x4x2"),
        ("AlphaStepRank=false", "--host-gbps=1", "a flat topology lists no nodes"),
        (TREE, "--keep-unnamed", "only with ibnetdiscover"),
        (TREE, "--topology=main", "only with Slurm's topology.yaml"),
        ("SwitchName=a Nodes=n[1-2]", "--host-gbps=1 --uplink-gbps=1", "there is none"),
        (RECORDS, "--host-gbps=56", "another from the file"),
    ],
    ids=lambda text: text[:20],
)
def test_a_flag_that_would_change_nothing_is_refused(run, text, flags, message):
    links, error = run(text, *flags.split())
    assert links is None and message in error


def test_slurm_yaml(run, tmp_path):
    text = (SAMPLES / "slurm.yaml").read_text()
    links, notes = run(text, *RATES)
    assert links == run((SAMPLES / "tree.conf").read_text(), *RATES)[0] and "left out" in notes
    assert run(text, *RATES, "--topology=racks")[0][-1] == "rack2 core 400"
    ring = run(text, "--host-gbps=8", "--topology=loops")[0]
    assert ring == ["a1 a2 8", "a2 a3 8", "a3 a1 8", "b1 b2 8"]
    assert (
        run("RingName=a Nodes=a[1-3] RingSize=3\nRingName=b Nodes=b[1-2]", "--host-gbps=8")[0]
        == ring
    )
    cube = run(text, "--host-gbps=8", "--topology=cube")[0]
    assert len(cube) == 9 and {"c2 c0 8", "c0 c3 8"} < set(cube)
    assert "lists no nodes" in run(text, "--topology=plain")[1]
    with pytest.raises(InputError, match="Slurm"):
        load_topology(SAMPLES / "slurm.yaml")


def test_hosts_that_are_cut_off_are_named(run):
    _, notes = run("SwitchName=a Nodes=n[1-2]\nSwitchName=b Nodes=n3", "--host-gbps", "1")
    assert "no links join these hosts to the rest: n3" in notes


def test_a_terminal_is_asked_for_each_tier(tmp_path):
    keyboard, terminal = os.openpty()
    os.write(keyboard, b"fast\n100\n200\n300\n400\n")
    command = [
        sys.executable,
        "-m",
        "timeweave",
        "import",
        SAMPLES / "tree.conf",
        "-o",
        tmp_path / "topology.json",
    ]
    asked = subprocess.run(
        command, stdin=terminal, capture_output=True, text=True, timeout=60
    ).stderr
    os.close(keyboard)
    os.close(terminal)
    assert "Gb/s of each host's link to rack2" in asked and "'fast' is not a positive" in asked
    assert links_in(tmp_path)[2:] == [
        "n10 rack1 200",
        "n11 rack2 100",
        "n12 rack2 100",
        "rack1 top 400",
        "rack2 top 300",
    ]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("hello", "not the output of ibnetdiscover"),
        ('Ca\t1 "H-01"\t\t# "gpu1 HCA-1"\n', "lists no links"),
        (RECORDS[: RECORDS.rindex("Ca\t")], "cut short"),
        (PORTS[:-30], "line 9 is malformed"),
        (PORTS + PORTS.replace("0x0000000000000021", "0x0000000000000022"), "two scans"),
        ("SwitchName=a Switches=b", "line 1: unknown switch 'b'"),
        ("SwitchName=a Node=n1", "did you mean 'Nodes'"),
        ("SwitchName=a Nodes=n[1-", "line 1: the brackets"),
        ("SwitchName=a Nodes=n1\n\nSwitchName=a Nodes=n2", "line 3: 'a' is defined twice"),
        ("SwitchName=a Switches=b\nSwitchName=b Switches=a", "contain each other"),
        ("SwitchName=a Nodes=n1\nInclude more.conf", "Include is not followed"),
        ("SwitchName=a Nodes=n1\nBlockName=b Nodes=n1", "mixes"),
        ("SwitchName=a Nodes=n[1-99999999]", "limit"),
    ],
    ids=lambda text: text[:20],
)
def test_bad_files_are_refused(run, text, message):
    links, error = run(text, "--host-gbps", "1", "--uplink-gbps", "1")
    assert links is None and message in error


def port_list(*cables):
    """As `ibnetdiscover -p` prints it. Hosts are named gpu."""
    guids, lines = {}, []
    for port, ends in enumerate(cables, 1):
        kinds = ["CA" if name.startswith("gpu") else "SW" for name in ends]
        numbers = [guids.setdefault(name, len(guids) + 1) for name in ends]
        one, other = (f"{k} {n} {port} 0x{n:016x}" for k, n in zip(kinds, numbers, strict=True))
        lines.append(f"{one} 4x HDR - {other} ( '{ends[0]}' - '{ends[1]}' )")
    return "\n".join(lines)


@pytest.mark.parametrize(("speed", "flag"), [("HDR", "leaf=200"), ("???", "200")])
def test_an_uplinks_rate_is_the_total_of_its_cables(run, speed, flag):
    text = port_list(("gpu1", "leaf"), *[("leaf", "spine")] * 4).replace("HDR", speed)
    links, _ = run(text, "--host-gbps", "gpu1=100", "--uplink-gbps", flag)
    assert links == ["gpu1 leaf 100", *["leaf spine 50"] * 4]


def test_a_switchs_parents_are_those_further_from_the_hosts(run):
    ports = ("gpu1", "leaf"), ("gpu2", "leaf")
    links, _ = run(port_list(*ports, ("leaf", "agg"), ("agg", "top")), "--uplink-gbps", "agg=100")
    assert {"leaf agg 200", "agg top 100"} <= {*links}
    links, _ = run(port_list(*ports, ("leaf", "core"), ("gpu3", "core")), "--uplink-gbps", "leaf=9")
    assert "leaf core 9" in links


@pytest.mark.parametrize("extra", [("gpu3", "top"), ("idle", "agg")], ids=["on top", "no hosts"])
def test_an_odd_host_or_leaf_does_not_turn_a_switch_upside_down(run, extra):
    cables = ("gpu1", "leaf"), ("gpu2", "leaf"), ("leaf", "agg"), ("agg", "top"), extra
    links, _ = run(port_list(*cables), "--uplink-gbps", "agg=100")
    assert [link for link in links or () if link.endswith(" 100")] == ["agg top 100"]


PODS = [
    *((f"gpu{host}", f"leaf{host // 2}") for host in range(8)),
    *((f"leaf{leaf}", f"agg{leaf // 2}{twin}") for leaf in range(4) for twin in range(2)),
    *((f"agg{pod}{twin}", f"core{twin}") for pod in range(2) for twin in range(2)),
]


@pytest.mark.parametrize(
    "extra",
    [[("gpu9", "core0")], [("gpu9", "agg00")], [("unused", "agg00"), ("unused", "agg01")]],
    ids=["on top", "midway", "no hosts"],
)
def test_nor_does_it_among_several_pods(run, extra):
    links, _ = run(port_list(*PODS, *extra), "--uplink-gbps", "agg00=100")
    assert [link for link in links or () if link.endswith(" 100")] == ["agg00 core0 100"]


def test_a_leaf_with_no_hosts_has_uplinks_like_its_namesakes(run):
    trunks = [(f"leaf{leaf}", f"spine{spine}") for leaf in range(3) for spine in range(2)]
    links, _ = run(port_list(*PODS[:4], *trunks), "--uplink-gbps", "leaf[0-2]=100")
    assert sum(link.endswith(" 100") for link in links or ()) == 6
