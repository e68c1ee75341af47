"""DistributedDataParallel: gradients are all-reduced during the backward pass."""

from torch.nn.parallel import DistributedDataParallel
from training import compare, perceptron


def build(options, group):
    return DistributedDataParallel(perceptron(options.width, options.layers), process_group=group)


if __name__ == "__main__":
    compare(build, __doc__)
