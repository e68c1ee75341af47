"""Submits: checking a request, storing it, and waiting for a schedule for all of it."""

from __future__ import annotations

import asyncio
from collections import Counter
from contextlib import AsyncExitStack
from functools import partial

import msgspec
from msgspec.structs import asdict, replace

from timeweave.control.planning.desk import Desk
from timeweave.control.planning.jobs import check_name, subject_of
from timeweave.control.state.changes import Change
from timeweave.control.state.demands import matrix_size, workload_of
from timeweave.control.state.job import Company, Job, Request, Return, extent_of, row_of
from timeweave.control.state.records import (
    MESSAGE_COST_S,
    Demand,
)
from timeweave.control.storage.files import Lost, NoSuchBlob, name_of
from timeweave.errors import InputError, TimeweaveError
from timeweave.model.documents import naming, require
from timeweave.model.limits import MAX_CALLS
from timeweave.model.names import find_hosts
from timeweave.model.workload_checks import check_workload
from timeweave.remote.admin import GroupRequest, JobInfo, JobRequest
from timeweave.remote.connection import Refused

MAX_PENDING = 512
MAX_PROMISED = 256  # of one job's unanswered requests, to go back to
MAX_REQUEST_BYTES = 128 << 20  # of its demands, each with the job's `no_relay` and `avoid_links`
CHECKED_AT_ONCE_LINKS = 1024  # without a thread, which would cost more than the check

Outcome = str | JobInfo  # which request it became, until it has its answer


