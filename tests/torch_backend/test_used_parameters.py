"""The pass that reminds DDP of its used parameters."""

from unittest.mock import patch

import pytest

torch = pytest.importorskip("torch")


@pytest.fixture
def model(monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    dist = torch.distributed
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    layer = torch.nn.Linear(2, 2)
    yield torch.nn.parallel.DistributedDataParallel(layer, find_unused_parameters=True)
    dist.destroy_process_group()


def test_ddp_sees_it_and_the_programs_hooks_do_not(model):
    from timeweave.client.torch.ddp import UsedParameters
    from timeweave.client.torch.training import forget_pass

    seen, weight = [], model.module.weight
    weight.register_hook(seen.append)
    weight.register_post_accumulate_grad_hook(seen.append)
    torch.autograd.graph.get_gradient_edge(weight).node.register_hook(lambda *it: seen.append(it))
    used = UsedParameters(model)
    with model.no_sync():
        model(torch.ones(2)).sum().backward()
    forget_pass([model])
    used.remind()
    assert len(seen) == 3
    with patch.object(model.module, "forward", lambda rows: rows + model.module.bias):
        model(torch.ones(2)).sum().backward()
    assert model.reducer._get_local_used_map().tolist() == [1, 1]
    model(torch.ones(2)).sum().backward()
    assert len(seen) == 6


def test_an_optimizer_whose_step_makes_calls_is_refused(model):
    from timeweave.client.torch.saving import Saver
    from torch.distributed.optim import ZeroRedundancyOptimizer

    optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.Adam)
    with pytest.raises(ValueError, match=r"state\['zero'\] is a ZeroRedundancyOptimizer"):
        Saver(None, {"zero": optimizer}, None)


def test_an_unnamed_ddp_of_a_named_model_is_found(model):
    from timeweave.client.torch.saving import Saver

    assert model in Saver({"model": model.module}, None, None).trained
