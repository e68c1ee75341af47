"""Which version runs each kind of call, as a group's root decides it.

A version is announced as coming, and becomes active once every member holds its slice. It replaces
another only as rule 6 allows, so all members change at the same step.

Each group also has a *direct* schedule: one all-to-all, which it asks for as it is made, or takes
from another group of its launch. Short calls run on that at once, and get a schedule of their own
only when they have taken as long as planning one would. Other calls borrow it if none comes.

A wide group's short all-gathers and reduce-scatters run on a `tree` instead, which needs no plan.
They wait only for the controllers to say that the job has no schedule or limits for them.
So do the short all-to-alls of a group that is too wide for a direct schedule, and its long ones
borrow that version.

A group that has just lost ranks starts on the all-to-alls that it had, as fallbacks: see `trimmed`.
"""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property

from msgspec.structs import replace

from timeweave.protocol.advice import Steering
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.messages import Table
from timeweave.protocol.agree.versions.predecessors import NONE, Schedules
from timeweave.protocol.calls import VARYING_KEY, Roster, plan_key, plan_size
from timeweave.protocol.exchange import tree
from timeweave.protocol.exchange.direct import origin, published, summarize, use_of
from timeweave.protocol.exchange.experts.call import key_of
from timeweave.protocol.exchange.passes import can_carry, passes_needed
from timeweave.protocol.exchange.trimmed import is_trimmed, trimmed_name
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.slices import Slice, Summary, is_tree
from timeweave.remote.messages import Assignment, Outline, PlanKey, seats_of, shape_of

DIRECT_KEY = "direct"
REGROWTH = 8  # a schedule suits calls of up to this many times its size
_SUBMITTED = "@submitted"


def bequest(table: Table, roster: Roster) -> str:
    """The direct schedule of a group that has all of a new one's hosts, if it has any.

    It is marked if the new group's calls may fit their job, so that none takes it unasked.
    """
    direct = origin(table.active.get(DIRECT_KEY, ""))
    submitted = direct and _outlines(table.steering, roster)
    return direct + _SUBMITTED * bool(submitted)


def schedules_in(table: Table, slices: Mapping[str, Slice]) -> Schedules:
    """Those that could serve a part of its group."""
    names = (name for name in table.active.values() if origin(name) == name or is_trimmed(name))
    held = (slices[version].summary for version in map(origin, names) if version in slices)
    own = tuple(replace(each, links=b"") for each in held if each.collective == "all-to-all")
    return Schedules(origin(table.active.get(DIRECT_KEY, "")), own)


def _stand_in_for_direct(old: Schedules, roster: Roster) -> str:
    """A large group has seldom used its direct schedule, so another has the connections."""
    even = (each for each in old.own if not (each.domains or each.from_matrix))
    smallest = min(even, key=lambda each: each.size, default=None)
    is_better = len(roster.hosts) > limits.CHEAP_PLAN_HOSTS or not old.direct
    return smallest.version if smallest and is_better else old.direct


def _is_short_on(size: int, summary: Summary) -> bool:
    scale = size / max(summary.size, 1)
    few_bytes = summary.most_link_bytes * scale <= limits.SHORT_BYTES
    return few_bytes or summary.busiest_s * scale <= limits.SHORT_S


def outgrows(size: int, summary: Summary) -> bool:
    """Whether a call with counts is one that this version only stands in for.

    All such calls are of one kind, so a long one runs at once on what a shorter one had.
    """
    is_direct = origin(summary.version) != summary.version
    far_larger = size >= REGROWTH * summary.size and not summary.from_matrix
    return (is_direct or far_larger) and not _is_short_on(size, summary)


def _outlines(steering: Steering, roster: Roster) -> list[Outline]:
    """Those of its job's workloads that are for a group like this one."""
    shape = steering.outlines and shape_of(*seats_of(roster.membership))
    return [outline for outline in steering.outlines if outline.shape == shape]


