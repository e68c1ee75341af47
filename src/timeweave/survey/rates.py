"""Finds links' rates by flooding them, many at once.

What a link has carried is a lower bound on its rate. It is the rate itself once some flow was held
back while that link was full and its other links had room. So a link is flooded by several flows
that share little else, and a round holds as many such floods as leave each other that room.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from math import inf
from statistics import median

from timeweave.remote.survey import Delivery
from timeweave.survey.cabling import Bundle, Way
from timeweave.survey.courses import Course

ROOM = 0.7  # of a link that is not being measured, which a round may plan to use
FULL, ROOMY = 0.95, 0.9  # of the most that a link has carried
OUTLIER = 0.7  # no burst overstates a load by more than this allows
TOLERANCE = 0.03
FLOWS_PER_LINK, FLOWS_PER_HASHED_LINK = 2, 6  # a hash must leave none of a bundle's links empty
PASSES = 3
HELD = 0.8  # of a round's flows; with fewer, processors were the limit, so it is split in two
MOST_SPLITS = 2  # it helps only where hosts share processors


def _cable(bundle: Bundle) -> Bundle:
    """Both directions count as one, since a full one delays the other's acknowledgements."""
    return tuple(link >> 1 for link in bundle)


def differs(rate: float, stated: float) -> bool:
    return abs(rate - stated) > TOLERANCE * stated


def lack_flows(ways: Iterable[Way]) -> bool:
    """Whether some bundle has too few for a low rate to be believed."""
    flows = Counter(bundle for way in ways for bundle in way if bundle[1:])
    return any(count < 2 * FLOWS_PER_HASHED_LINK * len(bundle) for bundle, count in flows.items())


