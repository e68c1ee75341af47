"""Reports reach the coordinator through gatherers, and losing one costs only time.

The coordinator and the gatherers are real, and the hosts' reports are scripted.
"""

from collections import Counter

import numpy as np
import pytest

from benchmarks.callbacks import three_tiers
from benchmarks.coordinating import Cluster, training_groups
from timeweave.protocol import tuning
from timeweave.protocol.advice import Advice, Bulletin, Gathered, Parcel, Report, Seed, pack, unpack
from timeweave.protocol.coordinate import rounds
from timeweave.protocol.coordinate.digests import squeezed, unsqueezed, unwrap

TOPOLOGY = three_tiers(pods=2, racks=6, spines=2, cores=2)
GROUPS = training_groups(range(0, 192, 2), wide=True)


def running(blind=True, groups=GROUPS):
    cluster = Cluster(TOPOLOGY, groups, blind)
    cluster.begin_step()
    cluster.run(0.25)
    return cluster


def gatherers(cluster):
    return Counter(agent.advice.gatherer for agent in cluster.agents.values() if not agent.is_dead)


def lose(agent, kind, times=1 << 30):
    """Its next messages of this kind. Returns the list of those that were lost."""
    post, lost = agent.send, []
    agent.send = lambda way, message: (
        lost.append(message) if type(message) is kind and len(lost) < times else post(way, message)
    )
    return lost


def longest_wait_in_rounds(cluster):
    round_s = max(agent.advice.round_s for agent in cluster.agents.values())
    living = (agent for agent in cluster.agents.values() if not agent.is_dead)
    return max(np.diff([*agent.advised_s[1:], cluster.now_s]).max() for agent in living) / round_s


def speeds(cluster):
    return {flow: it for agent in cluster.agents.values() for flow, it in agent.speeds.items()}


@pytest.mark.parametrize("blind", [False, True])
def test_gathered_hosts_get_the_speeds_that_they_would_directly(blind, monkeypatch):
    gathered = running(blind)
    monkeypatch.setattr(rounds, "GATHER_FROM", 1000)
    direct = running(blind)
    assert gatherers(direct).keys() == {-1}
    assert len(gatherers(gathered)) == 12 + 1 and gatherers(gathered)[-1] == 1
    assert len(speeds(direct)) == len(GROUPS)
    assert speeds(gathered) == pytest.approx(speeds(direct), rel=0.05)


def test_the_hosts_of_dead_gatherers_soon_have_advice_and_then_other_gatherers():
    cluster = running()
    dead = gatherers(cluster).keys() - {-1}
    for host in dead:
        cluster.agents[host].is_dead = True
    cluster.run(0.3)
    assert longest_wait_in_rounds(cluster) < 5
    assert len(gatherers(cluster)) == 12 + 1 and dead.isdisjoint(gatherers(cluster))
    assert sum(not agent.advice.gathered for agent in cluster.agents.values()) == 1


def test_a_host_that_alone_cannot_reach_its_gatherer_reports_directly():
    cluster = running()
    before, agent = gatherers(cluster), cluster.agents[32]
    lost, agent.advised_s = lose(agent, Gathered), []
    cluster.run(0.3)
    assert lost and len(agent.advised_s) >= 3 and gatherers(cluster) == before


def test_a_gatherer_that_cannot_reach_the_coordinator_is_replaced():
    cluster = running()
    lose(cluster.agents[gatherer := cluster.agents[32].advice.gatherer], Parcel)
    cluster.run(0.3)
    assert longest_wait_in_rounds(cluster) < 5 and gatherer not in gatherers(cluster)


def test_hosts_keep_to_their_gatherers_while_the_coordinator_is_late_but_not_for_ever():
    cluster = running()
    cluster.agents[cluster.coordinator].is_dead = True
    direct = [lose(agent, Report) for agent in cluster.agents.values() if not agent.is_dead]
    cluster.run(rounds.RECEIPTS_S)
    assert not any(direct)
    cluster.run(0.3)
    assert all(direct)


