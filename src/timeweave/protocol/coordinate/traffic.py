"""All flows as the coordinator sees them: where their steps stand, and what they put on each link.

A flow has a *seat* for each of its hosts, and a *cell* for each of its links.
"""

from __future__ import annotations

from dataclasses import dataclass
from functools import reduce
from math import inf

import numpy as np

from timeweave.model.membership import LEAST_PRIORITY
from timeweave.protocol import tuning
from timeweave.protocol.advice import BY_LINK, Deal, Doing, unpack
from timeweave.protocol.coordinate.columns import PART_MASK, Columns, distinct, starts_of
from timeweave.protocol.coordinate.digests import PACE
from timeweave.protocol.coordinate.links import Links
from timeweave.protocol.coordinate.priorities import are_outranked, rank
from timeweave.protocol.coordinate.shares import Claims, share, steady_speeds

FORGET_S = 60.0  # a flow
MANY_SEATS, STALE_S = 1024, 5.0  # flows go sooner if they are most of a round's work
# Columns with a link's allowances in its flow's last rounds, the latest first.
ALLOWED = [f"allowed{age}" for age in range(tuning.DEAL_ROUNDS)]


@dataclass
class Paced:
    """The flows that get a pace in one round, and their cells that have a load."""

    flows: np.ndarray  # their rows
    cells: np.ndarray  # likewise, by flow
    owner: np.ndarray  # of each of those, among these flows
    link: np.ndarray
    load: np.ndarray
    expected: np.ndarray  # the load, once hosts have dealt again

    def __post_init__(self) -> None:
        self._starts = starts_of(np.bincount(self.owner))

    def by_flow(self, how: np.ufunc, by_cell: np.ndarray) -> np.ndarray:
        return how.reduceat(by_cell, self._starts) if len(by_cell) else by_cell

    def only(self, kept: np.ndarray) -> Paced:
        if kept.all():
            return self
        at = kept[self.owner]
        owner = (np.cumsum(kept) - 1)[self.owner[at]]
        loads = self.load[at], self.expected[at]
        return Paced(self.flows[kept], self.cells[at], owner, self.link[at], *loads)


