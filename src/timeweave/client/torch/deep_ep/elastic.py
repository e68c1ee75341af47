"""The `ElasticBuffer` of DeepEP's second version. Arguments that only tune a GPU are ignored."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

from timeweave.client.torch.deep_ep import exchange
from timeweave.client.torch.deep_ep.combining import combine
from timeweave.client.torch.deep_ep.common import BufferBase, Event
from timeweave.client.torch.deep_ep.events import EventHandle, EventOverlap
from timeweave.client.torch.deep_ep.exchange import EPHandle, Mode
from timeweave.client.torch.deep_ep.unbuilt import Unbuilt, without
from timeweave.errors import InputError

NUM_SMS = 20  # what callers get for a number that they only pass back
IGNORED = {
    "allow_hybrid_mode",
    "num_allocated_qps",
    "num_cpu_bytes",
    "num_cpu_timeout_secs",
    "num_gpu_timeout_secs",
    "prefer_overlap_with_compute",
    "sl_idx",
}

_kernels = torch.library.Library("deepep", "IMPL")


@without(
    "lb_get_theoretical_num_sms lb_get_redundancy_mapping lb_prefetch_weights lb_reduce_grads",
    "balancing experts",
)
@without("engram_write engram_fetch get_engram_storage_size_hint", "Engram")
@without("pp_set_config pp_send pp_recv get_pp_buffer_size_hint", "pipelines")
@without(
    """all_gather create_agrs_session destroy_agrs_session agrs_new_session agrs_set_config
    agrs_get_inplace_tensor get_agrs_buffer_size_hint get_agrs_num_max_session_bytes""",
    "its own collectives",
)
@without(
    """get_logical_domain_size get_physical_domain_size num_scaleout_ranks num_scaleup_ranks
    scaleout_rank_idx scaleup_rank_idx num_rdma_ranks num_nvlink_ranks""",
    "NVLink's domains",
)
@without("resize print_memory_usage context main_context")
class ElasticBuffer(BufferBase):
    def __init__(
        self,
        group: dist.ProcessGroup,
        num_bytes: int | None = None,
        num_max_tokens_per_rank: int = 0,
        hidden: int = 0,
        num_topk: int = 0,
        use_fp8_dispatch: bool = False,
        *unnamed: Any,
        lb_allocation_plan_or_num_bytes: Any = 0,
        deterministic: bool = False,
        allow_multiple_reduction: bool = True,
        explicitly_destroy: bool = False,
        **tuning: Any,
    ) -> None:
        """Rows always come in one order, which is what `deterministic` asks for."""
        _refuse_unnamed(unnamed, "use_fp8_dispatch")
        if lb_allocation_plan_or_num_bytes != 0:
            raise Unbuilt("lb_allocation_plan_or_num_bytes, which is for balancing experts")
        if unknown := ", ".join(sorted(tuning.keys() - IGNORED)):
            raise Unbuilt(unknown)
        super().__init__(group, explicitly_destroy)
        self.rank_idx, self.num_ranks = group.rank(), group.size()
        self.num_bytes, self.num_max_tokens_per_rank = num_bytes or 0, num_max_tokens_per_rank
        self.deterministic, self.allow_multiple_reduction = deterministic, allow_multiple_reduction
        _offer_torchtitans_operators()

    @staticmethod
    def get_buffer_size_hint(group: dist.ProcessGroup, *sizes: Any, **named_sizes: Any) -> int:
        return 0

    def get_theoretical_num_sms(self, num_experts: int, num_topk: int, *_: Any, **__: Any) -> int:
        return NUM_SMS

    def get_theoretical_num_qps(self, num_sms: int) -> int:
        return 1

    @staticmethod
    def capture() -> EventHandle:
        return EventHandle()

    def barrier(self, *tuning: Any, **named_tuning: Any) -> None:
        dist.barrier(self.group)

    def dispatch(
        self,
        x: Tensor | tuple[Tensor, Tensor],
        topk_idx: Tensor | None = None,
        topk_weights: Tensor | None = None,
        cumulative_local_expert_recv_stats: Tensor | None = None,
        num_experts: int | None = None,
        num_max_tokens_per_rank: int | None = None,
        expert_alignment: int | None = None,
        num_sms: int = 0,
        num_qps: int = 0,
        previous_event: Event = None,
        *unnamed: Any,
        previous_event_before_epilogue: Event = None,
        async_with_compute_stream: bool = False,
        allocate_on_comm_stream: bool = False,
        handle: EPHandle | None = None,
        do_handle_copy: bool = False,
        do_cpu_sync: bool | None = None,
        do_expand: bool = False,
        do_zero_padding: bool = False,
        use_tma_aligned_col_major_sf: bool = False,
        defer_epilogue: bool = False,
    ) -> Any:
        """Rows, ids, weights, the handle and the event. The layout must be any `handle`'s.

        With `defer_epilogue` it returns just the event, whose wait returns the rest.
        """
        _refuse_unnamed(unnamed, "previous_event")
        with self._calling(previous_event), self._calling(previous_event_before_epilogue):
            routing, mode = None, _mode(async_with_compute_stream, defer_epilogue)
            if handle is None:
                layout = num_experts, 1 if expert_alignment is None else expert_alignment, do_expand
                routing, handle = exchange.new_routing(self._runner, topk_idx, *layout)
                handle.num_sms = num_sms or NUM_SMS
                most = num_max_tokens_per_rank or self.num_max_tokens_per_rank
                handle.num_max_tokens_per_rank = most
            elif topk_idx is not None:
                raise InputError("with a handle, give no topk_idx")
            else:
                _check_handle(
                    handle,
                    num_experts=num_experts,
                    expert_alignment=expert_alignment,
                    do_expand=bool(do_expand),
                )
            outputs, event = exchange.dispatch(self.group, handle, routing, x, topk_weights, mode)

        def results() -> tuple[Any, ...]:
            if routing and (totals := cumulative_local_expert_recv_stats) is not None:
                totals += handle.num_unaligned_recv_tokens_per_expert
            return *outputs(), handle

        return _returned(results, event, mode)

    def combine(
        self,
        x: Tensor,
        handle: EPHandle,
        topk_weights: Tensor | None = None,
        bias: Tensor | tuple[Tensor, Tensor] | None = None,
        num_sms: int = 0,
        num_qps: int = 0,
        previous_event: Event = None,
        *unnamed: Any,
        previous_event_before_epilogue: Event = None,
        async_with_compute_stream: bool = False,
        allocate_on_comm_stream: bool = False,
        defer_epilogue: bool = False,
        use_fp32_output: bool = False,
    ) -> Any:
        """Each token's sum of `x` and `bias`, each weight from its expert's rank, and the event.

        With `defer_epilogue` it returns just the event, whose wait returns the rest.
        """
        _refuse_unnamed(unnamed, "previous_event")
        if use_fp32_output:
            raise Unbuilt("use_fp32_output")
        with self._calling(previous_event), self._calling(previous_event_before_epilogue):
            mode = _mode(async_with_compute_stream, defer_epilogue)
            manner = {"rounds_once": not self.allow_multiple_reduction, "own_weights_only": True}
            sums, event = combine(self._runner, handle, x, topk_weights, bias, mode, **manner)
        return _returned(sums, event, mode)


def _refuse_unnamed(unnamed: tuple[Any, ...], last: str) -> None:
    if unnamed:
        raise NotImplementedError(
            f"name the arguments after {last}: their order differs between DeepEP's releases"
        )


def _check_handle(handle: EPHandle, **layout: Any) -> None:
    exchange.route_of(handle)
    for name, value in layout.items():
        if value is not None and value != (own := getattr(handle, name)):
            raise InputError(f"this dispatch has {name}={value}: pass its handle's, which is {own}")


def _mode(is_async: bool, is_deferred: bool) -> Mode:
    if is_deferred and not is_async:
        raise InputError("defer_epilogue needs async_with_compute_stream=True")
    return Mode.DEFERRED if is_deferred else Mode.BACKGROUND if is_async else Mode.BLOCKING


def _returned(results: Callable[[], tuple[Any, ...]], event: EventOverlap, mode: Mode) -> Any:
    if mode is not Mode.DEFERRED:
        return *results(), event
    event.register_hook_after_wait(results)
    return event


def _offer_torchtitans_operators() -> None:
    """It wraps these calls in operators of its own, which it registers only for CUDA tensors."""
    has_kernel = torch._C._dispatch_has_kernel_for_dispatch_key
    for name in "dispatch", "combine":
        if not hasattr(torch.ops.deepep, name):
            continue
        if has_kernel(operator := f"deepep::{name}", "CUDA") and not has_kernel(operator, "CPU"):
            kernel = torch.library.get_kernel(operator, "CUDA")
            _kernels.impl(name, kernel.call_boxed, "CPU", with_keyset=True)
