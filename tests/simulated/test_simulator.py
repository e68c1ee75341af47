"""The simulator itself: that it replays, plays its faults, and measures as it says."""

import json
from dataclasses import replace
from functools import partial
from itertools import count

import msgspec
import pytest
from click.testing import CliRunner

from benchmarks import clusters
from benchmarks.cases import CASES
from benchmarks.link_faults import link_fault, uplinks
from benchmarks.simulated import Scene, library, simulate
from benchmarks.simulated.__main__ import main
from timeweave.errors import InputError
from timeweave.model.faults import Fault

RACKS = clusters.leaf_spine(racks=4, servers=2, spines=2)
WORKLOAD = clusters.whole_cluster(RACKS, "all-to-all", 4 << 20)


def replayed(result):
    return [msgspec.structs.replace(step, wall_s=0) for step in result.steps]


def test_its_c_compiles_without_a_warning():
    library.compile_with("-fsyntax-only", "-Wall", "-Wextra", "-Wconversion", "-Wshadow", "-Werror")


def test_a_seed_replays_a_run_and_another_does_not():
    cut = link_fault(RACKS, uplinks(RACKS)[-1], 0, at_step=1, at_fraction=0.3)
    scene = Scene(WORKLOAD, steps=3, faults=[cut])
    first = replayed(simulate(scene))
    assert replayed(simulate(scene)) == first
    assert replayed(simulate(replace(scene, seed=2))) != first


@pytest.mark.breaks("ratings")  # uplinks, whose queues overflow
def test_trains_take_far_fewer_events_and_about_as_long_and_their_losses_are_repaired():
    scene = Scene(replace(WORKLOAD, size=32 << 20), steps=1)
    packets, trains = (simulate(replace(scene, train_packets=n)).steps[-1] for n in (1, 10))
    assert trains.events < packets.events / 2
    assert trains.time_s == pytest.approx(packets.time_s, rel=0.05)
    cramped = simulate(replace(scene, train_packets=10, queue_bytes=128 << 10))
    assert cramped.ok and cramped.steps[0].retransmissions > cramped.steps[0].drops / 2 > 0


def test_hosts_whose_time_is_charged_connect_in_several_groups():
    scene = Scene.of(replace(CASES["siblings-2"], servers=1, size=9 << 16, steps=1))
    clock = count(0, 50e-6).__next__
    assert simulate(replace(scene, connects=True, processor_factor=1, processor_clock=clock)).ok


@pytest.mark.parametrize("slowdown", [1, 1000])
def test_a_fault_changes_the_bound_while_it_lasts(slowdown):
    slow = link_fault(RACKS, uplinks(RACKS)[-1], 0.25, at_step=1, at_fraction=0.3, until_step=3)
    workload = replace(WORKLOAD, size=(1 << 20) if slowdown > 1 else WORKLOAD.size)
    result = simulate(Scene(workload, steps=4, faults=[slow], slowdown=slowdown))
    before, struck, during, after = result.steps[-4:]
    assert result.ok
    assert before.bound_s == after.bound_s < struck.bound_s == during.bound_s
    assert during.true == {"leaf3b->spine1": 0.25, "spine1->leaf3b": 0.25}
    assert not after.true
    assert all(step.bound_s < step.time_s >= step.whole_s for step in (during, after))


@pytest.mark.parametrize(
    "name",
    ["gather-4", "reduce-4", "small-torus", "annex-reduce", "siblings-2", "ecmp", "ecmp-silent"],
)
def test_other_collectives_relays_groups_and_hashing_run(name):
    case = CASES[name]
    shape = case.shape and (partial(clusters.torus, 3) if "torus" in name else case.shape)
    small = replace(case, servers=1, shape=shape, size=9 << 16, steps=1)
    step = simulate(Scene.of(small)).steps[-1]
    assert step.status == "ok"
    assert step.packets
    assert step.bound_s < step.time_s + step.start_spread_s


