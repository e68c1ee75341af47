# A DDP that was not in the state made the survivors raise

A tester, which was a model that had written none of the code, found it. The program had named `ddp.module`, or used the composable `replicate()`.

**Cause.** Only a DDP among the state's modules was reset after a failed pass.

**Fix.** An unnamed DDP of a named model [joins the state](wrapped-model-unseen.md). `replicate()` builds its DDP in the first pass and never calls it as a module, so it is refused.

**Test.** `test_a_model_whose_ddp_is_hidden_is_refused` in `tests/torch_backend/test_saving.py`, and `test_an_unnamed_ddp_of_a_named_model_is_found` in `test_used_parameters.py`.
