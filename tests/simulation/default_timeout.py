"""A story whose calls are given a long `timeout_s` is also told with the default."""

from __future__ import annotations

import inspect
from collections.abc import Callable
from contextlib import suppress
from functools import wraps
from math import inf
from unittest.mock import patch

import numpy as np
import pytest

from tests.simulation.job import TIMEOUT_S, Job, require
from tests.simulation.network import Network

CRAWL = 0.05  # of a port's rate; behind its queue, a heartbeat can be too old to count


class _Failed(Exception):
    """Ends a story at its first error, since its own checks expect none."""


def require_the_rule(job: Job) -> None:
    """Each call ended inside its `timeout_s`, and each error names a cause that the story has."""
    clients = [client for client in job.clients if client.keeps_time]
    for client in clients:
        for number, ended_s in client.ended_s.items():
            first = number
            while client.leads(first - 1):
                first -= 1
            made_s = max(each.made_s.get(first, inf) for each in job.clients)
            open_s = ended_s - max(made_s, client.ended_s.get(first - 1, -inf))
            require(open_s <= job.timeout_s, f"a call was open for {open_s:.1f} s")
        if client.failure:
            kinds = "too slow", "too long", "no sign of life", "heard nothing from", "its agent"
            require(any(map(client.failure.__contains__, kinds)), f"no cause: {client.failure}")
            silent = set(client.cause.hosts) if client.cause.kind == "silent" else set()
            at_fault = _hard_to_hear(job)  # which may themselves hear nobody
            is_true = silent <= at_fault or client.host.name in at_fault
            require(is_true, f"a healthy host is called silent: {client.failure}")


def _hard_to_hear(job: Job) -> set[str]:
    """The hosts that have paused, or whose ports crawl."""
    network, topology = job.network, job.network.topology
    crawling = np.array(network.factor) < CRAWL
    ends = {*topology.tail[crawling].tolist(), *topology.head[crawling].tolist()}
    return {host.name for host in job.hosts if host.has_paused or host.index in ends}


def require_a_timely_error(job: Job, until_s: float) -> None:
    """For a story whose faults all pass, but take more of a call's time than it has."""
    job.network.run(until_s, lambda: not job.running)
    require(all(client.failure for client in job.clients), "some rank got no error")
    require_the_rule(job)


def require_success(job: Job, until_s: float) -> None:
    """For a story that may show an open bug. An error that breaks the rule is another bug."""
    job.network.run(until_s, lambda: not job.running)
    require_the_rule(job)
    errors = [client.failure for client in job.clients if client.failure]
    require(not errors, f"the call failed: {errors}")


def also_at_the_default(test: Callable[..., None]) -> Callable[..., None]:
    """With the default, the story's calls may fail, but they must keep to the rule."""

    @wraps(test)
    def told_both_ways(*arguments: object, timeout: str, **options: object) -> None:
        if timeout == "ample":
            test(*arguments, **options)
            return
        jobs: list[Job] = []
        real_allow, real_run = Job.allow, Network.run

        def allow(job: Job, _: float) -> Job:
            jobs.append(job)
            return real_allow(job, TIMEOUT_S)

        def run(network: Network, *until: object) -> None:
            real_run(network, *until)
            if any(client.failure for job in jobs for client in job.clients):
                real_run(network, network.now + 400, lambda: not any(job.running for job in jobs))
                raise _Failed

        with (
            patch.object(Job, "allow", allow),
            patch.object(Network, "run", run),
            suppress(_Failed),
        ):
            test(*arguments, **options)
        assert jobs and not any(job.running for job in jobs if job.step_count < 1 << 30)
        for job in jobs:
            require_the_rule(job)

    own = inspect.signature(test)
    added = inspect.Parameter("timeout", inspect.Parameter.KEYWORD_ONLY)
    told_both_ways.__signature__ = own.replace(parameters=[*own.parameters.values(), added])
    return pytest.mark.parametrize("timeout", ["ample", "default"])(told_both_ways)