def test_a_first_round_that_was_direct_does_not_lengthen_the_next(monkeypatch):
    monkeypatch.setattr(tuning, "MOST_REPORTS_PER_S", 500)
    cluster = Cluster(TOPOLOGY, GROUPS, blind=True)
    cluster.begin_step()
    cluster.run(0.05)
    assert 0 < cluster.agents[32].advice.round_s < 0.8 * len(cluster.agents) / 500


def test_a_link_is_not_judged_by_digests_that_were_made_before_it_was_watched(monkeypatch):
    monkeypatch.setattr(tuning, "WHOLE_LINKS", 100)
    cluster = running(blind=False)
    agent, judged = cluster.agents[cluster.coordinator], []
    links, learn = agent.coordinator.links, agent.coordinator.links.learn
    links.wanted = lambda _: np.array([0])
    cluster.run(0.1)
    links.wanted = lambda _: np.array([0, 2])

    def noting(seen, round_s):
        if not seen.unheard[cluster.fabric.table.links_out[32][0]]:
            judged.append(seen.counts.whole[2])
        return learn(seen, round_s)

    links.learn, send = noting, agent.send
    lose(agent, Bulletin)
    cluster.run(0.15)
    assert len(judged) > 1 and not any(judged)
    agent.send = send
    cluster.run(0.15)
    assert judged[-1]


def test_new_loads_that_were_lost_with_a_digest_are_sent_again():
    whole, lossy = running(), running()
    lost = [lose(lossy.agents[host], Parcel, 1) for host in gatherers(lossy).keys() - {-1}]
    for cluster in whole, lossy:
        cluster.begin_step()
        cluster.run(0.25)
    assert all(unwrap(parcel).loads for (parcel,) in lost)
    assert all(pace.step == 1 for agent in lossy.agents.values() for pace in agent.advice.paces)
    assert speeds(lossy) == pytest.approx(speeds(whole), rel=0.05)


def test_in_a_large_fabric_the_coordinator_has_only_its_own_hosts_links(monkeypatch):
    groups = range(96, 104), range(8)
    whole = running(False, groups)
    monkeypatch.setattr(tuning, "WHOLE_LINKS", 100)
    cluster = Cluster(TOPOLOGY, groups, blind=False)
    coordinator, port = cluster.agents[97].coordinator, cluster.fabric.table.links_out[99][0]
    for host in groups[1]:
        cluster.agents[host].is_dead = True
    cluster.begin_step()
    cluster.run(0.01)
    # Ports, the two leaves' uplinks, the two spines' uplinks, and the cable for all the rest.
    assert len(coordinator.links.rate) == 2 * (16 + 4 + 4 + 1)
    assert speeds(cluster).items() <= speeds(whole).items()
    coordinator.on_message(Seed(TOPOLOGY.wiring, pack(np.array([port]), np.array([0.5]))), 0)
    for host in groups[1]:
        cluster.agents[host].is_dead = False
    cluster.begin_step()
    cluster.run(0.02)
    assert len(coordinator.links.rate) == 2 * (2 * (16 + 4 + 4) + 1)
    assert cluster.agents[0].advice.slow == {port: 0.5}


def test_long_advice_is_squeezed_and_says_the_same():
    links = np.arange(0, 8000, 2)
    use, watched = np.repeat([0.6, -0.8, 1, 1.37], 1000), links[:500].astype(np.int32).tobytes()
    tables = {5: 0.0, 9: 0.25}, watched, pack(links, use)
    advice = Advice("w", 1, 2, 0.04, True, *tables, 3.0, True, [], [])
    short = squeezed(advice, 8000)
    again = unsqueezed(short, 8000)
    assert len(short.squeezed) < 200 and not short.use
    assert (again.slow, again.watched) == (advice.slow, advice.watched)
    assert np.array_equal(unpack(again.use)[0], links)
    assert unpack(again.use)[1] == pytest.approx(use, rel=1e-3)
