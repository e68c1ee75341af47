"""The `Buffer` of DeepEP's first version. Arguments that only tune a GPU are ignored."""

from __future__ import annotations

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
from timeweave.client.torch.experts import sending
from timeweave.errors import InputError


class Config:
    def __init__(self, num_sms: int = 0, *chunk_sizes: int, **named_chunk_sizes: int) -> None:
        self.num_sms = num_sms

    def get_nvl_buffer_size_hint(self, hidden_bytes: int, num_ranks: int) -> int:
        return 0

    get_rdma_buffer_size_hint = get_nvl_buffer_size_hint


@without(
    """low_latency_dispatch low_latency_combine clean_low_latency_buffer
    get_low_latency_rdma_size_hint get_next_low_latency_combine_buffer
    low_latency_update_mask_buffer low_latency_query_mask_buffer low_latency_clean_mask_buffer""",
    "serving",
)
@without("is_sm90_compiled get_local_buffer_tensor internode_dispatch internode_combine")
class Buffer(BufferBase):
    num_sms = 20

    def __init__(
        self,
        group: dist.ProcessGroup,
        num_nvl_bytes: int = 0,
        num_rdma_bytes: int = 0,
        low_latency_mode: bool = False,
        num_qps_per_rank: int = 0,
        allow_nvlink_for_low_latency_mode: bool = True,
        allow_mnnvl: bool = False,
        use_fabric: bool = False,
        explicitly_destroy: bool = False,
        enable_shrink: bool = False,
        comm: Any = None,
        **unknown: Any,
    ) -> None:
        if low_latency_mode or enable_shrink:
            raise Unbuilt("low_latency_mode and enable_shrink, which are for serving")
        if names := ", ".join([*sending.given(comm=comm), *unknown]):
            raise Unbuilt(names)
        super().__init__(group, explicitly_destroy)
        self.rank, self.group_size, self.low_latency_mode = group.rank(), group.size(), False
        self.num_nvl_bytes, self.num_rdma_bytes = num_nvl_bytes, num_rdma_bytes

    @staticmethod
    def set_num_sms(new_num_sms: int) -> None:
        Buffer.num_sms = new_num_sms

    @staticmethod
    def get_dispatch_config(num_ranks: int) -> Config:
        return Config(Buffer.num_sms)

    get_combine_config = get_dispatch_config

    @staticmethod
    def capture() -> EventOverlap:
        return EventOverlap(EventHandle())

    def get_dispatch_layout(
        self,
        topk_idx: Tensor,
        num_experts: int,
        previous_event: Event = None,
        async_finish: bool = False,
        allocate_on_comm_stream: bool = False,
    ) -> tuple[Tensor, None, Tensor, Tensor, EventOverlap]:
        """Tokens for each rank, None, tokens for each expert, and each token's ranks."""
        with self._calling(previous_event):
            by_expert, in_rank = exchange.count_tokens(topk_idx, num_experts, self.group_size)
        # This is no call of the group, so only its event can keep it behind the previous one.
        if isinstance(previous_event, EventOverlap):
            previous_event = previous_event.event
        event = EventOverlap(previous_event)
        if not async_finish:
            event.current_stream_wait()
        return in_rank.sum(dim=0, dtype=torch.int32), None, by_expert, in_rank, event

    def dispatch(
        self,
        x: Tensor | tuple[Tensor, Tensor],
        handle: EPHandle | None = None,
        num_tokens_per_rank: Tensor | None = None,
        num_tokens_per_rdma_rank: Tensor | None = None,
        is_token_in_rank: Tensor | None = None,
        num_tokens_per_expert: Tensor | None = None,
        topk_idx: Tensor | None = None,
        topk_weights: Tensor | None = None,
        expert_alignment: int = 1,
        num_worst_tokens: int = 0,
        config: Config | None = None,
        previous_event: Event = None,
        async_finish: bool = False,
        allocate_on_comm_stream: bool = False,
    ) -> tuple[Any, Tensor | None, Tensor | None, list[int] | None, EPHandle | None, EventOverlap]:
        """Rows, ids, weights, each expert's count, the handle and the event.

        With a `handle`, only the first and the last are given.
        """
        with self._calling(previous_event):
            routing, mode = None, Mode.BACKGROUND if async_finish else Mode.BLOCKING
            if num_worst_tokens:
                raise InputError("num_worst_tokens, for CUDA graphs, is not built")
            if handle is None:
                if topk_idx is None or num_tokens_per_expert is None:
                    raise InputError("give topk_idx and num_tokens_per_expert, or a handle")
                layout = len(num_tokens_per_expert), expert_alignment, False
                routing, handle = exchange.new_routing(self._runner, topk_idx, *layout)
                self._check_layout(
                    handle, is_token_in_rank, num_tokens_per_rank, num_tokens_per_expert
                )
            elif topk_idx is not None or topk_weights is not None:
                raise InputError("with a handle, give neither topk_idx nor topk_weights")
            outputs, event = exchange.dispatch(self.group, handle, routing, x, topk_weights, mode)
        if routing:
            return *outputs(), handle.num_recv_tokens_per_expert_list, handle, event
        return outputs()[0], None, None, None, None, event

    def combine(
        self,
        x: Tensor,
        handle: EPHandle,
        topk_weights: Tensor | None = None,
        bias: Tensor | tuple[Tensor, Tensor] | None = None,
        config: Config | None = None,
        previous_event: Event = None,
        async_finish: bool = False,
        allocate_on_comm_stream: bool = False,
    ) -> tuple[Tensor, Tensor | None, EventOverlap]:
        """Each token's sum of `x` and `bias`, its sum of `topk_weights`, and the event."""
        with self._calling(previous_event):
            mode = Mode.BACKGROUND if async_finish else Mode.BLOCKING
            sums, event = combine(self._runner, handle, x, topk_weights, bias, mode)
        return *sums(), event

    def _check_layout(self, handle: EPHandle, *stated: Tensor | None) -> None:
        """DeepEP sends tokens where the layout says, and here they follow their ids."""
        counts, in_rank = exchange.count_tokens(
            handle.topk_idx, handle.num_experts, self.group_size
        )
        names = "is_token_in_rank", "num_tokens_per_rank", "num_tokens_per_expert"
        for name, given, true in zip(names, stated, (in_rank, in_rank.sum(0), counts), strict=True):
            if given is None:
                continue
            sending.check_tensors(**{name: given})
            if given.shape != true.shape or (exchange.values_of(given) != true).any():
                raise InputError(
                    f"{name} is not what get_dispatch_layout gives for this topk_idx: "
                    "to drop a token or a choice, give it the id -1 in both calls"
                )
