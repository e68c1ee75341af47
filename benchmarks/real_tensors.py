"""Captures what a training job would send, from a pretrained model, for `benchmarks.packing`.

    python -m benchmarks.real_tensors MODEL FILE.npz

It needs `transformers`, and fetches MODEL by name. The model runs in float32 on 128 pieces of
Python's manual and library, one for each rank. An early, a middle and a late MLP are watched:

    activations  their inputs and outputs, which an all-to-all of experts carries forward
    gradients    of those, which it carries backward; and of a weight, which a reduce-scatter sums
    weights      which an all-gather carries
    sums-N       float32 sums of N ranks' gradients of that weight, each rounded to bfloat16
"""

from __future__ import annotations

import random
import sysconfig
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from pydoc_data.topics import topics

import click
import numpy as np
import torch
import transformers

RANKS, TOKENS, KEPT_RANKS, SUMMED_RANKS = 128, 128, 16, (2, 8, 32, 128)
MLP_NAMES = ("mlp", "DenseReluDense")


def pieces_of_text() -> Iterator[str]:
    library = sorted(Path(sysconfig.get_path("stdlib")).glob("[a-h]*.py"))
    texts = "".join(topics.values()), "".join(path.read_text("utf-8") for path in library)
    rng, characters = random.Random(1), 20 * TOKENS
    for rank in range(RANKS):
        start = rng.randrange(len(texts[rank % 2]) - characters)
        yield " ".join(texts[rank % 2][start : start + characters].split())


def capture(name: str) -> dict[str, np.ndarray]:
    """Arrays of rows, each named `KIND/WHAT/LAYER`."""
    tokenizer = transformers.AutoTokenizer.from_pretrained(name)
    both = transformers.AutoConfig.from_pretrained(name).is_encoder_decoder
    loader = transformers.AutoModelForSeq2SeqLM if both else transformers.AutoModelForCausalLM
    model = loader.from_pretrained(name, dtype=torch.float32).eval().requires_grad_(False)
    mlps = [module for path, module in model.named_modules() if path.endswith(MLP_NAMES)]
    rows: dict[str, list[torch.Tensor]] = defaultdict(list)

    def watch(place: str, tensor: torch.Tensor) -> torch.Tensor:
        tensor = tensor.clone().requires_grad_()  # so that its gradient is this branch's alone
        if len(kept := rows[f"activations/{place}"]) < KEPT_RANKS:
            kept.append(tensor.detach()[0])
            # The last token has no label, and its gradient of zeros would flatter any codec.
            tensor.register_hook(lambda grad: rows[f"gradients/{place}"].append(grad[0, :-1]))
        return tensor

    weights = {}
    for layer in len(mlps) // 8, len(mlps) // 2, len(mlps) * 7 // 8:
        entering, leaving = (partial(watch, f"{end}/{layer}") for end in ("input", "output"))
        mlps[layer].register_forward_pre_hook(lambda _, given, see=entering: (see(given[0]),))
        mlps[layer].register_forward_hook(lambda _, given, result, see=leaving: see(result))
        weights[layer] = next(mlps[layer].parameters()).requires_grad_()
    sums = dict.fromkeys(weights, torch.zeros(()))
    for ranks, text in enumerate(pieces_of_text(), 1):
        ids = tokenizer(text, return_tensors="pt", truncation=True, max_length=TOKENS).input_ids
        model(input_ids=ids, labels=ids).loss.backward()
        for layer, weight in weights.items():
            sums[layer] = sums[layer] + weight.grad.bfloat16().float()
            if ranks == 1:
                rows[f"weights/weight/{layer}"].append(weight.detach())
                rows[f"gradients/weight/{layer}"].append(weight.grad)
            if ranks in SUMMED_RANKS:
                rows[f"sums-{ranks}/weight/{layer}"].append(sums[layer])
            weight.grad = None
    return {key: torch.cat(parts).numpy() for key, parts in rows.items()}


@click.command(help=__doc__)
@click.argument("model")
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
def main(model: str, file: Path) -> None:
    np.savez(file, **capture(model))


if __name__ == "__main__":
    main()
