"""The whole time-expanded integer program, for a few hosts.

Time is a grid of equal epochs. A binary variable says that a chunk takes a route from the start of
an epoch, for the fewest whole epochs that the route's slowest link allows. The program minimises
the last arrival, subject to delivery, causality, link rates, relay buffers and message cost.
Its optimum is the best schedule of those chunks on that grid.

As in the verifier, a reduce-scatter is an all-gather with time and direction reversed: a send goes
from its `near` host to its `far` one, may `begin` once the chunk is there, and is then `done`.
"""

from __future__ import annotations

from dataclasses import dataclass, replace
from itertools import permutations

import highspy
import numpy as np

from timeweave.errors import InputError
from timeweave.model.routes import Route, RouteTable
from timeweave.model.schedule import Schedule
from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.build import (
    drop_unused_routes,
    relay_room,
    route_ends,
    route_latency_ps,
    route_rate,
    uses_buffer,
)
from timeweave.plan.options import Options
from timeweave.plan.ragged import pack_rows
from timeweave.plan.small.sends import assemble
from timeweave.plan.small.shapes import cut_chunks

MAX_HOSTS = 16
MAX_VARIABLES = 200_000
DEFAULT_EPOCHS = 24


@dataclass(frozen=True)
class Solution:
    schedule: Schedule
    optimal: bool  # false if the time limit stopped the solver first


class Program:
    """Columns are the sends, then the finish, then a flag for each chunk, relay and epoch."""

    def __init__(self, workload: Workload, pieces: int, epochs: int, epoch_ps: int) -> None:
        self.workload, self.epochs, self.epoch_ps = workload, epochs, epoch_ps
        self.chunks = cut_chunks(workload, pieces)
        self.routes = _usable_routes(workload)
        if len(self.chunks.size) * len(self.routes) * epochs > MAX_VARIABLES:
            raise InputError(
                f"the exact solver takes at most {MAX_VARIABLES:,} chunks x routes x epochs, "
                f"and this is {len(self.chunks.size)} x {len(self.routes)} x {epochs}"
            )
        self._list_sends()
        self.solver = highspy.Highs()
        self.solver.silent()

    def _list_sends(self) -> None:
        workload, topology, chunks = self.workload, self.workload.topology, self.chunks
        offsets, links = pack_rows(self.routes)
        shape = (len(chunks.size), len(self.routes), self.epochs)
        chunk, route, start = np.indices(shape).reshape(3, -1)
        size, root, target = chunks.size[chunk], chunks.root[chunk], chunks.target[chunk]
        rate = route_rate(workload, offsets, links)[route]
        latency_ps = route_latency_ps(topology, offsets, links)[route]
        length = np.ceil(size * float(PS_PER_S) / rate / self.epoch_ps * (1 - 1e-9))
        end = start + np.minimum(length, self.epochs + 1).astype(np.int64)
        arrive = end + latency_ps / self.epoch_ps
        sender, receiver = (host[route] for host in route_ends(topology, offsets, links))
        near, far, begin, done = sender, receiver, start, np.ceil(arrive)
        if workload.collective == "reduce-scatter":
            near, far, begin, done = receiver, sender, -np.ceil(arrive), -start
        room = relay_room(workload) * workload.may_relay
        may_send = (near == root) | ((room[near] >= size) & (near != target))
        keep = may_send & (far != root) & (arrive <= self.epochs)
        self.chunk, self.route, self.size = chunk[keep], route[keep], size[keep]
        self.start, self.end, self.arrive = start[keep], end[keep], arrive[keep]
        self.sender, self.near, self.far = sender[keep], near[keep], far[keep]
        self.begin, self.done = begin[keep], done[keep]

    def solve(self, limit_s: float) -> np.ndarray | None:
        """The sends that are chosen, or None if none were found."""
        count, solver = len(self.chunk), self.solver
        solver.addVars(count, np.zeros(count), np.ones(count))
        solver.changeColsIntegrality(count, np.arange(count), np.ones(count, np.uint8))
        self.finish = self._column(self.epochs)
        solver.changeColCost(self.finish, 1)
        held: dict[tuple[int, int], list[tuple[int, int]]] = {}
        for chunk in range(len(self.chunks.size)):
            for host in range(len(self.workload.topology.hosts)):
                if host != self.chunks.root[chunk]:
                    self._add_host(chunk, host, held)
        for (host, _), flags in held.items():
            columns, sizes = np.array(flags).T
            self._row(0, 1, (columns, sizes / self.workload.topology.relay_buffer[host]))
        self._add_links()
        self._add_message_cost()
        solver.setOptionValue("time_limit", limit_s)
        solver.setOptionValue("mip_feasibility_tolerance", 1e-8)  # well inside the verifier's
        solver.run()
        if solver.getInfo().primal_solution_status != highspy.kSolutionStatusFeasible:
            return None
        return np.flatnonzero(np.array(solver.getSolution().col_value[:count]) > 0.5)

    def _add_host(self, chunk: int, host: int, held: dict) -> None:
        """It gets the chunk once if it needs it, else only to pass it on, and not before then."""
        workload, target = self.workload, self.chunks.target[chunk]
        into = np.flatnonzero((self.chunk == chunk) & (self.far == host))
        onward = np.flatnonzero((self.chunk == chunk) & (self.near == host))
        needed = host == target if target >= 0 else bool(workload.in_job[host])
        self._row(float(needed), 1, (into, 1))
        self._row(-np.inf, 0, (into, self.arrive[into]), (np.array([self.finish]), -1))
        if not needed:
            self._row(0 if target >= 0 else -np.inf, 0, (into, 1), (onward, -1))
        # Each branch is taken at most once, so its sends can be summed, which tightens the program.
        branches = [onward[self.far[onward] == far] for far in np.unique(self.far[onward])]
        branches = [onward] if target >= 0 else branches
        for branch in branches:
            for moment in np.unique(self.begin[branch]):
                leaving, come = branch[self.begin[branch] <= moment], self.done[into] <= moment
                self._row(-np.inf, 0, (leaving, 1), (into[come], -1))
        can_fill = self.chunks.size.sum() > workload.topology.relay_buffer[host]
        if can_fill and uses_buffer(workload)[host] and len(onward):
            for epoch in range(self.epochs):
                flag = self._column(1)
                held.setdefault((host, epoch), []).append((flag, self.chunks.size[chunk]))
                for branch in branches:
                    pair = (
                        (branch, into)
                        if workload.collective == "reduce-scatter"
                        else (into, branch)
                    )
                    opened = pair[0][self.start[pair[0]] <= epoch]
                    unfinished = pair[1][self.end[pair[1]] > epoch]
                    self._row(-np.inf, 1, (opened, 1), (unfinished, 1), (np.array([flag]), -1))

    def _add_links(self) -> None:
        rate = self.size * float(PS_PER_S) / ((self.end - self.start) * self.epoch_ps)
        for link in sorted({link for route in self.routes for link in route}):
            users = np.flatnonzero(np.array([link in route for route in self.routes])[self.route])
            share = rate / self.workload.rate[link]
            for epoch in range(self.epochs):
                active = users[(self.start[users] <= epoch) & (epoch < self.end[users])]
                self._row(0, 1, (active, np.minimum(share[active], 1)))
            # Implied for whole sends, but it lifts the relaxation to the static flow's bound.
            busy = share[users] * (self.end - self.start)[users]
            self._row(-np.inf, 0, (users, busy), (np.array([self.finish]), -1))

    def _add_message_cost(self) -> None:
        window = np.ceil(self.workload.message_cost_ps / self.epoch_ps)
        for host in np.unique(self.sender) if window else ():
            for epoch in range(self.epochs):
                recent = (epoch - window < self.start) & (self.start <= epoch)
                self._row(0, 1, (np.flatnonzero(recent & (self.sender == host)), 1))

    def _column(self, upper: float) -> int:
        self.solver.addVar(0, upper)
        return self.solver.getNumCol() - 1

    def _row(self, lower: float, upper: float, *terms: tuple[np.ndarray, np.ndarray | int]) -> None:
        columns = np.concatenate([columns for columns, _ in terms])
        weights = np.concatenate([np.broadcast_to(w, len(columns)) for columns, w in terms])
        self.solver.addRow(lower, upper, len(columns), columns, weights)


