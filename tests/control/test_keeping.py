"""Random histories against the real rules for grants, with planted bugs that they must catch.

Controllers restart on any earlier disk or on none, and leaders are deposed without knowing it.
Agents stay silent for as long as chance has it, and restart. The topology's hosts change.
`python -m tests.control.test_keeping 1000000` is a long run.
"""

import random
import sys
from collections import Counter

import pytest

from timeweave.control.state import keeping
from timeweave.control.state.keeping import Keeping, hosts_in
from timeweave.remote.grants import GrantList

HOSTS = "abcde"
TOPOLOGIES = ["a,b,c", "c,d,e", "a,b,c,d,e", "a,b", "e", "a,b,c,d"]
MOVES = 120


class Revived(AssertionError):
    pass


class Term:
    def __init__(self, stored, is_current):
        self.rules, self.revoking = Keeping(stored, is_current), set()


class History:
    """`leader` has the store. A deposed one goes on, but can neither store, send nor confirm."""

    def __init__(self, seed, counts):
        self.chance, self.counts = random.Random(seed), counts
        self.topology = self.last_topology = self.chance.choice(TOPOLOGIES)
        self.leader, self.stored = Term(GrantList(), False), GrantList()
        self.deposed, self.disks = [], [(self.stored, self.topology)]
        self.held = dict.fromkeys(HOSTS)
        self.file, self.done, self.serial = set(), set(), 0
        self.reachable = HOSTS
        self.moves = {
            self.compare: 12,
            self.review: 5,
            self.grant: 1,
            self.revoke: 1,
            self.partition: 2,
            self.restart_agent: 0.5,
            self.restart_controllers: 1,
            self.fail_over: 0.5,
            self.change_topology: self.chance.choice([0, 1]),
            self.apply_file: 0.3,
        }

    def play(self):
        self.apply_file()
        self.grant()
        for move in self.chance.choices(list(self.moves), list(self.moves.values()), k=MOVES):
            move()
            if (grants := self.leader.rules.grants) is not None:
                if self.done.intersection(grants.allowed):
                    raise Revived
                if grants is not self.stored:
                    self.stored = grants
                    self.disks.append((grants, self.topology))
                    self.last_topology = self.topology

    def compare(self):
        host = self.chance.choice(self.reachable)
        term = self.chance.choice([*self.deposed[-1:], *[self.leader] * 5])
        term.rules.note_held(host, self.held[host])
        if term.rules.grants and self.may_send(term):
            self.held[host] = term.rules.grants
            if self.chance.random() < 0.8:  # else its next word is lost
                term.rules.note_held(host, self.held[host])

    def may_send(self, term):
        return term is self.leader

    def review(self):
        rules = self.leader.rules
        if rules.grants is None and (recovered := rules.recoverable(self.topology)):
            rules.adopt(recovered)
            self.counts["grants recovered"] += len(recovered.allowed)
            self.counts["recovered after a revocation"] += bool(self.done)
        rules.hand_over(self.topology)
        if rules.is_confirmed():
            self.counts["revoked"] += len(self.leader.revoking - self.done)
            self.done |= self.leader.revoking

    def grant(self):
        if grants := self.leader.rules.grants:
            self.serial += 1
            self.file.add(new := f"g:{self.serial}")
            self.leader.rules.change([*grants.allowed, new], (), self.topology)

    def revoke(self):
        """It leaves no record in `revoked`, which is only a second defence."""
        if (grants := self.leader.rules.grants) and grants.allowed:
            self.file.discard(grant := self.chance.choice(grants.allowed))
            self.leader.rules.change(set(grants.allowed) - {grant}, (), self.topology)
            self.leader.revoking.add(grant)

    def apply_file(self):
        """The operator first applies the topology that was in force, as the manual says."""
        if self.leader.rules.grants is None and self.knows_all_keepers():
            self.topology = self.last_topology
            self.leader.rules.change(self.file, (), self.topology)

    def knows_all_keepers(self):
        """The one limit of the rules: no handover was open, or else the store still says so."""
        known = {self.last_topology, *self.leader.rules.remembered().keepers}
        return known.issuperset(self.disks[-1][0].keepers)

    def partition(self):
        self.reachable = self.chance.sample(HOSTS, self.chance.randint(1, len(HOSTS)))

    def restart_agent(self):
        self.held[self.chance.choice(HOSTS)] = None

    def restart_controllers(self):
        empty = GrantList(), self.chance.choice(TOPOLOGIES)
        self.stored, self.topology = self.chance.choice([*self.disks, self.disks[-1], empty])
        self.deposed.append(self.leader)
        self.leader = Term(self.stored, False)
        self.partition()

    def fail_over(self):
        self.deposed.append(self.leader)
        self.leader = Term(self.stored, self.leader.rules.grants is not None)

    def change_topology(self):
        self.topology = self.chance.choice(TOPOLOGIES)


