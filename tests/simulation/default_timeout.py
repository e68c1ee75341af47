"""A story whose calls are given a long `timeout_s` is also told with the default."""

from __future__ import annotations

import inspect
from collections.abc import Callable
from contextlib import suppress
from functools import wraps
from math import inf
from unittest.mock import patch

import pytest

from tests.simulation.job import TIMEOUT_S, Job, require
from tests.simulation.network import Network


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
            kinds = "too slow", "too long", "no sign of life", "heard nothing from"
            require(any(map(client.failure.__contains__, kinds)), f"no cause: {client.failure}")
            silent = set(client.cause.hosts) if client.cause.kind == "silent" else set()
            stopped = {host.name for host in job.hosts if host.has_paused}
            require(silent <= stopped, f"a healthy host is called silent: {client.failure}")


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
