"""FSDP2: each layer's weights are all-gathered, and its gradients reduce-scattered."""

from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import fully_shard
from training import compare, perceptron


def build(options, group):
    mesh = DeviceMesh.from_group(group, "cpu")
    model = perceptron(options.width, options.layers)
    for layer in model:
        fully_shard(layer, mesh=mesh)
    return fully_shard(model, mesh=mesh)


if __name__ == "__main__":
    compare(build, __doc__)