def play(histories, kind=History):
    counts = Counter()
    for seed in range(histories):
        try:
            kind(seed, counts).play()
        except Revived:
            raise Revived(f"seed {seed}") from None
    return counts


def test_no_history_revives_a_revoked_grant():
    counts = play(6000)
    assert min(counts.values()) > 500 and len(counts) == 3


def _has_one(self, keepers):
    return bool(hosts_in(keepers) & self._holders)


def _has_half(self, keepers):
    return 2 * len(hosts_in(keepers) & self._holders) >= len(hosts_in(keepers))


def _hand_over_at_once(self, present):
    if self.grants:
        self.adopt(GrantList(self.grants.allowed, (), (present,)))


def _ignore_successors(self, present, recoverable=Keeping.recoverable):
    self._shown = {host: GrantList(its.allowed) for host, its in self._shown.items()}
    self._rumours |= {its.tag: its for its in self._shown.values()}
    return recoverable(self, present)


def _believe_the_disk(self, stored, is_current, init=Keeping.__init__):
    init(self, stored, True)


BUGS = {
    "one host confirms": (Keeping, "_has_half", _has_one),
    "too few hosts recover": (
        keeping,
        "_is_most",
        lambda n, it: 2 * n >= len(hosts_in(it)) - 1,
    ),
    "no handover": (Keeping, "hand_over", _hand_over_at_once),
    "only the store's topology counts": (Keeping, "recoverable", _ignore_successors),
    "the disk is believed": (Keeping, "__init__", _believe_the_disk),
    "a deposed leader sends its list": (History, "may_send", lambda self, term: True),
}


@pytest.mark.parametrize("bug", BUGS)
def test_the_histories_catch_a_planted_bug(monkeypatch, bug):
    if bug == "too few hosts recover":  # while confirming stays as it is
        monkeypatch.setattr(Keeping, "_has_half", _has_half)
    monkeypatch.setattr(*BUGS[bug])
    with pytest.raises(Revived):
        play(50_000)


@pytest.mark.parametrize("count", range(1, 8))
def test_a_grant_comes_back_from_any_majority_and_from_nothing_less(count):
    present = f"h[0-{count - 1}]"
    held = GrantList(("ann:1",), (), (present,))
    for chosen in range(1 << count):
        rules = Keeping(GrantList(), False)
        for host in range(count):
            rules.note_held(f"h{host}", held if chosen >> host & 1 else None)
        assert rules.recoverable(present) == (held if 2 * chosen.bit_count() > count else None)


def test_a_grant_comes_back_at_every_moment_of_a_handover():
    old, new = "a,b,c", "a,b,c,d"
    lists = [GrantList(("ann:1",), (), keepers) for keepers in ((old,), (old, new), (new,))]
    for stage in range(2):
        for moved in range(5):
            rules = Keeping(GrantList(), False)
            for number, host in enumerate("abcd"):
                rules.note_held(host, lists[stage + (number < moved)])
            assert rules.recoverable(new).allowed == ("ann:1",)


if __name__ == "__main__":
    print(dict(play(int(sys.argv[1]))))