def submitted_kinds(steering: Steering, roster: Roster) -> dict[str, PlanKey]:
    """The kinds of call that a group will likely make, by what its job has submitted."""
    kinds = {}
    for outline in _outlines(steering, roster):
        size = plan_size(outline.size, roster.size)
        key = VARYING_KEY if outline.any_counts else f"{outline.collective} {size}"
        if it := outline.experts:
            key = key_of(it.count, it.top_k, it.tokens, it.token_bytes)
        if outline.serves(wanted := plan_key(key, size, roster.size)):
            kinds[key] = wanted
    return kinds


@dataclass
class Kind:
    key: PlanKey
    asked: bool = False  # the controllers, for a version of its own
    direct_s: float = 0.0  # that its steps have taken on the direct schedule, or lost on the tree


class Versions:
    def __init__(
        self,
        roster: Roster,
        slices: Mapping[str, Slice],
        inherited: str = "",
        old: Schedules = NONE,
        fabric: Fabric | None = None,
    ) -> None:
        """`inherited` is from `bequest`, and `old` are those from before it lost ranks."""
        self._old = old.own
        self._outdated = {old.direct, *old.outdated, *(summary.version for summary in old.own)}
        inherited = inherited or _stand_in_for_direct(old, roster)
        self._roster, self._slices, self._fabric = roster, slices, fabric
        self.is_wide = len(roster.hosts) > limits.CHEAP_PLAN_HOSTS
        self._plan_s = (
            limits.WORTH_A_PLAN_S * max(len(roster.hosts) / limits.QUICK_PLAN_HOSTS, 1) ** 2
        )
        self.table = Table()
        self._steering = self.table.steering
        self._kinds: dict[str, Kind] = {}  # the one that ran latest is last
        self._submitted = inherited.endswith(_SUBMITTED)
        self._unanswered = False  # a call has waited in vain, and no controller has spoken since
        self._has_orders = False  # a controller has spoken
        self._answered: set[str] = set()  # the kinds that the latest orders spoke of
        self.errors: dict[str, str] = {}
        self._coming: dict[str, tuple[str, int]] = {}  # the version, and the revision that named it
        size = plan_size(limits.SHORT_BYTES * len(roster.hosts) // roster.size, roster.size)
        self._direct_key = PlanKey("all-to-all", size, varying=True, direct=True)
        self._held_back: list[Assignment] = []  # until the inherited direct schedule is active
        self._inherits, self._has_own_direct = bool(inherited), False
        self.settling_s = limits.SETTLED_S * self._plan_s / limits.WORTH_A_PLAN_S
        self.is_settled = False  # its program has had time for a first call
        self.inherit(inherited)

    @property
    def awaits_bequest(self) -> bool:
        return self._inherits and DIRECT_KEY not in self.table.active

    def inherit(self, inherited: str) -> bool:
        """True if the table changed."""
        before = self._coming.get(DIRECT_KEY)
        if inherited:
            self._expect(DIRECT_KEY, use_of(inherited, self._roster, "all-to-all"))
        return self._coming.get(DIRECT_KEY) != before and self._revise({})

    @property
    def wanted(self) -> dict[str, PlanKey]:
        wanted = {key: kind.key for key, kind in self._kinds.items() if kind.asked}
        return wanted | {DIRECT_KEY: self._direct_key} if self._wants_direct else wanted

    @property
    def _wants_direct(self) -> bool:
        """A large group's is as much work as its main plan, which it must never hold up."""
        if len(self._roster.hosts) > limits.MOST_DIRECT_HOSTS:
            return False
        active = self.table.active
        held = self._slices.get(origin(active.get(DIRECT_KEY, "")))
        if held and self._steering.wiring not in ("", held.summary.wiring):
            return True
        if not self.is_wide:
            return bool(self._kinds) or not self._inherits
        is_served = self._kinds.keys() <= active.keys() and not any(
            is_trimmed(name) for key, name in active.items() if key != DIRECT_KEY
        )
        if self.is_settled and is_served and DIRECT_KEY not in active:
            return True
        uses = [name for key, name in active.items() if key != DIRECT_KEY]
        if not self._has_own_direct:
            has_run = any(self.is_settled or not is_tree(name) for name in uses)
            return has_run and not any(map(is_trimmed, active.values()))
        return any(origin(it) != it and not is_trimmed(it) and not is_tree(it) for it in uses)

    @property
    def in_use(self) -> list[str]:
        return sorted(published((*self.table.active.values(), *self.table.coming)))

    def want(self, key: str, size: int) -> bool:
        """A step of this kind is to run: at once, if it is short. True if `wanted` may differ."""
        kind, active = self._kinds.get(key), self.table.active
        if kind and kind.asked and (kind.key.experts or size < REGROWTH * kind.key.size):
            return False
        if kind and key in active and size <= kind.key.size:
            return False
        wanted = plan_key(key, size, self._roster.size)
        kind = self._kinds.setdefault(key, Kind(wanted))
        kind.key = wanted
        if not kind.asked and self._suits_tree(wanted):
            if key not in active and self._has_orders:
                self._take_tree(key)
            elif key not in active and self._unanswered:
                self.borrow(key)
            return True
        if DIRECT_KEY in self._coming and DIRECT_KEY not in active and not kind.asked:
            return True  # it takes only a round trip
        kind.asked = kind.asked or self._is_submitted(wanted) or not self._is_short(wanted)
        if not kind.asked and key not in active:
            if following := self._coming.get(DIRECT_KEY):  # of which no later orders need speak
                self._expect(key, use_of(following[0], self._roster, wanted.collective))
            self._revise({key: use_of(active[DIRECT_KEY], self._roster, wanted.collective)})
        elif key not in active and not self._go_on_at_once(key) and self._unanswered:
            self.borrow(key)
        return True

    @cached_property
    def _most_tree_bytes(self) -> dict[str, float]:
        """By collective. A step on the tree may take as long as it would have waited for a plan."""
        roster, fabric = self._roster, self._fabric
        if not (self.is_wide and fabric and tree.is_switched(roster, fabric)):
            return {}
        short = max(limits.SHORT_BYTES, limits.TREE_BYTES_A_RANK * roster.size)
        quick = min(self._plan_s, limits.LONGEST_TREE_S) / tree.seconds_a_byte(roster, fabric)
        most = min(plan_size(short, roster.size), quick)  # rounded up, as the kinds' sizes are
        return {
            "all-gather": most,
            "reduce-scatter": min(most, tree.most_sum_bytes(roster, fabric)),
            "all-to-all": min(short, quick) * (len(roster.hosts) > limits.MOST_DIRECT_HOSTS),
        }

    def _may_take_tree(self, key: PlanKey) -> bool:
        is_barred = key.experts or self._steering.has_limits
        return not is_barred and bool(self._most_tree_bytes.get(key.collective))

    def _suits_tree(self, key: PlanKey) -> bool:
        """As far as the controllers have spoken."""
        if not self._may_take_tree(key) or key.size > self._most_tree_bytes[key.collective]:
            return False
        return not any(outline.serves(key) for outline in _outlines(self._steering, self._roster))

    def _take_tree(self, key: str) -> bool:
        """With no word of its job's limits, it is a fallback."""
        name = tree.tree_name(self._roster, self._kinds[key].key.collective)
        return self._revise({key: name}, lent=not self._has_orders)

    def _go_on_at_once(self, key: str) -> bool:
        """On an old schedule, unless waiting for a new one may well be sooner."""
        wanted, direct = self._kinds[key].key, self.table.active.get(DIRECT_KEY)
        usable = [
            summary
            for summary in self._old
            if wanted.collective == summary.collective
            and bool(summary.domains) == bool(wanted.experts)
            and summary.size / REGROWTH <= wanted.size <= REGROWTH * summary.size
        ]
        if usable:
            nearest = min(usable, key=lambda summary: abs(summary.size - wanted.size))
            self._expect(key, trimmed_name(nearest.version, self._roster))
            return self._revise({})
        if not direct or origin(direct) not in self._outdated:
            return False
        name = use_of(direct, self._roster, wanted.collective)
        use = summarize(self._slices[origin(direct)].summary, self._roster, name)
        is_quick = use.busiest_s * wanted.size <= limits.WORTH_A_PLAN_S * use.size
        return is_quick and self._revise({key: name})

    def ran(self, key: str, busy_s: float) -> bool:
        """A step has committed. True if its kind has now earned a version of its own."""
        if not (kind := self._kinds.pop(key, None)):
            return False
        self._kinds[key] = kind
        if kind.asked:
            return False
        messages_s = limits.MESSAGE_COST_S * len(self._roster.hosts)  # which only a tree spares
        on_tree = is_tree(self.table.active.get(key, ""))
        kind.direct_s += max(busy_s - messages_s, 0) if on_tree else busy_s + messages_s
        kind.asked = kind.direct_s > self._plan_s
        return kind.asked

    def assign(self, assignments: list[Assignment], steering: Steering, submitted: bool) -> bool:
        """True if the table changed. In a job that was `submitted`, short calls ask for plans too.

        What a host that has lost the controllers cannot fetch must not hold up what it has.
        """
        if submitted and not self._has_orders and not self._kinds:
            expected = submitted_kinds(steering, self._roster)
            self._kinds = {key: Kind(wanted, asked=True) for key, wanted in expected.items()}
        self._has_orders = True
        if self.awaits_bequest:
            self._held_back, assignments = assignments, []
        given, before = {each.key: each for each in assignments}, dict(self._coming)
        direct = given.get(self._direct_key, Assignment(self._direct_key)).version
        if direct:
            self._has_own_direct = True
            self._expect(DIRECT_KEY, use_of(direct, self._roster, "all-to-all"))
        self._submitted, self._unanswered = submitted, False
        self._answered = {key for key, kind in self._kinds.items() if kind.key in given}
        is_steered, self._steering = steering != self._steering, steering
        for key, kind in self._kinds.items():
            name = self.table.active.get(key, "")
            if not kind.asked and self._suits_tree(kind.key):
                self._expect(key, name and tree.tree_name(self._roster, kind.key.collective))
                continue
            kind.asked |= submitted or is_tree(name)
            own = given.get(kind.key, Assignment(kind.key))
            self.errors[key] = own.error
            if kind.asked:
                self._expect(key, own.version)
            elif direct and key in self.table.active:
                self._expect(key, use_of(direct, self._roster, kind.key.collective))
        return (is_steered or self._coming != before) and self._revise({})

    @property
    def may_change(self) -> bool:
        return bool(self._coming) or len(self._kinds) > limits.MAX_KINDS

    def is_due(self, ready_revision: int) -> bool:
        """Whether the next commit would change the table, if the root made it alone."""
        held = any(revision <= ready_revision for _, revision in self._coming.values())
        return held or len(self._kinds) > limits.MAX_KINDS

    def activate(self, ready_revision: int, replace: bool) -> bool:
        """Bring in what every member holds; over an active version only if `replace`."""
        due = {
            key: version
            for key, (version, revision) in self._coming.items()
            if revision <= ready_revision and (replace or key not in self.table.active)
        }
        for key in due:
            del self._coming[key]
        if evicts := replace and len(self._kinds) > limits.MAX_KINDS:
            for key in list(self._kinds)[: limits.MAX_KINDS // 4]:
                for each in (self._kinds, self._coming, self.errors):
                    each.pop(key, None)
        changed = bool(due or evicts or (replace and self.table.is_closed)) and self._revise(due)
        if DIRECT_KEY in due and (held_back := self._held_back):
            self._held_back = []
            self.assign(held_back, self._steering, self._submitted)
        return changed

    def close(self) -> None:
        """Until the next revision."""
        self.table = replace(self.table, revision=self.table.revision + 1, is_closed=True)

    def reopen(self) -> None:
        self._revise({})

    def disinherit(self) -> bool:
        """The controllers may have deleted an inherited schedule that some host does not hold."""
        if not (self.awaits_bequest and self._has_orders):
            return False
        self._inherits = False
        del self._coming[DIRECT_KEY]
        self.assign(self._held_back, self._steering, self._submitted)
        self._held_back = []
        return self._revise({})

    def patience_s(self, key: str) -> float:
        """How long a step waits for its version. A short one only waits to hear of any."""
        wanted = self._kinds[key].key
        short = key not in self._answered and (self._suits_tree(wanted) or self._is_short(wanted))
        return limits.SHORT_WAIT_S if short else limits.BORROW_AFTER_S

    def borrow(self, key: str) -> bool:
        """While no version comes, run on the nearest size's, or else on the direct schedule."""
        wanted, active, self._unanswered = self._kinds[key].key, self.table.active, True
        if self._is_short(wanted):  # so it is no fallback, unless its job has a schedule for it
            direct = use_of(active[DIRECT_KEY], self._roster, wanted.collective)
            return self._revise({key: direct}, lent=self._may_fit_job(wanted))
        if self._suits_tree(wanted):
            return self._take_tree(key)
        own = (version for version in active.values() if origin(version) == version)
        usable = [
            summary
            for summary in (self._slices[version].summary for version in own)
            if summary.collective == wanted.collective
            and can_carry(summary, wanted.size)
            and bool(summary.domains) == bool(wanted.experts)
            # A far smaller call's timetable is mostly latency, which would be scaled up too.
            and (wanted.size <= REGROWTH * summary.size or DIRECT_KEY not in active)
        ]

        def distance(summary: Summary) -> tuple[int, int]:
            return passes_needed(summary, wanted.size), abs(summary.size - wanted.size)

        if usable:
            return self._revise({key: min(usable, key=distance).version}, lent=True)
        if DIRECT_KEY in active:
            direct = use_of(active[DIRECT_KEY], self._roster, wanted.collective)
            return self._revise({key: direct}, lent=True)
        is_pairwise = wanted.collective == "all-to-all" and self._may_take_tree(wanted)
        return is_pairwise and self._revise(
            {key: tree.tree_name(self._roster, wanted.collective)}, lent=True
        )

    def _is_submitted(self, key: PlanKey) -> bool:
        """Whether the controllers may have a schedule for it already."""
        return self._submitted and (self._steering == Steering() or self._may_fit_job(key))

    def _may_fit_job(self, key: PlanKey) -> bool:
        if self._steering == Steering():  # it has had no orders yet
            return self._inherits and self._submitted
        return any(outline.serves(key) for outline in _outlines(self._steering, self._roster))

    def _is_short(self, key: PlanKey) -> bool:
        if key.experts or not (direct := self.table.active.get(DIRECT_KEY)):
            return False
        name = use_of(direct, self._roster, key.collective)
        whole = self._slices[origin(direct)].summary
        return _is_short_on(key.size, summarize(whole, self._roster, name))

    def _expect(self, key: str, version: str) -> None:
        if version == self.table.active.get(key) and key not in self.table.borrowed:
            self._coming.pop(key, None)
        elif version and version != self._coming.get(key, ("",))[0]:
            self._coming[key] = version, self.table.revision + 1

    def _revise(self, activated: dict[str, str], lent: bool = False) -> bool:
        table, kept = self.table, {*self._kinds, DIRECT_KEY}
        active = {key: it for key, it in (table.active | activated).items() if key in kept}
        coming = list(dict.fromkeys(version for version, _ in self._coming.values()))
        borrowed = [key for key in table.borrowed if key in kept and key not in activated]
        borrowed += (key for key, it in activated.items() if lent or origin(it) in self._outdated)
        self.table = Table(table.revision + 1, active, coming, borrowed, self._steering)
        return True