def _usable_routes(workload: Workload) -> list[Route]:
    hosts = len(workload.topology.hosts)
    if hosts > MAX_HOSTS:
        raise InputError(f"the exact solver takes at most {MAX_HOSTS} hosts, not {hosts}")
    table = RouteTable(workload.topology)
    offered = (route for pair in permutations(range(hosts), 2) for route in table.routes(*pair))
    return [route for route in offered if workload.rate[list(route)].all()]


def solve_exactly(
    workload: Workload, options: Options, horizon_s: float, certificate: np.ndarray
) -> Solution | None:
    """The best schedule on a grid that spans `horizon_s`, or None if none was found on it."""
    epochs = options.epochs or DEFAULT_EPOCHS
    epoch_ps = max(1, round(horizon_s * PS_PER_S / epochs))
    program = Program(workload, options.chunks or 1, epochs, epoch_ps)
    chosen = program.solve(options.left_s())
    status = program.solver.getModelStatus()
    if status == highspy.HighsModelStatus.kTimeLimit:
        options.cut_short.set()
    if chosen is None:
        return None
    schedule = assemble(
        workload,
        program.chunks,
        pack_rows(program.routes),
        (program.chunk[chosen], program.route[chosen]),
        (program.start[chosen] * epoch_ps, program.end[chosen] * epoch_ps),
        certificate,
        "integer program",
    )
    optimal = status == highspy.HighsModelStatus.kOptimal
    return Solution(replace(drop_unused_routes(schedule), epochs=epochs), optimal)
