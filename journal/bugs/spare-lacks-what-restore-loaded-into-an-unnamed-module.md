# A spare lacked what `restore` had loaded into an unnamed module

Found by a tester, a model that had written none of the code. Release 0.5.0 had it too.

**How it showed.** `restore` loaded a pretrained checkpoint into the model and into an unnamed, frozen reference model. After one lost host the job trained to other weights, with no error.

**Cause.** A spare does not run `restore`. The `Job` accepted what that had changed in unnamed modules, and did not pass it on.

**Fix.** The weights of each layer from before the loop that `restore` has changed join the rank's own part of the state. If a spare could not tell that module from another, the `Job` refuses it as `restore` returns. To refuse all such programs would have been shorter, but would end jobs that meet no fault.

**Costs.** Those weights are copied in every step, as if they were named in `sharded`. A program that loads one of two equal unnamed modules must name it.

**Not covered.** Weights that are not plain tensors or shards, such as [some quantized ones](spare-lacks-quantized-weights.md), and unnamed optimizers that work on none of the state's tensors.

**Tests.** `test_spares_get_what_restore_has_loaded_into_an_unnamed_module` and `test_restore_may_not_load_one_of_two_equal_unnamed_modules` in `tests/torch_backend/test_beside_the_state.py`.
