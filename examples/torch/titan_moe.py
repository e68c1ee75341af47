"""torchtitan 0.3's own trainer on a small Qwen3 mixture of experts, with FSDP2 and no downloads.

titan_moe.py timeweave deepep      its tokens go through DeepEP's interface
titan_moe.py gloo standard         they go by all-to-alls
"""

import argparse
import collections
import json
import tempfile
import time
from dataclasses import dataclass
from types import SimpleNamespace
from unittest import mock

import torch
import torch.distributed as dist
from torchtitan.components.dataloader import BaseDataLoader
from torchtitan.config import Configurable
from torchtitan.tools import utils

import timeweave.deep_ep

timeweave.deep_ep.install()  # this and `init_process_group` are all that Timeweave needs


def set_up_for_a_cpu():
    """torchtitan takes a GPU for granted, on any backend."""
    utils.device_type, utils.get_local_device = "cpu", lambda: torch.device("cpu")
    utils.device_module = mock.Mock(
        get_device_name=lambda *_: "cpu",
        current_device=lambda: 0,
        get_device_properties=lambda *_: SimpleNamespace(total_memory=1 << 34),
        memory_stats=lambda *_: collections.defaultdict(int),
    )
    if not hasattr(dist, "set_timeout"):  # before PyTorch 2.14
        dist.set_timeout = dist.distributed_c10d._set_pg_timeout
    from torchtitan.models.common.attention import FlexAttention

    def attend(self, q_BLNH, k_BLNH, v_BLNH, *, scale=None, enable_gqa=False, **_):
        """Flex attention has no backward pass on a CPU."""
        heads = (each.transpose(1, 2) for each in (q_BLNH, k_BLNH, v_BLNH))
        options = {"is_causal": True, "scale": scale, "enable_gqa": enable_gqa}
        return torch.nn.functional.scaled_dot_product_attention(*heads, **options).transpose(1, 2)

    FlexAttention.forward = attend
    torch.compiler.set_stance("force_eager")


class Counting(BaseDataLoader):
    """Texts that count upwards from a random word."""

    @dataclass(kw_only=True, slots=True)
    class Config(BaseDataLoader.Config):
        pass

    def __init__(self, config, dp_rank, seq_len, local_batch_size, **_):
        self.random, self.shape = (
            torch.Generator().manual_seed(dp_rank),
            (local_batch_size, seq_len),
        )

    def __iter__(self):
        while True:
            firsts = torch.randint(256, (self.shape[0], 1), generator=self.random)
            words = (firsts + torch.arange(self.shape[1] + 1)) % 256
            yield {"input": words[:, :-1]}, words[:, 1:]

    def state_dict(self):
        return {}

    def load_state_dict(self, state):
        pass


class NoTokenizer(Configurable):
    @dataclass(kw_only=True, slots=True)
    class Config(Configurable.Config):
        pass

    def __init__(self, config, **_):
        pass


def configure(options, folder):
    from torchtitan.models.qwen3 import config_registry, model_registry

    config = config_registry.qwen3_moe_debug()
    config.model_spec = model_registry("debugmodel_moe", moe_comm_backend=options.dispatcher)
    del config.model_spec.model.layers[options.layers :]
    config.dataloader, config.tokenizer = Counting.Config(), NoTokenizer.Config()
    config.training.steps, config.training.seq_len = options.steps, options.length
    config.training.disable_cuda_graphs = True
    config.parallelism.expert_parallel_degree = dist.get_world_size()
    config.parallelism.spmd_backend = "partial_dtensor"
    config.debug.seed, config.dump_folder = 1, folder
    return config


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("backend", choices=["timeweave", "gloo"])
    parser.add_argument("dispatcher", choices=["deepep", "standard"])
    parser.add_argument("--steps", type=int, default=5)
    parser.add_argument("--layers", type=int, default=1)
    parser.add_argument("--length", type=int, default=64, help="of a text; a rank has four")
    options = parser.parse_args()
    set_up_for_a_cpu()
    dist.init_process_group(options.backend)  # torchtitan has no setting for it
    with tempfile.TemporaryDirectory() as folder:
        trainer = configure(options, folder).build()
        for module in trainer.model_parts[0].modules():
            if options.backend == "gloo" and hasattr(module, "set_force_sum_reduction_for_comms"):
                module.set_force_sum_reduction_for_comms(True)  # Gloo has no PREMUL_SUM
        logged = []
        trainer.metrics_processor.log = lambda _, loss, *__, **___: logged.append(
            (float(loss), time.monotonic())
        )
        trainer.train()
        trainer.close()
    if dist.get_rank() == 0:
        losses, ends_s = torch.tensor(logged, dtype=torch.float64).T
        print(json.dumps({"losses": losses.tolist(), "step_s": ends_s.diff().tolist()}))
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