@pytest.mark.parametrize("silent", [False, True])
def test_only_known_ports_steer_datagrams_where_switches_hash(silent):
    """The plan leaves out a spine, which only a hash would cross."""
    spine = [k for k in range(len(RACKS.rate)) if "spine0" in RACKS.link_name(k)]
    workload = replace(WORKLOAD, topology=clusters.hashed(RACKS), avoid_links=tuple(spine))
    shares = []

    def note(step, simulation):
        carried = simulation.network.wires["bytes"]
        shares.append(carried[spine].sum() / carried.sum())

    assert simulate(Scene(workload, steps=1, known_routes=not silent), note).ok
    assert (shares[-1] > 0.05) == silent


def test_a_queue_holds_what_it_is_given_and_drops_the_rest():
    faults = [link_fault(RACKS, uplinks(RACKS)[-1], 0.25, at_step=0, at_fraction=0.1)]
    scene = Scene(WORKLOAD, 1, faults, queue_bytes=200_000, sender="spray", warm_up_steps=0)
    (step,) = simulate(scene).steps
    full_s = scene.queue_bytes / (0.25 * RACKS.rate[-1])
    assert step.status == "ok"
    assert 0.9 * full_s < max(step.longest_queues_s.values()) <= full_s
    assert set(list(step.most_drops)[:2]) == set(step.true)
    assert step.retransmissions > 0


def test_a_timed_fault_ends_by_itself():
    slow = Fault("slow-host", at_step=0, duration_s=0.1, host="r0s0", factor=0.5)
    struck, after = simulate(Scene(WORKLOAD, 2, [slow])).steps[-2:]
    assert struck.true == {"r0s0->leaf0a": 0.5, "r0s0->leaf0b": 0.5}
    assert not after.true


def test_a_dead_switch_cuts_all_of_its_links():
    spine = RACKS.links[uplinks(RACKS)[-1]].head
    dead = Fault("kill-switch", switch=spine, at_step=1, at_fraction=0.3, until_step=2)
    result = simulate(Scene(WORKLOAD, steps=3, faults=[dead]))
    names = map(RACKS.link_name, range(len(RACKS.rate)))
    cut = {name: 0 for name in names if spine in name.split("->")}
    assert result.ok and [step.true for step in result.steps[-3:]] == [{}, cut, {}]


def test_a_flapping_link_is_down_in_every_other_step():
    link = RACKS.links[uplinks(RACKS)[-1]]
    flap = Fault("flap-link", tail=link.tail, head=link.head, down_s=9, up_s=11)
    result = simulate(Scene(WORKLOAD, steps=4, faults=[flap], gap_s=10))
    assert result.ok and [len(step.true) for step in result.steps[-4:]] == [2, 0, 2, 0]


def test_a_lossy_link_drops_packets_and_lowers_its_rate_by_as_much():
    link = RACKS.links[uplinks(RACKS)[-1]]
    lossy = Fault("lossy-link", tail=link.tail, head=link.head, loss=0.01, at_step=1)
    before, after = simulate(Scene(WORKLOAD, steps=2, faults=[lossy])).steps[-2:]
    assert list(after.true.values()) == pytest.approx([0.99, 0.99])
    assert after.status == "ok" and after.retransmissions > before.retransmissions
    assert set(after.true) & set(after.most_drops)


def test_a_fault_that_it_cannot_play_is_refused():
    with pytest.raises(InputError, match="plays no kill-host"):
        Scene(WORKLOAD, faults=[Fault("kill-host", host="r0s0")])


def test_the_command_prints_the_steps_of_bench(tmp_path):
    clusters.write(WORKLOAD, tmp_path)
    ran = CliRunner().invoke(main, [str(tmp_path), "--steps", "2", "--seed", "3", "--json"])
    steps = [step for step in json.loads(ran.stdout)["steps"] if not step["warm_up"]]
    assert [(step["step"], step["status"]) for step in steps] == [(0, "ok"), (1, "ok")]
    assert all(step["ratio"] > 0.9 for step in steps)
