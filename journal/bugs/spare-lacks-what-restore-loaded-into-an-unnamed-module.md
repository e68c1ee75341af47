# A spare lacked what `restore` had loaded into an unnamed module

Found by a tester, a model that had written none of the code. Release 0.5.0 had it too.

**How it showed.** `restore` loaded a pretrained checkpoint into the model and into an unnamed, frozen reference model. After one lost host the job trained to other weights, with no error.

**Cause.** A spare does not run `restore`. The `Job` accepted what that had changed in unnamed modules, and did not pass it on.

**Open.** The manual says to name such a module. A try added the weights of each layer that `restore` had changed to the rank's own part of the state, and refused a module that a spare could not tell from another. A tester, a model that had written none of the code, broke it on the testbed with programs that had been right, so it was undone:

- With no fault, it refused a traced module with two equal `LayerNorm`s, and twins of which `restore` had only called `eval()`.
- After one lost host, a spare raised for an unseeded or lazy module that only `restore` uses.
- A frozen teacher of 64 MB took that tester's measure from 0.07 s and 391 MB to 0.37 s and 663 MB.

**Not built.** Refusing every such `restore`. It would end jobs that meet no fault.

**Test.** `test_spares_get_what_restore_has_loaded_into_an_unnamed_module` in `tests/torch_backend/test_beside_the_state.py` is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `restore_fills_a_reference` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
