# A resume drops Megatron-core's accumulated gradients

Found by a tester, a model that had written none of the code, in release 0.7.0.

**How it showed.** With accumulation over steps, one kill gave other weights with no warning.

**Cause.** Megatron-core keeps gradients in `main_grad`, and the `Job` read only `grad`.

**Fix.** Both are saved and compared.

**Cost.** Each save of a Megatron model also copies its gradients, since they are never `None`.

**Test.** `test_so_does_megatron_with_its_own_optimizers` in `tests/torch_backend/job/test_models.py`, with the case `accumulates`.
