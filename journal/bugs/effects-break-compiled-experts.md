# Some programs with compiled experts no longer compile

**Open.** Found by a tester, a model that had written none of the code. `torch.cond` and `activation_memory_budget=0` fail, as does DDP with two
buckets under `aot_eager`. 0.3.0 was right. No fix has been tried, and it has no test yet.

**Cause.** Probably the operators' new effect (`client/torch/experts/ordering.py`), as for [nested regions](nested-region-drops-gradients.md).
