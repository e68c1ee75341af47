# A spare overwrote a loaded `state_dict` with its own first values

A tester, which is a model, found it. A layer kept a seed from its host's name as extra state. A spare trained with its own seed.

**Cause.** After `load_state_dict`, all contents are put back once more. An image leaves out what has not changed, so that restored the spare's own first values.

**Fix.** An object whose `state_dict` that pass has moved away from the saved one is loaded again. Each load costs two more calls of `state_dict`.

**Test.** `test_a_spare_keeps_a_loaded_value_that_it_had_built_otherwise`, in `tests/torch_backend/`.