class Rates:
    def __init__(
        self,
        ways: Mapping[Course, Way],
        stated: Mapping[Bundle, float],
        bonds: Mapping[int, int],
        long: Collection[Course],
    ) -> None:
        """`stated` has the bytes a second of every bundle in `ways`; 0 for a new cable.

        `bonds` has the number of cables that some links may be made of. The `long` flows carry
        too little to flood a link that has others.
        """
        self._ways, self._stated = ways, stated
        self._cables = {b: sum(bonds.get(cable, 1) for cable in _cable(b)) for b in stated}
        self._through: dict[Bundle, list[Course]] = defaultdict(list)
        for course, way in ways.items():
            for bundle in way:
                self._through[bundle].append(course)
        for courses in self._through.values():
            courses[:] = [course for course in courses if course not in long] or courses
        self.carried: dict[Bundle, float] = dict.fromkeys(self._through, 0.0)
        self._rounds: list[tuple[dict[Bundle, float], list[Course]]] = []  # loads; who was held
        self._most = dict(self.carried)
        self._floods: dict[Bundle, list[float]] = defaultdict(list)  # what each carried in its own
        self._exact: set[Bundle] = set()
        self._targets: set[Bundle] = set()
        self._width = len(self._through)  # the most targets in a round

    def rounds(self) -> Iterator[tuple[list[Course], float, int]]:
        """Each round's flows, the least rate that it expects, and how many times as long to take.

        Each must be recorded before the next is asked for. A surprise is measured again, with more
        flows and for longer, until it repeats itself and the way back agrees.
        """
        pending, splits = list(self._through), 0
        for attempt in range(PASSES):
            before = dict(self.carried)
            guess = self._guesses()
            while pending:
                flows, self._targets = self._pack(pending, guess, 2**attempt)
                least = min(
                    guess[b] if self._stated[b] or before[b] else inf for b in self._targets
                )
                yield flows, least, attempt + 1
                starved = len(self._rounds[-1][1]) < HELD * len(flows)
                if starved and splits < MOST_SPLITS and len(self._targets) > 1:
                    self._width, splits = len(self._targets) // 2, splits + 1
                else:
                    pending = [bundle for bundle in pending if bundle not in self._targets]
            self._exact, found = self._proven(), self._limiting()
            are_fillable = 2 * len(self._exact) > len(self.carried)  # so the rest deserve a retry
            pending = [
                bundle
                for bundle, rate in self.carried.items()
                if (bundle in found or are_fillable)
                and differs(rate, self._stated[bundle])
                and (
                    bundle not in self._exact
                    or differs(rate, before[bundle])
                    or differs(rate, self.carried.get(tuple(link ^ 1 for link in bundle), rate))
                )
            ]

    def record(self, deliveries: Mapping[Course, Delivery]) -> None:
        loads: dict[Bundle, float] = defaultdict(float)
        doubts: dict[Bundle, float] = defaultdict(float)
        for course, delivery in deliveries.items():
            for bundle in self._ways[course]:
                loads[bundle] += delivery.bytes_per_s
                doubts[bundle] += delivery.doubt_bytes_per_s
        # Nothing speaks against a stated rate that lies within a count's doubt.
        for bundle, doubt in doubts.items():
            least, stated = loads[bundle], self._stated[bundle]
            loads[bundle] = min(max(stated, least), least + doubt) if stated else least + doubt / 2
        held = [course for course, delivery in deliveries.items() if delivery.held_back]
        self._rounds.append((loads, held))
        flooded = self._targets & {bundle for course in held for bundle in self._ways[course]}
        for bundle, load in loads.items():
            floods, stated = self._floods[bundle], self._stated[bundle]
            floods += [load] * (bundle in flooded)
            self._most[bundle] = most = max(self._most[bundle], load)
            # Acknowledgements that come in a burst overstate a load, and a stall understates it. So
            # floods vote, and the stated rate breaks a tie.
            votes = floods if len(floods) % 2 else [*floods, stated or max(floods, default=0)]
            self.carried[bundle] = max(median(votes), OUTLIER * most) if floods[1:] else most
            if self._cables[bundle] > 1:  # an uneven hash understates it in any number of floods
                self.carried[bundle] = max(self.carried[bundle], min(most, stated))

    def findings(self) -> dict[Bundle, tuple[float, bool]]:
        """The rate of each bundle that was seen to differ or was filled, and whether it is exact.

        Any other was never the limit, so nothing speaks against its stated rate.
        """
        return {
            bundle: finding
            for bundle, finding in self._limiting().items()
            if len(bundle) == 1 or not self._seems_slow(bundle) or self._was_pressed(bundle)
        }

    def _was_pressed(self, bundle: Bundle) -> bool:
        """Whether some round gave each of its links a flow that only hashed links held back."""
        for loads, held in self._rounds:
            free = [
                course
                for course in held
                if bundle in self._ways[course]
                and all(b[1:] or loads[b] < ROOMY * self.carried[b] for b in self._ways[course])
            ]
            if len(free) >= FLOWS_PER_HASHED_LINK * len(bundle):
                return True
        return False

    def _limiting(self) -> dict[Bundle, tuple[float, bool]]:
        """If one of several equally full links held a flow back, and none is known, all count."""
        exact, carried = self._proven(), self.carried
        known = exact | {b for b in carried if not self._seems_slow(b)}
        tied = {bundle for full in self._limits(ROOMY) if known.isdisjoint(full) for bundle in full}
        return {b: (carried[b], b in exact) for b in known | tied if carried[b]}

    def _limits(self, share: float) -> Iterator[dict[Bundle, float]]:
        """For each flow that was held back, how full each link was that may have done it."""
        for loads, held in self._rounds:
            for course in held:
                fills = {b: loads[b] / self.carried[b] for b in self._ways[course]}
                # One link of a bundle can be full while the rest are idle.
                if any(b[1:] and loads[b] * len(b) >= ROOMY * self._stated[b] for b in fills):
                    fills = {
                        b: fill for b, fill in fills.items() if b[1:] or not self._seems_slow(b)
                    }
                yield {bundle: fill for bundle, fill in fills.items() if fill >= share}

    def _seems_slow(self, bundle: Bundle) -> bool:
        return self.carried[bundle] < (1 - TOLERANCE) * self._stated[bundle]

    def _proven(self) -> set[Bundle]:
        alone = (full for full in self._limits(ROOMY) if len(full) == 1)
        return {bundle for full in alone for bundle, fill in full.items() if fill >= FULL}

    def _guesses(self) -> dict[Bundle, float]:
        usual = max((*self._stated.values(), *self.carried.values(), 1.0))
        return {
            b: rate if b in self._exact else max(rate, self._stated[b]) or usual
            for b, rate in self.carried.items()
        }

    def _pack(
        self, pending: list[Bundle], guess: dict[Bundle, float], pressure: int
    ) -> tuple[list[Course], set[Bundle]]:
        used: Counter[Bundle] = Counter()  # the share of each cable's room; all of a target's
        flows: list[Course] = []
        targets: set[Bundle] = set()
        for target in pending:
            if used[_cable(target)] or len(targets) == self._width:
                continue
            wanted = pressure * guess[target]
            least = _least_flows(self._cables[target], pressure)
            chosen, push, taken = self._flood(target, guess, used, flows, wanted, least)
            best, most, _ = self._flood(target, guess, Counter(), (), wanted, least)
            if push >= min(wanted, 0.9 * most) and len(chosen) >= min(len(best), least):
                flows += chosen
                used.update(taken)
                targets.add(target)
        return flows, targets

    def _flood(
        self,
        target: Bundle,
        guess: dict[Bundle, float],
        used: Counter[Bundle],
        busy: Collection[Course],
        wanted: float,
        least: int,
    ) -> tuple[list[Course], float, dict[Bundle, float]]:
        """Flows through a link, the rate that their other links allow, and the room taken."""
        taken: dict[Bundle, float] = defaultdict(float)
        is_bond = self._cables[target] > len(target)

        def whole_room(bundle: Bundle) -> float:
            """A few flows may all share one of a bond's cables. A bond's own flood has many."""
            return ROOM * guess[bundle] * (1 if is_bond else len(bundle) / self._cables[bundle])

        def room(course: Course) -> float:
            others = (bundle for bundle in self._ways[course] if bundle != target)
            free = (whole_room(b) * (1 - used[_cable(b)] - taken[_cable(b)]) for b in others)
            return min(free, default=inf)

        def crowding(course: Course) -> tuple[float, int]:
            return min(room(course), wanted / least), -len(self._ways[course])

        push = 0.0
        chosen: list[Course] = []
        candidates = [course for course in self._through[target] if course not in busy]
        while candidates and (push < wanted or len(chosen) < least):
            course = max(candidates, key=crowding)
            if (share := crowding(course)[0]) <= 1e-6 * wanted:
                break
            candidates.remove(course)
            chosen.append(course)
            push += share
            for bundle in self._ways[course]:
                taken[_cable(bundle)] += share / whole_room(bundle)
        return (
            chosen,
            push,
            {cable: share for cable, share in taken.items() if share} | {_cable(target): 1},
        )


def _least_flows(cables: int, pressure: int) -> int:
    """A surprise on a bundle may be a hash's luck, so each retry has smaller and more flows."""
    return FLOWS_PER_LINK if cables == 1 else FLOWS_PER_HASHED_LINK * cables * pressure**2