class Traffic:
    def __init__(self, leader: np.ndarray, place: np.ndarray, link_count: int) -> None:
        """The first two are as in `Bundles`."""
        self._leader = leader
        self.flows = Columns(
            **dict.fromkeys(("hosts", "job"), 0),
            **dict.fromkeys(("weight", "span_s", "speed", "position"), 0.0),
            **dict.fromkeys(("owed", "free", "held_s"), 0.0),  # as in a `Doing` and a `Pace`
            priority=LEAST_PRIORITY,  # the highest that any of its hosts gives
            gave_way_s=-inf,  # when a host last told of holding it back
            kept=0.0,  # the speed that it told of then
            heard_s=-inf,
            step=-1,
            waited=0,  # rounds since the first host told of this step
            complete=False,  # all have
            is_split=False,  # many tell nothing, so they may be following another coordinator
            changed=False,  # its planned load, since it was last weighed
            paced=False,  # in the last round
            told=False,  # in this round
            closing=False,
            drain=0.0,  # the share of its speed that it holds back
            counted_step=-1,  # the last whose load is in the metrics
            dealt=0,  # the last round in which hosts were asked to deal
            plan=-1,  # names the rates that its plan was made for
        )
        self._seats = Columns(
            step=-1, position=0.0, speed=0.0, at_s=-inf, dealt=0, has_moved=False, load_tag=-1
        )
        self._cells = Columns(
            planned=0.0, moved=0.0, load=0.0, used=False, **dict.fromkeys(ALLOWED, 0.0)
        )
        self._loads: dict[int, bytes] = {}  # by seat
        self._moved: dict[int, bytes] = {}  # by flow and gatherer
        self.changes = 0  # counts new loads and deals
        self._plans: dict[int, np.ndarray] = {}
        self.renumber(place, link_count)

    def renumber(self, place: np.ndarray, link_count: int) -> None:
        """The links have new places. `note_plans` must follow."""
        self._place, self._link_count, self.flows["plan"][:] = place, link_count, -1
        self._find_owners()

    @property
    def cell_count(self) -> int:
        return self._cells.row_count

    def note(self, seats: np.ndarray, at_s: np.ndarray, loads: bytes) -> np.ndarray:
        """Take one round's SEAT rows, in order. Returns the hosts of which it lacks a load."""
        known, flows = self._seats, self.flows
        flows["told"][:] = False
        keys = np.ascontiguousarray(seats["key"])
        rows, owner = known.rows_of(keys), flows.rows_of(keys & ~PART_MASK)
        sizes = seats["load_bytes"]
        bring = np.flatnonzero((sizes >= 0) & (seats["load_tag"] != known["load_tag"][rows]))
        if len(bring):
            self._replace("planned", self._loads, _tables(keys, sizes, loads, bring))
            known["load_tag"][rows[bring]] = seats["load_tag"][bring]
            flows["changed"][owner[bring]] = True
        if not (held := seats["load_tag"] == known["load_tag"][rows]).all():
            seats, at_s, rows, owner = seats[held], at_s[held], rows[held], owner[held]
        for name in "step", "position", "speed", "dealt", "has_moved":
            known[name][rows] = seats[name]
        for name in "hosts", "job", "weight", "span_s":
            flows[name][owner] = seats[name]
        known["at_s"][rows], flows["told"][owner] = at_s, True
        flows["waited"][owner[seats["step"] > flows["step"][owner]]] = 0
        flows["owed"][owner], at = 0, seats["is_held"]
        flows["gave_way_s"][owner[at]], flows["kept"][owner[at]] = at_s[at], seats["speed"][at]
        for name in "step", "priority", "owed":
            np.maximum.at(flows[name], owner, seats[name].astype(flows[name].dtype))
        np.maximum.at(flows["heard_s"], owner, at_s)
        self._find_new_owners()
        return keys[~held] & PART_MASK

    def note_moves(self, parts: np.ndarray, tables: bytes) -> None:
        """Take MOVED rows and their tables, after the seats of the same round."""
        keys, known = parts["key"].copy(), np.append(self.flows["key"], -1)
        wanted = known[known[:-1].searchsorted(keys & ~PART_MASK)] == keys & ~PART_MASK
        self._replace("moved", self._moved, _tables(keys, parts["bytes"], tables, wanted))
        self._find_new_owners()

    def forget_moves(self, gatherer: np.ndarray) -> None:
        """Those of gatherers that have no host of their flows left. This has each host's."""
        seats = self._seats["key"]
        kept = (seats & ~PART_MASK | gatherer[seats & PART_MASK]).tolist()
        self._replace("moved", self._moved, dict.fromkeys(self._moved.keys() - kept, b""))

    def planned_among(self, is_left_out: np.ndarray) -> np.ndarray:
        """The fabric's numbers of those links among these that some plan uses."""
        unseen = is_left_out[self._cell_link] & (self._cells["planned"] > 0)
        return self._cells["key"][unseen] & PART_MASK

    def note_plans(self, planned_rate: np.ndarray) -> None:
        """The plans of the flows that are new were made for these rates."""
        plan, latest = self.flows["plan"], max(self._plans, default=0)
        if not latest or not np.array_equal(self._plans[latest], planned_rate):
            self._plans = {number: self._plans[number] for number in set(plan.tolist()) - {-1}}
            self._plans[latest := latest + 1] = planned_rate
        plan[plan < 0] = latest

    def forget_old(self, now: float) -> None:
        heard_s = self.flows["heard_s"]
        stale = np.count_nonzero(heard_s[self._seat_owner] < now - STALE_S)
        is_crowded = stale > max(MANY_SEATS, self._seats.row_count // 2)
        kept = heard_s > now - (STALE_S if is_crowded else FORGET_S)
        if not (kept | (heard_s == -inf)).all():
            gone = set(self.flows["key"][~kept].tolist())
            for tables in self._loads, self._moved:
                for key in [key for key in tables if key & ~PART_MASK in gone]:
                    del tables[key]
            self._seats.keep(kept[self._seat_owner])
            self._cells.keep(kept[self._cell_owner])
            self.flows.keep(kept)
            self._find_owners()

    def would_pass(self, doing: Doing) -> bool:
        """Whether this step has frames to send, while a lower one of its job is paced."""
        flows, priority = self.flows, doing.standing.priority if doing.standing else 0
        below = flows["paced"] & (flows["job"] == doing.job) & (flows["priority"] < priority)
        return doing.position < 1 and bool(below.any())

    def is_contested(self, since_s: float, *columns: str) -> bool:
        """Whether the flows that were heard since then differ in any of these."""
        lately = self.flows["heard_s"] > since_s
        return any(len(set(self.flows[name][lately].tolist())) > 1 for name in columns)

    def links_of(self, flows: np.ndarray, column: str = "used") -> np.ndarray:
        """Whether each link has a cell of these flows, which that column marks."""
        links = np.zeros(self._link_count, bool)
        if flows.any():
            links[self._cell_link[flows[self._cell_owner] & (self._cells[column] > 0)]] = True
        return links

    def vacated(self, since_s: float, rate: np.ndarray) -> np.ndarray:
        """The links of jobs with a flow that was held since then, which other plans leave roomy.

        A higher step's own ports count, as they get the blame for a queue that a held one has made.
        """
        flows = self.flows
        held = flows["gave_way_s"] > since_s
        links = self.links_of(np.isin(flows["job"], flows["job"][held]) if held.any() else held)
        if links.any():
            speeds = flows["speed"] * (~held & (flows["heard_s"] > since_s))
            planned = self._cells["planned"] * speeds[self._cell_owner]
            links &= np.bincount(self._cell_link, planned, self._link_count) < tuning.ROOMY * rate
        return links

    def on_links(self, weights: np.ndarray) -> np.ndarray:
        """For each link, the sum of the flows' loads times their weights."""
        loads = self._cells["load"] * weights[self._cell_owner]
        return np.bincount(self._cell_link, loads, self._link_count).astype(float, copy=False)

    def left_s(self, flows: np.ndarray) -> np.ndarray:
        """For each link, until the last of these flows across it ends. Infinite if none is."""
        own_s = flows * (1 - self.flows["position"]) / self.flows["speed"].clip(1e-9)
        left_s = np.zeros(self._link_count)
        np.maximum.at(left_s, self._cell_link, own_s[self._cell_owner] * self._cells["used"])
        return np.where(left_s > 0, left_s, inf)

    def seats_of(self, paced: Paced) -> tuple[np.ndarray, np.ndarray]:
        """Their hosts, and their flows' places among these."""
        place = np.full(self.flows.row_count, -1)
        place[paced.flows] = np.arange(len(paced.flows))
        place = place[self._seat_owner]
        return self._seats["key"][place >= 0] & PART_MASK, place[place >= 0]

    def locate(self, now: float, round_s: float, since_s: float) -> np.ndarray:
        """Work out the flows' positions. Returns whether each will send in the coming round."""
        flows, seats, owner = self.flows, self._seats, self._seat_owner

        def count(some: np.ndarray) -> np.ndarray:
            return np.bincount(owner[some], minlength=flows.row_count)

        in_step = (seats["step"] == flows["step"][owner]) & (seats["at_s"] > -inf)
        heard = in_step & (seats["at_s"] > since_s)
        have_told, are_heard = count(in_step), count(heard)
        flows["waited"] += flows["heard_s"] > since_s
        flows["complete"] = have_told >= flows["hosts"]
        telling = count(heard | in_step & (seats["position"] == inf))
        flows["is_split"] = telling < tuning.SPLIT * flows["hosts"]
        # A speed for part of the load would be too high.
        known = have_told >= tuning.QUORUM * flows["hosts"]
        sends = (are_heard > 0) & (known | (flows["waited"] >= tuning.QUIET_ROUNDS))
        positions = seats["position"][heard] + (now - seats["at_s"][heard]) * seats["speed"][heard]
        positions = positions[np.argsort(owner[heard] + np.arctan(positions) / 4)]
        first = starts_of(are_heard)[sends]
        laggard = first + (tuning.LAGGARDS * are_heard[sends]).astype(int)
        position = flows["position"][sends] = np.minimum(positions[laggard], 2)
        # Its last advice may have been for a far shorter step.
        told = np.zeros(flows.row_count)
        np.maximum.at(told, owner[in_step], seats["speed"][in_step])
        stride = np.minimum(flows["speed"], np.where(told > 0, told, inf))[sends] * round_s
        closing_from = np.maximum(tuning.CLOSING, 1 - tuning.CLOSING_ROUNDS * stride)
        flows["closing"][sends] = position > closing_from
        # Hosts that are left with frames to send still need advice, however few they are.
        is_left = (1 + stride / 2 < positions[first]) & (positions[first] < inf)
        sends[sends] = (position + stride / 2 < 1) | is_left
        return sends

    def weigh(self, sending: np.ndarray, state: Links, allowance: np.ndarray) -> Paced:
        """Work out these flows' loads. Those that have none are left out."""
        flows, cells = self.flows, self._cells
        load, theirs = np.maximum(cells["planned"] + cells["moved"], 0), sending[self._cell_owner]
        used = theirs & (cells["planned"] + load > 0)
        turned = np.flatnonzero(theirs & (used != cells["used"]))
        flows["changed"][self._cell_owner[turned]] = True
        cells["used"][turned], cells["load"][turned] = used[turned], 0

        at = np.flatnonzero(used)
        owner, link = self._cell_owner[at], self._cell_link[at]
        # Hosts take all frames off dead links.
        load, allowance, same = (
            load[at] * ~state.dead[link],
            allowance[link],
            ~flows["changed"][owner],
        )
        # Dealing gets time to relieve a link that has slowed, and more while it succeeds.
        allowed = [allowance, *(cells[name][at] * same for name in ALLOWED)]
        most = reduce(np.maximum, allowed)
        falling = np.where(same, np.minimum(load / cells["load"][at].clip(1), 1), 1)
        for name, values in zip(ALLOWED, allowed, strict=False):
            cells[name][at] = values
        cells["load"][at], flows["changed"][sending] = load, False

        have_cells = np.bincount(owner, minlength=flows.row_count) > 0
        places = np.flatnonzero(have_cells), at, (np.cumsum(have_cells) - 1)[owner]
        paced = Paced(*places, link, load, load * falling * (allowance / most))
        # A queue at one link is for dealing to drain. The pace drains what the full links share.
        needs_s = paced.expected / allowance
        longest_s = paced.by_flow(np.maximum, needs_s)
        full = allowance * (needs_s >= tuning.TIGHT * longest_s[paced.owner])
        drained = paced.by_flow(np.add, full * state.pace_drain[link])
        flows["drain"][paced.flows] = drained / paced.by_flow(np.add, full).clip(1)
        paced = paced.only(longest_s > 0)
        flows["paced"][:], flows["paced"][paced.flows] = False, True
        return paced

    def set_speeds(
        self, paced: Paced, state: Links, allowance: np.ndarray, steady_s: float
    ) -> np.ndarray:
        """Returns the bytes a second that they are to send into each link.

        If all would end within `steady_s`, they get speeds that need no further advice.
        """
        flows, priority = self.flows, self.flows["priority"]
        flows["free"][:] = flows["held_s"][:] = 0
        outranked = np.zeros(flows.row_count, bool)
        if priority.any():
            lately = flows["heard_s"] > flows["heard_s"].max() - tuning.OUTRANKED_S
            outranked = are_outranked(flows["job"], priority, lately)
        # A step that is past its end has few frames left, and the others need not leave it room.
        sharing = flows["position"][paced.flows] < 1
        for kept in filter(np.ndarray.any, (sharing, ~sharing)):
            some = paced.only(kept)
            own = (flows[name][some.flows] for name in ("job", "weight", "position", "closing"))
            claims, at = Claims(some.owner, some.link, some.expected, *own), some.flows
            speed = free = steady_speeds(claims, allowance) if steady_s else np.zeros(len(at))
            if (speed * steady_s < 1).any():
                speed = free = share(claims, allowance)
            if kept is sharing and outranked[at].any():
                queue_s = tuning.LEAD_FRAMES * state.own_frame_s
                standing = speed, priority[at], flows["owed"][at]
                speed, free, flows["held_s"][at] = rank(claims, allowance, queue_s, *standing)
            used = (1 - flows["drain"][at]) * np.where(outranked[at], tuning.OUTRANKED_PACE, 1)
            flows["speed"][at], flows["free"][at] = speed * used, free * used * outranked[at]
        counts = flows["paced"] & ((flows["position"] < 1) | (not sharing.any()))
        return self.on_links(flows["speed"] * counts)

    def paces(self, paced: Paced, state: Links, number: int) -> np.ndarray:
        """A PACE for each, in the round of this number. Their speeds must have been set."""
        flows, seats, owner = self.flows, self._seats, self._seat_owner

        def count(some: np.ndarray) -> np.ndarray:
            return np.bincount(owner[some], minlength=flows.row_count)[paced.flows]

        # A deal must show in the loads before the next is asked for.
        dealt = count((seats["dealt"] == 0) | (seats["dealt"] == flows["dealt"][owner]))
        is_due = dealt > 3 / 4 * count(owner >= 0)
        is_due |= number > flows["dealt"][paced.flows] + tuning.QUIET_ROUNDS
        fits = self._plans_fit(paced, state)
        flows["dealt"][paced.flows[is_due & ~fits]] = number
        paces = np.empty(len(paced.flows), PACE)
        for name in "key", "step", "speed", "position", "free", "held_s":
            paces[name] = flows[name][paced.flows]
        alone_s = paced.by_flow(np.maximum, paced.expected / state.rate[paced.link])
        paces["alone"] = flows["complete"][paced.flows] / alone_s
        as_planned = (count(seats["has_moved"]) > 0) * int(Deal.AS_PLANNED)
        paces["deal"] = np.where(fits, as_planned, is_due * int(Deal.BY_USE))
        return paces

    def _plans_fit(self, paced: Paced, state: Links) -> np.ndarray:
        """A plan is more even than any deal, so it holds while the links bear it out."""
        link, owner = paced.link, paced.owner
        plan, span_s, drain = (self.flows[it][paced.flows] for it in ("plan", "span_s", "drain"))
        fits, planned_rate = ~paced.by_flow(np.logical_or, state.dead[link]), np.ones(len(link))
        for number in distinct(plan).tolist():
            rate = self._plans[number]
            fits[plan == number] &= np.array_equal(state.dead, rate == 0)
            np.copyto(planned_rate, rate[link], where=(plan == number)[owner])

        def most(by_cell: np.ndarray) -> np.ndarray:
            return paced.by_flow(np.maximum, by_cell)

        needs_s = self._cells["planned"][paced.cells] / (rate := state.rate[link])
        planned_s = most(needs_s)
        # A job's groups are planned together, so it is they together that must fill the links.
        job = np.unique(self.flows["job"][paced.flows], return_inverse=True)[1]
        pair = (
            np.unique(job[owner] * self._link_count + link, return_inverse=True)[1]
            if job.any()
            else link
        )
        all_s = (most(np.bincount(pair, it)[pair]) for it in (needs_s, paced.load / rate))
        change = self._cells[ALLOWED[0]][paced.cells] / planned_rate.clip(1e-9)
        matters = needs_s * np.maximum(change, 1) > tuning.ROOMY * planned_s[owner]
        spread = most(np.where(matters, change, -inf)) + most(np.where(matters, -change, -inf))
        fits &= spread < tuning.LEAST_CHANGE
        fits &= planned_s < (1 + tuning.LEAST_CHANGE) * span_s
        fits &= np.minimum(*all_s) > (1 - tuning.LEAST_CHANGE) * span_s
        return fits & (most(state.pace_drain[link]) - drain < tuning.UNEVEN_DRAIN)

    def _replace(self, column: str, known: dict[int, bytes], news: dict[int, bytes]) -> None:
        """That column of the cells is the sum of the `known` tables, of which these are new.

        It is in whole bytes, so that a table which is taken away leaves nothing.
        """
        if not (news := {key: it for key, it in news.items() if it != known.get(key, b"")}):
            return
        tables = [*news.values(), *(known.get(key, b"") for key in news)]
        sizes = np.fromiter(map(len, tables), np.int64, len(tables)) // BY_LINK.itemsize
        links, values = unpack(b"".join(tables))
        values = np.ceil(values, dtype=float)
        values[sizes[: len(news)].sum() :] *= -1
        flows = (np.array(2 * list(news)) & ~PART_MASK).repeat(sizes)
        rows = self._cells.rows_of(flows | self._leader[links])
        self._cells[column] += np.bincount(rows, values, self._cells.row_count)
        known |= news
        self.changes += 1

    def _find_new_owners(self) -> None:
        if self._sizes != (self.flows.row_count, self._seats.row_count, self._cells.row_count):
            self._find_owners()

    def _find_owners(self) -> None:
        self._seat_owner, self._cell_owner = (
            self.flows["key"].searchsorted(table["key"] & ~PART_MASK)
            for table in (self._seats, self._cells)
        )
        self._cell_link = self._place[self._cells["key"] & PART_MASK]
        self._sizes = self.flows.row_count, self._seats.row_count, self._cells.row_count


def _tables(
    keys: np.ndarray, sizes: np.ndarray, data: bytes, wanted: np.ndarray
) -> dict[int, bytes]:
    """Some of the tables that lie end to end in the data. One of a negative size is not there."""
    ends = np.cumsum(sizes.clip(0))[wanted]
    spans = map(slice, (ends - sizes[wanted]).tolist(), ends.tolist())
    return dict(zip(keys[wanted].tolist(), map(data.__getitem__, spans), strict=True))
