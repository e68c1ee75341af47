# A `Job` starts a named loader before the program has set its epoch

Found by a tester, a model that had written none of the code. Release 0.7.0 has it too.

**How it showed.** After `restore()`, a `StatefulDataLoader` read the rest of its epoch in the first epoch's order, with no error. A resume after the first epoch stopped with `StateError`.

**Cause.** Asking that loader for its state starts its iterator. The `Job` asked inside `steps` and at its first save, before the program's `set_epoch`.

**Fix.** While the `Job` reads the state, such a loader with no iterator gives the state that it was loaded with. When a resumed loader does start, what it draws from generators is put back.

**Cost.** The `Job` relies on three private names of torchdata's.

**Test.** `test_torchdatas_loader_gives_the_batches_of_a_run_with_no_job` in `tests/torch_backend/job/test_models.py`.
