"""What a benchmark needs to know of a workload with several groups: its sizes and its bound."""

from __future__ import annotations

from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from timeweave.bench.bounds import Bounds, among, on_rates, partial_sum_width
from timeweave.bench.messages import GroupCall
from timeweave.bench.payload import Traffic, element_type, scaled
from timeweave.bench.tokens import Tokens
from timeweave.model.documents import require
from timeweave.model.experts import Experts
from timeweave.model.mix import Call, Mix
from timeweave.model.workload import Workload
from timeweave.model.workload_checks import check_workload

# So large a job's prices take minutes a step. Its tightest cut is a bound too, and no kinder.
CUTS_FROM_HOSTS = 512
WIDEST_ELEMENT_BYTES = 4


def _size(workload: Workload) -> int:
    if workload.matrix is None:
        return workload.size or 0
    return int(workload.matrix.sum()) // len(workload.matrix)


def _with_experts(workload: Workload, experts: Experts) -> Workload:
    size = experts.size(sum(workload.ranks))
    return check_workload(replace(workload, experts=experts, size=size))


def tokens_of(call: Call) -> Tokens | None:
    return Tokens.of(call.workload, 0, call.combines) if call.workload.experts else None


def whole_job(mix: Mix) -> Workload:
    """Stands for the mix where only hosts and volume matter. Its size is a rank's, in all calls."""
    total = sum(_size(call.workload) * len(call.ranks) for call in mix.calls)
    size = total // sum(mix.ranks)
    return Workload(mix.topology, "all-to-all", mix.hosts, mix.ranks, size)


def scaled_mix(mix: Mix, size: int) -> Mix:
    """The first call at about this size, and the others in proportion."""
    factor = size / max(_size(mix.calls[0].workload), 1)

    def whole(amount: int, unit: int) -> int:
        return max(round(amount * factor / unit), 1) * unit

    def scaled_call(call: Call) -> Call:
        old, skew = _size(call.workload), call.skew
        if experts := call.workload.experts:
            experts = msgspec.structs.replace(experts, tokens=whole(experts.tokens, 1))
            return replace(call, workload=_with_experts(call.workload, experts))
        if call.workload.matrix is not None:
            matrix = call.workload.matrix * (factor / WIDEST_ELEMENT_BYTES)
            matrix = np.ceil(matrix).astype(np.int64) * WIDEST_ELEMENT_BYTES
            return replace(call, workload=check_workload(replace(call.workload, matrix=matrix)))
        if skew is None:
            new = whole(old, WIDEST_ELEMENT_BYTES * len(call.ranks))
        else:  # as many tokens, so that the counts stay as uneven
            token_bytes = whole(skew.token_bytes, min(skew.token_bytes, WIDEST_ELEMENT_BYTES))
            new = whole(old, int(np.lcm(token_bytes, len(call.ranks))))
            skew = msgspec.structs.replace(skew, token_bytes=token_bytes)
        return replace(call, workload=scaled(call.workload, new), skew=skew)

    return replace(mix, calls=tuple(map(scaled_call, mix.calls)))


def check_runs(mix: Mix, dtype: str) -> None:
    for call in (it for it in mix.calls if not it.workload.experts):  # tokens have their own type
        width = element_type(call.workload, dtype).itemsize
        require(
            not call.skew or call.skew.token_bytes % width == 0,
            f"the tokens of {call.kind} are not a whole number of {dtype} elements",
        )


def group_calls(mix: Mix, folder: Path, dtype: str, payload: str) -> tuple[GroupCall, ...]:
    """Saves their matrices in `folder`."""
    calls = []
    for number, call in enumerate(mix.calls):
        (own := folder / f"call{number}").mkdir()
        tokens = tokens_of(call)
        traffic = Traffic.of(call.workload, False, own, "" if tokens else dtype, payload)
        traffic = msgspec.structs.replace(traffic, skew=call.skew, tokens=tokens)
        hosts = tuple(mix.topology.names[host] for host in call.workload.hosts)
        calls.append(GroupCall(call.name, call.ranks, hosts, traffic))
    return tuple(calls)


class JointBounds(Bounds):
    """Of all the groups' calls together. `workload` is the whole job, with its latencies."""

    def __init__(
        self, workload: Workload, traffic: Traffic, widens: bool, mix: Mix, dtype: str
    ) -> None:
        super().__init__(workload, traffic, widens)
        self.changes = any(call.skew for call in mix.calls)

        def as_sent(call: Call) -> Call:
            own = call.workload
            width = partial_sum_width(own.collective, dtype, widens)
            return replace(call, workload=replace(own, size=own.size and own.size * width))

        self._mix = replace(mix, calls=tuple(map(as_sent, mix.calls)))

    def _solve(self, hosts: tuple[str, ...], rate: np.ndarray, step: int) -> float:
        from timeweave.plan.mix.prices import cuts_bound_s, mix_bound_s

        like = on_rates(replace(self._mix.calls[0].workload, topology=self.workload.topology), rate)
        mix = self._mix.at(step).changed(topology=like.topology, avoid_links=like.avoid_links)
        mix = mix if len(hosts) == len(mix.hosts) else _among(mix, hosts)
        return (cuts_bound_s if len(hosts) >= CUTS_FROM_HOSTS else mix_bound_s)(mix)


def _among(mix: Mix, hosts: tuple[str, ...]) -> Mix:
    """Each group goes on with those of its hosts that are left, and ranks are numbered afresh."""
    job = among(whole_job(mix), hosts)
    left = np.flatnonzero(np.repeat(np.isin(mix.hosts, job.hosts), mix.ranks))
    calls = [
        replace(call, ranks=ranks, workload=among(call.workload, hosts))
        for call in mix.calls
        if (ranks := tuple(np.flatnonzero(np.isin(left, call.ranks)).tolist()))
    ]
    require(calls, "no group has a host left")
    return Mix(job.hosts, job.ranks, tuple(calls))