class Submits(Desk):
    async def submit(self, name: str, asked: JobRequest, change: Change, user: str = "") -> JobInfo:
        check_name(name)
        if change.outcome is None:
            receipt: Outcome = await self._store(name, asked, change, user)
        else:
            receipt = msgspec.json.decode(change.outcome, type=Outcome)
            if asked.groups and isinstance(receipt, str) and "@" not in receipt:
                receipt = await self._migrated_tag(name, asked) or receipt
        return await self.answer(name, receipt, asked.wait, change)

    async def answer(
        self, name: str, receipt: Outcome, wait: bool, change: Change, is_exact: bool = False
    ) -> JobInfo:
        """The job, for a request that `accept` gave this receipt. Raises if it was overtaken.

        Unless `is_exact`, the answer to a later request for the same workload will do.
        """
        if isinstance(receipt, JobInfo):
            return receipt
        tag, _, stamp = receipt.partition("@")
        request = Request(tag, submitted_at=float(stamp or 0))
        while True:
            self._planning.poke()
            if wait:
                await self._await_answer(name, request)
            self._planning.refresh()
            job = self._catalog.jobs.get(name, Job())
            standing = [job.answered] if wait else [job.answered, *job.requests]
            if is_exact:
                standing = [it for it in standing if request.covers(it)]
            if not any(it.covers(request) for it in standing):
                doubt = "the planner turned it down, or " * (change.outcome is not None)
                raise Refused(f"{doubt}a later request changed or removed the job {name!r}", 409)
            info = self._jobs.info(name, review=False)
            self._catalog.acknowledge(self._catalog.plans[key] for key in job.answer.plans)
            if info.pending or all([await self._is_kept(it) for it in job.answer.versions]):
                return change.conclude(info)
            self._ask_again(name, request)

    async def _migrated_tag(self, name: str, asked: JobRequest) -> str:
        """Release 0.5's receipt named only a first group. Empty if the job has changed since."""
        company, catalog = await self._company(asked), self._catalog
        job, wanted = catalog.jobs.get(name, Job()), catalog.wanted(name)
        whole = wanted or job.answer
        demands = wanted.demands if wanted else tuple(catalog.demands_in(job.answer))
        is_same = (whole.shape, demands) == (company.shape, company.demands)
        return job.latest.tag if is_same and not whole.copies else ""

    async def _store(self, name: str, asked: JobRequest, change: Change, user: str) -> str:
        self._jobs.require_allowed(name, user, asked.weight)  # before the work, and again after it
        self._versions.require_room()
        topology, company = self._cluster.topology, await self._company(asked)
        async with AsyncExitStack() as files:
            for matrix in filter(None, {asked.matrix, *(it.matrix for it in asked.groups)}):
                await files.enter_async_context(self._catalog.stored(matrix))
            if asked.avoid_links and topology is not self._cluster.topology:
                raise Refused("the topology changed while the request was being checked", 409)
            accept = partial(self.accept, name, company, asked.weight, asked.wait, user=user)
            return change.once(subject_of(name), accept)

    def accept(
        self,
        name: str,
        company: Company,
        weight: float | None,
        wait: bool,
        back: Return | None = None,
        user: str = "",
    ) -> str:
        """Store a request for the planner. Returns its receipt."""
        self._jobs.require_allowed(name, user, weight)
        catalog = self._catalog
        owner = self._versions.revision(name, back.to).owner if back else user
        job = self._jobs.admit(name, company.demands, company.extent, owner)
        pending = sum(bool(other.requests) for other in catalog.jobs.values())
        if not job.requests and pending >= MAX_PENDING:
            raise Refused(f"{MAX_PENDING} requests are already waiting for the planner", 429)
        tags = {catalog.company(name, it): it.tag for it in job.requests}
        tag = company.tag
        while tag in tags.values():  # another's, from before its cables got other names
            tag += "+"
        tag, weight = tags.get(company, tag), weight or job.weight
        request = Request(tag, weight, catalog.stamp(), promised=not wait, back=back)
        # A caller that waits is told if its request is overtaken.
        earlier = job.keeping(lambda it: it.promised and (wait or it.tag != tag)).requests
        if request.promised and len(earlier) >= MAX_PROMISED:
            raise Refused(f"{MAX_PROMISED} requests for {name!r} are already waiting", 429)
        catalog.requests[row_of(name, tag)] = company
        catalog.put_job(name, replace(job, requests=(*earlier, request)))
        return f"{tag}@{request.submitted_at!r}"

    def _ask_again(self, name: str, request: Request) -> None:
        """Its answer has lost a file."""
        catalog, job = self._catalog, self._catalog.jobs.get(name)
        if job and not job.requests and job.answered.covers(request):
            catalog.requests[row_of(name, request.tag)] = catalog.company_of(job.answer)
            catalog.put_job(name, replace(job, requests=(job.answered,)))

    async def _await_answer(self, name: str, request: Request) -> None:
        rejection: asyncio.Future[TimeweaveError] = asyncio.get_running_loop().create_future()
        self._planning.submits[rejection], jobs = (name, request), self._catalog.jobs
        try:
            while (job := jobs.get(name)) and job.requests and job.latest.covers(request):
                await self._planning.assignments.job_changed.wait(name)
        finally:
            del self._planning.submits[rejection]
        if rejection.done():
            raise rejection.result()

    async def _is_kept(self, version: str) -> bool:
        """A stored plan's file may have rotted since it was last read."""
        try:
            await self._catalog.blobs.get(version)
        except (Lost, NoSuchBlob):
            return False
        return True

    async def _company(self, request: JobRequest) -> Company:
        if not request.groups:
            return Company("", (await self._demand(request),))
        require(len(request.groups) <= MAX_CALLS, f"groups: the limit is {MAX_CALLS:,}")
        shared_bytes = len(msgspec.msgpack.encode([request.no_relay, request.avoid_links]))
        own_bytes = sum(len(msgspec.msgpack.encode([it.hosts, it.ranks])) for it in request.groups)
        require(
            shared_bytes * len(request.groups) + own_bytes <= MAX_REQUEST_BYTES,
            "groups: with the job's `no_relay` and `avoid_links` counted for each, they pass the "
            f"limit of {MAX_REQUEST_BYTES >> 20} MiB",
        )
        no_call = GroupRequest("all-to-all", request.hosts, request.ranks, size=0)
        whole = await self._demand(replace(request, **asdict(no_call)))
        demands, hosts = [], set(whole.hosts)
        for number, group in enumerate(request.groups):
            with naming(f"groups[{number}]"):
                demand = await self._demand(replace(request, **asdict(group)))
                require(hosts.issuperset(demand.hosts), "it has a host that the job has not")
            demands.append(replace(demand, avoid_links=whole.avoid_links, no_relay=whole.no_relay))
            await asyncio.sleep(0)  # thousands would hold the leader up
        extent = whole if request.hosts else extent_of(demands)
        copies = Counter(demands)
        return Company(whole.shape, tuple(copies), extent, tuple(copies.values()))

    async def _demand(self, request: JobRequest) -> Demand:
        self._cluster.require_topology()
        if request.collective is None:
            raise InputError("a job needs a `collective`, or `groups`")
        topology, drained = self._cluster.topology, self._cluster.drained_hosts
        with naming("hosts"):
            hosts = [topology.hosts[host] for host in find_hosts(topology, request.hosts)]
            require(hosts or not request.hosts, "it names no host; leave it out for all of them")
        hosts = hosts or [h for h in topology.hosts if h.ranks and h.name not in drained]
        with naming("no_relay"):
            no_relay = sorted(find_hosts(topology, request.no_relay))
        avoided = dict.fromkeys(request.avoid_links)
        for number, link in enumerate(avoided, 1):
            if not self._cluster.links_named(link):
                raise InputError(f"avoid_links: the cluster has no {str(link)[:600]}")
            if number % CHECKED_AT_ONCE_LINKS == 0:
                await asyncio.sleep(0)
        matrix = request.matrix or b""
        demand = Demand(
            request.collective,
            tuple(host.name for host in hosts),
            request.ranks or tuple(host.ranks for host in hosts),
            request.size,
            await name_of(matrix) if matrix else "",
            request.varying,
            tuple(sorted(avoided)),
            tuple(topology.names[host] for host in no_relay),
            MESSAGE_COST_S if request.message_cost_s is None else request.message_cost_s,
            request.experts,
        )

        def checked() -> Demand:
            workload = check_workload(workload_of(demand, topology, matrix))
            return replace(demand, matrix_size=matrix_size(workload))

        slow = matrix or len(topology.links) > CHECKED_AT_ONCE_LINKS
        return await asyncio.to_thread(checked) if slow else checked()
